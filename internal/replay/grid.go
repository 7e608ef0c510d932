package replay

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/reprise-grid/reprise/internal/cell"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/grid"
	"github.com/reprise-grid/reprise/internal/history"
	"github.com/reprise-grid/reprise/internal/model"
)

// MaxWorkers is the most workers that a replay can use.
const MaxWorkers = 4096

// gridRun is one replay of the whole grid. The caller's goroutine reads the
// history; the controller, the workers and the verifier are stations.
type gridRun struct {
	options    Options
	reader     *reader
	scheduler  *scheduler
	slicing    slicing
	controller *controller
	verifier   *verifier
	workers    []func(*journalpb.ReplayOrder)
	carrying   sync.Mutex
}

// Grid replays every cell and the grid from a checkpoint, without carried bytes:
// each decision and crossing is derived, and a crossing is used only if it matches
// its stamp. It compares each epoch's hash with the one saved live.
func Grid(ctx context.Context, src history.Source, options Options) (*Report, error) {
	if options.Workers < 0 || options.Workers > MaxWorkers {
		return nil, fmt.Errorf("a replay can use up to %d workers, not %d", MaxWorkers, options.Workers)
	}
	reader, err := newReader(ctx, src, options.From, options.Through)
	if err != nil {
		return nil, err
	}
	report := &Report{From: reader.from, Through: reader.through}
	if reader.from != 0 {
		hashes, err := savedHashes(ctx, src, reader.from, 1)
		if err != nil {
			return nil, err
		}
		report.Hash = hashes[0]
	}
	run := &gridRun{options: options, reader: reader, scheduler: newScheduler(ctx, options.Workers == 0)}
	defer run.scheduler.stop()
	ctx = run.scheduler.ctx
	if err = run.start(ctx, report.Hash); err == nil {
		err = run.play(ctx, report)
	}
	if err != nil {
		return nil, cmp.Or(context.Cause(ctx), err)
	}
	return report, nil
}

func (r *gridRun) workerOf(id model.CellID) int { return r.slicing.sliceOf(id) % len(r.workers) }

// start loads the checkpoint into a controller and the workers.
func (r *gridRun) start(ctx context.Context, hash model.Hash) error {
	workers, shards := max(r.options.Workers, 1), max(r.reader.dataLanes(), 1)*model.ShardsPerLane
	r.slicing = slicesFor(shards, workers)
	r.workers = make([]func(*journalpb.ReplayOrder), workers)
	r.reader.serial, r.reader.bins, r.reader.binOf = r.scheduler.serial, workers, r.workerOf

	checkpoint, err := r.reader.checkpoint(ctx, model.ControlLane, 0)
	if err != nil {
		return err
	}
	g, err := grid.Load(checkpoint.GetState())
	if err != nil {
		return err
	}
	r.controller, r.verifier = newController(r, g), newVerifier(r, hash, workers)
	states, outboxes, err := r.readShards(ctx)
	if err != nil {
		return err
	}
	programs := new(cell.Programs)
	for w := range r.workers {
		receive := func(result *journalpb.ReplayResult) { r.receive(w, result) }
		if len(r.options.Command) == 0 || r.scheduler.serial {
			r.workers[w] = startLocal(r.scheduler, programs, receive)
		} else if r.workers[w], err = startProcess(r.scheduler, r.options.Command, receive); err != nil {
			return fmt.Errorf("start worker process %d of %d: %w", w+1, workers, err)
		}
		setup := &journalpb.ReplaySetup{From: uint64(r.reader.from), Split: uint32(r.slicing)}
		for slice := w; slice < len(states); slice += workers {
			setup.Slices = append(setup.Slices, &journalpb.ReplaySlice{Index: uint32(slice), State: states[slice]})
		}
		r.workers[w](&journalpb.ReplayOrder{Setup: setup})
	}
	for _, outbox := range outboxes {
		r.route(outbox)
	}
	return nil
}

