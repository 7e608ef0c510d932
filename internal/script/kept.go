package script

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/reprise-grid/reprise/internal/script/process"
	"github.com/reprise-grid/reprise/internal/script/record"
)

// A runner deletes a script's folder, so it first saves what the script made there, as if the script had.

const savedOtherwise = "the script has saved something else under that name, which stands"

// smallAtOnce files are saved side by side, since each waits for several round trips.
const smallAtOnce = 32

// holdFolder takes the working folder of an isolated script, which lies in its sandbox's memory for as long as it is open.
// The first is passed before any of the script's own code runs.
func (h *host) holdFolder(asked *request) (err error) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.folder == nil && h.options.Hosted.Isolation != nil && h.notices != nil && asked.passed != nil {
		h.folder, err = os.OpenRoot(fmt.Sprint("/proc/self/fd/", asked.passed.Fd()))
	}
	return err
}

// keeper saves the leftovers of one script.
type keeper struct {
	*leftovers
	host *host
	// saved has the outputs that the script has saved itself, and folders those that their names imply.
	saved   map[string]record.File
	folders map[string]bool

	mu sync.Mutex
	// refusal is set once the cluster has refused a file. Those that follow are no smaller.
	refusal string
	bytes   int64
}

// keepFiles makes outputs of the files that an ended script has created or changed in its working folder, and returns those that it could not.
func (h *host) keepFiles(ctx context.Context, given []record.File, working string) (unkept []record.Unkept, err error) {
	err = h.withLeftovers(given, working, func(k *keeper) error {
		err := k.keepAll(ctx)
		unkept = k.unkept
		return err
	})
	return unkept, err
}

// withLeftovers lends use a keeper of the working folder, unless the script had none.
func (h *host) withLeftovers(given []record.File, working string, use func(*keeper) error) (err error) {
	unreadable := func(why string) error {
		return use(&keeper{leftovers: &leftovers{unkept: []record.Unkept{{Name: ".", Why: why}}}})
	}
	root := h.folder
	if h.options.Hosted.Isolation != nil && root == nil {
		return nil
	} else if root == nil {
		if _, err := os.Readlink(working); err == nil {
			return unreadable(isLink)
		}
		if root, err = os.OpenRoot(working); err != nil {
			return unreadable(reasonOf(err))
		}
		defer root.Close()
	}
	k := &keeper{leftovers: listLeftovers(root, given), host: h, saved: map[string]record.File{}, folders: map[string]bool{}}
	for _, e := range h.record.Entries {
		k.noteSave(e)
	}
	for _, e := range h.lastSaved {
		k.noteSave(e)
	}
	return use(k)
}

func (k *keeper) keepAll(ctx context.Context) error {
	keeping, ctx := errgroup.WithContext(ctx)
	turns := semaphore.NewWeighted(smallAtOnce)
	for i, file := range k.files {
		weight := int64(1)
		if file.Size() > smallBytes {
			weight = smallAtOnce / filesAtOnce
		}
		if err := turns.Acquire(ctx, weight); err != nil {
			return cmp.Or(keeping.Wait(), err)
		}
		keeping.Go(func() error {
			defer turns.Release(weight)
			why, err := k.keep(ctx, file, i)
			if k.mu.Lock(); why != "" {
				k.leave(file.name, why)
			}
			k.mu.Unlock()
			return cmp.Or(err, ctx.Err())
		})
	}
	err := keeping.Wait()
	slices.SortFunc(k.unkept, func(a, b record.Unkept) int { return cmp.Compare(a.Name, b.Name) })
	return err
}

func (k *keeper) noteSave(e record.Entry) {
	if file := e.Output(); file != nil && e.Strand != record.KeptStrand {
		k.saved[file.Name] = *file
		for folder := path.Dir(file.Name); folder != "." && folder != "/"; folder = path.Dir(folder) {
			k.folders[folder] = true
		}
	}
}

// keep returns a reason unless the job has the file, as an input or an output.
func (k *keeper) keep(ctx context.Context, f leftover, position int) (why string, err error) {
	if hosted := k.host.options.Hosted; hosted.Isolation != nil && k.isHollow(f, hosted.MemoryMiB<<20) {
		return "with their holes, the script's files are larger than its --memory", nil
	}
	asked := &request{Entry: record.Entry{Op: record.OpSave, Place: record.Place{Strand: record.KeptStrand, Position: position}, Ask: string(encode(f.name))}, Name: f.name, Body: encode("bytes")}
	if asked.passed, err = k.open(f); err != nil {
		return reasonOf(err), nil
	}
	defer asked.closeFile()
	if had := cmp.Or(k.saved[f.name], k.given[f.name]); had.Name != "" && had.Size == f.Size() {
		if err := asked.hashFile(ctx); err != nil {
			return reasonOf(err), nil
		} else if asked.File.SHA256 == had.SHA256 {
			return "", nil
		}
	}
	if why := k.obstacle(asked); why != "" {
		return why, nil
	}
	refused, err := k.host.takeFile(ctx, asked)
	if err == nil && refused == nil {
		refused, err = k.log(ctx, asked)
	}
	if err != nil || refused == nil {
		return "", err
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	k.refusal, err = messageOf(refused)
	return k.refusal, err
}

// messageOf reads a refusal.
func messageOf(refused []byte) (string, error) {
	var answer struct{ Refused struct{ Message string } }
	err := json.Unmarshal(refused, &answer)
	return answer.Refused.Message, err
}

// isHollow counts a file against what a sandbox can hold. Only holes take the files past that, and could keep a runner hashing for hours.
func (k *keeper) isHollow(f leftover, most int64) bool {
	k.mu.Lock()
	defer k.mu.Unlock()
	if f.Size() > most-k.bytes {
		return true
	}
	k.bytes += f.Size()
	return false
}

func (k *keeper) obstacle(asked *request) string {
	clashes := k.folders[asked.Name]
	for name := asked.Name; name != "."; name = path.Dir(name) {
		clashes = clashes || k.saved[name].Name != ""
	}
	if clashes {
		return savedOtherwise
	} else if isCredential(asked.Name, asked.passed) {
		return maybeCredential
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	return k.refusal
}

// log gives the job a file, unless an earlier start has. A rerun only notes one that the job has, to compare the two.
func (k *keeper) log(ctx context.Context, asked *request) (refused []byte, err error) {
	h := k.host
	switch recorded := h.outputs.latest(asked.Name); {
	case h.act == nil && recorded.Name != "":
		h.follows(&asked.Entry)
	case h.act != nil && recorded != *asked.File:
		refused, err = h.act(ctx, asked)
	}
	return refused, err
}

// keepFiles saves an executed notebook and what a script has left on a runner, unless the cause of its end leaves that to its next start.
func (in *incarnation) keepFiles(ctx context.Context, h *host, b *Bundle, end record.End, cause error) error {
	hosted := in.options.Hosted
	isLast := cause == nil || hosted.LastTry || errors.As(cause, new(process.Exceeded))
	if hasJob := ctx.Err() == nil; !h.began || !hasJob || !isLast {
		return nil
	}
	if cause != nil {
		end.Error = cause.Error()
	}
	unkept, err := h.saveExecuted(ctx, b.Manifest.Main, end.Error)
	var left []record.Unkept
	if err == nil && hosted.Folder != "" {
		left, err = h.keepFiles(ctx, b.Manifest.Files, hosted.Folder)
	}
	if unkept = append(unkept, left...); err == nil && (hosted.Folder != "" || unkept != nil) {
		in.notices.unkept(unkept)
	}
	return err
}
