package shard

import (
	"slices"
	"time"

	"github.com/reprise-grid/reprise/internal/core/cell"
	"github.com/reprise-grid/reprise/internal/core/model"
)

const (
	// A cell that has used homeFuel since it last had nothing to do goes on at any free core, for awayFuel at a time.
	// That is a hundred times what the trip costs.
	homeFuel = 1_000_000
	awayFuel = 4_000_000
	// What it sends waits for up to sendFuel there.
	sendFuel = 500_000
	// But a cell that is hurriedLag behind stays for all of awayFuel. It would lose half its time in coming back.
	hurriedLag = model.Time(15 * time.Millisecond)
	// While memory is not scarce, it may allocate awayBytes without coming back to ask.
	awayBytes = 4 << 20
	// awayInputs go along on one trip.
	awayInputs = 256
	// shortFuel divides cells that will soon be done from those that may never be.
	shortFuel = 2 * awayFuel
)

// Rank orders the work that waits for a core. The lowest goes first.
type Rank int

// The ranks.
const (
	// Stopping is a cell with an order to stop ahead of it, which it must catch up with.
	Stopping Rank = iota
	Short
	Lengthy
	Ranks
)

// Errand is work for another thread.
type Errand struct {
	// Fuel is about how much.
	Fuel int64
	Rank Rank
	Work func()
	// Back is called afterwards as a method of the Set would be, and never from within one.
	Back func(took time.Duration)
}

// computing is what a slot knows of its cell's use of the cores.
type computing struct {
	// decided says that decisions have come since they were last looked through for an order to stop.
	decided, stopping bool
	// inRun says that the cell's trips are for its program, and not for saving or weighing it.
	inRun bool
	trips int
	// These count since the last call of Loads.
	arrived        int
	timedFuel      int64
	timed          time.Duration
	listedComputer bool // in Governed.computers
	listedSender   bool // in Governed.senders

	strain        cell.Strain
	strainedSince model.Time
	// unpromptedSince is 0, or since when the cell has computed of its own accord with all the fuel that it got.
	unpromptedSince model.Time
}

// lag returns how far a cell is behind the latest marker.
func (g *Governed) lag(sl *slot) model.Time {
	if sl.at == nil {
		return 0
	}
	return g.time - sl.at.time
}

func (sl *slot) rank() Rank {
	if sl.decided && !sl.stopping {
		sl.decided, sl.stopping = false, slices.ContainsFunc(sl.inputs.all(), func(next pending) bool {
			return next.input.Kind == model.KindDecision && cell.Stops(&next.input)
		})
	}
	switch {
	case sl.stopping:
		return Stopping
	case sl.spent < shortFuel && !sl.strain.Hindered:
		return Short
	}
	return Lengthy
}

// compute gives an unsettled cell one slice, on the Set's thread or on another.
func (s *Set) compute(sl *slot, limit int64) {
	trips := sl.trips
	s.running, sl.inRun = sl, true
	var used int64
	if s.governed != nil && (sl.spent >= homeFuel || sl.strain.Hindered) {
		used = s.governed.computeAway(sl)
		sl.spend(used)
	} else {
		var settled bool
		used, settled = sl.cell.Run(limit - s.fuel)
		s.endRunning(sl)
		s.fuel, sl.unsettled = s.fuel+used, !settled
	}
	if sl.inRun = false; sl.trips != trips {
		sl.timedFuel += used
	}
}

// computeAway takes the cell's next inputs along, so that many small ones are worth a trip too.
func (g *Governed) computeAway(sl *slot) (used int64) {
	inputs := make([]model.Input, 0, min(sl.inputs.len(), awayInputs))
	for _, next := range sl.inputs.all() {
		if next.at != sl.at || next.late != nil || next.program != nil || len(inputs) == awayInputs {
			break
		}
		inputs = append(inputs, next.input)
	}
	if !g.accountOf(sl).Scarce(awayBytes) {
		sl.granted = sl.cell.Footprint() + awayBytes
	}
	taken, settled, hurried := 0, false, g.lag(sl) >= hurriedLag
	g.depart(sl, awayFuel, true)
	for most := int64(awayFuel); used < most && sl.cell.Footprint() <= sl.granted; {
		if settled && taken == len(inputs) {
			break
		} else if settled {
			sl.cell.Apply(&inputs[taken])
			taken++
		}
		var fuel int64
		fuel, settled = sl.cell.Run(min(sendFuel, most-used))
		if used += fuel + turnFuel; sl.trip == nil || len(sl.trip.sent) > 0 && !hurried {
			most = min(most, sendFuel)
		}
	}
	g.endRunning(sl)
	for range taken {
		next := sl.inputs.pop()
		g.backlog -= next.size()
	}
	sl.unsettled = !settled
	return used
}
