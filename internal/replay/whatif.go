package replay

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/reprise-grid/reprise/internal/core/cell"
	"github.com/reprise-grid/reprise/internal/core/grid"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/core/shard"
	"github.com/reprise-grid/reprise/internal/journal/history"
	"github.com/reprise-grid/reprise/internal/platform/contain"
)

// WhatIf replays the history as if a fault had never happened, and compares
// every job with what it really did: the digests of its cells, and the grid's
// records about it. It needs carried bytes.
func WhatIf(ctx context.Context, src history.Source, fault uint64, options WhatIfOptions) (*Containment, error) {
	if options.Test != KeepCrossings && options.Test != DeriveCrossings {
		return nil, fmt.Errorf("there is no containment test %d; choose 1 or 2", options.Test)
	}
	whole, err := newReader(ctx, src, options.From, options.Through)
	if err != nil {
		return nil, err
	}
	return fallingBack(ctx, whole, func(r *reader) (*Containment, error) {
		loadings, err := loadingsIn(ctx, r)
		if err != nil {
			return nil, err
		}
		for _, way := range loadings {
			if way.checkpoint < r.from { // The grid that wrote the history was never loaded from this checkpoint.
				options.From = way.checkpoint
				return WhatIf(ctx, src, fault, options)
			}
		}
		return playWithout(ctx, r, fault, options, loadings)
	})
}

func playWithout(ctx context.Context, reader *reader, fault uint64, options WhatIfOptions, loadings map[model.Epoch]loading) (*Containment, error) {
	reader.carried = true
	reader.only(dealRound(0, reader.dataLanes()*model.ShardsPerLane, model.ShardsPerLane), true)
	w := &whatIf{reader: reader, fault: fault, loadings: loadings, parallel: cmp.Or(options.Parallel, -1), courier: newCourier(reader, options.Test == DeriveCrossings)}
	if err := w.load(ctx); err != nil {
		return nil, err
	}
	w.imagined.Omit(fault)
	w.judge = newJudge(fault, options.Test, w.actual)
	for {
		epochs, err := reader.read(ctx)
		if err != nil {
			return nil, err
		}
		if len(epochs) == 0 {
			break
		}
		if err := w.play(ctx, epochs); err != nil {
			return nil, err
		}
		if options.Progress != nil {
			options.Progress(uint64(reader.next-1-reader.from), uint64(reader.through-reader.from))
		}
	}
	if w.judge.fault == nil {
		return nil, fmt.Errorf("fault %d did not arise after epoch %d and by epoch %d; check its id, and start at a checkpoint before it",
			fault, reader.from, reader.through)
	}
	return w.judge.verdict(), nil
}

// whatIf runs two grids side by side: the actual one, and one without the fault.
// Cells run only for the second, since the saved digests say what they really did.
type whatIf struct {
	reader           *reader
	actual, imagined *grid.Grid
	fault            uint64
	// loadings are as in PastGrid. Both grids follow them.
	loadings map[model.Epoch]loading
	// shards holds every shard, lane by lane.
	shards  []*imaginedShard
	courier *courier
	judge   *judge
	// parallel limits the shards that run at once, unless it is negative.
	parallel int
}

type imaginedShard struct {
	set *shard.Set
	// todo are the inputs of the epoch that have not been pushed.
	todo      []model.Input
	busy      bool
	crossings []byte
	digests   []model.CellDigest
	blocks    [][]byte
}

func (w *whatIf) load(ctx context.Context) error {
	checkpoint, err := w.reader.checkpoint(ctx, model.ControlLane, 0)
	if err != nil {
		return err
	}
	for _, g := range []**grid.Grid{&w.actual, &w.imagined} {
		if *g, err = grid.Load(checkpoint.GetState()); err != nil {
			return err
		}
	}
	programs := new(cell.Programs)
	w.shards = make([]*imaginedShard, w.reader.dataLanes()*model.ShardsPerLane)
	return w.reader.each(ctx, len(w.shards), func(ctx context.Context, i int) error {
		checkpoint, err := w.reader.checkpoint(ctx, model.LaneID(1+i/model.ShardsPerLane), i%model.ShardsPerLane)
		if err != nil {
			return err
		}
		s := new(imaginedShard)
		w.shards[i] = s
		s.set, err = loadSet(checkpoint.GetState(), programs, sink{
			crossing: func(in *model.Input) { s.crossings = in.Append(s.crossings) },
			block: func(digest model.CellDigest, block []byte) {
				s.digests, s.blocks = append(s.digests, digest), append(s.blocks, slices.Clone(block))
			},
		})
		return err
	})
}

func (w *whatIf) reload(way loading) (err error) {
	if w.actual, err = way.applyTo(w.actual); err != nil {
		return err
	} else if w.imagined, err = way.applyTo(w.imagined); err != nil {
		return err
	}
	if w.imagined.Omit(w.fault); w.judge.exposure != nil {
		w.judge.exposure.grid = w.actual
	}
	return nil
}

func (w *whatIf) shardOf(id model.CellID) *imaginedShard { return w.shards[slicing(1).sliceOf(id)] }

func (w *whatIf) play(ctx context.Context, epochs []epochInputs) error {
	first, last := epochs[0].seal.Epoch, epochs[len(epochs)-1].seal.Epoch
	saved := make([][]model.CellDigest, len(epochs))
	var mutex sync.Mutex
	err := w.reader.each(ctx, w.reader.dataLanes(), func(ctx context.Context, i int) error {
		lane := model.LaneID(i + 1)
		from := max(first, w.reader.firstEpoch(lane))
		if from > last {
			return nil
		}
		return w.reader.src.LaneDigests(ctx, lane, from, last, func(digests []model.CellDigest) error {
			mutex.Lock()
			defer mutex.Unlock()
			for _, d := range digests {
				saved[d.Epoch-first] = append(saved[d.Epoch-first], d)
			}
			return nil
		})
	})
	if err != nil {
		return fmt.Errorf("read the saved digests from epoch %d: %w", first, err)
	}
	for i := range epochs {
		if err := w.playEpoch(ctx, &epochs[i], saved[i]); err != nil {
			return err
		}
	}
	return nil
}

