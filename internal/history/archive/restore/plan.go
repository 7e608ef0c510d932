package restore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/core/rules"
	"github.com/reprise-grid/reprise/internal/gen/historypb"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/history/archive"
	"github.com/reprise-grid/reprise/internal/journal/history"
	"github.com/reprise-grid/reprise/internal/journal/identity"
)

// refusal is why the logs that are left cannot be recovered, however long the nodes wait.
type refusal struct{ error }

func (r refusal) Error() string { return "No log has been changed, as " + r.error.Error() }
func (r refusal) Unwrap() error { return r.error }

func uncompared(cause error) error {
	return refusal{fmt.Errorf("the logs cannot be compared with the archive: %w. To accept a loss without the archive, remove its setting for this start", cause)}
}

// backup is what the cluster's archive holds.
type backup struct {
	// at is its cut, and topology the latest in it. They are nil if it holds no epoch whole.
	at       *historypb.Origin
	topology *journalpb.Topology
	// needs has the entry that each lane must keep, so as to give up nothing through the cut.
	needs []uint64
	// overhang has each lane's last archived entry, if the archive goes on for long after the cut.
	overhang []uint64
	// untaken is why it could not be given its heirs' horizon. That is ErrSwept if they have deleted it all.
	untaken error
}

func (r *Recovery) readBackup(ctx context.Context, lineage string) (b backup, _ error) {
	if r.Archive == "" || r.Rewind {
		return b, nil
	}
	kept, at, err := archive.OpenAt(ctx, r.Archive, &historypb.Origin{Lineage: inArchive(lineage)})
	if errors.Is(err, archive.ErrEmpty) {
		return b, nil
	} else if err != nil {
		return b, err
	}
	defer kept.Close()
	cut, err := kept.CutAt(ctx, at.Extent)
	if err != nil {
		return b, err
	}
	b = backup{at: at, topology: cut.Topology, needs: make([]uint64, len(at.Extent))}
	if cut.Overhangs {
		b.overhang = cut.Ends
	}
	for lane := range b.needs {
		if _, b.needs[lane], err = kept.SealOf(ctx, at, model.LaneID(lane), at.Epoch+1); err != nil {
			return b, err
		}
	}
	return b, nil
}

// makePlan draws a lineage, and decides where it goes on from.
func (r *Recovery) makePlan(ctx context.Context, s survey) (*historypb.RecoveryPlan, error) {
	if s.doubt != nil {
		return nil, refusal{s.doubt}
	}
	// The archive may have grown until the last node stopped.
	b, untaken, err := backup{}, r.takeHeirsHorizon(ctx, s.lineage), error(nil)
	if !errors.Is(untaken, archive.ErrSwept) {
		b, err = r.readBackup(ctx, s.lineage)
	}
	b.untaken = untaken
	refusals, unread := r.readRefusals(ctx)
	if err = cmp.Or(err, unread); err != nil {
		return nil, uncompared(err)
	}
	if err := r.checkNoRival(ctx, s); err != nil {
		return nil, refusal{err}
	}
	if b.topology.GetVersion() > s.topology.Version {
		r.learnt[s.lineage] = b.topology
		return nil, errors.New("the archive has a later topology than any node knew of")
	}
	plan, err := r.planCuts(ctx, s, b)
	if errors.Is(err, errShort) {
		err = r.planReturn(ctx, s, b, plan)
	}
	if err != nil {
		return nil, err
	}
	ended, err := r.inFolders(ctx, s.lineage)
	if err != nil {
		return nil, err
	}
	plan.Lineage, plan.Parent, plan.Parties = archive.NewLineage(r.Rand), s.lineage, s.those(undecided)
	plan.Origin.Ended = identity.Ending(plan.Origin.Ended, ended)
	for _, a := range s.answers {
		plan.Term = max(plan.Term, a.Term+1)
	}
	plan.Topology = s.keepRefusing(plan.Topology, refusals)
	return plan, nil
}

