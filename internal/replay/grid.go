package replay

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"sync"

	"github.com/reprise-grid/reprise/internal/cell"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/grid"
	"github.com/reprise-grid/reprise/internal/history"
	"github.com/reprise-grid/reprise/internal/model"
	"github.com/reprise-grid/reprise/internal/starts"
)

// MaxWorkers is the most workers that a replay can use.
const MaxWorkers = 4096

// gridRun is one replay of the whole grid over one stretch. The caller's goroutine
// reads the history; the controller, the workers and the verifier are stations.
type gridRun struct {
	options    Options
	stretch    *stretch
	reader     *reader
	scheduler  *scheduler
	slicing    slicing
	controller *controller
	verifier   *verifier
	workers    []func(*journalpb.ReplayOrder)
	// locals are the workers, unless they are processes.
	locals   []*worker
	carrying sync.Mutex
}

// Grid replays every cell and the grid from a checkpoint, without carried bytes:
// each decision and crossing is derived, and a crossing is used only if it matches
// its stamp. It compares each epoch's hash with the one saved live.
func Grid(ctx context.Context, src history.Source, options Options) (*Report, error) {
	if options.Workers < 0 || options.Workers > MaxWorkers {
		return nil, fmt.Errorf("a replay can use up to %d workers, not %d", MaxWorkers, options.Workers)
	}
	whole, err := newReader(ctx, src, options.From, options.Through)
	if err != nil {
		return nil, err
	}
	cuts, err := chooseCuts(ctx, whole, options)
	if err != nil {
		return nil, err
	}
	var threads *pool
	if options.Workers > 0 {
		threads = newPool(threadsFor(options.Workers))
		defer threads.close()
	}
	return newRelay(whole, options, threads).run(ctx, cuts)
}

// replayStretch replays the epochs of one reader, and leaves the outcome in the stretch.
func replayStretch(ctx context.Context, reader *reader, options Options, threads *pool, s *stretch) error {
	if reader.from != 0 {
		hashes, err := savedHashes(ctx, reader.src, reader.from, 1)
		if err != nil {
			return err
		}
		s.hash = hashes[0]
	}
	run := &gridRun{options: options, stretch: s, reader: reader, scheduler: newScheduler(ctx, threads)}
	defer run.scheduler.stop()
	ctx = run.scheduler.ctx
	err := run.start(ctx)
	if err == nil {
		err = run.play(ctx)
	}
	if err != nil {
		return cmp.Or(context.Cause(ctx), err)
	}
	if s.opening != nil || s.closing != nil {
		run.noteSeams()
	}
	return nil
}

func (r *gridRun) workerOf(id model.CellID) int { return r.slicing.sliceOf(id) % len(r.workers) }

// workersFor returns who is to get a decision. A program that a shard keeps goes to all who run a slice of it.
func (r *gridRun) workersFor(decision *model.Input) []int {
	if r.slicing == 1 || !starts.Of(decision).GetKeepProgram() {
		return []int{r.workerOf(decision.Cell)}
	}
	var workers []int
	for i := range min(int(r.slicing), len(r.workers)) {
		workers = append(workers, (r.slicing.firstOfShard(decision.Cell)+i)%len(r.workers))
	}
	return workers
}

// start loads the checkpoint into a controller and the workers.
func (r *gridRun) start(ctx context.Context) error {
	workers, shards := sharesFor(r.options), max(r.reader.dataLanes(), 1)*model.ShardsPerLane
	r.slicing = slicesFor(shards, workers)
	r.workers = make([]func(*journalpb.ReplayOrder), workers)
	r.reader.serial, r.reader.bins, r.reader.binOf = r.scheduler.serial(), workers, r.workerOf

	checkpoint, err := r.reader.checkpoint(ctx, model.ControlLane, 0)
	if err != nil {
		return err
	}
	g, err := grid.Load(checkpoint.GetState())
	if err != nil {
		return err
	}
	r.controller, r.verifier = newController(r, g), newVerifier(r, r.stretch.hash, workers)
	states, outboxes, err := r.readShards(ctx)
	if err != nil {
		return err
	}
	if seam := r.stretch.opening; seam != nil {
		seam.grid = sha256.Sum256(checkpoint.GetState())
		for _, outbox := range outboxes {
			for in := range model.Inputs(outbox) {
				seam.addInFlight(in)
			}
		}
	}
	programs := new(cell.Programs)
	for w := range r.workers {
		receive := func(result *journalpb.ReplayResult) { r.receive(w, result) }
		if len(r.options.Command) == 0 || r.scheduler.serial() {
			local := newWorker(programs, receive)
			local.seamed = r.stretch.opening != nil
			r.locals, r.workers[w] = append(r.locals, local), startLocal(r.scheduler, local)
		} else if r.workers[w], err = startProcess(r.scheduler, r.options.Command, receive); err != nil {
			return fmt.Errorf("start worker process %d of %d: %w", w+1, workers, err)
		}
		setup := &journalpb.ReplaySetup{From: uint64(r.reader.from), Split: uint32(r.slicing)}
		if r.stretch.closing != nil {
			setup.SaveAt = uint64(r.stretch.through) // to prove the next stretch's checkpoint
		}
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

// readShards returns the checkpoint's state for each slice, and its outbox for each shard.
func (r *gridRun) readShards(ctx context.Context) (states, outboxes [][]byte, err error) {
	split := int(r.slicing)
	outboxes = make([][]byte, r.reader.dataLanes()*model.ShardsPerLane)
	states = make([][]byte, len(outboxes)*split)
	err = r.reader.each(ctx, len(outboxes), func(ctx context.Context, i int) error {
		checkpoint, err := r.reader.checkpoint(ctx, model.LaneID(1+i/model.ShardsPerLane), i%model.ShardsPerLane)
		if err != nil {
			return err
		}
		outboxes[i] = checkpoint.GetOutbox()
		first := i * split
		parts, err := splitState(checkpoint.GetState(), split, func(id model.CellID) int { return r.slicing.sliceOf(id) - first })
		copy(states[first:], parts)
		return err
	})
	return states, outboxes, err
}

// play reads each chunk while the one before is being run.
func (r *gridRun) play(ctx context.Context) error {
	s := r.stretch
	for {
		epochs, err := r.reader.read(ctx)
		if err != nil {
			return err
		}
		if len(epochs) == 0 {
			break
		}
		first := epochs[0].seal
		s.firstTime, s.lastTime = cmp.Or(s.firstTime, first.Time), epochs[len(epochs)-1].seal.Time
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
	s.verified, s.hash = stopped-1, r.verifier.hash
	if stopped > s.through {
		return nil
	}
	for _, order := range r.workers {
		order(&journalpb.ReplayOrder{Explain: uint64(stopped)})
	}
	err := r.scheduler.rest()
	if err == nil {
		s.divergence, err = r.verifier.explain(ctx, r.controller.matcher.stalls(stopped))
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
	r.stretch.progress(verified)
}
