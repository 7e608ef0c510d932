package cell

import (
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
)

// Limits and prices. Each is part of the semantics: changing one changes replays.
const (
	// DefaultMillicores and MaxMillicores bound the rate at which a cell earns
	// fuel. A whole core is one fuel for each logical nanosecond.
	DefaultMillicores = 500
	MaxMillicores     = 1000
	// DefaultMemoryMiB and MaxMemoryMiB bound a cell's live data.
	DefaultMemoryMiB = 256
	MaxMemoryMiB     = 16 << 10
	// MaxStepFuel is the most that a process may spend without blocking.
	MaxStepFuel = 2_000_000_000

	// burst is how much unspent allowance a cell keeps. It carries the cell
	// through an election of the control lane, when logical time stands still.
	burst = model.Time(3 * time.Second)
	// maxEpochBytes of records and outputs pause a cell until its next marker.
	maxEpochBytes = 16 << 20

	maxExitFuel      = 1_000_000     // for one at_exit function
	maxTotalExitFuel = 2_000_000_000 // for all of a cell's
	maxExitBytes     = 128 << 20     // of the block, beyond which no more of them run

	maxNameBytes       = 255
	maxAvoided         = 256
	maxRestarts        = 1000
	maxSupervisorDepth = 32
	maxTracedFrames    = 20
	maxSeconds         = 1e9

	callLifetime     = model.Time(time.Hour)        // of a call that its service does not answer
	commandGrace     = model.Time(time.Minute)      // for an outcome, after its window
	reservationGrace = model.Time(10 * time.Minute) // for other results

	// A request for a domain that waits for a device tries again after as long as it has waited, within these bounds.
	firstRetry = model.Time(500 * time.Millisecond)
	lastRetry  = model.Time(time.Minute)
	// A request that the grid has postponed is made again after postponedFor.
	postponedFor = model.Time(time.Second)
	// Instead of a device that is down, it takes one that is free within soonEnough, or dodgeFactor times as long as it has waited.
	soonEnough  = model.Time(3 * time.Second)
	dodgeFactor = 8
	// worthMovingUp is the least wait for a window that the grid would shorten, and worthAwaiting the same before semantics 4.
	worthMovingUp = model.Time(200 * time.Millisecond)
	worthAwaiting = model.Time(time.Second)

	maxCrossingBytes = 4 << 20 // a longer body is sent at once
	maxOpenCrossings = 256
	gatherFuel       = 500_000 // for which a message may wait for those of the following inputs
	maxRequests      = 256     // in one crossing to the grid
)

// Logical sizes in bytes, close to the real ones.
const (
	processBytes     = 224
	messageBytes     = 112
	effectBytes      = 64
	reservationBytes = 256
	entryBytes       = 96 // a command, a call or a supervisor
)

// Prices of the cell's own work. As in the VM, one fuel is about a nanosecond.
const (
	fuelVisit    = 5
	fuelMessage  = 40
	fuelWake     = 60
	fuelRecord   = 30 // and one for each byte
	fuelRare     = 400
	fuelOutput   = 500
	fuelCrossing = 1000
	// fuelCrossingByte, with the one that all content pays, is about what a byte costs one replica of a lane.
	fuelCrossingByte = 2
	// fuelSurgeByte is added past steadyEpochBytes in one epoch, so that no part floods the lane.
	fuelSurgeByte    = 62
	steadyEpochBytes = 1 << 20
	// fuelRequest is high because all jobs share the grid.
	fuelRequest = 20_000
	// fuelSharer is for each other part that the grid tells of a window.
	fuelSharer = 5_000
)
