package shard

import (
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/reprise-grid/reprise/internal/core/cell"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/core/stored"
)

// Governor lets a worker choose when cells run, which changes none of their
// output. Its methods are called from within the Set's.
type Governor interface {
	// Open returns the memory account of a cell.
	Open(id model.CellID) Account
	// Start runs a task on a stack of its own until it ends or calls pause. After
	// a pause, resume carries on in the same way. Only one stack runs at a time.
	// The Env is the task's until it ends. Other Sets may have used it before, which keeps it in the processor's cache.
	Start(task func(env *cell.Env, pause func())) (resume func())
	// Away does an errand, on another thread if it can.
	Away(Errand)
	// Keep returns the most bytes that are worth keeping of the checkpoint of an epoch.
	Keep(epoch model.Epoch) int
	// Short reports whether checkpoints had better be kept in files than in memory.
	Short() bool
	// Create returns a file for about that many bytes. It may be called from an errand's work.
	Create(bytes int64) (stored.File, error)
	// Lost says that a cell cannot be read back from its file. The Set will get no further.
	Lost(id model.CellID, err error)
}

// Account is one cell's part of a worker's memory.
type Account interface {
	// Scarce reports whether sizes matter enough to be worth weighing, before an allocation of that size.
	Scarce(allocating int64) bool
	// Note records the cell's size, which may include garbage.
	Note(bytes int64)
	// Used notes that the cell has had work at that time.
	Used(at model.Time)
	// Hold says that the cell holds something that others may share. Repeats do nothing.
	Hold(shared any, bytes int64)
	// Room returns how far the cell may grow after allocating that much, or 0 if it must wait.
	Room(allocating int64) int64
	// Leaving reports whether the cell should go to the disk.
	Leaving() bool
	Close()
}

const (
	// plentyStep is how far a cell grows between two questions while memory is not scarce.
	plentyStep = 256 << 10
	// A cell that does not grow is weighed again after working reweighAfter times as long as that takes.
	reweighAfter = 20
	// slotBytes is about what the Set keeps for each cell, even one that is on the disk.
	slotBytes = 1 << 10
)

// Governed is a Set on a worker. It adds all that depends on the machine: memory, the disk and other cores.
type Governed struct {
	*Set
	governor        Governor
	home            *cell.Env // the Set's own
	spareStack      *stack    // one that no cell has taken
	departing       []*slot   // they leave for another thread when Run ends
	held, throttled []*slot
	computers       []*slot // for Loads
	backlogged      []*slot // for Backlogs
	senders         []*slot // for Senders
}

// Govern makes the Set suspend long operations and keep to the Governor's
// limits. Call it before the first Run, and call Close in the end.
func (s *Set) Govern(governor Governor) *Governed {
	g := &Governed{Set: s, governor: governor, home: s.env}
	s.governed = g
	for _, sl := range s.slots {
		if sl.image == nil && g.accountOf(sl).Scarce(0) {
			g.weigh(sl)
		}
	}
	s.env.Yield, s.env.Long = g.yield, g.long
	return g
}

// governed is the part of a slot that only a Set with a Governor uses.
type governed struct {
	account Account // nil until memory first matters to the cell
	// The cell asks again when its footprint passes granted, which is at most step above it.
	granted, step int64
	// credit is the fuel that the cell may use before its weight is out of date.
	credit int64
	// weight and savedBytes are its sizes when it was last weighed and saved.
	weight, savedBytes int64
	program            programUse
	programShare       int64
	// weighDue and saveDue are work for the cell's next turn.
	weighDue, saveDue bool
	// asking says that the account has the cell's size, and has given it no room yet.
	asking    bool
	throttled bool
	held      bool // in Governed.held
	// resume is set while the cell is suspended within an operation.
	resume func()
	// away says that the cell has left for another thread. The Set must not touch it, nor its trip.
	away bool
	trip *trip
	spilling
}

// mayRun reports whether a cell may go on, and allocate that much at once. Only one at rest can be weighed.
func (g *Governed) mayRun(sl *slot, allocating int64, atRest bool) bool {
	// Others may wait for this cell's memory, and it for their crossings.
	if sl.throttled && !sl.leaving() {
		return false
	}
	size := sl.cell.Footprint() + allocating
	if !sl.asking {
		if size <= sl.granted {
			sl.granted = min(sl.granted, size+sl.step)
			return true
		}
		switch {
		case !g.accountOf(sl).Scarce(allocating):
			sl.granted, sl.step, sl.credit = size+plentyStep, plentyStep, 0
			return true
		case atRest:
			g.weigh(sl)
			size = sl.cell.Footprint()
		default:
			sl.account.Note(size - allocating)
			sl.credit = 0
		}
	}
	sl.step = sl.account.Room(allocating)
	sl.granted, sl.asking = size+sl.step, sl.step == 0
	return !sl.asking
}

