package provider

import (
	"github.com/reprise-grid/reprise/internal/core/model"
)

// A job that its window cuts off keeps nothing. So a job grows only from what the same part of the same researcher's job has been seen to take.

const (
	// firstJobCircuits bounds a job while nothing has been seen.
	firstJobCircuits = 12
	// Beyond its fixed time, a job may be expected to take this share of its window's rest.
	usableShare = 0.8
	// A job is at most mostGrowth times the last where that relies on a cost that is fixed, and smaller by as much after a cut.
	mostGrowth = 4
	// A job that differs by leastGrowth shows which share of its time is fixed.
	leastGrowth = 1.5
	// mostPaces bounds those that a device remembers.
	mostPaces = 1024
)

// load has the sums on which a job's time may depend.
type load struct{ circuits, shots, steps, stepsRun float64 }

func (l load) with(c *Command) load {
	shots, steps := float64(c.Shots), 1.0
	if circuit, err := c.Circuit(); err == nil {
		steps += float64(len(circuit.Instructions))
	}
	return load{l.circuits + 1, l.shots + shots, l.steps + steps, l.stepsRun + shots*steps}
}

func loadOf(circuits ...*Command) (l load) {
	for _, c := range circuits {
		l = l.with(c)
	}
	return l
}

// times returns how many times another it is, by the sum that has grown most.
func (l load) times(other load) float64 {
	return max(l.circuits/other.circuits, l.shots/other.shots, l.steps/other.steps, l.stepsRun/other.stepsRun)
}

// pace is what one job has been seen to take.
type pace struct {
	load    load
	seconds float64
	// fixed is the share of that which would not grow with the load, such as a vendor's queue.
	fixed float64
	// wasCut says that it did not finish, and pairWasCut that even two circuits once had too little of a window.
	wasCut, pairWasCut bool
}

type paces map[model.CellID]*pace

func (p *paces) of(c *Command) *pace {
	cell := c.task.Command.Window.Cell
	if (*p)[cell] == nil {
		if *p == nil || len(*p) == mostPaces {
			*p = paces{}
		}
		(*p)[cell] = new(pace)
	}
	return (*p)[cell]
}

// allows reports whether a job of several circuits should finish in so many seconds.
func (p *pace) allows(l load, seconds float64) bool {
	switch {
	case p.load == load{}:
		return l.circuits <= firstJobCircuits
	case p.wasCut:
		return l.times(p.load) <= 1.0/mostGrowth
	case l.circuits == 2 && p.load.circuits == 1 && !p.pairWasCut: // Nothing else could show that a single circuit's time is mostly fixed.
		return p.seconds < seconds
	}
	times, fixed := l.times(p.load), p.fixed*p.seconds
	if times > mostGrowth {
		fixed = 0
	}
	return (p.seconds-fixed)*times <= usableShare*(seconds-fixed)
}

// saw takes a job that has finished.
func (p *pace) saw(l load, seconds float64) {
	times := l.times(p.load)
	isSmaller := times < 1 && seconds <= p.seconds
	switch growing := (seconds - p.seconds) / (times - 1); {
	case p.wasCut || p.seconds <= 0 || seconds <= 0:
		p.fixed, isSmaller = 0, false
	case times >= leastGrowth:
		p.fixed = 1 - min(max(growing*times/seconds, 0), 1)
	case times <= 1/leastGrowth && isSmaller:
		p.fixed = 1 - min(growing/p.seconds, 1)
	case seconds > leastGrowth*p.seconds: // The device has become slower.
		p.fixed = 0
	}
	if !isSmaller { // The larger of the two says more.
		p.load, p.seconds, p.wasCut = l, seconds, false
	}
}

// sawCut takes a job that its window has cut off after so long. That says nothing if a finished one took longer.
func (p *pace) sawCut(l load, seconds float64) {
	if seconds >= p.seconds {
		*p = pace{load: l, wasCut: true, pairWasCut: p.pairWasCut || l.circuits == 2}
	}
}
