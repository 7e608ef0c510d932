package replay

import (
	"time"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/cell"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

// Options say what part of the history Grid replays, and on what.
type Options struct {
	// From is the checkpoint to start at, or 0 for the beginning. If it is lost, the replay starts earlier, as its report says.
	From model.Epoch
	// Through is the last epoch. 0 means the latest whose hash is saved.
	Through model.Epoch
	// Workers is how many workers share the cells. With 0, everything runs on
	// the caller's goroutine, in one fixed order. Many goroutine workers also run
	// stretches of the history side by side, unless Carried is set.
	Workers int
	// Command, if set, starts each worker as a process that calls ServeWorker.
	// Otherwise workers are goroutines.
	Command []string
	// Machines, if set, share the cells in place of those workers, each on all its cores.
	// This process then reads the history, runs the grid and passes on crossings.
	Machines []Machine
	// Origin, if set, tells the Opener of each machine where the history is. Machines then read their own
	// lanes, run stretches side by side and send each other their crossings, and this process reads only the control lane. Carried must not be set.
	Origin []byte
	// Nodes stands in for the journal nodes of a history that names none. Each machine takes crossings
	// from the others at the address from which it would reach them. Nothing is sent to them.
	Nodes []*journalpb.JournalNode
	// Progress, if set, is called as epochs are verified, one call at a time.
	Progress func(verified, total uint64)
	// WithoutCarried reads no carried bytes even as predictions, as if the history had dropped them all.
	WithoutCarried bool
	// Carried, if set, gets every derived decision and crossing, one call at a
	// time and in no fixed order. The input is valid during the call.
	Carried func(*model.Input)
}

// JobOptions say how far Job replays.
type JobOptions struct {
	// Through is the last epoch. 0 means the job's end or, while it runs, the
	// latest epoch whose hash is saved.
	Through model.Epoch
	// Late also compares the rejections that a job has logged since its end. The report's epochs and hash still stop at that end, so they never change.
	Late bool
	// Progress, if set, is called as epochs are verified, one call at a time.
	Progress func(verified, total uint64)
	// Block, if set, gets each block that matched. Calls for different parts may
	// be concurrent, and the records are valid during the call.
	Block func(digest model.CellDigest, records []byte)
	// Watch, if set, is asked once for the watcher of each part.
	Watch func(model.CellID) Watcher
	// Threads, if set, are shared with other replays, so no watcher may block. A busy job with
	// fewer parts than that is replayed in stretches side by side, unless Block or Watch is set.
	Threads *Threads
}

// Watcher follows one part of a job through its replay. An epoch's inputs come first, then what
// the cell sends in it, and then its block, once that has matched. It may be a cell.Follower too.
type Watcher interface {
	cell.Sink
	// Input may keep the body. The markers of epochs in which the cell does nothing may be left out.
	Input(*model.Input)
	// Waking comes before each marker, with the time of the cell's next timer, or 0.
	Waking(model.Time)
	Block(digest model.CellDigest, records []byte)
}

// Report is the verdict of a replay.
type Report struct {
	// The epochs after From, up to and including Through, were to be replayed.
	From, Through model.Epoch
	// EpochsVerified counts those that matched, up to the first that did not.
	EpochsVerified uint64
	// LogicalTime is the time between the first and the last seal that were read.
	LogicalTime time.Duration
	// Hash is the derived hash of the last verified epoch, or for one job, the
	// head of its chain.
	Hash model.Hash
	// Stretches counts the parts of the history that were run side by side and
	// joined. It has no bearing on the verdict.
	Stretches int
	// Misled says that a stretch had to begin again and wait for the grid in every epoch, because its lanes
	// did not say which cells had decisions. DirectBytes counts the crossings that machines sent straight to each other.
	Misled      bool
	DirectBytes uint64
	// Divergence is the earliest difference, or nil. Job 0 is the grid.
	Divergence *reprisev1.Divergence

	// late counts the last epochs, which are left out of the hash, while a job's replay runs.
	late model.Epoch
}

// Test names one of the two containment tests.
type Test int

const (
	// KeepCrossings deletes the fault and keeps every other input and crossing.
	// Only jobs in the fault's scope may change.
	KeepCrossings Test = iota + 1
	// DeriveCrossings deletes the fault and derives every crossing afresh. Only
	// jobs with an exposure path from the scope may change.
	DeriveCrossings
)

// WhatIfOptions say which containment test WhatIf runs, and how far.
type WhatIfOptions struct {
	Test Test
	// From is a checkpoint before the fault, or 0 for the beginning.
	From model.Epoch
	// Through is the last epoch. 0 means the latest whose hash is saved.
	Through model.Epoch
	// Parallel is the most shards that run at once. 0 sets no limit.
	Parallel int
	// Progress, if set, is called as epochs are compared, one call at a time.
	Progress func(compared, total uint64)
}

// Containment is what changed when a fault was deleted.
type Containment struct {
	// Fault is the fault with its scope as logged by the last epoch.
	Fault *reprisev1.Fault
	// Compared counts the jobs that had to stay the same.
	Compared int
	// Changed lists every job that differed, by id.
	Changed []Change
	// Actual and Imagined hold those jobs as they were at the last epoch, with the fault and without it.
	Actual, Imagined map[model.JobID]*reprisev1.Job
	// guessed has those whose imagined end is only an effect of keeping the real inputs.
	guessed map[model.JobID]bool
}

// Change is a job that would have run differently.
type Change struct {
	Job model.JobID
	// Epoch is the first in which it differs.
	Epoch model.Epoch
	// Excuse says why it may differ, such as "affected" or "heir". A job with
	// none is a breach of containment.
	Excuse string
}

// Breaches returns the changes that the test does not allow.
func (c *Containment) Breaches() []Change {
	var breaches []Change
	for _, change := range c.Changed {
		if change.Excuse == "" {
			breaches = append(breaches, change)
		}
	}
	return breaches
}

// Contained reports whether some jobs were compared, and none of them changed.
func (c *Containment) Contained() bool { return c.Compared > 0 && len(c.Breaches()) == 0 }
