package restore

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"math"
	"slices"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/historypb"
	"github.com/reprise-grid/reprise/internal/history/archive"
	"github.com/reprise-grid/reprise/internal/journal/history"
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
	if plan.index != nil {
		err = plan.index.EachEntryAhead(ctx, plan.base+1, min(last, plan.index.Status().Position.Index)+1, kept.Width(), add)
	} else {
		err = kept.EachEntry(ctx, plan.id, s.segments(plan.id), add)
	}
	if err == nil && overhang.Tail != nil {
		err = kept.Tail(ctx, plan.id, s.segments(plan.id), overhang.Tail, add)
	}
	for _, entry := range overhang.Remade {
		if err == nil {
			err = add(0, entry)
		}
	}
	return err
}

func (s *source) segments(lane model.LaneID) uint64 {
	if int(lane) < len(s.At.Extent) {
		return s.At.Extent[lane]
	}
	return 0
}

// overhangs returns what each lane keeps beyond the last verified epoch, or nil if the lanes end with that. If partial is set, it does without objects that are lost.
func (s *source) overhangs(ctx context.Context, partial bool, log *slog.Logger) (_ []*historypb.Overhang, err error) {
	if !s.Cut.Overhangs {
		return nil, nil
	}
	if err := s.files.RemoveAll(trialFolder); err != nil {
		return nil, err
	}
	t := &trial{source: s, logger: log, folder: disk.Sub(s.files, trialFolder)}
	if t.log, err = wal.Open(t.folder, wal.Options{}); err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, t.log.Close(), s.files.RemoveAll(trialFolder)) }()
	if err = t.run(ctx, partial); errors.Is(err, errNoFit) || errors.Is(err, errLetGo) || partial && archive.IsLoss(err) {
		return nil, nil
	}
	return t.overhangs, err
}

// keptOf returns the last entry that each lane keeps of its archived segments, given their ends and its own.
func keptOf[Last interface{ GetIndex() uint64 }, End interface{ GetLast() Last }](archived []uint64, ends []End) (kept []uint64) {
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

// trial is all that an archive has of each lane, as logs.
type trial struct {
	*source
	folder disk.FS
	log    *wal.Log
	logger *slog.Logger
	// The rest is by lane. ends has the last entry that is archived, and doubted the packed stamps of what was sent from the lane's tail.
	overhangs []*historypb.Overhang
	ends      []uint64
	doubted   [][]byte
}

func (t *trial) run(ctx context.Context, partial bool) error {
	whole, tails := uint64(t.End), make([]model.Epoch, len(t.Topology.Lanes))
	for lane, config := range t.Topology.Lanes {
		id := model.LaneID(lane)
		before, err := t.write(ctx, id, partial)
		if err != nil {
			return err
		}
		if tails[lane] = math.MaxUint64; t.overhangs[lane].Tail != nil {
			tails[lane] = model.Epoch(before.GetEpoch())
		}
		seal, err := laneLog{t.log, id}.sealThrough(t.ends[lane])
		if err != nil {
			return err
		}
		whole = min(whole, max(uint64(seal.Chained), config.AfterEpoch))
	}
	if err := cmp.Or(t.remake(ctx), t.doubt(tails)); err != nil {
		return err
	}
	ends, err := fit(ctx, t.Topology, whole, t)
	if err == nil {
		err = t.checkHashed(ends[model.ControlLane].Last.Index)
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
	t.overhangs, t.ends = append(t.overhangs, overhang), append(t.ends, w.last)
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

// doubt finds the stamps of what each lane sent from an epoch on. If the lane went on after its tail was archived, it may have had other entries.
func (t *trial) doubt(from []model.Epoch) (err error) {
	t.doubted = make([][]byte, len(from))
	for id := model.LaneID(0); err == nil && int(id) < len(from); id++ {
		err = t.each(id, func(in *model.Input) error {
			if sender := model.CellID(in.Source).Lane(); in.Kind == model.KindCrossing && sender != id && int(sender) < len(from) && in.Epoch >= from[sender] {
				t.doubted[sender] = history.AppendWithBody(t.doubted[sender], in, nil)
			}
			return nil
		})
	}
	return err
}

func (t *trial) reach(ctx context.Context, limits *historypb.ReachRequest) (*historypb.ReachResponse, error) {
	return laneLog{t.log, model.LaneID(limits.Lane)}.reach(ctx, limits)
}

func (t *trial) examine(ctx context.Context, request *historypb.ExamineRequest) (*historypb.ExamineResponse, error) {
	request.Stamps = slices.Concat(request.Stamps, t.doubted[request.Lane])
	return laneLog{t.log, model.LaneID(request.Lane)}.examine(ctx, t.folder, request)
}

// checkHashed fails if the control lane, ending with an entry, would lack the hash of the last verified epoch. That may share its entry with later ones.
func (t *trial) checkHashed(last uint64) error {
	limits := &historypb.ReachRequest{HashOf: uint64(t.End)}
	for entry, err := range t.log.Range(model.ControlLane, t.log.First(model.ControlLane), last+1) {
		if err != nil {
			return err
		}
		if step, err := readStep(entry.Data, limits, nil); err != nil || step.hash != nil {
			return err
		}
	}
	return errNoFit
}

// keep ends a lane's overhang with an entry. It fails if that would keep less than a cut at the last verified epoch does.
func (t *trial) keep(id model.LaneID, last uint64) error {
	plan, overhang := t.lane(id), t.overhangs[id]
	if last < plan.cut {
		return errNoFit
	}
	for _, ref := range plan.starts {
		if slices.ContainsFunc(ref.GetIndexes(), func(at uint64) bool { return at > last }) {
			return errNoFit
		}
	}
	seal, err := laneLog{t.log, id}.sealThrough(last)
	overhang.Last = &historypb.Position{Index: last, Epoch: uint64(seal.Epoch), Time: int64(seal.Time)}
	overhang.Remade = overhang.Remade[:max(last, t.ends[id])-t.ends[id]]
	return err
}
