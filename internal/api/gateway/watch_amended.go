package gateway

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/grid"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
)

// A job can be amended at any age, and an old one's state is in the catalog alone. This file tells watchers of that.

// sendAmended sends the ended jobs that an update has changed, but whose states it lacks.
func (g *Gateway) sendAmended(ctx context.Context, stream *jobStream, update *meshpb.GridUpdate, oldEpoch uint64) error {
	if len(update.Amended) == 0 {
		return nil
	}
	present, err := g.query(ctx, &journalpb.Query{})
	if err != nil {
		return err
	}
	told := map[uint64]bool{}
	for _, job := range update.Jobs {
		told[job.Id] = true
	}
	send := func(query *journalpb.Query) (next uint64, _ error) {
		answer, err := g.catalog(ctx, query, present)
		if err != nil {
			return 0, err
		}
		next = answer.NextBefore
		var jobs []*reprisev1.Job
		for _, job := range answer.Jobs {
			if next = job.Id; final(job) && job.EndEpoch <= update.Epoch && !told[job.Id] {
				jobs, told[job.Id] = append(jobs, grid.Abridge(job)), true
			}
		}
		return next, sendJobs(stream, jobs, oldEpoch, oldEpoch)
	}
	for _, id := range slices.Compact(slices.Sorted(slices.Values(update.Amended))) {
		_, err := send(&journalpb.Query{Kind: &journalpb.Query_Job{Job: id}})
		for before, more := uint64(0), true; more && err == nil; more = before != 0 {
			members := jobsBefore(before, resyncPage)
			members.GetJobs().Where = []string{fmt.Sprint("parent = ", id)}
			before, err = send(members)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// lateChanges is what may have changed jobs after their ends, in some epochs.
type lateChanges struct {
	amended map[uint64]bool
	// marks says that some were marked as untrusted.
	marks bool
	// unknown says that the journal did not tell in time. A state may be reported twice, but not left out.
	unknown bool
}

func (g *Gateway) lateChangesIn(ctx context.Context, after, through uint64) lateChanges {
	ctx, cancel := context.WithTimeout(ctx, dateWait)
	defer cancel()
	late := lateChanges{amended: map[uint64]bool{}}
	late.unknown = after < through && g.history.Tape(ctx, model.Grid, model.Epoch(after+1), model.Epoch(through), func(inputs []byte) error {
		for in := range model.Inputs(inputs) {
			var control journalpb.Control
			if in.Kind != model.KindControl || proto.Unmarshal(in.Body, &control) != nil {
				continue
			} else if id := control.GetAmendment().GetJob(); id != 0 {
				late.amended[id] = true
			}
			late.marks = late.marks || len(control.GetDivergence().GetSends()) > 0
		}
		return nil
	}) != nil
	return late
}

// mayHaveChanged is for a job that had ended before those epochs, the first of which came after that date.
func (l lateChanges) mayHaveChanged(job *reprisev1.Job, date time.Time) bool {
	return job.Revision > 0 && (l.unknown || l.amended[job.Id] || l.amended[job.Parent]) ||
		job.Mismatch != nil && job.EndedAt.AsTime().Add(changesAfterEnd).After(date)
}

// where returns a condition that holds for every job that has ended since that date, or has changed late. A member is younger than its parent.
func (l lateChanges) where(date time.Time) []string {
	if l.unknown || date.IsZero() {
		return nil
	} else if l.marks {
		date = date.Add(-changesAfterEnd)
	}
	where := fmt.Sprintf("ended >= %q", date.UTC().Truncate(time.Microsecond).Format(time.RFC3339Nano))
	if len(l.amended) > 0 {
		where += fmt.Sprint(" or id >= ", slices.Min(slices.Collect(maps.Keys(l.amended))))
	}
	return []string{where}
}
