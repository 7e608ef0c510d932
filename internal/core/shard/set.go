package shard

import (
	"errors"
	"fmt"
	"slices"

	"github.com/reprise-grid/reprise/internal/core/cell"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/core/prefetch"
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
	sink Sink
	only model.CellID // set by Keep
	open []*slot      // they have done all that the open epoch holds so far
	// deciding says that nothing but decisions has followed the marker.
	deciding bool
	backlog  int
	fuel     int64

	table
	turns
	timeline
	thread
	kept        keptPrograms
	bodies      bodies
	expected    queue[*body]
	checkpoints checkpoints
	governed    *Governed // nil without Govern
}

// New returns an empty Set.
func New(programs *cell.Programs, sink Sink) *Set {
	env := &cell.Env{Surroundings: cell.Surroundings{Programs: programs, Sink: sink}}
	return &Set{
		sink: sink, table: table{byID: map[model.CellID]*slot{}}, thread: thread{env: env},
		kept: keptPrograms{programs: programs, bytecode: map[string]string{}}, bodies: bodies{},
	}
}

// Observe reports the cause of every record from now on. It changes no output.
func (s *Set) Observe(observer cell.Observer) { s.env.Observer = observer }

// Follow is like Observe, for a Set of one cell that has no Governor.
func (s *Set) Follow(follower cell.Follower) { s.env.Follower = follower }

// PaceCommands has cells hand over only the commands that an agent can soon use. The caller must then poll Flights.
func (s *Set) PaceCommands() { s.env.Paces = true }

// SkipCheckpoints spares a caller that wants no checkpoints the cost of them.
func (s *Set) SkipCheckpoints() { s.checkpoints.skip = true }

// CheckpointOnly is SkipCheckpoints for all but the one at that epoch.
func (s *Set) CheckpointOnly(epoch model.Epoch) {
	s.checkpoints.skip, s.checkpoints.exceptAt = true, epoch
}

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
	program, err := s.kept.programFor(in)
	if err != nil {
		return err
	}
	next := pending{input: *in, at: s.current, program: program}
	if in.Kind == model.KindCrossing && len(in.Body) == 0 {
		next.late = s.bodies.meet(stamp{in.Source, in.Seq})
	}
	if sl := s.queueInput(next); next.late != nil {
		next.late.waiter = sl
	}
	return nil
}

func (s *Set) queueInput(next pending) *slot {
	sl := s.byID[next.input.Cell]
	if sl == nil {
		sl = s.add(cell.New(next.input.Cell, s.env))
	}
	prefetch.Object(sl)
	if next.input.Kind == model.KindDecision {
		sl.decided = true
	} else if sl.arrived++; s.governed != nil {
		s.governed.noteArrival(sl, &next.input)
	}
	sl.inputs.push(next)
	s.backlog += next.size()
	if !sl.queued {
		prefetch.Object(sl.cell)
	}
	if s.rouse(sl); s.governed != nil {
		s.governed.mayPage(sl, next.size())
	}
	return sl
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
	s.begin(seal)
	s.deciding = true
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
		s.kept.forget(s.current.epoch, s.expected.len() > 0)
		if !s.checkpoints.skip || s.current.epoch == s.checkpoints.exceptAt {
			s.startCut()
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

// Cell returns a cell of a Set without a Governor, or nil if it has no state and no input.
func (s *Set) Cell(id model.CellID) *cell.Cell {
	if sl := s.byID[id]; sl != nil {
		return sl.cell
	}
	return nil
}

// Inspect describes a cell as it stands, or returns nil if it is not live.
func (s *Set) Inspect(id model.CellID) *cell.View {
	if sl := s.byID[id]; sl != nil {
		return sl.cell.Inspect()
	}
	return nil
}
