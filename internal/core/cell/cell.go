package cell

import (
	"cmp"

	"github.com/tidwall/btree"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/core/rules"
	"github.com/reprise-grid/reprise/internal/core/vm"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
)

// Sink takes what leaves a cell.
type Sink interface {
	// Crossing hands over a crossing; last marks the one that holds the cell's
	// Ended. The sink may keep in.Body, but not in.
	Crossing(in *model.Input, last bool)
	// Output hands over a command or a reply. The sink may keep it, but must not change it.
	Output(out *meshpb.Output)
}

// Surroundings are what the owner of some cells provides for them.
type Surroundings struct {
	Programs *Programs
	Sink     Sink
	// Observer and Follower may be nil.
	Observer Observer
	Follower Follower
	// Yield, if set, is the vm.Config.Yield of every cell. It may let others run, once they Use another Env.
	Yield func(allocating int64)
	// Long, if set, is their vm.Config.Long. A cell touches only itself and its Env.
	Long func(fuel int64)
	// Paces has a cell hand over a command only when its agent can soon use it, and again as that changes. The caller must then poll AppendFlights.
	Paces bool
}

// Env is what the cells of one goroutine share.
type Env struct {
	Surroundings

	// Scratch space, which spares each of many idle cells its own.
	machines vm.Scratch
	args     arguments
	scratch  []byte
	saving   []byte
	crossing model.Input
	messages []*message
	rares    []*rareEffect
	blocks   spareBlocks
	bodies   [][]byte
	undo     *undo
}

const (
	pooledMessages  = 1024
	pooledBodies    = 64
	pooledBytes     = 256 << 10 // the largest buffer worth keeping
	pooledDataBytes = 16 << 10  // of an effect
	pooledSaveBytes = 4 << 20
)

// Cell is one part of one job. Before its Start decision and after its end it
// has no state, and rejects whatever it is given.
type Cell struct {
	id  model.CellID
	env *Env

	epoch     model.Epoch
	now       model.Time
	rules     rules.Set // of the open epoch
	records   []byte
	wroteMuch bool // in the last block, which decides only the next one's buffer
	sentBytes int  // of this epoch's crossings and commands
	// unprompted is this epoch's fuel in steps that no message began, less that in the others.
	unprompted int64

	input model.Input // its Body is the part not yet taken

	observation
	job
}

// job is the state of a live cell.
type job struct {
	live    bool
	program *Program
	m       *vm.Machine
	// held says that no process may run before the grid says go.
	held    bool
	setback setback
	// copiesPaidAt is when a public service will have paid for a copy for each call so far. The latest takes copyPrice to pay for.
	copiesPaidAt, copyPrice model.Time
	settings
	// latestSettings are the last that any device has reported.
	latestSettings vm.Value
	// uses are the fingerprints of the devices and settings that the grid has been told of, and it takes usesLeft more.
	uses     []uint64
	usesLeft uint32

	overhead  int64      // fuel for the cell's own work outside the machine
	allowance int64      // the value of spent up to which processes may run
	refilled  model.Time // when allowance was last raised
	pacing
	// loudUntil is when a trickle would have paid for all that the cell has sent. It is not saved, and changes no output.
	loudUntil model.Time

	processes table[process]
	spawned   uint64 // the number of the next process
	ready     readyQueue
	step      step
	timers    timers
	listeners []uint64
	mailBytes int64
	// unaskedBytes is the part of mailBytes that calls and client messages take. It is not saved, but added up by load.
	unaskedBytes int64
	untaken      waitingMail
	cramped      cramped
	supervisors  supervisors

	reservations    table[reservation]
	lastReservation uint64
	lastCommand     uint64
	openCommands    int
	credits         []credit
	lost            btree.Map[model.Time, *reservation] // those that are replaceable
	shared          btree.Map[uint64, *sharedWindow]
	agents          agents
	loan            loan

	links    []*link
	calls    table[incomingCall]
	lastCall uint64
	replies  uint64

	outbox
	drain
	ending *ending
	shelf  *shelf
}

// settings are what a cell keeps of its Start decision.
type settings struct {
	parts, lanes int
	seed         uint64
	millicores   int64
	memoryMiB    int64
	heir         bool
	spareTime    bool
	public       bool   // it is a service that other researchers may call, and undoes their failed calls
	argsJSON     string // until main starts
}

// New returns a cell that has not started.
func New(id model.CellID, env *Env) *Cell { return &Cell{id: id, env: env} }

// ID returns the cell's id.
func (c *Cell) ID() model.CellID { return c.id }

// Live reports whether the cell has started and not ended.
func (c *Cell) Live() bool { return c.live }

// Program returns what a live cell runs.
func (c *Cell) Program() *Program { return c.program }

// Begin shows the cell a marker: it earns fuel, and its due timers fire.
func (c *Cell) Begin(epoch model.Epoch, now model.Time, inForce rules.Set) {
	c.epoch, c.now, c.rules = epoch, now, inForce
	c.openBlock()
	if c.live {
		c.causedBy(&model.Input{Kind: model.KindMarker})
		c.expireBrake()
		c.refillPace()
		c.refill()
		if c.brakedUntil() == 0 {
			c.fireTimers()
		}
		c.expireCalls()
		c.expireLoan()
	}
}

