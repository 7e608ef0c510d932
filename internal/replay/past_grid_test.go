package replay_test

import (
	"testing"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/cell"
	"github.com/reprise-grid/reprise/internal/core/rules"
	"github.com/reprise-grid/reprise/internal/core/starts"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/replay"
	"github.com/reprise-grid/reprise/internal/replay/journaltest"
)

// forgetful returns a journal whose grid was loaded by 6b0dee3a, and so never told job 3 of the end of service 4.
func forgetful(t *testing.T) *journaltest.Journal {
	j := journaltest.New(1, 1)
	j.Rules = rules.All()[3]
	submit := func(source string, spec *reprisev1.JobSpec, plan *journalpb.Plan) {
		program, _, err := cell.CompileUnder(j.Rules, "job.star", []byte("def main(args): "+source))
		must(t, err)
		j.Control(&journalpb.Control{Kind: &journalpb.Control_Submit{Submit: &journalpb.Submit{
			Owner: "ada", Spec: spec, Plan: plan, Program: program, ProgramHash: starts.ProgramHash(program),
		}}})
	}
	submit("sleep(100)", &reprisev1.JobSpec{Serves: "db"}, nil)
	submit("sleep(0.1)", nil, nil)
	submit("return call('db', 1).error", &reprisev1.JobSpec{After: []uint64{2}, Links: []string{"db"}}, &journalpb.Plan{Given: []*journalpb.Given{{}}})
	submit("sleep(100)", &reprisev1.JobSpec{Serves: "db", Replaces: 1}, nil)
	j.Run(int(j.CheckpointEvery))
	j.Grid.ForgetElders(j.Epoch())
	submit("fail('a bug')", nil, nil)
	j.Run(10)
	j.Control(&journalpb.Control{Kind: &journalpb.Control_Cancel{Cancel: 4}})
	j.Run(60)
	if caller := j.Jobs[3]; caller.Unstarted || caller.EndEpoch != 0 {
		t.Fatalf("the caller is not left waiting: %v", caller)
	}
	j.Rules = rules.Latest()
	j.Run(20)
	return j
}

func TestAHistoryThatALoadedGridWroteAmissReplays(t *testing.T) {
	j := forgetful(t)
	for _, options := range []replay.Options{{}, {From: j.CheckpointEvery}} {
		if report, err := replay.Grid(t.Context(), j, options); err != nil || report.Divergence != nil {
			t.Errorf("from epoch %d: %v, %v", options.From, report, err)
		}
	}
	for _, test := range bothTests {
		if c := whatIf(t, j, firstFault(j), test); !c.Contained() {
			t.Errorf("test %d blames the fault for %v", test, c.Breaches())
		}
	}
	if got := j.Jobs[3].Result.GetJson(); got != `"link_down"` {
		t.Errorf("after the switch, the caller has %s", got)
	}
}
