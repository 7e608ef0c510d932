package debugger

import (
	"context"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
)

// LastActive returns the last epoch in which a job has a record, or 0 if it has none after the first epoch given.
func (s *Session) LastActive(ctx context.Context, job *reprisev1.Job, after, through model.Epoch) (model.Epoch, error) {
	found, err := s.findLastAfter(ctx, job, after, through, matcher{})
	if found == nil {
		return 0, err
	}
	return found.Epoch, err
}

func (s *Session) findLastAfter(ctx context.Context, job *reprisev1.Job, after, through model.Epoch, wanted matcher) (*spot, error) {
	rest := proto.CloneOf(job)
	rest.StartEpoch = max(job.StartEpoch, uint64(after)+1)
	return s.findLast(ctx, rest, nil, through, wanted)
}

// TimeBetween returns the logical time from one epoch to another.
func (s *Session) TimeBetween(ctx context.Context, from, to model.Epoch) (time.Duration, error) {
	first, err := s.timeOf(ctx, from)
	if err != nil {
		return 0, err
	}
	last, err := s.timeOf(ctx, to)
	return last.AsTime().Sub(first.AsTime()), err
}

// Unanswered replays a job to the end of an epoch, and returns the sorted names of the services that then owe it an answer.
func (s *Session) Unanswered(ctx context.Context, job *reprisev1.Job, epoch model.Epoch) (names []string, _ error) {
	for part := range partsOf(job) {
		view, err := s.view(ctx, job, cellOf(job, part), epoch, nil)
		if err != nil {
			return nil, err
		} else if view != nil {
			names = append(names, view.Unanswered...)
		}
	}
	slices.Sort(names)
	return slices.Compact(names), nil
}