// Apply gives the cell a decision, crossing, results or client input. It keeps in.Body.
func (c *Cell) Apply(in *model.Input) {
	if c.causedBy(in); in.Kind == model.KindCrossing {
		c.hearFrom(model.CellID(in.Source))
	}
	if in.Kind == model.KindDecision {
		c.decide(in)
	} else if in.Kind != model.KindResults || !c.live || !c.agents.strange(model.SourceNode(in.Source)) {
		c.input = *in
		c.warmInput()
	}
}

// Run works until about that much fuel is used, or until the cell has settled:
// it has taken all of its input, and no process can run before a later marker.
func (c *Cell) Run(fuel int64) (used int64, settled bool) {
	c.growRecords()
	for used < fuel {
		before := c.spent()
		switch {
		case c.ending != nil:
			c.windDown()
		case c.runnable() && !c.throttled() && c.loan.missing == 0 && !c.stands():
			c.advance(fuel - used)
		case len(c.loan.due) > 0:
			c.takeBorrowed()
		case len(c.input.Body) > 0:
			c.takeInput()
		case c.phase != accepting && c.advanceDrain():
		default:
			if !c.mayGather() {
				c.Flush()
			}
			return used, true
		}
		used += max(c.spent()-before, fuelVisit)
	}
	return used, false
}

// Records returns the block of the open epoch. It is valid until Close, or for good if it is longer than ReusedBlockBytes.
func (c *Cell) Records() []byte { return c.records }

// Close ends the epoch.
func (c *Cell) Close() {
	c.closeBlock()
	c.sentBytes, c.written, c.unprompted = 0, 0, 0
	c.input, c.wreck, c.wrecked = model.Input{}, nil, nil
}

// Wake returns the earliest time at which a settled cell has something to do
// without an input, or 0 if there is none.
func (c *Cell) Wake() model.Time {
	if c.shelf != nil {
		return c.shelf.wake
	}
	wake := max(c.timers.next(), c.brakedUntil())
	sooner := func(t model.Time) { wake = min(t, cmp.Or(wake, t)) }
	if call := c.calls.first(); call != nil {
		sooner(call.deadline)
	}
	if c.loan.missing > 0 {
		sooner(c.loan.deadline)
	} else if c.runnable() && !c.stands() {
		sooner(max(c.solventAt(), c.restsUntil()))
	}
	return wake
}

// spent returns all the fuel that the cell has used.
func (c *Cell) spent() int64 {
	if c.m == nil {
		return c.overhead
	}
	return c.overhead + c.m.Fuel()
}

// spend pays for the cell's own work. A host call must use Machine.Charge
// instead: the VM does not see this fuel, so where it stopped would depend on slicing.
func (c *Cell) spend(fuel int64) {
	if c.live {
		c.overhead += fuel
	}
}

// earned returns the fuel for the time between two instants. It adds up over
// adjacent spans, so a cell earns the same whichever markers it is shown.
func (c *Cell) earned(from, to model.Time) int64 {
	return int64(to/1000-from/1000) * c.millicores
}

func (c *Cell) refill() {
	c.allowance = min(c.allowance+c.earned(c.refilled, c.now), c.spent()+c.earned(0, burst))
	c.refilled = c.now
}

// solventAt returns a time, after the last marker, by which the cell has fuel.
func (c *Cell) solventAt() model.Time {
	debt := c.spent() - c.allowance
	if debt < 0 {
		return c.refilled + 1
	}
	return (c.refilled/1000 + model.Time(debt/c.millicores) + 1) * 1000
}

func (c *Cell) throttled() bool { return c.spent() >= c.fuelLimit() || c.epochFull() }
func (c *Cell) epochFull() bool { return len(c.records)+c.sentBytes >= maxEpochBytes }

// takeInput takes one item or envelope. Its route runs before the next is
// taken, which keeps mailboxes short and their processes in the cache.
func (c *Cell) takeInput() {
	in := &c.input
	c.causedByItem(in)
	c.paceInput()
	var item model.Item
	var letter envelope
	var size int
	var err error
	if in.Kind == model.KindCrossing {
		size, err = letter.read(in.Body)
	} else {
		size, err = item.Read(in.Body)
	}
	if err != nil {
		c.logRejection(&reprisev1.Rejection{Reason: reprisev1.Reason_REASON_MALFORMED})
		in.Body = nil
		return
	}
	in.Body = in.Body[size:]
	switch in.Kind {
	case model.KindCrossing:
		c.takeEnvelope(model.CellID(in.Source), &letter)
	case model.KindResults:
		c.takeResult(model.SourceNode(in.Source), &item)
	default:
		c.takeClientMessage(in.Source, &item)
	}
}

func (c *Cell) machineConfig() vm.Config {
	return vm.Config{Host: hostOf(c.program.compiled.Rules()), MemoryLimit: c.memoryMiB << 20, Roots: c.countMemory, Scratch: &c.env.machines, Yield: c.yield, Long: c.long, Owner: c}
}

// countMemory reports all that the cell keeps on its program's behalf.
func (c *Cell) countMemory(census *vm.Census) {
	for p := range c.processes.all {
		p.count(census)
	}
	for i := range c.step.effects {
		c.step.effects[i].count(census)
	}
	for id, r := range c.reservations.entries {
		if id == r.id {
			r.count(census)
		}
	}
	c.countSupervisors(census)
	countSettings(census, c.latestSettings)
	census.Bytes(int64(c.calls.len()+c.outgoingCalls()+c.shared.Len())*entryBytes + 8*int64(len(c.listeners)))
	if c.rules.KeepsMailApart() {
		census.Excuse(c.mailBytes + c.openCallBytes())
	}
}
