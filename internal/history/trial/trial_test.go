package trial_test

import (
	"strings"
	"testing"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/cell"
	"github.com/reprise-grid/reprise/internal/core/starts"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/history/trial"
	"github.com/reprise-grid/reprise/internal/replay/journaltest"
)

const takesTurns = `
def work():
    r = book("p/0", 1, queue = True)
    sleep(0.15)
    release(r)

def main(args):
    for _ in range(args.get("turns", 1)):
        spawn(work, domain = "quantum", watch = True)
    for _ in range(args.get("turns", 1)):
        recv(kind = "exit")
`

// With Ada first, Bob's members end later than they did. The next ones have asked all the same.
func TestMembersKeepTheirRecordedRequests(t *testing.T) {
	const members = 12
	j := journaltest.New(1, 1)
	j.StartAgent("p", reprisev1.Domain_DOMAIN_QUANTUM, 1)
	program, _, err := cell.CompileUnder(j.Rules, "job.star", []byte(takesTurns))
	if err != nil {
		t.Fatal(err)
	}
	submit := func(owner string, spec *reprisev1.JobSpec, plan *journalpb.Plan) {
		j.Control(&journalpb.Control{Kind: &journalpb.Control_Submit{Submit: &journalpb.Submit{
			Owner: owner, Spec: spec, Plan: plan, Program: program, ProgramHash: starts.ProgramHash(program),
		}}})
	}
	submit("ada", &reprisev1.JobSpec{ArgsJson: `{"turns": 12}`}, nil)
	submit("cy", &reprisev1.JobSpec{ArgsJson: `{"turns": 3}`}, nil)
	submit("bob", &reprisev1.JobSpec{Array: &reprisev1.Array{Size: members, AtOnce: 3}}, &journalpb.Plan{Items: strings.Repeat("\n{}", members)[1:]})
	j.Run(1500)
	waits, err := trial.Shares(t.Context(), j, 1, j.Epoch(), map[string]float64{"ada": 1000, "cy": 0.001}, func() {})
	if err != nil || len(waits) != 3 || j.Jobs[3].State != reprisev1.JobState_JOB_STATE_SUCCEEDED {
		t.Fatalf("got %v, %v, for %v", waits, err, j.Jobs[3])
	}
	for _, w := range waits {
		if ahead := 0.15 * (12 + members); w.Researcher == "cy" && w.Tried.Longest.AsDuration().Seconds() < ahead {
			t.Errorf("Cy waits %v behind %.1f s of turns", w.Tried.Longest.AsDuration(), ahead)
		}
	}
}
