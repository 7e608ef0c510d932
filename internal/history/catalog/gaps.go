package catalog

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/grid"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/historypb"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/history/catalog/runs"
	"github.com/reprise-grid/reprise/internal/history/cluster"
	"github.com/reprise-grid/reprise/internal/history/rederive"
	"github.com/reprise-grid/reprise/internal/journal/history"
	"github.com/reprise-grid/reprise/internal/platform/slack"
)

// Where the archive is damaged, the catalog goes on from the grid's next checkpoint, and takes the jobs and faults that it
// holds. A job that had ended and been forgotten by then is lost with those epochs, and a question about it fails.

var gapKey = runs.Key{Table: gapTable}

// deriveAround is rederive.Grid, but passes over what is damaged.
func (c *Catalog) deriveAround(ctx context.Context, from, through model.Epoch, visit func(model.Seal, *grid.Outcome) error) error {
	var pace slack.Pace
	for passed := model.Time(0); ; {
		damage := rederive.Grid(ctx, c.src, from, through, func(seal model.Seal, outcome *grid.Outcome) error {
			from = seal.Epoch + 1
			pace.Rest(ctx)
			return visit(seal, outcome)
		})
		expired := c.passesExpired && errors.Is(damage, history.ErrExpired)
		if c.NoArchive && errors.Is(damage, history.ErrArchiveDown) {
			var err error
			if from, err = c.skipUnarchived(ctx, from, through); err != nil {
				return err
			}
			continue
		} else if !expired && !cluster.Damaged(damage) {
			return damage
		}
		g, err := c.gridAfter(ctx, from, through)
		if g == nil {
			return errors.Join(damage, err)
		}
		c.mu.Lock()
		if expired {
			c.store.gap = &historypb.Gap{Expired: true, LacksRequests: c.store.gap.GetLacksRequests()}
		} else if !c.passesExpired && c.store.gap.GetExpired() { // The restore's excuse does not cover later damage.
			c.store.gap = &historypb.Gap{LacksRequests: c.store.gap.LacksRequests}
		}
		err = c.store.noteGap(g, from, max(passed, c.seal.Time, c.store.opened.Time), fmt.Sprintf("epochs %d to %d cannot be read: %v", max(from, 1), g.Epoch(), damage))
		c.mu.Unlock()
		if from, passed = g.Epoch()+1, g.Time(); err != nil {
			return err
		}
	}
}

// gridAfter loads the first sound checkpoint from one epoch on and before another, if there is one.
func (c *Catalog) gridAfter(ctx context.Context, from, before model.Epoch) (*grid.Grid, error) {
	epochs, err := c.src.Checkpoints(ctx)
	for _, epoch := range slices.DeleteFunc(epochs, func(epoch model.Epoch) bool { return epoch < from || epoch >= before }) {
		saved, checkpoint, err := c.src.Checkpoint(ctx, model.ControlLane, 0, epoch)
		if err == nil && saved == epoch {
			return grid.Load(checkpoint.GetState())
		} else if err != nil && !cluster.Damaged(err) {
			return nil, err
		}
	}
	return nil, err
}

// noteGap takes what the grid holds after a gap that began with an epoch and at a time. Either is 0 if it is unknown.
func (s *store) noteGap(g *grid.Grid, from model.Epoch, began model.Time, cause string) error {
	v, known := &view{store: s}, map[uint64]bool{}
	before, lastJob := v.lastJob(), uint64(0)
	for jobs := new(reprisev1.ListJobsRequest); ; {
		answer := g.Query(&journalpb.Query{Kind: &journalpb.Query_Jobs{Jobs: jobs}})
		if lastJob = answer.LastJob; len(answer.Jobs) == 0 {
			break
		}
		for _, job := range answer.Jobs {
			if earlier := v.job(job.Id); earlier == nil || !ended(earlier) || job.Revision > earlier.Revision {
				if job.ResultOmitted {
					job = g.Query(&journalpb.Query{Kind: &journalpb.Query_Job{Job: job.Id}}).Jobs[0]
				}
				job.WaitingFor, known[job.Id] = "", true
				s.noteJob(job)
			}
			jobs.Before = job.Id
		}
	}
	for faults := new(reprisev1.ListFaultsRequest); ; {
		answer := g.Query(&journalpb.Query{Kind: &journalpb.Query_Faults{Faults: faults}})
		if len(answer.Faults) == 0 {
			break
		}
		for _, fault := range answer.Faults {
			s.faults[fault.Id], faults.Before = fault, fault.Id
		}
	}
	for _, job := range s.live.all.Values() {
		if !known[job.Id] {
			s.live.drop(job)
		}
	}
	whole := before+s.noteRequests(g, before) >= lastJob || g.KnowsRequestsSince(began)
	s.gap = &historypb.Gap{FromEpoch: uint64(from), LastJob: lastJob, Cause: cause, LacksRequests: s.gap.GetLacksRequests() || !whole, Unarchived: s.gap.GetUnarchived(), Expired: s.gap.GetExpired()}
	s.bulk[gapKey] = model.Marshal(s.gap)
	return v.err
}

// isStale reports whether a job's record is from before a gap in which it ended.
func (s *store) isStale(job *reprisev1.Job) bool {
	_, live := s.live.all.Get(job.Id)
	return s.gap != nil && !live && !ended(job)
}

// lostWith returns the error for a question about a job whose end lies in a gap.
func (s *store) lostWith(query *journalpb.Query, answer *journalpb.Answer) error {
	id := query.GetJob()
	if s.gap.GetUnarchived() && !s.knowsUnarchived(query, answer) {
		return errUnarchived
	} else if id == 0 {
		return s.lostRequest(query, answer)
	} else if id > s.gap.GetLastJob() {
		return nil
	}
	if len(answer.Jobs) > 0 && s.isStale(answer.Jobs[0]) || len(answer.Jobs) == 0 && (&view{store: s}).job(id) == nil {
		return fmt.Errorf("the history of job %d %w, as %s", id, history.ErrDamaged, s.gap.Cause)
	}
	return nil
}

// hasMendableGap passes over what a restore has given up, which has accepted the losses through an epoch.
func (s *store) hasMendableGap(accepted model.Epoch) bool {
	return s.gap != nil && !s.gap.Expired && (accepted == 0 || s.gap.FromEpoch > uint64(accepted))
}

// Problem says what the catalog lacks, if an operator may yet mend that. Losses through some epoch have been accepted.
func (c *Catalog) Problem(accepted model.Epoch) error {
	c.mu.RLock()
	defer c.mu.RUnlock()
	if c.store == nil {
		return nil
	} else if !c.store.hasMendableGap(accepted) {
		return c.store.mending.problem(accepted)
	} else if c.store.gap.Unarchived {
		return errUnarchived
	}
	gap, also := c.store.gap, ""
	if gap.LacksRequests {
		also = ", and cannot tell whether a request id is new"
	}
	return fmt.Errorf("its catalog may lack jobs up to %d and their faults%s, as %s. Then delete history/ while the node is stopped", gap.LastJob, also, gap.Cause)
}
