package gateway

import (
	"strings"
	"testing"

	"github.com/reprise-grid/reprise/api/reprisev1"
)

func TestADependentOfLargeResultsIsContinued(t *testing.T) {
	c, ctx := startCluster(t), t.Context()
	array := must(c.operator.Submit(ctx, &reprisev1.SubmitRequest{
		Source: "def main(args): return 'x' * 50000", ItemsJson: "[{}" + strings.Repeat(",{}", 24) + "]", Spec: &reprisev1.JobSpec{Array: new(reprisev1.Array)},
	}))
	failed := must(c.operator.Submit(ctx, &reprisev1.SubmitRequest{Source: "def main(args): fail('a slip')", Spec: &reprisev1.JobSpec{After: []uint64{array.Id}}}))
	must(c.operator.Wait(ctx, failed.Id))
	results := must(c.operator.Job(ctx, failed.Id)).Spec.ArgsJson
	corrected := &reprisev1.RerunRequest{Job: failed.Id, Source: "def main(args): return len(args['results']) + args.get('more', 0)"}
	for args, want := range map[string]string{"": "25", `{"more":1,` + results[1:]: "26"} {
		corrected.ArgsJson = args
		if got := must(c.operator.Rerun(ctx, corrected, nil)).Result.GetJson(); got != want {
			t.Errorf("the rerun gives %s, not %s", got, want)
		}
		next := must(c.operator.Continue(ctx, &reprisev1.ContinueRequest{Rerun: corrected}, nil)).Job
		if got := must(c.operator.Wait(ctx, next.Id)).Result.GetJson(); got != want {
			t.Errorf("the continuation gives %s, not %s", got, want)
		}
	}
	corrected.ArgsJson = `{"own":"` + strings.Repeat("x", maxArgsBytes) + `",` + results[1:]
	_, own := c.operator.Rerun(ctx, corrected, nil)
	_, copied := c.operator.Submit(ctx, &reprisev1.SubmitRequest{Source: corrected.Source, Spec: &reprisev1.JobSpec{ArgsJson: results}})
	for _, err := range []error{own, copied} {
		if err == nil || !strings.Contains(err.Error(), "the size of args_json") {
			t.Errorf("arguments that are no dependent's results get %v", err)
		}
	}
}