func (w *whatIf) playEpoch(ctx context.Context, e *epochInputs, saved []model.CellDigest) error {
	if way, loaded := w.loadings[e.seal.Epoch]; loaded {
		if err := w.reload(way); err != nil {
			return err
		}
	}
	late := w.courier.takeUnstamped()
	for in := range model.Inputs(e.control) {
		if err := checkCarried(in); err != nil {
			return err
		}
		w.actual.Apply(in)
		w.judge.noteRequests(in)
		if in.Kind == model.KindCrossing && w.courier.decide(in) != deliver {
			in = &model.Input{Kind: model.KindControl} // does nothing, but keeps its place
		}
		w.imagined.Apply(in)
	}
	for i := range late {
		if late[i].Cell == model.Grid {
			w.imagined.ApplyUnstamped(&late[i])
			w.judge.noteRequests(&late[i])
		}
	}
	actual, imagined := w.actual.Seal(e.seal), w.imagined.Seal(e.seal)

	shards := w.shards[:len(e.lanes)*model.ShardsPerLane]
	if err := w.open(shards, e, slices.Concat(imagined.Decisions, late)); err != nil {
		return err
	}
	if err := w.run(ctx, shards); err != nil {
		return err
	}
	var derived []model.CellDigest
	var blocks [][]byte
	for _, s := range shards {
		derived, s.digests = append(derived, s.digests...), s.digests[:0]
		blocks, s.blocks = append(blocks, s.blocks...), nil
	}
	changed := changedCells(saved, derived)
	for _, id := range changed {
		w.courier.stray(id)
	}
	if err := w.judge.endEpoch(e.seal.Epoch, actual, imagined, changed); err != nil {
		return err
	}
	return w.judge.noteImagined(derived, blocks, imagined.Jobs)
}

// open gives each shard its marker and what arrives with it, and lines up the epoch's inputs.
func (w *whatIf) open(shards []*imaginedShard, e *epochInputs, atMarker []model.Input) error {
	marker := e.seal.Input(model.KindMarker)
	for i, s := range shards {
		if err := s.set.Push(&marker); err != nil {
			return err
		}
		s.busy = true
		for in := range model.Inputs(e.lanes[i/model.ShardsPerLane].inputsOf(i % model.ShardsPerLane)) {
			if err := checkCarried(in); err != nil {
				return err
			}
			w.judge.noteArrival(in)
			s.todo = append(s.todo, *in)
		}
	}
	for i := range atMarker {
		if in := &atMarker[i]; in.Cell != model.Grid {
			w.judge.noteArrival(in)
			if err := w.shardOf(in.Cell).set.Push(in); err != nil {
				return err
			}
		}
	}
	return nil
}

// run takes the shards through their epoch in rounds. In each, every cell goes
// as far as the first stamp whose crossing has not been derived yet.
func (w *whatIf) run(ctx context.Context, shards []*imaginedShard) error {
	for {
		// awaited holds the sender that each blocked cell waits for.
		awaited := map[model.CellID]model.CellID{}
		progress := false
		for _, s := range shards {
			before := len(s.todo)
			if err := w.push(s, awaited); err != nil {
				return err
			}
			progress = progress || s.busy || len(s.todo) < before
		}
		switch {
		case len(awaited) == 0:
			for _, s := range shards {
				s.set.End()
				s.busy = true
			}
			return w.runBusy(ctx, shards)
		case !progress:
			w.courier.giveUp(awaited)
		default:
			if err := w.runBusy(ctx, shards); err != nil {
				return err
			}
		}
	}
}

func (w *whatIf) push(s *imaginedShard, awaited map[model.CellID]model.CellID) error {
	held := s.todo[:0]
	for _, in := range s.todo {
		fate := deliver
		if _, blocked := awaited[in.Cell]; blocked {
			fate = wait
		} else if in.Kind == model.KindCrossing {
			if fate = w.courier.decide(&in); fate == wait {
				awaited[in.Cell] = model.CellID(in.Source)
			}
		}
		switch fate {
		case wait:
			held = append(held, in)
		case deliver:
			s.busy = true
			if err := s.set.Push(&in); err != nil {
				return err
			}
		}
	}
	s.todo = held
	return nil
}

func (w *whatIf) runBusy(ctx context.Context, shards []*imaginedShard) error {
	var group errgroup.Group
	group.SetLimit(w.parallel)
	for _, s := range shards {
		if s.busy {
			group.Go(contain.Func(func() error { return runDry(ctx, s.set) }))
		}
	}
	err := group.Wait()
	for _, s := range shards {
		w.courier.collect(s.crossings)
		s.busy, s.crossings = false, nil
	}
	return err
}

// changedCells returns the cells whose digest is not the same in both lists of one epoch.
func changedCells(saved, derived []model.CellDigest) (changed []model.CellID) {
	all := slices.Concat(saved, derived)
	slices.SortFunc(all, model.CompareDigests)
	for len(all) > 0 {
		if len(all) > 1 && all[0] == all[1] {
			all = all[2:]
			continue
		}
		changed, all = append(changed, all[0].Cell), all[1:]
	}
	return slices.Compact(changed)
}
