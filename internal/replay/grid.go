package replay

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"sync"

	"github.com/reprise-grid/reprise/internal/core/cell"
	"github.com/reprise-grid/reprise/internal/core/grid"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/core/starts"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/history"
)

const (
	// MaxWorkers is the most workers that a replay can use, and MaxMachines the most machines.
	MaxWorkers  = 4096
	MaxMachines = 128
	// aheadBytesPerWorker of inputs, and as many of records, may lie beyond the last verified
	// epoch. They let the other cells go on while one is slow.
	aheadBytesPerWorker = 16 << 20
	maxAheadBytes       = 512 << 20
	maxAheadEpochs      = 2048
)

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

// Grid replays every cell and the grid from a checkpoint, trusting no carried bytes:
// each decision and crossing is derived, and a crossing counts only if it matches
// its stamp. It compares each epoch's hash with the one saved live.
func Grid(ctx context.Context, src history.Source, options Options) (*Report, error) {
	if options.Workers < 0 || options.Workers > MaxWorkers {
		return nil, fmt.Errorf("a replay can use up to %d workers, not %d", MaxWorkers, options.Workers)
	}
	if len(options.Machines) > MaxMachines {
		return nil, fmt.Errorf("a replay can use up to %d machines, not %d", MaxMachines, len(options.Machines))
	} else if len(options.Machines) > 0 {
		options.Workers = max(runtime.GOMAXPROCS(0), maxAheadBytes/aheadBytesPerWorker)
	}
	whole, err := newReader(ctx, src, options.From, options.Through)
	if err != nil {
		return nil, err
	}
	whole.bare = options.WithoutCarried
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

	var gridState []byte
	var g *grid.Grid
	states, outboxes := make([][]byte, r.reader.dataLanes()*r.slicing.perLane()), make([][]byte, r.reader.dataLanes()*model.ShardsPerLane)
	err := r.reader.each(ctx, 1+len(outboxes), func(ctx context.Context, i int) (err error) {
		if i > 0 {
			outboxes[i-1], err = r.readShard(ctx, i-1, states)
			return err
		}
		checkpoint, err := r.reader.checkpoint(ctx, model.ControlLane, 0)
		if gridState = checkpoint.GetState(); err == nil {
			g, err = grid.Load(gridState)
		}
		return err
	})
	if err != nil {
		return err
	}
	r.controller, r.verifier = newController(r, g), newVerifier(r, r.stretch.hash, workers)
	if seam := r.stretch.opening; seam != nil {
		seam.grid = sha256.Sum256(gridState)
		for _, outbox := range outboxes {
			for in := range model.Inputs(outbox) {
				seam.addInFlight(in)
			}
		}
	}
	if err := r.startWorkers(); err != nil {
		return err
	}
	for w := range r.workers {
		setup := &journalpb.ReplaySetup{From: uint64(r.reader.from), Split: uint32(r.slicing), KeptBytes: uint64(r.stretch.aheadBytes / workers)}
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

// startWorkers fills in r.workers. Where they are elsewhere, worker w is at the end of link w modulo their number.
func (r *gridRun) startWorkers() error {
	machines := r.options.Machines
	if len(machines) == 0 && len(r.options.Command) > 0 && !r.scheduler.serial() {
		// Hundreds of processes must not each collect garbage on every core.
		machines = slices.Repeat([]Machine{Process(r.options.Command, "GOMAXPROCS=2")}, len(r.workers))
	}
	for i, machine := range machines {
		l, err := openLink(r.scheduler, machine, fmt.Sprintf("worker process %d of %d", i+1, len(machines)), r.receive)
		if err != nil {
			return err
		}
		for w := i; w < len(r.workers); w += len(machines) {
			r.workers[w] = l.to(w)
		}
	}
	if len(machines) > 0 {
		return nil
	}
	programs := new(cell.Programs)
	for w := range r.workers {
		local := newWorker(programs, func(result *journalpb.ReplayResult) { r.receive(w, result) })
		local.seamed = r.stretch.opening != nil
		r.locals, r.workers[w] = append(r.locals, local), startLocal(r.scheduler, local)
	}
	return nil
}

// readShard fills in the checkpoint's state for each slice of a shard, and returns its outbox.
func (r *gridRun) readShard(ctx context.Context, shard int, states [][]byte) ([]byte, error) {
	checkpoint, err := r.reader.checkpoint(ctx, model.LaneID(1+shard/model.ShardsPerLane), shard%model.ShardsPerLane)
	if err != nil {
		return nil, err
	}
	split := int(r.slicing)
	first := shard * split
	parts, err := splitState(checkpoint.GetState(), split, func(id model.CellID) int { return r.slicing.sliceOf(id) - first })
	copy(states[first:], parts)
	return checkpoint.GetOutbox(), err
}

// lead is the chunks that have been read and may not be verified yet.
type lead struct {
	firsts []model.Epoch
	sizes  []int
	bytes  int
}

// add takes a chunk, and returns the epoch that the verifier must reach before another is read.
func (l *lead) add(first model.Epoch, size, limit int) model.Epoch {
	l.firsts, l.sizes, l.bytes = append(l.firsts, first), append(l.sizes, size), l.bytes+size
	for len(l.firsts) > 1 && (l.bytes > limit || first-l.firsts[0] > maxAheadEpochs) {
		l.firsts, l.sizes, l.bytes = l.firsts[1:], l.sizes[1:], l.bytes-l.sizes[0]
	}
	return l.firsts[0]
}

// play reads each chunk while those before are being run.
func (r *gridRun) play(ctx context.Context) error {
	s := r.stretch
	for ahead := new(lead); ; {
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
		needed := ahead.add(first.Epoch, r.reader.chunkBytes, s.aheadBytes)
		reached := func() bool { return r.verifier.next() >= needed }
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

// route sends packed crossings to whoever runs their destinations, all for one in one order.
func (r *gridRun) route(crossings []byte) {
	const controller = -1
	type parcel struct {
		to     int
		packed []byte
	}
	var parcels []parcel
	for in, packed := range model.Inputs(crossings) {
		r.carry(in)
		to := controller
		if lane := int(in.Cell.Lane()); lane >= 1 && lane <= r.reader.dataLanes() {
			to = r.workerOf(in.Cell)
		} else if in.Cell != model.Grid {
			continue
		}
		if at := slices.IndexFunc(parcels, func(p parcel) bool { return p.to == to }); at >= 0 {
			parcels[at].packed = append(parcels[at].packed, packed...)
		} else {
			parcels = append(parcels, parcel{to, packed})
		}
	}
	for _, p := range parcels {
		if p.to == controller {
			r.controller.station.post(func() { r.controller.matcher.addDerived(p.packed) })
		} else {
			r.workers[p.to](&journalpb.ReplayOrder{Crossings: p.packed})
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
