package script

import (
	"cmp"
	"context"
	"io"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/reprise-grid/reprise/client"
	"github.com/reprise-grid/reprise/internal/script/process"
	"github.com/reprise-grid/reprise/internal/script/record"
)

// A runner copies copiedBytes of a script's files into its folder.
const copiedBytes = 32 << 20

// Hosted says how a runner starts a script. It is zero anywhere else.
type Hosted struct {
	// Turn is the number of the placement. The job takes no earlier one after it.
	Turn uint32
	// Folder is an empty one for the script.
	Folder string
	// Base describes its interpreter.
	Base process.Installation
	// Isolation, MemoryMiB and Cores are as in process.Script.
	Isolation *process.Isolation
	MemoryMiB int64
	Cores     int
	// Once the script has run for TimeLeft, its job fails with the Verdict. With none left, the script is not started.
	TimeLeft time.Duration
	Verdict  process.Exceeded
	// LastTry says that the job fails if this turn crashes without getting further.
	LastTry bool
	// Progress is called for each answer that the record gains, but not for one that replaces another.
	Progress func()
}

// limit returns a context that ends with the time that is left.
func (h Hosted) limit(ctx context.Context) (context.Context, context.CancelFunc) {
	if h.Turn == 0 {
		return context.WithCancel(ctx)
	}
	return context.WithTimeoutCause(ctx, h.TimeLeft, h.Verdict)
}

// keptOnDisk returns the folder of the files that a script sees only through links.
func (h Hosted) keptOnDisk() string { return h.Folder + "-inputs" }

func (h Hosted) isolation() *process.Isolation {
	if h.Isolation == nil {
		return nil
	}
	return &process.Isolation{Shown: append(slices.Clip(h.Isolation.Shown), h.keptOnDisk()), Hidden: h.Isolation.Hidden}
}

// unpack links the files that would take the script's folder past copiedBytes, since a sandbox has that in memory.
// Only a sandbox keeps the script from changing a file behind a link, which would be lost.
func (h Hosted) unpack(ctx context.Context, b *Bundle) (site, error) {
	fetch := b.fetch
	b.fetch = func(ctx context.Context, sha256 string, to io.Writer) error {
		return fetch(ctx, sha256, &sparingWriter{Writer: to, folder: filepath.Dir(h.Folder)})
	}
	var copied, linked []record.File
	left := min(copiedBytes, h.MemoryMiB<<20/4)
	for _, file := range b.Manifest.Files {
		if size := max(file.Size, 0); size <= left || h.Isolation == nil {
			copied, left = append(copied, file), left-size
		} else {
			linked = append(linked, file)
		}
	}
	// Writing has checked the names, and is over before there is a link that it could follow.
	err := cmp.Or(b.write(ctx, h.Folder, copied, Options{}), b.write(ctx, h.keptOnDisk(), linked, Options{}))
	for _, file := range linked {
		if link := filepath.Join(h.Folder, file.Name); err == nil {
			err = cmp.Or(os.MkdirAll(filepath.Dir(link), 0o777), os.Symlink(filepath.Join(h.keptOnDisk(), file.Name), link))
		}
	}
	b.date(h.Folder, linked)
	return site{h.Folder, h.Folder}, err
}

// Upload gives a job that was submitted for a runner its files, and returns once it knows of them. A repeat does no harm.
func Upload(ctx context.Context, api *client.Client, job uint64, b *Bundle, o Options) error {
	if b.Manifest.Planned { // It has no part to tell.
		return b.upload(ctx, api, job, "", o)
	}
	session, err := api.OpenSession(ctx, nil)
	if err != nil {
		return err
	}
	defer session.Close()
	word := func(done bool) client.Message {
		return client.Message{Job: job, Payload: payloadOf(encode(map[string]bool{"uploaded": done}))}
	}
	uploaded := make(chan error, 1)
	go func() { uploaded <- b.upload(ctx, api, job, "", o) }()
	for ticks := time.Tick(beat); ; {
		select {
		case <-ticks:
			_ = session.Post(word(false), func(error) {}) // The last word fails too.
		case err := <-uploaded:
			if err != nil {
				return err
			}
			return session.Send(ctx, word(true))
		}
	}
}
