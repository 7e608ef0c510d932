package script

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/client"
	"github.com/reprise-grid/reprise/internal/script/process"
)

// Hosted says how a runner starts a script. It is zero anywhere else.
type Hosted struct {
	// Turn is the number of the placement. The job takes no earlier one after it.
	Turn uint32
	// Folder is an empty one for the script.
	Folder string
	// Isolation and MemoryMiB are as in process.Script.
	Isolation *process.Isolation
	MemoryMiB int64
	// Once the script has run for TimeLeft, its job fails with the Verdict. With none left, the script is not started.
	TimeLeft time.Duration
	Verdict  process.Exceeded
	// Progress is called for each answer that the record gains.
	Progress func()
}

// limit returns a context that ends with the time that is left.
func (h Hosted) limit(ctx context.Context) (context.Context, context.CancelFunc) {
	if h.Turn == 0 {
		return context.WithCancel(ctx)
	}
	return context.WithTimeoutCause(ctx, h.TimeLeft, h.Verdict)
}

// unpack counts each copy of a file, as a record has one however many names it has.
func (h Hosted) unpack(b *Bundle) (site, error) {
	var size int64
	for _, file := range b.Manifest.Files {
		size += int64(len(b.Files[file.SHA256]))
	}
	if size>>20 >= h.MemoryMiB {
		return site{}, process.Exceeded(fmt.Sprintf("the script's files fill its memory limit of %d MiB; submit it with a higher --memory", h.MemoryMiB))
	}
	return b.unpack(h.Folder)
}

// Upload gives a job that was submitted for a runner its files, and returns once they are saved. A repeat does no harm.
func Upload(ctx context.Context, api *client.Client, job uint64, b *Bundle) error {
	session, err := api.OpenSession(ctx, nil)
	if err != nil {
		return err
	}
	defer session.Close()
	var pieces [][]byte
	for _, content := range b.contents() {
		pieces = slices.AppendSeq(pieces, slices.Chunk(content, pieceBytes))
	}
	for i, piece := range pieces {
		payload := &reprisev1.Payload{Value: &reprisev1.Payload_Raw{Raw: piece}}
		if err := session.Send(ctx, client.Message{Job: job, Key: uint64(i + 1), Payload: payload}); err != nil {
			return err
		}
	}
	return nil
}

// contents returns that of each file, in the manifest's order, and only once if several have the same.
func (b *Bundle) contents() (all [][]byte) {
	seen := map[string]bool{}
	for _, file := range b.Manifest.Files {
		if !seen[file.SHA256] {
			seen[file.SHA256], all = true, append(all, b.Files[file.SHA256])
		}
	}
	return all
}
