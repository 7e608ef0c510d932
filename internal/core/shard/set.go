package shard

import (
	"errors"
	"fmt"
	"slices"

	"github.com/reprise-grid/reprise/internal/core/cell"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/core/rules"
	"github.com/reprise-grid/reprise/internal/core/stored"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
)

// Sink takes what a Set produces. Its methods are called from within Run. They
// may call Supply on any Set, but no other method of the calling one.
type Sink interface {
	cell.Sink
	// Block hands over the records of one cell in one epoch, which are valid only during the
	// call, unless they are longer than cell.ReusedBlockBytes. A cell's blocks come in order.
	Block(digest model.CellDigest, records []byte)
	// Checkpoint hands over the state at the end of an epoch, for Load. Cells may
	// have sent crossings of later epochs by then.
	Checkpoint(epoch model.Epoch, state State)
}

// Set is the cells of one shard, or any other group of one lane's cells. It
// belongs to one goroutine at a time.
type Set struct {
	env  *cell.Env
	sink Sink

	slots  []*slot // in no meaningful order
	byID   map[model.CellID]*slot
	only   model.CellID // set by Keep
	open   []*slot      // they have done all that the open epoch holds so far
	timers timerHeap

	light, heavy queue[*slot] // cells with work; see nextTurn
	lightSpent   int64        // fuel, since the last turn of another kind
	savedLast    bool
	group        group

	epoch    model.Epoch // of the latest marker
	time     model.Time  // likewise
	markers  []*marker   // from the earliest epoch that is not complete
	current  *marker     // nil once its epoch is closed
	deciding bool        // nothing but decisions has followed the marker

	// kept is the bytecode, by hash, that starts have brought since the last checkpoint.
	// Decoded, it would be many times the size, and in no cell's account.
	kept map[string]string

	bodies  map[stamp]*body // of crossings that are pushed or supplied, but not both
	backlog int
	fuel    int64

	cuts            []*cut
	unsaved         queue[*slot]
	spread          spread
	skipCheckpoints bool
	exceptAt        model.Epoch

	governor         Governor // may be nil
	spareEnv         *cell.Env
	departing        []*slot // they leave for another thread when Run ends
	stack            *stack  // the one that is running
	turn             *slot   // the cell whose turn it is
	running          *slot   // the same, while it may be suspended by Yield
	held, throttled  []*slot
	weighing, closed bool
	spilled          int         // slots with an image
	overflow         stored.File // takes the pieces of checkpoints while memory is short
}

// marker is an epoch that some cell may still have to enter.
type marker struct {
	epoch      model.Epoch
	time       model.Time
	rules      rules.Set
	checkpoint bool
	pins       int // slots that are in this epoch, or enter it next
}

type stamp struct{ source, seq uint64 }

type body struct {
	bytes  []byte
	waiter *slot
}

// New returns an empty Set.
func New(programs *cell.Programs, sink Sink) *Set {
	return &Set{
		env: &cell.Env{Programs: programs, Sink: sink}, sink: sink,
		byID: make(map[model.CellID]*slot), bodies: make(map[stamp]*body), kept: make(map[string]string),
	}
}

// Observe reports the cause of every record from now on. It changes no output.
func (s *Set) Observe(observer cell.Observer) { s.env.Observer = observer }

// SkipCheckpoints spares a caller that wants no checkpoints the cost of them.
func (s *Set) SkipCheckpoints() { s.skipCheckpoints = true }

// CheckpointOnly is SkipCheckpoints for all but the one at that epoch.
func (s *Set) CheckpointOnly(epoch model.Epoch) { s.skipCheckpoints, s.exceptAt = true, epoch }

// Push takes the lane's next input: a marker, decision, crossing, results or
// client message. It ignores other kinds. It keeps in.Body, but not in. After
// an error the Set must not be used further.
//
// A crossing without a body holds up its cell, and no other, until Supply.
func (s *Set) Push(in *model.Input) error {
	switch in.Kind {
	case model.KindMarker:
		return s.pushMarker(in)
	case model.KindDecision:
		if !s.deciding {
			return fmt.Errorf("the decisions of epoch %d for %v do not directly follow their marker", in.Epoch, in.Cell)
		}
	case model.KindCrossing, model.KindResults, model.KindClient:
		s.deciding = false
	default:
		return nil
	}
	if s.current == nil {
		return errors.New("an input came before its epoch's marker")
	}
	if s.only != 0 && in.Cell != s.only {
		s.Overhear(in)
		return nil
	}
	program, err := s.programFor(in)
	if err != nil {
		return err
	}
	sl := s.byID[in.Cell]
	if sl == nil {
		sl = s.add(cell.New(in.Cell, s.env))
	}
	next := pending{input: *in, at: s.current, program: program}
	if in.Kind == model.KindCrossing && len(in.Body) == 0 {
		next.late = s.meet(stamp{in.Source, in.Seq})
		next.late.waiter = sl
	}
	sl.inputs.push(next)
	s.backlog += next.size()
	s.rouse(sl)
	return nil
}

