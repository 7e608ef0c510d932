package check

import (
	"context"
	"slices"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/lab/bench/traffic"
)

// A termination does not wait for a step that has run out of fuel. That step's delivery is logged, but its handler has not come to its end.
// A part runs one step at a time, so only its last delivery can be such a one, and only if its telemetry has not come.
// The log cannot tell that from a handler that was skipped or lost its telemetry, so an inspection must show the process in mid-step.

// inspectionsAtOnce is well under the API's limit on one caller's replays.
const inspectionsAtOnce = 4

// part follows the log of one part of a terminated job.
type part struct {
	// logged is the tally if every handler has come to its end.
	logged traffic.Tally
	// updates are what the last delivery's handler adds to the tally of its process, in that order. There are none once it has provably ended.
	updates []traffic.Tally
	process uint64
}

// undone returns what the part's own tally lacks, if it is exactly the tally at some point of its last handler.
func (p *part) undone(reported traffic.Tally) (rest traffic.Tally, cut bool) {
	reported.Digest, reported.Told, reported.Crossed = 0, 0, 0 // The deliveries do not give these.
	for _, update := range slices.Backward(p.updates) {
		if reported == p.logged {
			break
		}
		rest.Add(update)
		reported.Add(update)
	}
	return rest, len(p.updates) > 0 && reported == p.logged
}

// begin takes a delivery, with what its handler adds to the tally.
func (a *auditor) begin(number uint32, process uint64, updates ...traffic.Tally) {
	if !a.job.terminated() {
		return
	}
	p := a.parts[number]
	p.process, p.updates = process, append(p.updates[:0], updates...)
	for _, update := range updates {
		p.logged.Add(update)
	}
	a.parts[number] = p
}

// allowForCuts notes what the job's tally lacks because steps were cut short. Those owe no telemetry.
func (a *auditor) allowForCuts(ctx context.Context) {
	a.job.undone = traffic.Tally{}
	for number, p := range a.parts {
		rest, cut := p.undone(a.job.shares[number])
		if !cut {
			continue
		}
		_, owes := a.owed[p.process]
		owes = owes && p.updates[0].Timeouts == 0 // A timeout has none, so what its process owes is older.
		if (owes || rest != traffic.Tally{}) && a.inMidStep(ctx, p.process) {
			if a.job.undone.Add(rest); owes {
				delete(a.owed, p.process)
			}
		}
	}
}

// inMidStep reports whether a process was in a step at the end of the epoch before its job's termination.
func (a *auditor) inMidStep(ctx context.Context, process uint64) bool {
	a.inspections <- struct{}{}
	defer func() { <-a.inspections }()
	found, err := a.Inspect(ctx, &reprisev1.InspectRequest{Job: a.job.ID, Epoch: a.job.terminatedAt - 1, Process: &process}, nil)
	if err != nil {
		a.violation(Order, "inspecting the unfinished handler of job %d: %v", a.job.ID, err)
	}
	return slices.ContainsFunc(found.GetParts(), func(p *reprisev1.PartState) bool {
		return len(p.Processes) == 1 && p.Processes[0].State == "running"
	})
}

// whole returns the job's tally as if no step had been cut short.
func (j *job) whole() traffic.Tally {
	whole := j.tally
	whole.Add(j.undone)
	return whole
}
