package shard

import (
	"slices"
	"time"

	"github.com/reprise-grid/reprise/internal/core/cell"
	"github.com/reprise-grid/reprise/internal/core/model"
)

// Standing is how a cell is getting on. It varies between copies, and changes no output.
type Standing struct {
	Cell model.CellID
	// Done is the epoch through which the cell's blocks have all gone to the Sink.
	Done model.Epoch
	// At is the logical time that it has come to, which is Lag behind the latest marker.
	At  model.Time
	Lag time.Duration
	// Strain is as of the last epoch that it left, and has lasted for Strained.
	cell.Strain
	Strained time.Duration
	Spilled  bool
	// Choked says that it waits for Throttle, and Cramped that it waits for memory.
	Choked, Cramped bool
	// Since the last call of Loads, it has been on other threads for AwayTime, and done AwayFuel there.
	AwayTime time.Duration
	AwayFuel int64
	// Inputs counts those that have come for it meanwhile, apart from decisions. One that is starved of cores takes none.
	Inputs int
	// Spinning is how long it has spent all the fuel that it got, and mostly on work that no message asked for.
	Spinning time.Duration
}

// Standing describes any cell. One that the Set does not hold has nothing to do.
func (g *Governed) Standing(id model.CellID) Standing {
	load := Standing{Cell: id, Done: g.epoch, At: g.time}
	if g.current != nil {
		load.Done--
	}
	sl := g.byID[id]
	if sl == nil {
		return load
	}
	if sl.at != nil {
		load.Done, load.At, load.Lag = sl.at.epoch-1, sl.at.time, time.Duration(g.lag(sl))
	}
	if sl.strainedSince != 0 {
		load.Strained = time.Duration(load.At - sl.strainedSince)
	}
	if sl.unpromptedSince != 0 {
		load.Spinning = time.Duration(load.At - sl.unpromptedSince)
	}
	load.Strain, load.Spilled, load.AwayTime, load.AwayFuel = sl.strain, sl.image != nil, sl.timed, sl.timedFuel
	load.Inputs, load.Choked, load.Cramped = sl.arrived, sl.throttled, sl.asking
	return load
}

// Loads describes the cells that have computed on other threads since the last call, or wait to.
// It leaves out those whose rules have no pace, since nothing can be done about them.
func (g *Governed) Loads() (loads []Standing) {
	g.computers = slices.DeleteFunc(g.computers, func(sl *slot) bool {
		if g.byID[sl.id] == sl {
			loads = append(loads, g.Standing(sl.id))
		}
		sl.timed, sl.timedFuel, sl.arrived, sl.listedComputer = 0, 0, 0, sl.inRun && g.byID[sl.id] == sl
		return !sl.listedComputer
	})
	return loads
}

func (g *Governed) noteTrip(sl *slot) {
	if sl.trips++; sl.inRun && !sl.listedComputer && sl.at.rules.PacesCells() {
		sl.listedComputer = true
		g.computers = append(g.computers, sl)
	}
}

// noteStrain comes as a cell leaves an epoch.
func (sl *slot) noteStrain() {
	if sl.strain = sl.cell.Strain(); !sl.strain.OutOfFuel && !sl.strain.Hindered && !sl.strain.Braked {
		sl.strainedSince = 0
	} else if sl.strainedSince == 0 {
		sl.strainedSince = sl.at.time
	}
	if sl.strain.Prompted {
		sl.unpromptedSince = 0
	} else if sl.strain.Unprompted && sl.unpromptedSince == 0 {
		sl.unpromptedSince = sl.at.time
	}
}
