package restore

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/historypb"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/history/archive"
)

// recoveryTerm is that of the entries that a return to the archive writes. It leaves room for the eras between two.
func recoveryTerm(number uint64) uint64 { return number << 48 }

// topologyLeap puts a recovery's topology after any that only the lost nodes knew, which workers and agents may have saved.
const topologyLeap = 10_000

// leap gives a plan's topology its version, which is also the recovery's number. An earlier recovery may have left
// no trace in these disks and no archive, though clients and workers remember it. Then only the time puts this one after it.
func (r *Recovery) leap(topology *journalpb.Topology, b backup) {
	known := topology.Version
	topology.Version = max(later(later(topology, b.refusals), b.returned).Version+topologyLeap, uint64(max(time.Now().UnixMilli(), 0)))
	if r.Archive == "" {
		topology.Gaps = append(topology.Gaps, &journalpb.Gap{After: known, Before: topology.Version})
	}
}

// refusal is why the logs that are left cannot be recovered, however long the nodes wait.
type refusal struct{ error }

// backup is what the cluster's archive holds.
type backup struct {
	// at is its cut, and topology the latest in it. They are nil if it holds no epoch whole.
	at       *historypb.Origin
	topology *journalpb.Topology
	// needs has the entry that each lane must keep, so as to give up nothing through the cut.
	needs []uint64
	// recoveries counts the returns to it so far. returned is the topology of the last, which no segment may hold yet.
	recoveries uint64
	returned   *journalpb.Topology
	// refusals is the latest notice of removed nodes and revoked keys, or nil.
	refusals *journalpb.Topology
}

func readBackup(ctx context.Context, location string) (b backup, _ error) {
	if location == "" {
		return b, nil
	}
	kept, at, err := archive.OpenAt(ctx, location, nil)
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
	for lane := range b.needs {
		if _, b.needs[lane], err = kept.SealOf(ctx, at, model.LaneID(lane), at.Epoch+1); err != nil {
			return b, err
		}
	}
	recoveries, last, err := kept.Recovery(ctx)
	b.recoveries, b.returned = recoveries, last.GetTopology()
	return b, err
}

// makePlan decides where every lane goes on from: the best logs, cut to fit, unless the archive holds more.
func (r *Recovery) makePlan(ctx context.Context, s survey) (*historypb.RecoveryPlan, error) {
	// The archive may have grown until the last node stopped.
	b, err := readBackup(ctx, r.Archive)
	if err == nil {
		b.refusals, err = r.readRefusals(ctx)
	}
	if err != nil {
		return nil, err
	}
	plan, whole, err := draft(s, b)
	if errors.Is(err, errShort) {
		return r.planReturn(ctx, s, b, plan)
	} else if err != nil {
		return nil, err
	}
	ends, err := fit(ctx, s.topology, whole, surveyed{r, s})
	switch {
	case errors.Is(err, errLetGo) && b.at != nil:
		return r.planReturn(ctx, s, b, plan)
	case errors.Is(err, errLetGo):
		return nil, refusal{fmt.Errorf("%w, and no archive holds that epoch in every lane; find a later disk of the lane that is behind. No log has been changed", err)}
	case err != nil:
		return nil, err
	}
	for lane, end := range ends {
		if plan.Lanes[lane].Kept = end.Last; lane < len(b.needs) && end.Last.GetIndex() < b.needs[lane] {
			return r.planReturn(ctx, s, b, plan)
		}
	}
	s.markSetBack(plan)
	control := ends[model.ControlLane]
	plan.Topology = proto.CloneOf(later(s.topology, control.Topology))
	keepRefusing(plan.Topology, b.refusals)
	s.revokeRemoved(plan.Topology, b.refusals)
	if r.leap(plan.Topology, b); len(plan.Topology.Lanes) != len(plan.Lanes) {
		r.learn(control.Topology)
		return nil, errors.New("the control lane names more lanes than any node knew of")
	}
	plan.Topology.Semantics = semanticsAfterLoss(plan.Topology.Semantics)
	r.beginEra(plan, s, b)
	for _, config := range plan.Topology.Lanes {
		config.AfterEpoch, config.FoundingRuns = min(config.AfterEpoch, control.Epoch), nil
	}
	return plan, nil
}

