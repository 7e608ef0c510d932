// Package rerun lists the commands of a past job, and runs another program against their outcomes.
//
// A Recording is filled by watching a replay, so all that it holds has matched the digests saved live.
// Run then plays the grid and the devices for the new program. While that asks for what the job asked
// for, and as early, it gets every input at the recorded time and in the recorded order. Where it is
// late or books otherwise, it gets its windows and its outcomes at once.
package rerun

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/core/stored"
	"github.com/reprise-grid/reprise/internal/replay"
)

// MaxRecordingBytes bounds the memory that a Recording takes. On a node, the room that it has for replays may be less.
const MaxRecordingBytes int64 = 16 << 30

// ErrTooLarge marks a job whose Recording would be over MaxRecordingBytes.
var ErrTooLarge = fmt.Errorf("its inputs and commands take more than %d GiB", MaxRecordingBytes>>30)

// ErrUntrusted marks a job that a faulty worker has touched.
var ErrUntrusted = errors.New("is untrusted")

// Recording is what a job asked of the world outside it, and what it got.
type Recording struct {
	// CommandsOnly leaves out what only Run needs.
	CommandsOnly bool
	// Through, if set, is the last epoch that Record reads.
	Through model.Epoch
	// Files, if set, makes a file for about that many bytes. Run then keeps parts there when the context's check finds no room.
	Files func(bytes int64) (stored.File, error)
	// Devices are those on offer now. Without them, a recorded device suits only the needs that it is known to have met.
	Devices []*reprisev1.Device

	job   *reprisev1.Job
	parts []*recordedPart
	bytes atomic.Int64
}

// Record fills the recording from a history. progress may be nil.
func (r *Recording) Record(ctx context.Context, src replay.JobSource, job *reprisev1.Job, progress func(done, total uint64)) error {
	report, err := replay.Job(ctx, src, job, replay.JobOptions{Through: r.Through, Progress: progress, Watch: r.Watch})
	if err != nil {
		return err
	}
	return r.Check(job, report)
}

// Watch is for replay.JobOptions. Call Check with the job and the replay's report before using the recording.
func (r *Recording) Watch(id model.CellID) replay.Watcher {
	p := newRecordedPart(r, id)
	r.parts = append(r.parts, p)
	return p
}

// Check says why the recording must not be used, if it must not.
func (r *Recording) Check(job *reprisev1.Job, report *replay.Report) error {
	switch r.job = job; {
	case report.Divergence != nil:
		return replay.DivergedError{Divergence: report.Divergence}
	case r.bytes.Load() > MaxRecordingBytes:
		return ErrTooLarge
	case slices.ContainsFunc(r.parts, func(p *recordedPart) bool { return p.start == nil }):
		return errors.New("its history has no start")
	}
	return nil
}

// CheckTrust returns an ErrUntrusted if the outcomes may not be those of the commands. Whoever lists them ends with that.
func (r *Recording) CheckTrust() error {
	if r.job.GetMismatch() == nil {
		return nil
	}
	return fmt.Errorf("job %d %w: by fault %d, a faulty worker sent something wrong from or to it, so what it got may be wrong; run it again",
		r.job.Id, ErrUntrusted, r.job.Mismatch.Fault)
}

// keeps reports whether there is room for one more thing, with a content of that size.
func (r *Recording) keeps(size int) bool {
	const overhead = 128
	return r.bytes.Add(int64(size)+overhead) <= MaxRecordingBytes
}

// RunsFreely reports whether the job took results that no command had asked for.
func (r *Recording) RunsFreely() bool {
	return slices.ContainsFunc(r.parts, func(p *recordedPart) bool { return p.runsFreely })
}

// Commands yields every command, by part and then in the order of sending.
func (r *Recording) Commands(yield func(*reprisev1.Command) bool) {
	for _, p := range r.parts {
		for _, c := range p.commands {
			if !yield(c.describe(p.id)) {
				return
			}
		}
	}
}

// epoch is one epoch of the job's tapes.
type epoch struct {
	seal model.Seal
	// wake is the earliest timer that the job had before it, or 0. If that is due, no epoch came in between.
	wake model.Time
	// inputs has a list for each part that had any.
	inputs [][]model.Input
}

// sooner returns the earlier of two times, of which 0 is none.
func sooner(a, b model.Time) model.Time { return min(cmp.Or(a, b), cmp.Or(b, a)) }

// epochs joins the tapes of the parts.
func (r *Recording) epochs() (joined []epoch) {
	var all []epoch
	for _, p := range r.parts {
		all = append(all, p.tape...)
	}
	slices.SortStableFunc(all, func(a, b epoch) int { return cmp.Compare(a.seal.Epoch, b.seal.Epoch) })
	for _, e := range all {
		if last := len(joined) - 1; last >= 0 && joined[last].seal.Epoch == e.seal.Epoch {
			joined[last].inputs = append(slices.Clip(joined[last].inputs), e.inputs...)
			joined[last].wake = sooner(joined[last].wake, e.wake)
		} else {
			joined = append(joined, e)
		}
	}
	return joined
}