func (s *Set) pushMarker(in *model.Input) error {
	seal, err := in.Seal()
	switch {
	case err != nil:
		return fmt.Errorf("marker %d: %w", in.Epoch, err)
	case seal.Epoch <= s.epoch:
		return fmt.Errorf("marker %d follows marker %d", seal.Epoch, s.epoch)
	}
	if err := seal.Supported(); err != nil {
		return err
	}
	s.End()
	s.epoch, s.time, s.deciding = seal.Epoch, seal.Time, true
	s.current = &marker{epoch: seal.Epoch, time: seal.Time, rules: rules.Of(seal), checkpoint: seal.Checkpoint}
	s.markers = append(s.markers, s.current)
	for len(s.timers) > 0 && s.timers[0].wake <= seal.Time {
		due := s.timers[0]
		s.timers.set(due, 0)
		s.rouse(due)
	}
	return nil
}

// End closes the open epoch, as the next marker would.
func (s *Set) End() {
	if s.current == nil {
		return
	}
	if s.current.checkpoint {
		clear(s.kept)
		if !s.skipCheckpoints || s.current.epoch == s.exceptAt {
			s.startCut(s.current.epoch)
		}
	}
	s.current, s.deciding = nil, false
	for _, sl := range s.open {
		sl.listedOpen = false
		s.enqueue(sl)
	}
	clear(s.open)
	s.open = s.open[:0]
	s.trimMarkers()
}

// Supply gives a crossing the body that it was pushed without. It may come
// first, and is then kept until that Push. Comparing the body with the stamp's
// Check is up to the caller.
func (s *Set) Supply(source, seq uint64, bytes []byte) {
	b := s.meet(stamp{source, seq})
	b.bytes = bytes
	if b.waiter != nil && b.waiter.at != nil {
		s.enqueue(b.waiter)
	}
}

// meet returns the same body to the first two callers with one stamp.
func (s *Set) meet(key stamp) *body {
	b := s.bodies[key]
	if b == nil {
		b = new(body)
		s.bodies[key] = b
	} else {
		delete(s.bodies, key)
	}
	return b
}

// Complete returns the epoch through which every cell is done and every block
// has gone to the Sink.
func (s *Set) Complete() model.Epoch {
	if len(s.markers) > 0 {
		return s.markers[0].epoch - 1
	}
	return s.epoch
}

// Wake returns the earliest time that a cell waits for, or 0 if none does.
func (s *Set) Wake() model.Time {
	if len(s.timers) == 0 {
		return 0
	}
	return s.timers[0].wake
}

// Backlog returns the bytes of the inputs that cells have yet to take.
func (s *Set) Backlog() int { return s.backlog }

// Fuel returns what Run has spent since New or Load.
func (s *Set) Fuel() int64 { return s.fuel }

// Commands returns the device commands that still lack an outcome.
func (s *Set) Commands() []*meshpb.Output {
	var commands []*meshpb.Output
	for _, sl := range s.slots {
		if sl.image != nil {
			commands = append(commands, sl.image.commands...)
		} else if sl.resume == nil && !sl.away {
			commands = sl.cell.AppendCommands(commands)
		}
	}
	return commands
}

// Keep drops every other cell, and ignores their inputs from now on. Call it
// before the first Push.
func (s *Set) Keep(id model.CellID) {
	s.only = id
	for _, sl := range slices.Clone(s.slots) {
		if sl.id != id {
			s.drop(sl)
		}
	}
}

// Cells lists the cells that have started and not ended, in order.
func (s *Set) Cells() []model.CellID {
	var ids []model.CellID
	for _, sl := range s.slots {
		if sl.live() {
			ids = append(ids, sl.id)
		}
	}
	slices.Sort(ids)
	return ids
}

// Inspect describes a cell as it stands, or returns nil if it is not live.
func (s *Set) Inspect(id model.CellID) *cell.View {
	if sl := s.byID[id]; sl != nil {
		return sl.cell.Inspect()
	}
	return nil
}

func (s *Set) add(c *cell.Cell) *slot {
	sl := &slot{id: c.ID(), cell: c, index: len(s.slots), governed: governed{granted: plentyStep, step: plentyStep}}
	s.slots = append(s.slots, sl)
	s.byID[c.ID()] = sl
	return sl
}

func (s *Set) drop(sl *slot) {
	if sl.account != nil {
		sl.account.Close()
	}
	sl.governed = governed{}
	s.timers.set(sl, 0)
	delete(s.byID, sl.id)
	last := len(s.slots) - 1
	s.slots[sl.index] = s.slots[last]
	s.slots[sl.index].index = sl.index
	s.slots[last] = nil
	s.slots = s.slots[:last]
}
