package gateway

import (
	"os"
	"path/filepath"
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

// A recovery or a restore forgets the change, unless the archive has its notice.
func TestAnUnshareIsNotConfirmedBeforeItsNoticeIsArchived(t *testing.T) {
	knownbug.Fails(t, "it succeeds, though no archive has word of it")
	broken := filepath.Join(t.TempDir(), "archive")
	must(0, os.WriteFile(broken, nil, 0o600))
	c, ctx := startClusterWith(t, nil, nil, func(c *testCluster) { c.archive = broken }), t.Context()
	job := must(c.operator.Submit(ctx, &reprisev1.SubmitRequest{Source: echoProgram, Spec: &reprisev1.JobSpec{SharedWith: []string{"bob"}}})).Id
	if _, err := c.operator.Amend(ctx, &reprisev1.AmendJobRequest{Job: job, Unshare: []string{"bob"}}); err == nil {
		t.Error("it succeeds, though no archive has word of it")
	}
}
