package restore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"slices"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/historypb"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/history/archive"
	"github.com/reprise-grid/reprise/internal/journal/history"
	"github.com/reprise-grid/reprise/internal/journal/lane/ledger"
	"github.com/reprise-grid/reprise/internal/journal/wal"
	"github.com/reprise-grid/reprise/internal/platform/disk"
)

// While a lane is stalled nothing is verified, and the archive's other lanes overhang its last verified epoch. What is archived of each lane
// is then treated as a recovery treats its best log: the planner writes them all out, and cuts only what rests on a lost entry (fit.go).

// trialFolder, in the planner's folder, holds those logs.
const trialFolder = staging + "/trial"

// copyLane keeps a lane's entries as they are, through its overhang.
func (s *source) copyLane(ctx context.Context, w *laneWriter, plan lanePlan, overhang *historypb.Overhang) (err error) {
	kept, last := s.Archive(), overhang.Last.GetIndex()
	add := func(_ uint64, old []byte) error {
		if w.last >= last {
			return nil
		}
		var entry []byte
		for in, packed := range model.Inputs(old) {
			if !plan.isUnbacked(in) {
				entry = append(entry, packed...)
			}
		}
		return w.add(entry)
	}
	if err = s.eachArchived(ctx, plan, plan.base, last, add); err == nil && overhang.Tail != nil {
		err = kept.Tail(ctx, plan.id, s.segments(plan.id), overhang.Tail, add)
	}
	for _, entry := range overhang.Remade {
		if err == nil {
			err = add(0, entry)
		}
	}
	return err
}

// eachArchived visits the entries of a lane's segments after one index, through another.
func (s *source) eachArchived(ctx context.Context, plan lanePlan, after, through uint64, visit func(index uint64, entry []byte) error) error {
	if plan.index != nil {
		return plan.index.EachEntryAhead(ctx, after+1, min(through, plan.index.Status().Position.Index)+1, s.Archive().Width(), visit)
	}
	return s.Archive().EachEntry(ctx, plan.id, s.segments(plan.id), func(index uint64, entry []byte) error {
		if index <= after || index > through {
			return nil
		}
		return visit(index, entry)
	})
}

func (s *source) segments(lane model.LaneID) uint64 {
	if int(lane) < len(s.At.Extent) {
		return s.At.Extent[lane]
	}
	return 0
}

// overhangs returns what each lane keeps beyond the last verified epoch, or nil if the lanes end with that. If partial is set, it does without objects that are lost.
// It leaves the source at the end that goes with them, which may be an earlier one.
func (s *source) overhangs(ctx context.Context, partial bool, log *slog.Logger) ([]*historypb.Overhang, error) {
	if !s.Cut.Overhangs {
		return nil, nil
	}
	overhangs, err := s.longest(ctx, partial, log)
	if errors.Is(err, errNoFit) || partial && archive.IsLoss(err) {
		overhangs, err = nil, s.endWith(ctx, s.Cut.Epoch)
	}
	if err != nil {
		return nil, err
	}
	// A new lineage whose tails have not borne out as much as it began with still has that.
	origin, err := s.Archive().Origin(ctx)
	if err != nil || s.At.AsBegun || uint64(s.End) >= origin.GetEpoch() || len(overhangs) > 0 && overhangs[model.ControlLane].Last.Epoch > origin.Epoch {
		return overhangs, err
	}
	if err := s.reopen(ctx, archive.AsBegun(s.At, origin)); err != nil {
		return nil, err
	}
	return s.overhangs(ctx, partial, log)
}

// longest fits the lanes together, from an earlier end if they need that. It returns errNoFit if a cut at the last verified epoch is as good.
func (s *source) longest(ctx context.Context, partial bool, log *slog.Logger) ([]*historypb.Overhang, error) {
	// Each trial writes out every lane. Two steps pass a stall's checkpoints and hashes, and one more a checkpoint that was saved late.
	const mostTrials = 6
	for range mostTrials {
		overhangs, err := s.try(ctx, partial, log)
		earlier, again := errors.AsType[endsEarlier](err)
		if !again && err == nil && s.End < s.Cut.Epoch {
			err = s.checkGain(ctx, overhangs)
		}
		if !again {
			return overhangs, err
		} else if earlier == 0 {
			break
		} else if err := s.endWith(ctx, model.Epoch(earlier)); archive.IsLoss(err) || errors.Is(err, history.ErrExpired) {
			break
		} else if err != nil {
			return nil, err
		}
	}
	return nil, errNoFit
}

// checkGain returns errNoFit unless some overhangs are better than a cut at the last verified epoch.
func (s *source) checkGain(ctx context.Context, overhangs []*historypb.Overhang) error {
	cut, _, err := s.Archive().SealOf(ctx, s.At, model.ControlLane, uint64(s.Cut.Epoch+1))
	if err == nil && !gains(s.Topology, cut, overhangs) {
		return errNoFit
	}
	return err
}

