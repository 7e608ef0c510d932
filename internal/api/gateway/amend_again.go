package gateway

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sort"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/grid"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/history/archive"
	"github.com/reprise-grid/reprise/internal/journal/history"
)

// HeedAmendments returns once the jobs have those that the archive has notice of. It needs an archive, and tries again after any error.
func (g *Gateway) HeedAmendments(ctx context.Context) {
	for ctx.Err() == nil && g.heedAmendments(ctx) != nil {
		history.Sleep(ctx, noticeRetry)
	}
}

func (g *Gateway) heedAmendments(ctx context.Context) error {
	if g.known.doubts.heeded.Load() {
		return nil
	} else if _, err := g.doubt(ctx); err != nil {
		return err
	}
	away := func() {
		g.known.doubts.change(func(d *doubt) bool {
			d.away = d.noticed == nil
			return false
		})
	}
	defer time.AfterFunc(archiveSilence, away).Stop()
	err := g.collector.Archive.HeedAmendments(ctx, func(notices []archive.Amendment, done func() bool) error {
		g.known.doubts.change(func(d *doubt) bool {
			d.noticed, d.away = map[uint64]bool{}, false
			for _, n := range notices {
				d.noticed[n.Change.Job] = true
			}
			return false
		})
		return g.amendAllAgain(ctx, notices, done)
	})
	if err != nil {
		away()
		return err
	} else if err := g.endDoubt(ctx); err != nil {
		return err
	}
	g.known.doubts.heeded.Store(true)
	return nil
}

// endDoubt first lets the remembered jobs catch up with what any node has repeated.
func (g *Gateway) endDoubt(ctx context.Context) error {
	if g.known.doubts.present.Load() == nil {
		return nil
	}
	present, err := g.askHorizon(ctx)
	for ; err == nil && !g.known.hasFollowed(g.uplink.Jobs, present.Epoch); history.Sleep(ctx, epochPoll) {
		err = cmp.Or(ctx.Err(), g.uplink.Jobs.Stalled())
	}
	if err != nil {
		return err
	} else if err := g.known.doubts.record.NoteHeeded(); err != nil {
		g.log.Warn("cannot note that lost unshares and holds are repeated; the next start will ask the archive again", "error", err)
	}
	g.known.doubts.endedBy.Store(present.Epoch)
	g.known.doubts.change(func(*doubt) bool { return true })
	return nil
}

// notice is another lineage's.
type notice struct {
	archive.Amendment
	// owed says that this history is known to lack the change, so that revisions say nothing.
	owed bool
}

// markOwed finds the notices that no lineage of this line has heeded, and that are a cousin's, or of a time that was given up.
func (g *Gateway) markOwed(ctx context.Context, posted []archive.Amendment) ([]notice, error) {
	present, err := g.askHorizon(ctx)
	notices, dated := make([]notice, len(posted)), map[string][]*notice{}
	for i, n := range posted {
		if notices[i] = (notice{n, n.Unheeded && !n.Ancestor}); n.Unheeded && n.Ancestor && n.Date != nil {
			dated[n.Lineage] = append(dated[n.Lineage], &notices[i])
		}
	}
	for _, own := range dated {
		slices.SortFunc(own, func(a, b *notice) int { return cmp.Compare(a.Date.Epoch, b.Date.Epoch) })
		kept := sort.Search(len(own), func(i int) bool {
			epoch := model.Epoch(own[i].Date.Epoch)
			if err != nil || uint64(epoch) > present.Epoch {
				return true
			}
			times, unread := g.collector.Source.Times(ctx, epoch, epoch)
			if !archive.IsLoss(unread) { // Of a time that is gone, the revisions must tell.
				err = unread
			}
			return len(times) > 0 && int64(times[0]) != own[i].Date.Time
		})
		for _, n := range own[kept:] {
			n.owed = true
		}
	}
	return notices, err
}

func (g *Gateway) amendAllAgain(ctx context.Context, posted []archive.Amendment, done func() bool) error {
	slices.SortStableFunc(posted, func(a, b archive.Amendment) int { return cmp.Compare(a.Change.GetRevision(), b.Change.GetRevision()) })
	g.collector.Look(ctx) // No hold is repeated for a job that the archive has deleted.
	notices, err := g.markOwed(ctx, posted)
	byJob := map[uint64][]notice{}
	for _, n := range notices {
		byJob[n.Change.Job] = append(byJob[n.Change.Job], n)
	}
	// Members come before their parents, whose amendments raise their revisions. So may the move that comes before a parent's hold.
	for _, studies := range []bool{false, true} {
		for _, id := range slices.Backward(slices.Sorted(maps.Keys(byJob))) {
			if err != nil {
				return err
			} else if err = g.amendAgain(ctx, id, byJob[id], studies, done); errors.Is(err, errStudy) {
				err = nil
				continue
			} else if errors.Is(err, history.ErrDamaged) {
				err = nil
			} else if err != nil {
				err = fmt.Errorf("repeating a lost unshare or hold of job %d: %w", id, err)
			}
			delete(byJob, id)
		}
	}
	return err
}

