// Package debugger answers questions about a past run by running it again: what
// state it was in, why something happened, where two runs part, and what a fault
// changed. Nothing is recorded for it, and whatever it shows has matched the
// digests saved live.
package debugger

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/core/study"
	"github.com/reprise-grid/reprise/internal/history/records"
)

var (
	// ErrBadRequest marks a question that makes no sense for its job.
	ErrBadRequest = errors.New("bad request")
	// ErrNotFound marks a question about something that did not happen.
	ErrNotFound = errors.New("not found")
)

// refusal has one of the errors above as its kind, and a text of its own.
type refusal struct {
	kind error
	text string
}

func (r refusal) Error() string { return r.text }
func (r refusal) Unwrap() error { return r.kind }

func refuse(kind error, format string, args ...any) error {
	return refusal{kind, fmt.Sprintf(format, args...)}
}

// Lookup returns a job as it is now, or nil if the viewer may not see it.
type Lookup func(ctx context.Context, job uint64) (*reprisev1.Job, error)

// Session answers one question for one viewer. The caller checks access to the
// jobs that the question names, and the session looks up any other that it comes upon.
type Session struct {
	// Devices, if set, lets Why leave out what was served on devices that a waiting request had no use for.
	Devices []*reprisev1.Device

	src    records.Source
	logs   *records.Service
	lookup Lookup

	jobs        map[model.JobID]*reprisev1.Job
	tracer      tracer
	done, total atomic.Uint64
}

// NewSession returns a session that reads src, and its records through a service
// of that source.
func NewSession(src records.Source, records *records.Service, lookup Lookup) *Session {
	s := &Session{src: src, logs: records, lookup: lookup, jobs: map[model.JobID]*reprisev1.Job{}}
	s.tracer = tracer{src: src, stretches: map[model.CellID]*stretch{}, replayed: &s.done}
	return s
}

// Progress counts the epochs that have been gone through. Any goroutine may call it.
func (s *Session) Progress() *reprisev1.Progress {
	return &reprisev1.Progress{Done: s.done.Load(), Total: s.total.Load()}
}

// visibleJob returns a job, or nil if the viewer may not see it.
func (s *Session) visibleJob(ctx context.Context, id model.JobID) (job *reprisev1.Job, err error) {
	job, known := s.jobs[id]
	if !known {
		if job, err = s.lookup(ctx, uint64(id)); err == nil {
			s.jobs[id] = job
		}
	}
	return job, err
}

// lastEpoch returns the latest epoch that is verified, once that covers all that is known of the job.
func (s *Session) lastEpoch(ctx context.Context, job *reprisev1.Job) (model.Epoch, error) {
	s.jobs[model.JobID(job.Id)] = job
	if _, err := s.src.Await(ctx, model.Epoch(max(job.StartEpoch, job.EndEpoch))); err != nil {
		return 0, err
	}
	head, err := s.src.Head(ctx)
	return head.Chained, err
}

// checkEpoch refuses an epoch of which the job has no history.
func checkEpoch(job *reprisev1.Job, epoch, last model.Epoch) error {
	switch {
	case uint64(epoch) < job.StartEpoch:
		return refuse(ErrBadRequest, "job %d began in epoch %d, after epoch %d", job.Id, job.StartEpoch, epoch)
	case epoch > last:
		return refuse(ErrBadRequest, "epoch %d is not verified yet; the latest is %d", epoch, last)
	}
	return nil
}

func checkRan(job *reprisev1.Job) error {
	if why := study.NeverRan(job); why != "" {
		return refuse(ErrBadRequest, "job %d %s", job.Id, why)
	}
	return nil
}

func partsOf(job *reprisev1.Job) uint32 { return max(job.GetSpec().GetParts(), 1) }

func cellOf(job *reprisev1.Job, part uint32) model.CellID {
	return model.CellOf(model.JobID(job.Id), int(part), int(job.Lanes))
}

// partOfPID undoes the language's pid(part, n).
func partOfPID(pid uint64) uint64 { return pid >> 32 }

// choosePart returns the part that a request names, itself or through a process, or nil.
func choosePart(job *reprisev1.Job, part *uint32, process *uint64) (*uint32, error) {
	if process != nil {
		if part != nil && uint64(*part) != partOfPID(*process) {
			return nil, refuse(ErrBadRequest, "process %s is not in part %d; leave out the part", ProcessName(*process), *part)
		}
		part = new(uint32(partOfPID(*process)))
	}
	if part != nil && *part >= partsOf(job) {
		return nil, refuse(ErrBadRequest, "job %d has no part %d; its last is part %d", job.Id, *part, partsOf(job)-1)
	}
	return part, nil
}

func timestamp(t model.Time) *timestamppb.Timestamp {
	if t == 0 {
		return nil
	}
	return timestamppb.New(time.Unix(0, int64(t)))
}

func (s *Session) timeOf(ctx context.Context, epoch model.Epoch) (*timestamppb.Timestamp, error) {
	times, err := s.src.Times(ctx, epoch, epoch)
	if err != nil {
		return nil, err
	}
	return timestamp(times[0]), nil
}
