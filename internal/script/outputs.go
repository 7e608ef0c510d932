package script

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"io"
	"io/fs"
	"os"
	"sync"
	"syscall"

	"connectrpc.com/connect"

	"github.com/reprise-grid/reprise/client"
	"github.com/reprise-grid/reprise/internal/script/process"
	"github.com/reprise-grid/reprise/internal/script/record"
)

const (
	// maxNameBytes is as in script.py.
	maxNameBytes = 255
	// filesAtOnce bounds the memory that a script's files take in its host.
	filesAtOnce = 4
)

var errBadFile = errors.New("the script's client did not pass a file as this build expects")

// outputs follows what a script saves.
type outputs struct {
	// folder, if set, gets a copy of each.
	folder string

	mu sync.Mutex
	// recorded has the record's last file of each name, and saved this start's. added counts the names that only saved has.
	recorded, saved map[string]record.File
	added           int
	// logged has the last file of each name that this start has added to the record.
	logged map[string]record.File
}

// add reports whether there is room for the file's name.
func (o *outputs) add(file record.File) bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.saved == nil {
		o.saved = map[string]record.File{}
	}
	if o.recorded[file.Name].Name == "" && o.saved[file.Name].Name == "" {
		if len(o.recorded)+o.added >= record.MaxOutputs {
			return false
		}
		o.added++
	}
	o.saved[file.Name] = file
	return true
}

// log notes that the record has got a file, unless that is nil.
func (o *outputs) log(file *record.File) {
	if file != nil {
		o.mu.Lock()
		defer o.mu.Unlock()
		o.logged[file.Name] = *file
	}
}

// latest returns the file that the job now has under a name.
func (o *outputs) latest(name string) record.File { return o.latestOr(o.recorded, name) }

// latestOr returns the last file of a name that this start has logged, or else the earlier one.
func (o *outputs) latestOr(earlier map[string]record.File, name string) record.File {
	o.mu.Lock()
	defer o.mu.Unlock()
	return cmp.Or(o.logged[name], earlier[name])
}

// spool gives a request a file without a name, in a runner's folder, or if that is empty, in the system's.
func (r *request) spool(folder string, fill func(io.Writer) error) (err error) {
	if r.passed, err = os.CreateTemp(folder, "reprise-file-"); err != nil {
		return err
	}
	return cmp.Or(os.Remove(r.passed.Name()), fill(&sparingWriter{Writer: r.passed, folder: folder}))
}

func (r *request) closeFile() { _ = r.passed.Close() } // It may be nil.

// hashFile makes a request's file its entry's.
func (r *request) hashFile(ctx context.Context) error {
	found, err := r.passed.Stat()
	if err != nil || !found.Mode().IsRegular() {
		return errBadFile
	}
	if r.content, err = client.NewContent(r.Name, endingReader{ctx, r.passed}, found.Size()); err == nil {
		r.File = &record.File{SHA256: r.content.SHA256(), Size: found.Size()}
	}
	return err
}

// endingReader keeps a large file from outlasting its script.
type endingReader struct {
	ctx  context.Context
	file *os.File
}

func (r endingReader) ReadAt(data []byte, offset int64) (int, error) {
	if err := r.ctx.Err(); err != nil {
		return 0, err
	}
	return r.file.ReadAt(data, offset)
}

// takeFile hashes the output or the step's result that has come with a request. A script's own word for an entry's files counts for nothing.
func (h *host) takeFile(ctx context.Context, asked *request) (refused []byte, _ error) {
	asked.Answer, asked.AnswerFile, asked.File = "", nil, nil
	if asked.Op != record.OpSave && (asked.Op != record.OpStep || asked.passed == nil) {
		return nil, nil
	}
	if err := asked.hashFile(ctx); err != nil || asked.Op == record.OpStep {
		return nil, err
	}
	asked.File.Name, asked.File.Form = asked.Name, asked.Form
	if !fs.ValidPath(asked.Name) || len(asked.Form) > record.MaxFormBytes || max(len(asked.Name), len(asked.Body)) > maxNameBytes || json.Unmarshal(asked.Body, &asked.File.Kind) != nil {
		return nil, errBadFile
	}
	if !h.outputs.add(*asked.File) {
		return refusal(connect.CodeResourceExhausted, "a script may save files under %d names; put several in one archive", record.MaxOutputs), nil
	} else if h.outputs.folder == "" {
		return nil, nil
	}
	return nil, process.WriteFile(h.outputs.folder, asked.Name, func(to io.Writer) error {
		_, err := io.Copy(to, io.NewSectionReader(asked.passed, 0, asked.File.Size))
		return err
	})
}

// fetch writes one of the job's files into a temporary file of the script. A runner writes to none that has a name, as it has more rights than the script.
func (h *host) fetch(ctx context.Context, asked *request) error {
	found, err := asked.passed.Stat()
	if err != nil || !found.Mode().IsRegular() || found.Sys().(*syscall.Stat_t).Nlink != 0 && h.options.Hosted.Isolation != nil {
		return cmp.Or(err, errBadFile)
	}
	return h.record.Fetch(ctx, asked.Name, asked.passed)
}
