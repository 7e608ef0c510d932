package replay

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync/atomic"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/core/record"
	"github.com/reprise-grid/reprise/internal/core/rules"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

// verifier chains the derived digests, behind execution, and compares each
// epoch's hash with the saved one. At the first that differs it stops, and so
// everything else comes to rest.
type verifier struct {
	run     *gridRun
	station *station
	// verified is the last epoch that matched, and hash is its hash.
	verified atomic.Uint64
	hash     model.Hash
	// open holds the epochs after it that have been read.
	open     []openEpoch
	complete []model.Epoch // by worker
	// confirmed is the epoch through which every request that the grid took has been derived.
	confirmed model.Epoch
	// matched is the epoch through which this process's dealer has passed on the decisions. A machine's count towards its complete.
	// misled is the first epoch at which any dealer stopped.
	matched, misled model.Epoch
	// differing is the derived hash of the first open epoch, once that is known to be wrong.
	differing *model.Hash

	// What the workers said when asked to explain that epoch.
	blocks []block
	stalls []*journalpb.ReplayStall
}

type openEpoch struct {
	saved       model.Hash
	rules       rules.Set
	gridRecords []byte
	// lanes holds the digests of each lane, from the control lane.
	lanes [][]model.CellDigest
}

func newVerifier(run *gridRun, hash model.Hash, workers int) *verifier {
	v := &verifier{run: run, hash: hash, complete: make([]model.Epoch, workers)}
	v.verified.Store(uint64(run.reader.from))
	v.station = run.scheduler.add(v.step)
	return v
}

func (v *verifier) next() model.Epoch { return model.Epoch(v.verified.Load()) + 1 }

// expect opens some epochs. It must be called before the grid or any worker hears of them.
func (v *verifier) expect(epochs []epochInputs) {
	opened := make([]openEpoch, len(epochs))
	for i, e := range epochs {
		opened[i] = openEpoch{saved: e.hash, rules: rules.Of(e.seal), lanes: make([][]model.CellDigest, 1+e.seal.Lanes)}
	}
	v.station.post(func() { v.open = append(v.open, opened...) })
}

func (v *verifier) takeGrid(batch []decidedEpoch) {
	for _, d := range batch {
		if e := &v.open[d.epoch-v.next()]; len(d.records) > 0 {
			e.gridRecords, e.lanes[model.ControlLane] = d.records, []model.CellDigest{gridBlock(d.epoch, d.records).digest}
		}
	}
}

// noteMisled takes an epoch whose cells were not the ones that the grid decided for, or 0.
func (v *verifier) noteMisled(epoch model.Epoch) {
	if epoch != 0 {
		v.misled = min(cmp.Or(v.misled, epoch), epoch)
	}
}

func (v *verifier) take(worker int, result *journalpb.ReplayResult) {
	digests, err := model.ReadDigests(result.Digests)
	if err != nil {
		v.run.scheduler.fail(fmt.Errorf("the digests of worker %d: %w", worker, err))
	}
	first := v.next()
	v.noteMisled(model.Epoch(result.Misled))
	for _, d := range digests {
		lanes := v.open[d.Epoch-first].lanes
		lanes[d.Cell.Lane()] = append(lanes[d.Cell.Lane()], d)
	}
	v.complete[worker] = max(v.complete[worker], model.Epoch(result.Complete))
	for _, b := range result.Blocks {
		digest := record.Describe(first, model.CellID(b.Cell), b.Records, v.open[0].rules)
		v.blocks = append(v.blocks, block{digest, b.Records})
	}
	v.stalls = append(v.stalls, result.Stalls...)
}

func (v *verifier) step() (more bool) {
	first, complete := v.next(), min(slices.Min(v.complete), v.confirmed, v.matched)
	for v.differing == nil && v.next() <= complete {
		e := v.open[0]
		lanes := make([]model.Hash, len(e.lanes))
		for i, digests := range e.lanes {
			slices.SortFunc(digests, func(a, b model.CellDigest) int { return cmp.Compare(a.Cell, b.Cell) })
			lanes[i] = model.LaneDigest(digests)
		}
		if hash := model.EpochHash(v.hash, v.next(), lanes); hash != e.saved {
			v.differing = &hash
			break
		}
		v.open[0] = openEpoch{}
		v.hash, v.open = e.saved, v.open[1:]
		v.verified.Add(1)
	}
	if v.next() > first {
		v.run.advance(v.next() - 1)
	}
	return false
}

// explain says what is wrong with the epoch at which the replay came to rest.
// The workers have sent their blocks of it, and no station is running.
func (v *verifier) explain(ctx context.Context, gridStalls []*journalpb.ReplayStall) (*reprisev1.Divergence, error) {
	epoch, src := v.next(), v.run.reader.src
	if v.confirmed < epoch {
		return explainStalls(epoch, gridStalls)
	}
	e := v.open[0]
	var saved []model.CellDigest
	for lane := range e.lanes {
		err := src.LaneDigests(ctx, model.LaneID(lane), epoch, epoch, func(digests []model.CellDigest) error {
			saved = append(saved, digests...)
			return nil
		})
		if err != nil {
			return nil, fmt.Errorf("epoch %d differs, and its saved digests cannot be read: %w", epoch, err)
		}
	}
	derived := v.blocks
	if len(e.gridRecords) > 0 {
		derived = append(derived, gridBlock(epoch, e.gridRecords))
	}
	slices.SortFunc(saved, model.CompareDigests)
	slices.SortFunc(derived, func(a, b block) int { return model.CompareDigests(a.digest, b.digest) })
	if v.misled == epoch {
		// Only the grid's block says anything then, since cells may have gone on without their decisions.
		saved = slices.DeleteFunc(saved, func(d model.CellDigest) bool { return d.Cell != model.Grid })
		derived = slices.DeleteFunc(derived, func(b block) bool { return b.digest.Cell != model.Grid })
	}
	if m := firstMismatch(saved, derived, v.differing != nil || v.misled == epoch); m != nil {
		return m.explain(ctx, src), nil
	} else if v.misled == epoch {
		return nil, errMisled
	}
	if v.differing == nil {
		return explainStalls(epoch, v.stalls)
	}
	d := divergenceAt(epoch, model.Grid)
	d.Recorded = fmt.Sprintf("epoch hash %x", e.saved)
	d.Replayed = fmt.Sprintf("epoch hash %x, from the same digests as were saved", *v.differing)
	return d, nil
}
