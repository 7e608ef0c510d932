package grid

import (
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
)

// These values are part of the semantics: changing one changes decisions.
const (
	// Lead is the least time between a decision and the window that it grants.
	Lead = model.Lead
	// Handover is the lead of a movable window, and how soon time that is given up is free. It is short
	// because the device is idle meanwhile, whereas an agent that hears late loses only the window's start.
	Handover = model.Time(10 * time.Millisecond)
	// Near is how far ahead a device fault revokes windows, unless its provider says that it will last longer.
	Near = model.Time(3 * time.Second)
	// MaxWindow is the longest reservation.
	MaxWindow = model.Time(7 * 24 * time.Hour)
	// Horizon is how far ahead a window may start.
	Horizon = model.Time(366 * 24 * time.Hour)
	// MaxHeld is the most reservations that one part of a job may hold.
	MaxHeld = 1 << 16
	// MaxSubmit is the most bytes in a job's program and spec together.
	MaxSubmit = 8 << 20

	maxLiveJobs     = 1 << 20
	maxName         = 256
	maxNames        = 1024
	maxAgentDevices = 16_384
	maxDetail       = 16 << 10
	maxJobFaults    = 256
	// noticeBytes is about how much of devices' names a fault's notice has for those on which its part has lost nothing.
	noticeBytes = 2 << 10

	// StartBudget bounds an epoch's programs and specs, of which each part gets a copy, and answerBudget
	// its other answers, so that they fit one entry of a lane. cellBudget is one cell's share of the latter.
	StartBudget  = 24 << 20
	answerBudget = 16 << 20
	cellBudget   = 2 << 20

	// An outage revokes so many of a provider's windows at once, and then revokes or gives back so many in
	// each epoch, which leaves the grid most of that epoch for other jobs. Those that start within unpaced never wait.
	windowsAtOnce, windowsPerEpoch = 8192, 512
	unpaced                        = model.Time(time.Minute)
	// announceAhead is about how long before its start an agent hears of a window.
	announceAhead = model.Time(15 * time.Minute)

	// retention is how long ended jobs, their request ids, faults and programs are kept.
	retention = model.Time(10 * time.Minute)
	// Past maxEndedBytes, ended jobs are kept only for minRetention. The catalog has the rest,
	// and each one here is in two grids on every control replica, and in every checkpoint.
	minRetention  = model.Time(10 * time.Second)
	maxEndedBytes = 4 << 20
	// Past burstEndedBytes, they are kept only for their epoch.
	burstEndedBytes = 32 << 20
	// Past manyFaults, one is kept only for minRetention once its scope can grow no more.
	manyFaults = 1024
	// A project lists the refunds of maxRefunds jobs, and gathers older ones in refundPools.
	maxRefunds, refundPools = 16_384, 4096

	maxProgramBytes = 32 << 20
	sweepInterval   = model.Time(time.Minute)
)
