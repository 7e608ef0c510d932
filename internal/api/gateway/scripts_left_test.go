package gateway

import (
	"errors"
	"testing"

	"connectrpc.com/connect"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/client"
	"github.com/reprise-grid/reprise/internal/api/access"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/script/record"
)

func TestACancelledScriptsOutputsAreListedInFullOrNotAtAll(t *testing.T) {
	t.Parallel()
	c, ctx := startCluster(t), access.AsHolder(t.Context(), &journalpb.Token{User: "olga", Operator: true})
	job := must(c.operator.Submit(ctx, must(record.Submission(record.Manifest{Format: record.Version, Main: "fit.py"}, &reprisev1.JobSpec{}))))
	call(t, c.operator, client.API.Cancel, &reprisev1.CancelRequest{Job: job.Id})
	job = must(c.operator.Wait(ctx, job.Id))
	job.Spec.Hosting = &reprisev1.Hosting{}
	for _, g := range c.gateways {
		summary := &reprisev1.Script{Incarnations: []*reprisev1.Incarnation{{}}}
		if err := g.addLeft(ctx, job, summary, errors.New("no word of its runner")); connect.CodeOf(err) != connect.CodeUnavailable {
			t.Errorf("with a doubt, the list ends with %v", err)
		}
	}
}