var errStudy = errors.New("it has members")

// amendAgain gives a job what it lacks of its notices. Unless studies is set, it returns errStudy for one that has members.
func (g *Gateway) amendAgain(ctx context.Context, id uint64, notices []notice, studies bool, done func() bool) error {
	ctx, cancel := context.WithTimeout(ctx, catalogWait)
	defer cancel()
	var (
		repeated    *reprisev1.AmendJobRequest
		controllers []string
	)
	for saved, moved := uint64(0), false; ; {
		job, horizon, err := g.jobToHeed(ctx, id)
		if job == nil {
			return err
		} else if job.Members != nil && !studies {
			return errStudy
		}
		lost, revision := lostChange(job, notices)
		next := amendmentOf(job, lost)
		// Members may differ from their parent, so only an amendment settles it for them.
		if revision == job.Revision && changesNothing(next, job) && (saved > 0 || job.Members == nil || proto.Size(lost) == 0) {
			if repeated != nil { // This lineage may be given up in its turn.
				g.notify(ctx, job, repeated, controllers)
			}
			return nil
		} else if job.Revision < saved {
			return errors.New("the grid has not taken it")
		} else if done() {
			// That node takes shares again, which this look may have seen. A later one would make the amendment late.
			return errors.New("another node has repeated them all meanwhile")
		}
		// A hold misses the members that are behind the horizon, so a move that was given up comes first.
		if job.Members != nil && lost.GetHold() && !moved && horizon < g.collector.Known().GetEpoch() {
			for i := range notices {
				notices[i].owed = notices[i].owed || notices[i].Change.GetRevision() > job.Revision
			}
			moved, err = true, g.repeatMove(ctx)
		} else {
			next.Revision = max(next.Revision, revision)
			saved, repeated, controllers = next.Revision, lost, job.Spec.GetSharedWith()
			err = g.controlAsNode(ctx, &journalpb.Control{Kind: &journalpb.Control_Amendment{Amendment: next}})
		}
		if err != nil {
			return err
		}
	}
}

// jobToHeed returns a job, or nil if this history has none of that id, and the journal's horizon.
func (g *Gateway) jobToHeed(ctx context.Context, id uint64) (_ *reprisev1.Job, horizon uint64, _ error) {
	query := func() *journalpb.Query { return &journalpb.Query{Kind: &journalpb.Query_Job{Job: id}} }
	present, err := g.uplink.Query(ctx, query())
	answer := present
	if err == nil && len(present.Jobs) == 0 && id <= present.LastJob {
		answer, err = g.history.Catalog(ctx, query(), model.Epoch(present.Epoch))
	}
	if err != nil || len(answer.Jobs) == 0 {
		return nil, 0, err
	}
	g.markExpired(answer.Jobs, present.HorizonEpoch)
	return answer.Jobs[0], present.HorizonEpoch, nil
}

// lostChange returns what a job may lack of its notices, which are in order. That gives no access and ends no hold.
// The job is to be taken to their last revision, so that they undo nothing that comes after it.
func lostChange(job *reprisev1.Job, notices []notice) (lost *reprisev1.AmendJobRequest, revision uint64) {
	lost, revision = new(reprisev1.AmendJobRequest), job.Revision
	holds := map[string]bool{}
	for _, n := range notices {
		c := n.Change
		passed := c.GetRevision() < job.Revision || c.GetRevision() == job.Revision && changesNothing(grid.AmendmentOf(job, c), job)
		if n.Submitted != submissionOf(job) || passed && !n.owed {
			continue
		}
		lost.Unshare, lost.ReadableBy = append(lost.Unshare, c.Unshare...), append(lost.ReadableBy, among(c.ReadableBy, job.Spec.GetSharedWith())...)
		if revision = max(revision, c.GetRevision()); c.GetHold() {
			holds[n.Lineage] = true
		} else if c.Hold != nil {
			delete(holds, n.Lineage)
		}
	}
	if job.Members != nil { // To make a reader of a name would give it the members that it has lost.
		lost.Unshare, lost.ReadableBy = append(lost.Unshare, lost.ReadableBy...), nil
	}
	if lost.Unshare = grid.Without(lost.Unshare); len(holds) > 0 && !job.Expired {
		lost.Hold = new(true)
	}
	return lost, revision
}