// gains reports whether some lane has more after a seal than any lacks before it.
func gains(topology *journalpb.Topology, cut model.Seal, overhangs []*historypb.Overhang) bool {
	gain, cost := time.Duration(0), leastGain
	for lane, overhang := range overhangs {
		if topology.Lanes[lane].AfterEpoch+1 < uint64(cut.Epoch) {
			beyond := time.Duration(overhang.Last.Time - int64(cut.Time))
			gain, cost = max(gain, beyond), max(cost, -beyond)
		}
	}
	return gain > cost
}

func (s *source) try(ctx context.Context, partial bool, log *slog.Logger) (_ []*historypb.Overhang, err error) {
	if err := s.files.RemoveAll(trialFolder); err != nil {
		return nil, err
	}
	t := &trial{source: s, logger: log, folder: disk.Sub(s.files, trialFolder)}
	if t.log, err = wal.Open(t.folder, wal.Options{}); err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, t.log.Close(), s.files.RemoveAll(trialFolder)) }()
	err = t.run(ctx, partial)
	return t.overhangs, err
}

// keptOf returns the last entry that each log keeps of its lane's archived segments, given their ends.
func keptOf(archived []uint64, ends []*historypb.ReachResponse) (kept []uint64) {
	for lane := range min(len(archived), len(ends)) {
		kept = append(kept, min(archived[lane], ends[lane].GetLast().GetIndex()))
	}
	return kept
}

// checkOverhang returns errShort if some log ends further before a restore would than any ends after it.
func (r *Recovery) checkOverhang(ctx context.Context, b backup, logs []*historypb.ReachResponse) error {
	// Fitting the archive's lanes takes long, and logs that have all its segments need none of that.
	if slices.Equal(keptOf(b.overhang, logs), b.overhang) {
		return nil
	}
	from, err := openSource(ctx, r.Archive, b.at, r.FS)
	if archive.IsLoss(err) {
		return nil
	} else if err != nil {
		return err
	}
	defer from.Close()
	overhangs, err := from.overhangs(ctx, true, r.Log)
	var gain, cost int64
	for lane := range min(len(overhangs), len(logs)) {
		if restored := overhangs[lane].Last; restored.Epoch > 0 {
			logged := slices.Max(append([]int64{0}, logs[lane].Times...))
			gain, cost = max(gain, restored.Time-logged), max(cost, logged-restored.Time)
		}
	}
	if err == nil && gain > cost {
		return errShort
	}
	return err
}

var errNoFit = errors.New("the lanes do not fit together after their last verified epoch")

// endsEarlier says that the lanes fit together only as logs that are verified through that epoch, as when a stall's backlog was being archived.
type endsEarlier model.Epoch

func (e endsEarlier) Error() string {
	return fmt.Sprintf("the lanes that fit together are verified only through epoch %d", uint64(e))
}

// leastGain is what is worth verifying epochs again for.
const leastGain = 2 * time.Second

// trial is all that an archive has of each lane, as logs.
type trial struct {
	*source
	folder disk.FS
	log    *wal.Log
	logger *slog.Logger
	// The rest is by lane. ends has the last entry that is archived, and vouched the last before which no input can be missing.
	overhangs     []*historypb.Overhang
	ends, vouched []uint64
	// doubted has the packed stamps of what the lane sent from the epoch doubtedFrom, where its tail or its remade markers begin.
	doubtedFrom []model.Epoch
	doubted     [][]byte
}

func (t *trial) run(ctx context.Context, partial bool) error {
	whole := uint64(t.End)
	t.doubtedFrom = slices.Repeat([]model.Epoch{math.MaxUint64}, len(t.Topology.Lanes))
	for lane, config := range t.Topology.Lanes {
		id := model.LaneID(lane)
		before, err := t.write(ctx, id, partial)
		if err != nil {
			return err
		}
		if t.overhangs[lane].Tail != nil {
			t.doubtedFrom[lane] = model.Epoch(before.GetEpoch())
		}
		seal, err := laneLog{t.log, id}.sealThrough(t.ends[lane])
		if err != nil {
			return err
		}
		whole = min(whole, max(uint64(seal.Chained), config.AfterEpoch))
	}
	if err := cmp.Or(t.remake(ctx), t.doubt()); err != nil {
		return err
	}
	ends, err := fit(ctx, t.Topology, whole, t)
	if errors.Is(err, errLetGo) {
		// Unlike a node's log, the archive has the earlier checkpoints too.
		return endsEarlier(min(whole, max(t.latestStart(), 1)-1))
	} else if err == nil {
		err = t.checkEnd(ends)
	}
	for lane := 0; err == nil && lane < len(ends); lane++ {
		err = t.keep(model.LaneID(lane), ends[lane].Last.Index)
	}
	return err
}