func (g *Governed) accountOf(sl *slot) Account {
	if sl.account == nil {
		sl.account = g.governor.Open(sl.id)
		sl.account.Used(g.time)
	}
	return sl.account
}

func (g *Governed) weigh(sl *slot) {
	g.running, g.weighing = sl, true
	fuel := sl.cell.Weigh() + 10*turnFuel
	g.endRunning(sl)
	g.weighing = false
	g.fuel += fuel
	sl.credit, sl.weighDue = reweighAfter*fuel, false
	sl.weight = sl.cell.Footprint()
	if program := sl.cell.Program(); program != nil {
		if g.accountOf(sl).Hold(program, program.Footprint()); sl.program.bytes == 0 {
			sl.program = useOf(program.Bytecode())
		}
	} else {
		sl.credit = 0 // it may be about to start
	}
	sl.savedBytes = min(sl.savedBytes, sl.weight)
	g.accountOf(sl).Note(sl.weight)
}

// Weigh has the next Run bring every account up to date. It returns what the cells weighed before.
func (g *Governed) Weigh() (bytes int64) {
	g.sharePrograms()
	for _, sl := range g.slots {
		bytes += sl.heft()
		if sl.unwritable = false; sl.credit <= 0 && sl.resume == nil && sl.image == nil && !sl.away {
			sl.weighDue = true
			g.enqueue(sl)
		}
	}
	return bytes
}

// programUse tells a cell's program from others without keeping it.
type programUse struct {
	hash  uint64
	bytes int64
}

func useOf(bytecode string) programUse {
	return programUse{xxhash.Sum64String(bytecode), int64(len(bytecode))}
}

// sharePrograms divides each program's bytecode among its cells. That stays in memory when they leave for the disk.
func (g *Governed) sharePrograms() {
	users := map[programUse]int64{}
	for _, sl := range g.slots {
		users[sl.program]++
	}
	for _, sl := range g.slots {
		sl.programShare = sl.program.bytes / users[sl.program]
	}
}

// heft is about what a cell takes when it is in memory, with its part of its program.
func (sl *slot) heft() int64 { return slotBytes + max(sl.weight, sl.savedBytes) + sl.programShare }

// Size is a guess at what the cells hold, which costs them no work.
func (g *Governed) Size() (bytes int64) {
	for _, sl := range g.slots {
		bytes += sl.savedBytes
	}
	return bytes
}

// Len returns the number of cells.
func (g *Governed) Len() int { return len(g.slots) }

// Portion is some memory, and the cell that stands for it.
type Portion struct {
	Cell  model.CellID
	Bytes int64
}

// Portions lays the cells' weights end to end, cuts that into n equal portions, and names the cell in the middle of each.
// So a large cell is sure to be named, and a group of small ones about as often as its share of the whole.
func (g *Governed) Portions(n int64) (portions []Portion) {
	var total, passed int64
	for _, sl := range g.slots {
		total += sl.heft()
	}
	each := max(1, total/n)
	for _, sl := range g.slots {
		before := (passed + each/2) / each
		passed += sl.heft()
		if count := (passed+each/2)/each - before; count > 0 {
			portions = append(portions, Portion{sl.id, count * each})
		}
	}
	return portions
}

func (g *Governed) hold(sl *slot) {
	if !sl.held {
		sl.held = true
		g.held = append(g.held, sl)
	}
}

// Held reports whether any cell waits for memory or for Throttle.
func (g *Governed) Held() bool { return len(g.held) > 0 }

// Retry has the cells that wait try again at the next Run.
func (g *Governed) Retry() {
	for _, sl := range g.held {
		if sl.held = false; g.byID[sl.id] == sl {
			g.enqueue(sl)
		}
	}
	g.held = nil
}

// Throttle makes those cells wait, and lets all others go on.
func (g *Governed) Throttle(ids []model.CellID) {
	for _, sl := range g.throttled {
		sl.throttled = false
	}
	g.throttled = nil
	for _, id := range ids {
		if sl := g.byID[id]; sl != nil {
			sl.throttled = true
			g.throttled = append(g.throttled, sl)
		}
	}
	g.Retry()
}

// Position returns the epoch that a cell has come to, and whether it waits for an input.
func (g *Governed) Position(id model.CellID) (epoch model.Epoch, idle bool) {
	sl := g.byID[id]
	if sl == nil || sl.at == nil {
		return g.epoch, true
	}
	return sl.at.epoch, !sl.queued && !sl.held && !sl.away
}

// Close frees the stacks and accounts of a governed Set, which must not be used further.
// Those of a cell that is away are freed when it comes back.
func (g *Governed) Close() {
	g.closed = true
	g.sendAway() // a panic may have kept them back
	for _, sl := range slices.Clone(g.slots) {
		if !sl.away {
			g.abandon(sl)
		}
	}
}

func (g *Governed) abandon(sl *slot) {
	if sl.resume != nil {
		sl.resume()
	}
	g.drop(sl)
}
