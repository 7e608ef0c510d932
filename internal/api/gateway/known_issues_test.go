package gateway

import (
	"testing"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/client"
	"github.com/reprise-grid/reprise/test/knownbug"
)

func TestALateCopyOfAShareUndoesNoUnshare(t *testing.T) {
	knownbug.Fails(t, "it is shared with \\[bob\\] again")
	c, ctx := startCluster(t), t.Context()
	job := must(c.operator.Submit(ctx, &reprisev1.SubmitRequest{Source: echoProgram})).Id
	share := &reprisev1.ShareRequest{Job: job, With: []string{"bob"}}
	must(client.Call(ctx, c.operator, client.API.Share, share))
	must(c.operator.Amend(ctx, &reprisev1.AmendJobRequest{Job: job, Unshare: []string{"bob"}}))
	_, _ = client.Call(ctx, c.operator, client.API.Share, share) // To refuse it would be right.
	if with := must(c.operator.Job(ctx, job)).Spec.SharedWith; len(with) > 0 {
		t.Errorf("it is shared with %v again", with)
	}
}
