package cell

import (
	"slices"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

// These are part of the semantics.
const (
	// FullPace is the most millicores at which a cell spends its allowance: about what a fast core does.
	FullPace = 1500
	// CeilingLife is how long a worker's ceiling holds, unless it is renewed.
	CeilingLife = 5 * time.Second
	// newcomerLife is that of the one with which the grid may start a job. A worker's comes sooner, if one is needed.
	newcomerLife = 300 * time.Millisecond
	// stride is how far a cell may run ahead of its pace.
	stride = model.Time(50 * time.Millisecond)
	// fuelPerInput is added for each input while there is no ceiling, so that routes go on while logical time stands still.
	fuelPerInput = 1_000_000
	// A cell that its ceiling has stopped waits until it has worthWaking fuel, or for longestRest. An epoch costs a worker some 50,000.
	worthWaking = 1_000_000
	longestRest = model.Time(100 * time.Millisecond)
	maxCeilings = 8
)

// pacing spreads a computation over as many epochs as it takes a core, so that no epoch waits long for it.
type pacing struct {
	// paceLimit is the value of spent up to which processes may run. It is 0 under rules that have no pace.
	paceLimit int64
	// ceilings are oldest first. The lowest holds.
	ceilings []ceiling
	brake    braking
}

// ceiling is the pace that one worker can keep up with.
type ceiling struct {
	worker     uint32
	millicores int64
	until      model.Time
}

func (p *pacing) paceMillicores() int64 {
	lowest := int64(FullPace)
	for _, c := range p.ceilings {
		lowest = min(lowest, c.millicores)
	}
	return lowest
}

// paced returns the fuel that the pace gives in that long.
func (p *pacing) paced(span model.Time) int64 { return int64(span/1000) * p.paceMillicores() }

// fuelLimit returns the value of spent up to which processes may run.
func (c *Cell) fuelLimit() int64 {
	if c.paceLimit == 0 {
		return c.allowance
	}
	return min(c.allowance, c.paceLimit)
}

// refundFuel lets processes run as if that much had not been spent.
func (c *Cell) refundFuel(fuel int64) {
	if c.allowance += fuel; c.paceLimit != 0 {
		c.paceLimit += fuel
	}
}

// refillPace must come before the allowance is refilled.
func (c *Cell) refillPace() {
	if !c.rules.PacesCells() {
		return
	}
	c.ceilings = slices.DeleteFunc(c.ceilings, func(old ceiling) bool { return old.until <= c.now })
	elapsed, ahead := c.now/1000*1000-c.refilled/1000*1000, stride
	if c.runnable() { // it has waited for this marker, so a long epoch must not cost it fuel
		ahead = max(stride, elapsed)
	}
	full := c.spent() + c.paced(ahead)
	if c.paceLimit == 0 {
		c.paceLimit = full
	} else {
		c.paceLimit = min(c.paceLimit+c.paced(elapsed), full)
	}
}

// restsUntil returns when a runnable cell is next worth a marker, as far as its ceilings go.
func (c *Cell) restsUntil() model.Time {
	debt := c.spent() - c.paceLimit
	if len(c.ceilings) == 0 || debt < 0 {
		return 0
	}
	const early = model.Time(time.Millisecond) // or a marker that comes a little soon would be missed
	return c.refilled + min(longestRest, model.Time((debt+worthWaking)/c.paceMillicores())*1000) - early
}

func (c *Cell) paceInput() {
	if c.paceLimit != 0 && len(c.ceilings) == 0 {
		c.paceLimit = max(c.paceLimit, min(c.paceLimit+fuelPerInput, c.spent()+c.paced(stride)))
	}
}

// slow replaces a worker's ceiling.
func (c *Cell) slow(s *journalpb.Slow) {
	if !c.rules.PacesCells() {
		return
	}
	c.ceilings = slices.DeleteFunc(c.ceilings, func(old ceiling) bool { return old.worker == s.GetWorker() })
	if s.GetMillicores() > 0 {
		life := CeilingLife
		if s.Worker == 0 {
			life = newcomerLife
		}
		c.ceilings = append(c.ceilings, ceiling{s.Worker, int64(min(s.Millicores, FullPace)), c.now + model.Time(life)})
		c.ceilings = c.ceilings[max(0, len(c.ceilings)-maxCeilings):]
		c.paceLimit = min(c.paceLimit, c.spent()+c.paced(stride))
	}
}

// walkPace covers the rate of fuel, the pace and the brake. A cell that lacks those has the bytes of the earlier rules.
func (c *Cell) walkPace(k *codec) {
	rate := c.millicores
	if c.paceLimit != 0 {
		rate += MaxMillicores
	}
	if c.brake.until != 0 {
		rate += 2 * MaxMillicores
	}
	if bounded(k, &rate, 1, 4*MaxMillicores); rate > 2*MaxMillicores {
		rate -= 2 * MaxMillicores
		c.brake.walk(k)
	}
	if c.millicores = (rate-1)%MaxMillicores + 1; rate <= MaxMillicores {
		return
	}
	bounded(k, &c.paceLimit, 1, maxCounter)
	list(k, &c.ceilings, func(saved *ceiling) {
		numbers(k, &saved.worker)
		bounded(k, &saved.millicores, 1, FullPace)
		numbers(k, &saved.until)
	})
}

// waitingMail counts what is in a cell's mailboxes. It is not saved, but added up by load.
type waitingMail struct {
	clients, results int
	// takenAt is when a client's message last left.
	takenAt model.Time
}

// add counts a message, which may be nil, so many times.
func (w *waitingMail) add(m *message, n int) {
	switch {
	case m == nil || m.size == 0:
	case m.kind == kindClient:
		w.clients += n
	case m.kind == kindResult:
		w.results += n
	}
}

// Strain says what keeps a settled cell from going on. Asking changes nothing.
type Strain struct {
	// OutOfFuel says that its own millicores do, and Hindered that a ceiling does.
	OutOfFuel, Hindered bool
	// Ceiling is the lowest, in millicores, or 0 if there is none.
	Ceiling int
	// MailBytes is the size of the messages from outside that no process has taken.
	MailBytes int64
	// Clients counts the client messages that wait for the fuel. It is 0 if none has lately been taken, as the fuel then goes on other work.
	Clients int
	// Results counts the devices' results that wait while a ceiling hinders the cell.
	Results int
	// Unprompted says that processes wait for fuel, which has mostly gone on work that no message asked for. Prompted says that it has not.
	Unprompted, Prompted bool
	// Braked says that a brake keeps processes asleep. It holds until BrakeUntil. Until SendsUntil, the cell has one, or has sent more than one would let it.
	Braked                 bool
	BrakeUntil, SendsUntil model.Time
}

// Strain describes the cell as it stands.
func (c *Cell) Strain() Strain {
	s := Strain{OutOfFuel: c.runnable() && c.spent() >= c.allowance, MailBytes: c.mailBytes}
	s.Unprompted, s.Prompted = c.runnable() && c.unprompted > 0, !c.runnable() || c.unprompted < 0
	s.Braked, s.BrakeUntil, s.SendsUntil = c.brakedUntil() != 0, c.brake.until, max(c.loudUntil, c.brake.until)
	if len(c.ceilings) > 0 {
		s.Ceiling, s.Hindered = int(c.paceMillicores()), c.runnable() && c.spent() >= c.paceLimit
	}
	if c.runnable() && c.now-c.untaken.takenAt < burst {
		s.Clients = c.untaken.clients
	}
	if s.Hindered {
		s.Results = c.untaken.results
	}
	return s
}
