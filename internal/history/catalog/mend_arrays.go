package catalog

import (
	"context"
	"errors"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/study"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/history/debugger"
	"github.com/reprise-grid/reprise/internal/history/records"
	"github.com/reprise-grid/reprise/internal/history/rederive"
	"github.com/reprise-grid/reprise/internal/journal/history"
)

// gather makes an array's result again from its members', since the grid's inputs of its time have expired. It returns history.ErrExpired if any is gone.
func (c *Catalog) gather(ctx context.Context, v *view, array *reprisev1.Job) (*reprisev1.Payload, error) {
	size := uint64(array.Spec.Array.Size)
	items := &journalpb.Gathered{Sources: make([]uint64, size), Results: make([]string, size)}
	var succeeded uint64
	bytes := 0
	for i := range size * uint64(array.Spec.Array.Retries+1) {
		member := v.job(array.Id + 1 + i)
		if member.GetParent() != array.Id || member.State != reprisev1.JobState_JOB_STATE_SUCCEEDED {
			continue
		}
		if items.Sources[i%size], succeeded = member.Id, succeeded+1; bytes <= study.MaxResultBytes {
			result, err := c.resultOf(ctx, v, member)
			if err != nil {
				return nil, err
			}
			items.Results[i%size] = study.Text(result)
			bytes += len(items.Results[i%size])
		}
	}
	if v.err != nil {
		return nil, v.err
	}
	// A retry was given the other results with its submission.
	if succeeded < array.Members.GetSucceeded() {
		src, can := c.src.(records.Source)
		if !can {
			return nil, history.ErrExpired
		}
		submit, err := debugger.NewSession(src, nil, nil).Submission(ctx, array)
		given := submit.GetPlan().GetKept()
		if errors.Is(err, debugger.ErrNoInput) || err == nil && len(given.GetSources()) != int(size) {
			return nil, history.ErrExpired
		} else if err != nil {
			return nil, err
		}
		for item, source := range given.Sources {
			if source != 0 && len(given.Results) > 0 {
				items.Sources[item], items.Results[item], bytes = source, given.Results[item], bytes+len(given.Results[item])
			} else if source != 0 {
				items.Sources[item], bytes = source, study.MaxResultBytes+1
			}
		}
	}
	if bytes > study.MaxResultBytes {
		items.Results = nil
	}
	return study.ArrayResult(items), nil
}

func (c *Catalog) resultOf(ctx context.Context, v *view, member *reprisev1.Job) (result *reprisev1.Payload, err error) {
	if whole := v.Whole(member); !whole.ResultOmitted || v.err != nil {
		return whole.Result, v.err
	}
	err = rederive.LoggedResult(ctx, c.src, member, func(_ uint64, logged *reprisev1.Payload) { result = logged })
	return result, err
}