// write adds a lane, and returns the end of its last segment.
func (t *trial) write(ctx context.Context, id model.LaneID, partial bool) (*historypb.Position, error) {
	kept, segments, overhang := t.Archive(), t.segments(id), &historypb.Overhang{Last: &historypb.Position{Index: math.MaxUint64}}
	var last *historypb.Summary
	w, err := t.beginLane(ctx, t.log, t.folder, t.lane(id), 1, t.Topology.Lanes[id].Founders)
	if err == nil && segments > 0 {
		last, err = kept.Summary(ctx, id, segments-1)
	}
	if err == nil {
		overhang.Tail, err = kept.BestTail(ctx, id, segments)
	}
	if err == nil && partial && overhang.Tail != nil {
		if err := kept.Tail(ctx, id, segments, overhang.Tail, nil); archive.IsLoss(err) {
			overhang.Tail = nil
		}
	}
	if err == nil {
		err = t.copyLane(ctx, w, t.lane(id), overhang)
	}
	if err != nil {
		return nil, err
	}
	t.overhangs, t.ends, t.vouched = append(t.overhangs, overhang), append(t.ends, w.last), append(t.vouched, w.last)
	return last.GetEnd(), w.flush()
}

// each visits the inputs of a lane's log.
func (t *trial) each(id model.LaneID, visit func(*model.Input) error) error {
	for entry, err := range t.log.Range(id, t.log.First(id), t.log.Last(id)+1) {
		if err != nil {
			return err
		}
		for in := range model.Inputs(entry.Data) {
			if err := visit(in); err != nil {
				return err
			}
		}
	}
	return nil
}

// eachStamp visits those of the crossings between lanes.
func (t *trial) eachStamp(visit func(sender model.LaneID, in *model.Input)) (err error) {
	for id := model.LaneID(0); err == nil && int(id) < len(t.ends); id++ {
		err = t.each(id, func(in *model.Input) error {
			if sender := model.CellID(in.Source).Lane(); in.Kind == model.KindCrossing && sender != id && int(sender) < len(t.ends) {
				visit(sender, in)
			}
			return nil
		})
	}
	return err
}

// doubt finds the stamps whose causes may have been other entries than the logs have, as when a lane went on after its tail was archived.
func (t *trial) doubt() error {
	t.doubted = make([][]byte, len(t.ends))
	return t.eachStamp(func(sender model.LaneID, in *model.Input) {
		if in.Epoch >= t.doubtedFrom[sender] {
			t.doubted[sender] = history.AppendWithBody(t.doubted[sender], in, nil)
		}
	})
}

func (t *trial) reach(ctx context.Context, limits *historypb.ReachRequest) (*historypb.ReachResponse, error) {
	return laneLog{t.log, model.LaneID(limits.Lane)}.reach(ctx, limits)
}

func (t *trial) examine(ctx context.Context, request *historypb.ExamineRequest) (*historypb.ExamineResponse, error) {
	request.Stamps = slices.Concat(request.Stamps, t.doubted[request.Lane])
	return laneLog{t.log, model.LaneID(request.Lane)}.examine(ctx, t.folder, request)
}

// latestStart returns the epoch of the latest checkpoint that any shard starts from.
func (t *trial) latestStart() (epoch uint64) {
	for _, plan := range t.lanes {
		for _, ref := range plan.starts {
			epoch = max(epoch, ref.GetEpoch())
		}
	}
	return epoch
}

// checkEnd returns an endsEarlier unless logs with those ends have the last verified epoch, its hash and the checkpoints before it.
func (t *trial) checkEnd(ends []*historypb.ReachResponse) error {
	verified, err := t.hashedThrough(ends[model.ControlLane].Last.Index)
	for _, plan := range t.lanes {
		end := ends[plan.id]
		verified = min(verified, max(end.Epoch, 1)-1)
		for _, ref := range plan.starts {
			if slices.ContainsFunc(ref.GetIndexes(), func(at uint64) bool { return at > end.Last.Index }) {
				verified = min(verified, ref.Epoch-1)
			}
		}
	}
	if err != nil || verified >= uint64(t.End) {
		return err
	}
	return endsEarlier(verified)
}

// hashedThrough returns the last epoch whose hash the control lane has, if it ends with an entry.
func (t *trial) hashedThrough(last uint64) (uint64, error) {
	for ; last >= t.log.First(model.ControlLane); last-- {
		entries, err := t.log.Entries(model.ControlLane, last, last+1, 1)
		if err != nil {
			return 0, err
		}
		if step, err := readStep(entries[0].Data, new(historypb.ReachRequest), nil); err != nil || step.chained > 0 {
			return step.chained, err
		}
	}
	books, err := ledger.Load(model.ControlLane, t.log.Snapshot(model.ControlLane).Data)
	if err != nil {
		return 0, err
	}
	return uint64(books.Chained), nil
}

// keep ends a lane's overhang with an entry. Its epoch and time are those through which it has the lane's inputs.
func (t *trial) keep(id model.LaneID, last uint64) error {
	overhang := t.overhangs[id]
	seal, err := laneLog{t.log, id}.sealThrough(min(last, t.vouched[id]))
	overhang.Last = &historypb.Position{Index: last, Epoch: uint64(seal.Epoch), Time: int64(seal.Time)}
	overhang.Remade = overhang.Remade[:max(last, t.ends[id])-t.ends[id]]
	return err
}
