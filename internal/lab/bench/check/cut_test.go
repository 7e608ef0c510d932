package check

import (
	"context"
	"errors"
	"testing"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/client"
	"github.com/reprise-grid/reprise/internal/lab/bench/load"
	"github.com/reprise-grid/reprise/internal/lab/bench/oracle"
	"github.com/reprise-grid/reprise/internal/lab/bench/traffic"
)

func TestOnlyTheLastHandlerOfATerminatedPartMayBeUnfinished(t *testing.T) {
	type tally = traffic.Tally
	const terminated, succeeded = reprisev1.JobState_JOB_STATE_TERMINATED, reprisev1.JobState_JOB_STATE_SUCCEEDED
	first, both := tally{Inputs: 1, Proof: 10, Count: 1, Chain: 100}, tally{Inputs: 2, Proof: 30, Count: 2, Chain: 300}
	for _, c := range []struct {
		name     string
		state    reprisev1.JobState
		followed bool
		reported tally
		shown    string // by an inspection
		allowed  bool
	}{
		{"not begun", terminated, false, first, "running", true},
		{"in its work", terminated, false, tally{Inputs: 2, Proof: 30, Count: 1, Chain: 100}, "running", true},
		{"just before its telemetry", terminated, false, both, "running", true},
		{"skipped", terminated, false, first, "recv", false},
		{"with its telemetry lost", terminated, false, both, "recv", false},
		{"skipped before another message", terminated, false, first, "runnable", false},
		{"in a job that cannot be inspected", terminated, false, first, "", false},
		{"with its updates out of order", terminated, false, tally{Inputs: 1, Proof: 10, Count: 2, Chain: 300}, "running", false},
		{"with another payload", terminated, false, tally{Inputs: 2, Proof: 31, Count: 1, Chain: 100}, "running", false},
		{"the one before it", terminated, false, tally{Inputs: 1, Proof: 20, Count: 1, Chain: 200}, "running", false},
		{"two of them", terminated, false, tally{}, "running", false},
		{"followed by its telemetry or another delivery", terminated, true, first, "running", false},
		{"in a job that finished", succeeded, false, first, "running", false},
	} {
		j := &job{Job: &load.Job{State: c.state}, tally: c.reported, shares: map[uint32]tally{0: c.reported}}
		j.terminatedAt = 8
		inspect := func(_ context.Context, req *reprisev1.InspectRequest, _ client.Progress) (*reprisev1.Inspection, error) {
			if c.shown == "" || req.Epoch != 7 || req.GetProcess() != 1 {
				return nil, errors.New("not found")
			}
			return &reprisev1.Inspection{Parts: []*reprisev1.PartState{{Processes: []*reprisev1.ProcessState{{State: c.shown}}}}}, nil
		}
		checker := &checker{Evidence: &Evidence{Inspect: inspect}, inspections: make(chan struct{}, 1)}
		a := &auditor{checker: checker, job: j, parts: map[uint32]part{}, owed: map[uint64]oracle.Step{1: {}}}
		for n := int64(1); n <= 2; n++ {
			a.begin(0, 1, tally{Inputs: 1}, tally{Proof: 10 * n}, tally{Count: 1}, tally{Chain: 100 * n})
		}
		if c.followed {
			a.begin(0, 1)
		}
		if a.allowForCuts(t.Context()); (j.whole() == both) != (c.allowed || c.reported == both) || (len(a.owed) == 0) != c.allowed {
			t.Errorf("%s: the tally counts as %+v, and %d processes owe telemetry", c.name, j.whole(), len(a.owed))
		}
	}
}
