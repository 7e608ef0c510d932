package replay

import (
	"slices"

	"github.com/reprise-grid/reprise/internal/core/cell"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/core/shard"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

const (
	// stepFuel is how long a worker runs one slice before it passes on crossings
	// and looks for new ones. Other workers may be waiting for them.
	stepFuel = 100_000
	// epochsAhead is how far beyond the last verified epoch a worker goes, however much it keeps.
	epochsAhead = 3 * verifiedStep
	// verifiedStep spares workers a wake-up for each verified epoch.
	verifiedStep = 32
	// epochsAtOnce are given to the cells together. Each cell then finds its state in the cache for all but the first.
	epochsAtOnce = 8
)

// worker runs some slices. It is the same on the pool and in a process of its own.
type worker struct {
	programs *cell.Programs
	send     func(*journalpb.ReplayResult)

	slicing slicing
	slices  []*workerSlice
	byIndex map[int]*workerSlice
	matcher *matcher
	// queue holds the inputs of the epochs that are ordered and not yet begun.
	queue [][]byte
	// decisions are packed, and of epochs that are not yet begun.
	decisions []byte
	// epoch is the latest that has been begun, and complete the latest that has been reported.
	epoch, complete, verified model.Epoch
	orders                    uint32
	failed                    bool
	// seamed asks for the prints of the state that is loaded. opening holds those, and closing those of the state that is saved.
	seamed           bool
	opening, closing cellPrints

	crossings, digests []byte
	kept               keptBlocks
	keptLimit          int
}

type workerSlice struct {
	lane int
	set  *shard.Set
	busy bool
	// started says that the slice's lane has had a marker.
	started bool
}

func newWorker(programs *cell.Programs, send func(*journalpb.ReplayResult)) *worker {
	w := &worker{programs: programs, send: send, byIndex: map[int]*workerSlice{}, opening: cellPrints{}, closing: cellPrints{}}
	w.matcher = newMatcher(func(in *model.Input) {
		s := w.sliceOf(in.Cell)
		s.set.Supply(in.Source, in.Seq, in.Body)
		s.busy = true
	})
	return w
}

func (w *worker) sliceOf(id model.CellID) *workerSlice { return w.byIndex[w.slicing.sliceOf(id)] }

func (w *worker) take(order *journalpb.ReplayOrder) {
	w.orders++
	if w.failed {
		return
	}
	if err := w.obey(order); err != nil {
		w.fail(err)
	}
}

func (w *worker) fail(err error) {
	w.failed = true
	w.send(&journalpb.ReplayResult{Error: err.Error()})
}

func (w *worker) obey(order *journalpb.ReplayOrder) error {
	if order.Setup != nil {
		return w.setUp(order.Setup)
	}
	if epoch := model.Epoch(order.Explain); epoch != 0 {
		w.send(&journalpb.ReplayResult{Stalls: w.matcher.stalls(epoch), Blocks: w.kept.of(epoch)})
	}
	if verified := model.Epoch(order.Verified); verified > w.verified {
		w.verified = verified
		w.kept.release(verified)
	}
	w.matcher.addDerived(order.Crossings)
	w.queue, w.decisions = append(w.queue, order.Inputs...), append(w.decisions, order.Decisions...)
	return w.decide()
}

// decide gives the cells the decisions of the epochs that are begun.
func (w *worker) decide() error {
	for in, packed := range model.Inputs(w.decisions) {
		if in.Epoch > w.epoch {
			break
		}
		w.decisions = w.decisions[len(packed):]
		own, first := w.sliceOf(in.Cell), w.slicing.firstOfShard(in.Cell)
		for index := first; index < first+int(w.slicing); index++ {
			if s := w.byIndex[index]; s != nil && s != own {
				s.set.Overhear(in)
			}
		}
		if own == nil {
			continue
		}
		if err := own.set.Decide(in); err != nil {
			return err
		}
		own.busy = true
	}
	return nil
}

func (w *worker) mayBegin() bool {
	return len(w.queue) > 0 && (w.epoch < w.verified+epochsAhead || w.kept.bytes < w.keptLimit)
}

// begin gives the cells their next epochs.
func (w *worker) begin() error {
	push := eachInput(w.push)
	for begun := 0; begun < epochsAtOnce && w.mayBegin(); begun++ {
		for first := true; len(w.queue) > 0 && (first || model.Kind(w.queue[0][0]) != model.KindMarker); first = false {
			if err := push(w.queue[0]); err != nil {
				return err
			}
			w.queue[0], w.queue = nil, w.queue[1:]
		}
	}
	for _, s := range w.slices {
		s.set.End()
		s.busy = true
	}
	return w.decide()
}

func (w *worker) setUp(setup *journalpb.ReplaySetup) error {
	w.slicing, w.epoch, w.complete = slicing(setup.Split), model.Epoch(setup.From), model.Epoch(setup.From)
	w.verified, w.keptLimit = w.epoch, int(setup.KeptBytes)
	out := sink{crossing: func(in *model.Input) { w.crossings = in.Append(w.crossings) }, block: w.keep}
	out.checkpoint = func(state []byte) {
		if err := w.closing.add(state); err != nil {
			w.fail(err)
		}
	}
	for _, saved := range setup.Slices {
		set, err := loadSet(saved.State, w.programs, out)
		if err == nil && w.seamed {
			err = w.opening.add(saved.State)
		}
		if err != nil {
			return err
		}
		set.CheckpointOnly(model.Epoch(setup.SaveAt))
		s := &workerSlice{lane: w.slicing.laneOf(int(saved.Index)), set: set}
		w.slices = append(w.slices, s)
		w.byIndex[int(saved.Index)] = s
	}
	return nil
}

func (w *worker) push(in *model.Input, _ []byte) error {
	if in.Kind == model.KindMarker {
		return w.pushMarker(in)
	}
	if in.Kind == model.KindCrossing && w.matcher.addStamp(in, w.epoch) {
		// Under a number that no crossing has, it holds up its cell and leaves the first stamp its body.
		in.Seq = ^uint64(len(w.matcher.repeats))
	}
	if in.Kind == model.KindDecision {
		return w.sliceOf(in.Cell).set.Expect(in.Cell)
	}
	return w.sliceOf(in.Cell).set.Push(in)
}

func (w *worker) pushMarker(marker *model.Input) error {
	seal, err := marker.Seal()
	if err != nil {
		return err
	}
	w.epoch = seal.Epoch
	for _, s := range w.slices {
		if s.lane > seal.Lanes {
			continue
		}
		s.started = true
		if err := s.set.Push(marker); err != nil {
			return err
		}
	}
	return nil
}

func (w *worker) keep(digest model.CellDigest, records []byte) {
	w.digests = model.AppendDigests(w.digests, digest)
	w.kept.add(digest, records)
}

func (w *worker) busy() bool {
	return slices.ContainsFunc(w.slices, func(s *workerSlice) bool { return s.busy })
}

// step gives each busy slice a turn, and reports whether any has more to do.
func (w *worker) step() (more bool) {
	if w.failed {
		return false
	}
	// A busy cell must not keep the others from epochs that some other worker waits for.
	if w.mayBegin() && (!w.busy() || w.epoch < w.complete+verifiedStep) {
		if err := w.begin(); err != nil {
			w.fail(err)
			return false
		}
	}
	complete := w.epoch
	for _, s := range w.slices {
		if s.busy {
			s.busy = s.set.Run(stepFuel)
			more = more || s.busy
		}
		if len(w.crossings) > 0 {
			w.send(&journalpb.ReplayResult{Crossings: slices.Clone(w.crossings)})
			w.crossings = w.crossings[:0]
		}
		if s.started {
			complete = min(complete, s.set.Complete())
		}
	}
	more = more || w.mayBegin()
	var result journalpb.ReplayResult
	if complete > w.complete {
		result.Complete, result.Digests = uint64(complete), slices.Clone(w.digests)
		w.complete, w.digests = complete, w.digests[:0]
	}
	if !more {
		result.Settled, w.orders = w.orders, 0
	}
	if result.Complete != 0 || result.Settled != 0 {
		w.send(&result)
	}
	return more
}