// slicesFor cuts shards finely enough for workers to get about equal shares.
func slicesFor(shards, workers int) slicing {
	const enoughPerWorker = 8
	split := 1
	for shards*split%workers != 0 && shards*split < enoughPerWorker*workers {
		split++
	}
	return slicing(split)
}

// readShards returns the checkpoint's state for each slice, and its outbox for each shard.
func (r *gridRun) readShards(ctx context.Context) (states, outboxes [][]byte, err error) {
	split := int(r.slicing)
	outboxes = make([][]byte, r.reader.dataLanes()*model.ShardsPerLane)
	states = make([][]byte, len(outboxes)*split)
	err = r.reader.each(ctx, len(outboxes), func(ctx context.Context, i int) error {
		checkpoint, err := r.reader.checkpoint(ctx, model.LaneID(1+i/model.ShardsPerLane), i%model.ShardsPerLane)
		outboxes[i] = checkpoint.GetOutbox()
		for slice := i * split; slice < (i+1)*split && err == nil; slice++ {
			states[slice], err = filterState(checkpoint.GetState(), func(id model.CellID) bool { return r.slicing.sliceOf(id) == slice })
		}
		return err
	})
	return states, outboxes, err
}

// play reads each chunk while the one before is being run.
func (r *gridRun) play(ctx context.Context, report *Report) error {
	var firstTime model.Time
	for {
		epochs, err := r.reader.read(ctx)
		if err != nil {
			return err
		}
		if len(epochs) == 0 {
			break
		}
		first := epochs[0].seal
		firstTime = cmp.Or(firstTime, first.Time)
		report.LogicalTime = time.Duration(epochs[len(epochs)-1].seal.Time - firstTime)
		r.controller.station.post(func() { r.controller.queue = append(r.controller.queue, epochs...) })
		reached := func() bool { return r.verifier.next() >= first.Epoch }
		if err := r.scheduler.wait(reached); err != nil {
			return err
		}
		if !reached() {
			break
		}
	}
	if err := r.scheduler.rest(); err != nil {
		return err
	}
	stopped := r.verifier.next()
	report.EpochsVerified, report.Hash = uint64(stopped-1-report.From), r.verifier.hash
	if stopped > report.Through {
		return nil
	}
	for _, order := range r.workers {
		order(&journalpb.ReplayOrder{Explain: uint64(stopped)})
	}
	err := r.scheduler.rest()
	if err == nil {
		report.Divergence, err = r.verifier.explain(ctx, r.controller.matcher.stalls(stopped))
	}
	return err
}

// receive passes on a worker's result. It runs on that worker's goroutine, so
// a crossing reaches its destination in one step.
func (r *gridRun) receive(worker int, result *journalpb.ReplayResult) {
	if result.Error != "" {
		r.scheduler.fail(errors.New(result.Error))
	}
	r.route(result.Crossings)
	if result.Complete != 0 || len(result.Blocks) > 0 || len(result.Stalls) > 0 {
		r.verifier.station.post(func() { r.verifier.take(worker, result) })
	}
}

// route sends packed crossings to whoever runs their destinations.
func (r *gridRun) route(crossings []byte) {
	for in, packed := range model.Inputs(crossings) {
		r.carry(in)
		switch lane := int(in.Cell.Lane()); {
		case in.Cell == model.Grid:
			r.controller.station.post(func() { r.controller.matcher.addDerived(packed) })
		case lane >= 1 && lane <= r.reader.dataLanes():
			r.workers[r.workerOf(in.Cell)](&journalpb.ReplayOrder{Crossings: packed})
		}
	}
}

func (r *gridRun) carry(in *model.Input) {
	if r.options.Carried != nil {
		r.carrying.Lock()
		defer r.carrying.Unlock()
		r.options.Carried(in)
	}
}

// advance lets everyone know that an epoch is verified.
func (r *gridRun) advance(verified model.Epoch) {
	r.controller.station.post(func() { r.controller.verified = verified })
	signal(r.scheduler.changed)
	if r.options.Progress != nil {
		r.options.Progress(uint64(verified-r.reader.from), uint64(r.reader.through-r.reader.from))
	}
}