// planCuts goes on from the best logs, cut to fit. If the archive holds more, it returns the draft and errShort.
func (r *Recovery) planCuts(ctx context.Context, s survey, b backup) (*historypb.RecoveryPlan, error) {
	plan, whole, err := draft(s, b)
	if err != nil {
		return plan, err
	}
	ends, err := fit(ctx, s.topology, whole, surveyed{r, s})
	switch {
	case errors.Is(err, errLetGo) && b.at != nil:
		return plan, errShort
	case errors.Is(err, errLetGo):
		return nil, refusal{fmt.Errorf("%w, and no archive holds that epoch in every lane; find a later disk of the lane that is behind", err)}
	case err != nil:
		return nil, err
	}
	var cuts []*historypb.Position
	for lane, end := range ends {
		if plan.Lanes[lane].Kept = end.Last; lane < len(b.needs) && end.Last.GetIndex() < b.needs[lane] {
			return plan, errShort
		}
		cuts = append(cuts, s.released(lane, end.Last.GetIndex()))
	}
	if err := r.checkOverhang(ctx, b, ends); err != nil {
		return plan, err
	}
	s.markSetBack(plan)
	control := ends[model.ControlLane]
	if control.Topology.GetVersion() > s.topology.Version {
		r.learnt[s.lineage] = control.Topology
		return nil, errors.New("the control lane has a later topology than any node knew of")
	}
	plan.Topology = successor(s.topology)
	for _, config := range plan.Topology.Lanes {
		config.AfterEpoch = min(config.AfterEpoch, control.Epoch)
	}
	continues := b.at != nil && r.holdsArchived(ctx, s, b)
	if err := r.clearHorizon(ctx, s.lineage, b, cuts, ends, continues); err != nil {
		return nil, err
	}
	plan.Origin = archive.Descend(&journalpb.ClusterName{Lineage: s.lineage}, s.origin(), cuts)
	// Until the new lineage has archived as much again, a restore of it goes by what the archive holds now.
	if continues && !b.at.AsBegun {
		plan.Origin.Epoch, plan.Origin.Extent, plan.Origin.Forks = b.at.Epoch, b.at.Extent, b.at.Forks
		plan.Origin.Kept = keptOf(b.overhang, ends)
	}
	return plan, nil
}

// successor returns the first topology of a lineage. It neither makes nor takes back an upgrade's switch.
func successor(topology *journalpb.Topology) *journalpb.Topology {
	next := proto.CloneOf(topology)
	next.Version, next.Semantics = next.Version+1, rules.Served(topology.Semantics).Version()
	for _, config := range next.Lanes {
		config.FoundingRuns, config.Recoveries = nil, nil
	}
	return next
}

// released returns the last of a lane's kept entries that some log has left to the archive.
//
// Only the entry after a segment shows that it ends. So a segment that ends with the last kept entry
// is open again, and is not inherited. No log that is kept has let it go, as each has a checkpoint.
func (s survey) released(lane int, kept uint64) *historypb.Position {
	last := new(historypb.Position)
	for _, a := range s.answers {
		if at := a.Lanes[uint32(lane)].GetReleased(); at.GetIndex() > last.Index && at.Index < kept {
			last = at
		}
	}
	return last
}

// surveyed is the best logs of a survey, on the nodes that hold them.
type surveyed struct {
	*Recovery
	s survey
}

func (l surveyed) reach(ctx context.Context, limits *historypb.ReachRequest) (*historypb.ReachResponse, error) {
	best := l.s.best(int(limits.Lane))
	if best == nil {
		return &historypb.ReachResponse{Last: new(historypb.EntryId), First: limits.Whole + 1}, nil
	}
	limits.Run = best.Run
	return answerOf(l.clientOf(best).Reach(ctx, connect.NewRequest(limits)))
}

func (l surveyed) examine(ctx context.Context, request *historypb.ExamineRequest) (*historypb.ExamineResponse, error) {
	lane := int(request.Lane)
	best := l.s.best(lane)
	uncut := request.Last == best.GetLanes()[request.Lane].GetLast().GetIndex()
	if best == nil {
		return new(historypb.ExamineResponse), nil
	}
	request.Run = best.Run
	answer, err := answerOf(l.clientOf(best).Examine(ctx, connect.NewRequest(request)))
	if answer.GetTrouble() == "" {
		return answer, err
	}
	if uncut && l.s.sound(lane) {
		answer.Orphans = nil
	} else {
		l.Log.Warn("some messages of a lane's last epoch cannot be checked, and count as lost", "lane", lane, "reason", answer.Trouble)
	}
	return answer, nil
}

