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
	epochsAhead = 2 * epochsPerOrder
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
	// queue holds the epochs that are ordered and not yet begun.
	queue []*journalpb.ReplayEpoch
	// epoch is the latest that has been begun, and complete the latest that has been reported.
	epoch, complete, verified model.Epoch
	orders                    uint32
	failed                    bool
	// seamed asks for the prints of the state that is loaded. opening holds those, and closing those of the state that is saved.
	seamed           bool
	opening, closing cellPrints

	crossings, digests []byte
	// kept are the blocks of unverified epochs, oldest first, in case one turns out to differ.
	kept                 []keptEpoch
	free                 []keptEpoch
	keptBytes, keptLimit int
}

type workerSlice struct {
	lane int
	set  *shard.Set
	busy bool
	// started says that the slice's lane has had a marker.
	started bool
}

type keptEpoch struct {
	epoch model.Epoch
	cells []model.CellID
	ends  []int
	bytes []byte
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
	if order.Explain != 0 {
		w.explain(model.Epoch(order.Explain))
	}
	w.verified = max(w.verified, model.Epoch(order.Verified))
	for len(w.kept) > 0 && w.kept[0].epoch <= w.verified {
		if w.keptBytes -= len(w.kept[0].bytes); len(w.free) < epochsAhead {
			w.free = append(w.free, w.kept[0])
		}
		w.kept[0], w.kept = keptEpoch{}, w.kept[1:]
	}
	w.matcher.addDerived(order.Crossings)
	w.queue = append(w.queue, order.Epochs...)
	return nil
}

func (w *worker) mayBegin() bool {
	return len(w.queue) > 0 && (w.epoch < w.verified+epochsAhead || w.keptBytes < w.keptLimit)
}

// begin gives the cells their next epochs.
func (w *worker) begin() error {
	push := eachInput(w.push)
	for begun := 0; begun < epochsAtOnce && w.mayBegin(); begun++ {
		for _, inputs := range w.queue[0].Inputs {
			if err := push(inputs); err != nil {
				return err
			}
		}
		w.queue[0], w.queue = nil, w.queue[1:]
	}
	for _, s := range w.slices {
		s.set.End()
		s.busy = true
	}
	return nil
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
	own := w.sliceOf(in.Cell)
	if in.Kind == model.KindDecision {
		first := w.slicing.firstOfShard(in.Cell)
		for index := first; index < first+int(w.slicing); index++ {
			if s := w.byIndex[index]; s != nil && s != own {
				s.set.Overhear(in)
			}
		}
		if own == nil {
			return nil
		}
	}
	return own.set.Push(in)
}

func (w *worker) pushMarker(marker *model.Input) error {
	seal, err := marker.Seal()
	if err != nil {
		return err
	}
	w.epoch = seal.Epoch
	kept := keptEpoch{epoch: seal.Epoch}
	if last := len(w.free) - 1; last >= 0 {
		old := w.free[last]
		w.free, kept.cells, kept.ends, kept.bytes = w.free[:last], old.cells[:0], old.ends[:0], old.bytes[:0]
	}
	w.kept = append(w.kept, kept)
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
	kept := &w.kept[digest.Epoch-w.kept[0].epoch]
	kept.bytes, w.keptBytes = append(kept.bytes, records...), w.keptBytes+len(records)
	kept.cells, kept.ends = append(kept.cells, digest.Cell), append(kept.ends, len(kept.bytes))
}

func (w *worker) explain(epoch model.Epoch) {
	result := &journalpb.ReplayResult{Stalls: w.matcher.stalls(epoch)}
	for _, kept := range w.kept {
		if kept.epoch != epoch {
			continue
		}
		start := 0
		for i, id := range kept.cells {
			result.Blocks = append(result.Blocks, &journalpb.ReplayBlock{Cell: uint64(id), Records: slices.Clone(kept.bytes[start:kept.ends[i]])})
			start = kept.ends[i]
		}
	}
	w.send(result)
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
	if w.mayBegin() && (!w.busy() || w.epoch < w.complete+epochsAhead) {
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
			w.send(&journalpb.ReplayResult{Crossings: w.crossings})
			w.crossings = nil
		}
		if s.started {
			complete = min(complete, s.set.Complete())
		}
	}
	more = more || w.mayBegin()
	var result journalpb.ReplayResult
	if complete > w.complete {
		result.Complete, result.Digests = uint64(complete), w.digests
		w.complete, w.digests = complete, make([]byte, 0, len(w.digests))
	}
	if !more {
		result.Settled, w.orders = w.orders, 0
	}
	if result.Complete != 0 || result.Settled != 0 {
		w.send(&result)
	}
	return more
}
