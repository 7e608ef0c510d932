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
// It leaves the source at the end that goes with them, which may be an earlier one.
func (s *source) overhangs(ctx context.Context, partial bool, log *slog.Logger) ([]*historypb.Overhang, error) {
	if !s.Cut.Overhangs {
		return nil, nil
	}
	overhangs, err := s.try(ctx, partial, log)
	for earlier, found := errors.AsType[endsEarlier](err); found; earlier, found = errors.AsType[endsEarlier](err) {
		if err = s.endWith(ctx, model.Epoch(earlier)); archive.IsLoss(err) || errors.Is(err, history.ErrExpired) {
			err = errNoFit
		} else if err == nil {
			overhangs, err = s.try(ctx, partial, log)
		}
	}
	if errors.Is(err, errNoFit) || errors.Is(err, errLetGo) || partial && archive.IsLoss(err) {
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

// leastGain is what is worth giving up verified epochs for.
const leastGain = 2 * time.Second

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

// checkEnd fails unless logs with those ends have the last verified epoch, its hash and the checkpoints before it.
// Its error is an endsEarlier if they gain more after that epoch than they lose before it.
func (t *trial) checkEnd(ends []*historypb.ReachResponse) error {
	verified, err := t.hashedThrough(ends[model.ControlLane].Last.Index)
	gain, cost := time.Duration(0), leastGain
	for _, plan := range t.lanes {
		end, log := ends[plan.id], laneLog{t.log, plan.id}
		last, unread := log.sealThrough(end.Last.Index)
		cut, uncut := log.sealThrough(plan.cut)
		beyond := time.Duration(last.Time - cut.Time)
		err = cmp.Or(err, unread, uncut)
		verified, gain, cost = min(verified, max(end.Epoch, 1)-1), max(gain, beyond), max(cost, -beyond)
		for _, ref := range plan.starts {
			if slices.ContainsFunc(ref.GetIndexes(), func(at uint64) bool { return at > end.Last.Index }) {
				verified = min(verified, ref.Epoch-1)
			}
		}
	}
	switch {
	case err != nil || verified >= uint64(t.End):
		return err
	case verified == 0 || gain <= cost:
		return errNoFit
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

// keep ends a lane's overhang with an entry.
func (t *trial) keep(id model.LaneID, last uint64) error {
	overhang := t.overhangs[id]
	seal, err := laneLog{t.log, id}.sealThrough(last)
	overhang.Last = &historypb.Position{Index: last, Epoch: uint64(seal.Epoch), Time: int64(seal.Time)}
	overhang.Remade = overhang.Remade[:max(last, t.ends[id])-t.ends[id]]
	return err
}