// draft begins a plan with the best logs, and returns an epoch through which they are all whole.
func draft(s survey, b backup) (plan *historypb.RecoveryPlan, whole uint64, _ error) {
	if len(s.those(holds)) == 0 && b.at == nil {
		return nil, 0, refusal{errNothingLeft}
	}
	plan, whole = new(historypb.RecoveryPlan), math.MaxUint64
	var furthest uint64
	for lane, config := range s.topology.Lanes {
		best := s.best(lane).GetLanes()[uint32(lane)]
		plan.Lanes = append(plan.Lanes, &historypb.LanePlan{Best: best.GetLast(), Voters: s.voters(lane)})
		whole, furthest = min(whole, max(best.GetChained(), config.AfterEpoch)), max(furthest, best.GetChained())
	}
	for lane, config := range s.topology.Lanes {
		if plan.Lanes[lane].Best == nil && furthest > config.AfterEpoch && b.at == nil {
			return nil, 0, refusal{fmt.Errorf("no log of lane %d is left and no archive holds it, so going on would discard all that the other lanes "+
				"have saved since it began; find a disk of %s, or found a new cluster", lane, names(config.Replicas))}
		}
	}
	// Reading the others from the birth of a lane that has no log would show only that the archive is needed.
	for lane, needed := range b.needs {
		if lane < len(plan.Lanes) && plan.Lanes[lane].Best.GetIndex() < needed {
			return plan, whole, errShort
		}
	}
	return plan, whole, nil
}

var errShort = errors.New("the archive holds more of some lane than its best log")

// planReturn has the whole cluster go on from the end of its archive, as a restore would.
func (r *Recovery) planReturn(ctx context.Context, s survey, b backup, plan *historypb.RecoveryPlan) error {
	if err := r.checkContinues(ctx, s, b); err != nil {
		return err
	}
	from, err := openSource(ctx, r.Archive, b.at, r.FS)
	if err != nil {
		return err
	}
	defer from.Close()
	if lacks, err := from.Archive().LacksCatalog(ctx); err != nil {
		return err
	} else if lacks {
		return refusal{errNoCatalog}
	}
	if err := from.Archive().CheckEnds(ctx); errors.Is(err, archive.ErrPartial) {
		return refusal{fmt.Errorf("%w, or use `reprise restore --partial`", err)}
	} else if err != nil {
		return err
	}
	if plan.Overhangs, err = from.overhangs(ctx, true, r.Log); err != nil {
		return err
	}
	return from.plan(ctx, plan, s.topology)
}

// checkContinues refuses an archive whose seals are not those of the best control log.
func (r *Recovery) checkContinues(ctx context.Context, s survey, b backup) error {
	best := s.best(int(model.ControlLane))
	if best == nil {
		return nil
	}
	const none = math.MaxUint64
	hashed := min(best.Lanes[uint32(model.ControlLane)].Chained, b.at.Epoch)
	end, err := surveyed{r, s}.reach(ctx, &historypb.ReachRequest{
		Whole: max(hashed, 1) - 1, Epoch: hashed, Settled: none, Chained: none,
	})
	if err != nil || end.Gone || len(end.Times) == 0 || end.Times[0] == 0 {
		return err
	}
	kept, _, err := archive.OpenAt(ctx, r.Archive, b.at)
	if err != nil {
		return err
	}
	defer kept.Close()
	seal, _, err := kept.SealOf(ctx, b.at, model.ControlLane, end.First)
	if errors.Is(err, history.ErrExpired) {
		return nil // The logs end before the horizon, so nothing of theirs could be kept.
	} else if err == nil && seal.Epoch != 0 && int64(seal.Time) != end.Times[0] {
		err = refusal{fmt.Errorf("archive %s holds another history than %s; if that is the one to keep, move the nodes' folders aside and start them with empty ones, and otherwise add --rewind", kept.Location(), model.NodeID(best.Node))}
	}
	return err
}

// later returns the later of two topologies, of which the second may be nil.
func later(a, b *journalpb.Topology) *journalpb.Topology {
	if b.GetVersion() > a.GetVersion() {
		return b
	}
	return a
}
