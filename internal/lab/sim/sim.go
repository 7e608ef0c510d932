// Package sim runs the production journal, grid, worker and agent on one thread,
// through a fake clock, network and disk. A seed chooses the cluster, the load
// and the faults. The run then heals, must make progress, and is checked
// against the five promises.
package sim

import (
	"fmt"
	"log/slog"
	"runtime/debug"
	"slices"
	"time"
)

const (
	// faultsFor is how long load and faults go on.
	faultsFor = 4 * time.Second
	// healedWithin is how long a healed cluster may take to finish every job and verify it.
	healedWithin = 90 * time.Second
)

// Promise names what a violation breaks.
type Promise string

// The five promises, and what every run owes besides.
const (
	Saved       Promise = "saved"
	Replay      Promise = "replay"
	Delivery    Promise = "delivery"
	Containment Promise = "containment"
	Telemetry   Promise = "telemetry"
	Progress    Promise = "progress"
	Admission   Promise = "admission"
)

// Violation is one broken promise.
type Violation struct {
	Seed    uint64  `json:"seed"`
	Promise Promise `json:"promise"`
	Detail  string  `json:"detail"`
}

// Result is the outcome of one seed.
type Result struct {
	Violations []Violation
	// Checksum covers every message of the run, so equal seeds give equal sums.
	Checksum uint64
	Coverage Coverage
}

// Coverage counts what a run exercised, so that nobody passes on nothing.
type Coverage struct {
	Faults       int `json:"node_faults"`
	Changes      int `json:"topology_changes"`
	Jobs         int `json:"jobs"`
	Inputs       int `json:"inputs_checked"`
	Outputs      int `json:"outputs_checked"`
	Commands     int `json:"commands_run"`
	Epochs       int `json:"epochs_replayed"`
	DeviceFaults int `json:"faults_deleted"`
	Outsiders    int `json:"outsiders_compared"`
	Blocks       int `json:"blocks_queried"`
	Divergences  int `json:"divergences_recorded"`
	Flips        int `json:"bits_flipped"`
	Packed       int `json:"checkpoints_packed"`
	Spilled      int `json:"files_spilled"`
	Held         int `json:"most_crossing_bytes_held"`
	Waited       int `json:"submissions_held"`
	Moves        int `json:"windows_moved"`
	Kept         int `json:"windows_kept"`
	Offers       int `json:"windows_offered"`
	Turns        int `json:"turns_served"`
	Gains        int `json:"windows_in_freed_time"`
	Spread       int `json:"results_spread"`
	Steered      int `json:"lanes_passed_over"`
	Revoked      int `json:"spread_results_revoked"`
	Taken        int `json:"results_taken"`
	Scheduled    int `json:"scheduled_times"`
	Withdrawn    int `json:"members_withdrawn"`
	Undone       int `json:"calls_undone"`
	Refused      int `json:"requests_refused"`
	Repeats      int `json:"accepted_requests_repeated"`
	Foreseen     int `json:"commits_counted_by_other_lanes"`
}

// Add sums the coverage of runs.
func (c *Coverage) Add(other Coverage) {
	c.Faults += other.Faults
	c.Changes += other.Changes
	c.Jobs += other.Jobs
	c.Inputs += other.Inputs
	c.Outputs += other.Outputs
	c.Commands += other.Commands
	c.Epochs += other.Epochs
	c.DeviceFaults += other.DeviceFaults
	c.Outsiders += other.Outsiders
	c.Blocks += other.Blocks
	c.Divergences += other.Divergences
	c.Flips += other.Flips
	c.Packed += other.Packed
	c.Spilled += other.Spilled
	c.Held = max(c.Held, other.Held)
	c.Waited += other.Waited
	c.Moves += other.Moves
	c.Kept += other.Kept
	c.Offers += other.Offers
	c.Turns += other.Turns
	c.Gains += other.Gains
	c.Spread += other.Spread
	c.Steered += other.Steered
	c.Revoked += other.Revoked
	c.Taken += other.Taken
	c.Scheduled += other.Scheduled
	c.Withdrawn += other.Withdrawn
	c.Undone += other.Undone
	c.Refused += other.Refused
	c.Repeats += other.Repeats
	c.Foreseen += other.Foreseen
}

// Run runs one seed. log, if not nil, receives the faults and the nodes' logs.
func Run(seed uint64, log *slog.Logger) Result { return newWorld(seed, log).run() }

func (w *world) run() (result Result) {
	defer func() {
		if cause := recover(); cause != nil {
			w.violated(Progress, "panic: %v\n%s", cause, debug.Stack())
		}
		result = w.result
	}()
	w.start()
	w.scheduleFaults()
	w.scheduleTwins()
	w.scheduleMishaps()
	w.scheduleBurst()
	w.flood.scheduleAmidFaults()
	w.net.Run(faultsFor)
	if w.heal(); w.grows() {
		w.growth.run()
	}
	if w.settle() && w.flood.runCalmly() {
		w.result.Checksum = w.net.Checksum()
		w.check()
	}
	return result
}

// settle waits for every job to end, and for that to be verified.
func (w *world) settle() bool {
	w.client.finish()
	deadline := w.net.Now() + healedWithin
	// The record of the journal trails the acknowledgements, so all must stay quiet for a while.
	const quietPolls = 3
	for quiet := 0; len(w.result.Violations) == 0; {
		acknowledged := len(w.devices.acknowledged)
		w.net.Run(100 * time.Millisecond)
		if quiet++; !w.client.done() || !w.operator.done() || !w.flood.done() || !w.finalized() || !w.drained() || len(w.devices.acknowledged) != acknowledged {
			quiet = 0
		}
		if quiet == quietPolls {
			return true
		}
		if w.net.Now() > deadline {
			w.violated(Progress, "not finished %v after healing: %s; %s", healedWithin, w.client.describe(), w.journal.describe())
		}
	}
	return false
}

// drained reports whether the hash chain has passed every input.
func (w *world) drained() bool {
	return w.journal.ledgers[0].Chained > w.journal.lastActive && w.journal.ledgers[0].Seal.Settled > w.journal.lastActive
}

func (w *world) violated(promise Promise, format string, args ...any) {
	// The first of each kind says enough.
	if !slices.ContainsFunc(w.result.Violations, func(v Violation) bool { return v.Promise == promise }) {
		w.result.Violations = append(w.result.Violations, Violation{w.seed, promise, fmt.Sprintf(format, args...)})
	}
}