// beginEra gives a plan its term, and has its topology record what it keeps.
//
// That topology may be the archive's, and name a recovery that none of the logs has been through.
func (r *Recovery) beginEra(plan *historypb.RecoveryPlan, s survey, b backup) {
	era := archive.EraOf(recoveryTerm(b.recoveries))
	for _, kept := range plan.Topology.Lanes[model.ControlLane].Recoveries {
		era = max(era, archive.EraOf(kept.Term)+1) // that of its leaders
	}
	for _, a := range s.answers {
		era = max(era, archive.EraOf(a.Term))
	}
	// The planner's number keeps two plans from ever sharing a term.
	plan.Term = (era+1)<<32 | uint64(r.Node.Number())
	for lane, config := range plan.Topology.Lanes {
		last := plan.Lanes[lane].Kept
		// A replica that took up entries which such a recovery gave up would be told to stop.
		config.Recoveries = slices.DeleteFunc(config.Recoveries, func(kept *journalpb.Kept) bool {
			return last.GetTerm() < kept.Term && last.GetIndex() > kept.Index
		})
		config.Recoveries = append(config.Recoveries, &journalpb.Kept{Term: plan.Term, Index: last.GetIndex(), Number: plan.Topology.Version})
	}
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
	return answerOf(l.clientOf(l.s, best).Reach(ctx, connect.NewRequest(limits)))
}

func (l surveyed) examine(ctx context.Context, request *historypb.ExamineRequest) (*historypb.ExamineResponse, error) {
	lane := int(request.Lane)
	best := l.s.best(lane)
	uncut := request.Last == best.GetLanes()[request.Lane].GetLast().GetIndex()
	if best == nil || uncut && len(request.Stamps) == 0 {
		return new(historypb.ExamineResponse), nil
	}
	request.Run = best.Run
	answer, err := answerOf(l.clientOf(l.s, best).Examine(ctx, connect.NewRequest(request)))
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
				"have saved since it began; find a disk of %s, or found a new cluster. No log has been changed", lane, names(config.Replicas))}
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

// planReturn records in the archive that the whole cluster goes back to its cut, as a restore would.
func (r *Recovery) planReturn(ctx context.Context, s survey, b backup, plan *historypb.RecoveryPlan) (*historypb.RecoveryPlan, error) {
	if err := r.checkContinues(ctx, s, b); err != nil {
		return nil, err
	}
	own, err := archive.Open(r.Archive)
	if err != nil {
		return nil, err
	}
	defer own.Close()
	if err := own.CheckEnds(ctx); errors.Is(err, archive.ErrPartial) {
		return nil, refusal{fmt.Errorf("%w, or use `reprise restore --partial`. No log has been changed", err)}
	} else if err != nil {
		return nil, err
	}
	wanted := proto.CloneOf(later(s.topology, b.topology))
	keepRefusing(wanted, b.refusals)
	s.revokeRemoved(wanted, b.refusals)
	b.at.Topology = following(wanted, b.topology, model.Epoch(b.at.Epoch))
	r.leap(b.at.Topology, b)
	for lane, config := range b.at.Topology.Lanes {
		kept := &journalpb.Kept{Term: recoveryTerm(b.recoveries + 1), Number: b.at.Topology.Version}
		if config.Recoveries = append(config.Recoveries, kept); lane < len(b.needs) {
			kept.Index = b.needs[lane]
		}
		config.Founders, config.Moved, config.FoundingRuns = config.Replicas, false, nil
		config.Leaving, config.StillLeaving = 0, nil
	}
	if err := own.AddRecovery(ctx, b.recoveries+1, b.at); err != nil {
		return nil, err
	}
	number, at, err := own.Recovery(ctx)
	plan.Term, plan.Topology, plan.Archived = recoveryTerm(number), at.GetTopology(), at
	return plan, err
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
	if err == nil && seal.Epoch != 0 && int64(seal.Time) != end.Times[0] {
		err = refusal{fmt.Errorf("archive %s holds another history than %s; if that is the one to keep, start the nodes with empty folders", kept.Location(), model.NodeID(best.Node))}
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
