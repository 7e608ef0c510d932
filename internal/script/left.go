package script

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"
	"slices"
	"sync"
	"time"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/client"
	"github.com/reprise-grid/reprise/internal/script/record"
)

// A job that is cancelled or terminated logs nothing more. So its runner stores the script's files with a list of its own: a record.Left.

const (
	// leftAtOnce small files are stored together.
	leftAtOnce = 256
	// leftPatience bounds how long an ended job holds a runner's cores while the cluster does not answer.
	leftPatience = 10 * time.Minute
	endedUnder   = "the job was ended"
)

// keepLeft is for a script whose end its job has not heard of. It does nothing while the job goes on.
func (in *incarnation) keepLeft(ctx context.Context, cause error) error {
	h, api := in.host, in.api.RetryingFor(leftPatience)
	ended, isOver := errors.AsType[jobEnded](cause)
	if h == nil || !h.began || !isOver || in.toldOf(ended.job) {
		return nil
	} else if in.options.Hosted.Folder == "" {
		return h.leaveExecuted()
	}
	var (
		left record.Left
		mu   sync.Mutex
	)
	h.act = func(_ context.Context, asked *request) ([]byte, error) {
		mu.Lock()
		defer mu.Unlock()
		left.Files = append(left.Files, *asked.File)
		return nil, nil
	}
	unkept, err := h.saveExecuted(ctx, h.record.Manifest.Main, endedUnder)
	if err != nil {
		return err
	}
	return h.withLeftovers(h.record.Manifest.Files, in.options.Hosted.Folder, func(k *keeper) error {
		if err := k.keepAll(ctx); err != nil {
			return err
		}
		left.NoteUnkept(append(unkept, k.unkept...)...)
		slices.SortFunc(left.Files, func(a, b record.File) int { return cmp.Or(cmp.Compare(a.Size, b.Size), cmp.Compare(a.Name, b.Name)) })
		text := encode(left)
		list, err := client.NewContent("the list", bytes.NewReader(text), int64(len(text)))
		if err != nil {
			return err
		} else if err := api.Upload(ctx, in.job.Id, nil, list.Under(record.LeftKey)); err != nil {
			return err
		}
		return k.storeInOrder(ctx, api, in.job.Id, left.Files)
	})
}

// toldOf reports whether a job has ended on its script's word, which came after the files.
func (in *incarnation) toldOf(ended *reprisev1.Job) bool {
	return in.told && (ended.State == reprisev1.JobState_JOB_STATE_SUCCEEDED || ended.State == reprisev1.JobState_JOB_STATE_FAILED)
}

// storeInOrder stops at the first files that the cluster refuses.
func (k *keeper) storeInOrder(ctx context.Context, api *client.Client, job uint64, files []record.File) error {
	listed := map[string]leftover{}
	for _, f := range k.files {
		listed[f.name] = f
	}
	var waiting []*client.Content
	for i, file := range files {
		var from io.ReaderAt = reopenedLeftover{k.leftovers, listed[file.Name]}
		if file.IsExecutedNotebook() {
			var executed bytes.Buffer
			_ = k.host.executed.Write(&executed) // It has been written before.
			from = bytes.NewReader(executed.Bytes())
		}
		content, err := client.NewContent(file.Name, from, file.Size)
		if err != nil {
			return err
		}
		if waiting = append(waiting, content); len(waiting) == leftAtOnce || i+1 == len(files) || files[i+1].Size > smallBytes {
			if err := api.Upload(ctx, job, nil, waiting...); err != nil {
				return err
			}
			waiting = nil
		}
	}
	return nil
}

// reopenedLeftover is opened for each read, since a script may leave more files than can be open.
type reopenedLeftover struct {
	in   *leftovers
	file leftover
}

func (r reopenedLeftover) ReadAt(data []byte, offset int64) (int, error) {
	file, err := r.in.open(r.file)
	if err != nil {
		return 0, err
	}
	defer file.Close()
	return file.ReadAt(data, offset)
}
