package replay_test

import (
	"strings"
	"testing"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/cell"
	"github.com/reprise-grid/reprise/internal/core/grid"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/core/starts"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/replay/journaltest"
)

// runPlan submits an array, or a dependent if its size is 0, and runs it to its end.
func runPlan(t *testing.T, j *journaltest.Journal, owner, name, body string, size int, after ...uint64) *reprisev1.Job {
	t.Helper()
	program, _, err := cell.CompileUnder(j.Rules, "job.star", []byte("def main(args):\n  "+body+"\n"))
	must(t, err)
	spec, plan := &reprisev1.JobSpec{Name: name, After: after, AfterAny: true}, new(journalpb.Plan)
	if size > 0 {
		spec.Array, plan.Items = &reprisev1.Array{Size: uint32(size)}, strings.TrimSpace(strings.Repeat("{}\n", size))
	}
	for range after {
		plan.Given = append(plan.Given, new(journalpb.Given))
	}
	j.Control(&journalpb.Control{Kind: &journalpb.Control_Submit{Submit: &journalpb.Submit{
		Owner: owner, Spec: spec, ProgramHash: starts.ProgramHash(program), Program: program, Plan: plan,
	}}})
	for range 1000 {
		j.Run(5)
		for _, job := range j.Jobs {
			if job.Spec.Name == name && job.Parent == 0 && job.EndEpoch != 0 {
				return job
			}
		}
	}
	t.Fatalf("%s did not end", name)
	return nil
}

// Two arrays each have more faults than a job lists. So no scope names the dependents of either as heirs of its first.
func TestOnlyTheRealHeirsOfAFaultThatIsNoLongerListedAreExcused(t *testing.T) {
	t.Parallel()
	j := journaltest.New(36, 1)
	want := map[uint64]string{}
	for _, family := range []struct{ name, excuse string }{{"hit", "heir"}, {"other", ""}} {
		array := runPlan(t, j, family.name, family.name, "fail('no')", grid.ListedFaults+10)
		child := runPlan(t, j, family.name, family.name+"-child", "return 1", 0, array.Id)
		grandchild := runPlan(t, j, family.name, family.name+"-grandchild", "return 1", 1, child.Id)
		want[child.Id], want[grandchild.Id+1] = family.excuse, family.excuse
	}
	for id := range want {
		job := j.Jobs[model.JobID(id)]
		if !grid.OmitsFaults(job) {
			t.Fatalf("job %d lists all its faults", id)
		}
		// The plant stands for any leak.
		for _, digests := range j.Lanes[1].Digests {
			for i := range digests {
				if uint64(digests[i].Cell.Job()) == id {
					digests[i].Digest[0]++
				}
			}
		}
	}
	for _, test := range bothTests {
		got := map[uint64]string{}
		for _, change := range whatIf(t, j, firstFault(j), test).Changed {
			got[uint64(change.Job)] = change.Excuse
		}
		for id, excuse := range want {
			if given, changed := got[id]; !changed || given != excuse {
				t.Errorf("test %d: job %d changed: %t, with the excuse %q; want %q", test, id, changed, given, excuse)
			}
		}
	}
}
