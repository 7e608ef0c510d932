// Package judge checks a trace against the promises. It knows them from the
// documentation, and imports nothing of the cluster but its public types.
package judge

import (
	"fmt"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/lab/audit/trace"
)

const maxExamples = 8

// Result is the outcome of one check.
type Result struct {
	Check trace.Check `json:"check"`
	// Compared counts the facts that were tested, so that a check cannot pass on none unseen.
	Compared   int      `json:"compared"`
	Violations int      `json:"violations"`
	Examples   []string `json:"examples,omitempty"`
}

// Verdict is what a trace shows.
type Verdict struct {
	Results []*Result `json:"checks"`
	Stalls  []Stall   `json:"stalls"`
	// Rejected counts the inputs that were logged as rejected, and LostReplies the replies that reached nobody.
	Inputs      int `json:"inputs"`
	Rejected    int `json:"rejected"`
	LostReplies int `json:"lost_replies"`
	// Spread counts the results for another part than their window's, and Moves the windows that moved.
	Spread int `json:"spread_results"`
	Moves  int `json:"moved_windows"`
	// MovedCommands counts the commands that ran in such windows.
	MovedCommands int `json:"commands_in_moved_windows"`
	// Records counts each element of telemetry as one.
	Records int `json:"records"`
	Faults  int `json:"logged_faults"`
	// MostRevoked is the most reservations that one fault took, and MostRecords the records of its epoch.
	MostRevoked int `json:"most_revoked"`
	MostRecords int `json:"records_in_that_epoch"`
}

// Result returns that of one check.
func (v *Verdict) Result(check trace.Check) *Result {
	for _, result := range v.Results {
		if result.Check == check {
			return result
		}
	}
	result := &Result{Check: check}
	v.Results = append(v.Results, result)
	return result
}

type judge struct {
	*trace.Trace
	verdict *Verdict
	jobs    map[uint64]*trace.Job
	inputs  map[int64]*trace.Input
	// outcomes holds what the log says became of each message, and tallies each part's state at the end.
	outcomes map[message][]outcome
	tallies  map[cell]*tally
	// revoked holds the windows that the grid logged as lost to a fault.
	revoked map[window]bool
	// final holds each job's final state, as first seen.
	final map[uint64]trace.Sighting
}

// Judge checks a trace.
func Judge(t *trace.Trace) *Verdict {
	j := &judge{
		Trace: t, verdict: &Verdict{Inputs: len(t.Inputs)}, jobs: map[uint64]*trace.Job{}, inputs: map[int64]*trace.Input{},
		outcomes: map[message][]outcome{}, tallies: map[cell]*tally{}, revoked: map[window]bool{}, final: map[uint64]trace.Sighting{},
	}
	for _, check := range trace.Checks {
		j.verdict.Result(check)
	}
	for _, job := range t.Jobs {
		j.jobs[job.ID] = job
	}
	for _, in := range t.Inputs {
		j.inputs[in.Tag] = in
	}
	for _, trial := range t.Trials {
		j.expect(trial.Check, trial.Want == trial.Got, "%s: got %s, want %s", trial.What, trial.Got, trial.Want)
	}
	j.checkSilences()
	j.checkSightings()
	if !j.expect(trace.Recovery, t.Complete, "the run broke off, so only the answers given until then were checked") {
		return j.verdict
	}
	for _, step := range []func(){
		j.readCells, j.checkCalendar, j.checkSaved, j.checkInputs, j.checkOrder, j.checkCommands, j.checkReplies, j.checkLostReplies,
		j.checkResults, j.checkScopes, j.checkWhatIfs, j.checkViews, j.checkBulk, j.checkReplays, j.measureStalls,
	} {
		step()
	}
	for _, check := range []trace.Check{trace.Saved, trace.Replay, trace.Delivery, trace.Containment, trace.Telemetry} {
		if j.verdict.Result(check).Compared == 0 {
			j.expect(check, false, "the run gave this check nothing to compare")
		}
	}
	return j.verdict
}

// expect tests one fact, and returns it.
func (j *judge) expect(check trace.Check, holds bool, format string, args ...any) bool {
	result := j.verdict.Result(check)
	if result.Compared++; !holds {
		if result.Violations++; len(result.Examples) < maxExamples {
			result.Examples = append(result.Examples, fmt.Sprintf(format, args...))
		}
	}
	return holds
}

const (
	kindMessage = reprisev1.MessageKind_MESSAGE_KIND_MESSAGE
	kindResult  = reprisev1.MessageKind_MESSAGE_KIND_RESULT
	kindClient  = reprisev1.MessageKind_MESSAGE_KIND_CLIENT
	kindCall    = reprisev1.MessageKind_MESSAGE_KIND_CALL
	kindAnswer  = reprisev1.MessageKind_MESSAGE_KIND_ANSWER
	terminate   = reprisev1.Action_ACTION_TERMINATE
)
