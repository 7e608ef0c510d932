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
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/journal/history"
)

const (
	// MaxWorkers is the most workers that a replay can use, and MaxMachines the most machines.
	MaxWorkers  = 4096
	MaxMachines = 128
	// aheadBytesPerWorker of inputs, and as many of records, may lie beyond the last verified
	// epoch. They let the other cells go on while one is slow.
	aheadBytesPerWorker = 4 << 20
	maxAheadBytes       = 128 << 20
	maxAheadEpochs      = 2048
)

// gridRun is one replay of the whole grid over one stretch. The caller's goroutine
// reads the history; the controller, the workers and the verifier are stations.
type gridRun struct {
	options    Options
	stretch    *stretch
	reader     *reader
	scheduler  *scheduler
	deal       deal
	controller *controller
	verifier   *verifier
	workers    []func(*journalpb.ReplayOrder)
	// Machines that read their own lanes have dealers of their own, and traffic in place of this one.
	dealer  *dealer
	traffic *traffic
	// told is the last verified epoch that was passed on.
	told model.Epoch
	// locals are the workers, unless they are processes.
	locals    []*worker
	carrying  sync.Mutex
	assigning sync.RWMutex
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
	if options.Origin != nil && (len(options.Machines) == 0 || options.Carried != nil) {
		return nil, errors.New("an origin is for machines, and they keep their crossings to themselves")
	}
	whole, err := newReader(ctx, src, options.From, options.Through)
	if err != nil {
		return nil, err
	}
	// A cell that is misled sends crossings that never were, so Carried must not see them.
	whole.bare, whole.patient = options.WithoutCarried, options.Carried != nil
	var threads *pool
	if options.Workers > 0 {
		threads = newPool(threadsFor(options.Workers))
		defer threads.close()
	}
	return fallingBack(ctx, whole, func(whole *reader) (*Report, error) {
		cuts, err := chooseCuts(ctx, whole, options)
		if err != nil {
			return nil, err
		}
		return newRelay(whole, options, threads).run(ctx, cuts)
	})
}

// replayStretch replays the epochs of one reader, and leaves the outcome in the stretch.
func replayStretch(ctx context.Context, reader *reader, options Options, threads *pool, s *stretch) error {
	if s.hash = (model.Hash{}); reader.from != 0 {
		hashes, err := savedHashes(ctx, reader.src, reader.from, 1)
		if err != nil {
			return err
		}
		s.hash = hashes[0]
	}
	run := &gridRun{options: options, stretch: s, reader: reader, scheduler: newScheduler(ctx, threads), told: reader.from}
	defer run.scheduler.stop()
	ctx = run.scheduler.ctx
	err := run.start(ctx)
	if err == nil {
		err = run.play(ctx)
	}
	if err != nil {
		return cmp.Or(context.Cause(ctx), err)
	}
	if run.traffic != nil {
		s.direct = run.traffic.bytes
	}
	if s.opening != nil || s.closing != nil {
		return run.noteSeams()
	}
	return nil
}

// start loads the checkpoint into a controller and the workers.
func (r *gridRun) start(ctx context.Context) error {
	workers, shards := sharesFor(r.options), r.reader.dataLanes()*model.ShardsPerLane
	own := dealRound(0, shards, workers)
	if r.deal = own; r.options.Origin != nil {
		workers = max(min(workers, shards), 1)
		r.options.Machines = r.options.Machines[:workers]
		r.deal, own = dealToMachines(shards, workers), deal{slicing: 1}
	}
	r.workers, r.reader.serial = make([]func(*journalpb.ReplayOrder), workers), r.scheduler.serial()
	r.reader.only(own, true)
	setup := &journalpb.ReplaySetup{From: uint64(r.reader.from), KeptBytes: uint64(r.stretch.aheadBytes)}
	if r.stretch.closing != nil {
		setup.SaveAt = uint64(r.stretch.through) // to prove the next stretch's checkpoint
	}

	var (
		g        *PastGrid
		setups   []*journalpb.ReplaySetup
		outboxes [][]byte
	)
	err := r.reader.each(ctx, 2, func(ctx context.Context, i int) (err error) {
		if i == 0 {
			g, err = r.loadGrid(ctx)
		} else {
			setups, outboxes, err = own.load(ctx, r.reader, setup)
		}
		return err
	})
	if err != nil {
		return err
	}
	r.controller, r.verifier = newController(r, g), newVerifier(r, r.stretch.hash, workers)
	if r.options.Origin != nil {
		r.traffic, r.verifier.matched = newTraffic(r.scheduler, workers), r.reader.through
	} else {
		r.dealer = newDealer(r.reader, r.workers, r.matched)
		r.dealer.station = r.scheduler.add(r.dealer.step)
	}
	if err := r.startWorkers(); err != nil {
		return err
	}
	if r.options.Origin != nil {
		if err := r.assign(setup); err != nil {
			return err
		}
	}
	for w, setup := range setups {
		r.workers[w](&journalpb.ReplayOrder{Setup: setup})
	}
	for _, outbox := range outboxes {
		if r.route(outbox); r.stretch.opening != nil {
			r.stretch.opening.addOutbox(outbox)
		}
	}
	return nil
}

func (r *gridRun) loadGrid(ctx context.Context) (*PastGrid, error) {
	checkpoint, err := r.reader.checkpoint(ctx, model.ControlLane, 0)
	if err != nil {
		return nil, err
	}
	if seam := r.stretch.opening; seam != nil {
		seam.grid = sha256.Sum256(checkpoint.GetState())
	}
	return LoadPast(r.reader.src, checkpoint.GetState())
}

// assign gives each machine its shards.
func (r *gridRun) assign(setup *journalpb.ReplaySetup) (err error) {
	passes := make([]*journalpb.ReplayPass, 1)
	if len(r.workers) > 1 {
		if passes, err = issuePasses(len(r.workers)); err != nil {
			return err
		}
	}
	var landmarks []string
	for _, node := range slices.Concat(r.reader.head.Topology.GetNodes(), r.options.Nodes) {
		landmarks = append(landmarks, node.ApiAddress)
	}
	// A machine that has its assignment may send crossings at once, which must not overtake another's.
	r.assigning.Lock()
	defer r.assigning.Unlock()
	setup.KeptBytes = maxAheadBytes
	for w, send := range r.workers {
		send(&journalpb.ReplayOrder{Assignment: &journalpb.ReplayAssignment{
			Origin: r.options.Origin, Setup: setup, Through: uint64(r.reader.through), Machine: uint32(w), Machines: uint32(len(r.workers)),
			Seamed: r.stretch.opening != nil, Topology: r.reader.head.Topology, Divergences: r.reader.head.Divergences,
			Patient: r.reader.patient, Pass: passes[w], Landmarks: landmarks,
		}})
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
		r.begin(epochs)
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
	r.tellAll(func() *journalpb.ReplayOrder { return &journalpb.ReplayOrder{Explain: uint64(stopped)} })
	err := r.scheduler.rest()
	if err == nil {
		s.divergence, err = r.verifier.explain(ctx, r.controller.matcher.stalls(stopped))
	}
	return err
}
