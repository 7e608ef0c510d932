package gateway

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/client"
	"github.com/reprise-grid/reprise/internal/history/archive"
	"github.com/reprise-grid/reprise/internal/journal/history"
)

// A recovery or a restore forgets the change, unless the archive has its notice.
func TestAnUnshareOrAHoldSaysUntilItsNoticeIsArchived(t *testing.T) {
	c, ctx := startCluster(t), t.Context()
	var isBack atomic.Bool
	take := func(context.Context, []archive.Amendment) error {
		if isBack.Load() {
			return nil
		}
		return history.ErrNoArchive
	}
	var posting sync.WaitGroup
	t.Cleanup(posting.Wait)
	for _, g := range c.gateways {
		posting.Go(func() {
			for {
				select {
				case <-g.outbox.wake:
					_ = g.outbox.post(ctx, take) // The next request tries again.
				case <-ctx.Done():
					return
				}
			}
		})
	}
	job := must(c.operator.Submit(ctx, &reprisev1.SubmitRequest{Source: echoProgram, Spec: &reprisev1.JobSpec{SharedWith: []string{"bob"}}})).Id
	unshare := &reprisev1.AmendJobRequest{Job: job, Unshare: []string{"bob"}}
	for change, want := range map[*reprisev1.AmendJobRequest]bool{unshare: true, {Job: job, Hold: new(true)}: true, {Job: job, Tags: map[string]string{"a": "b"}}: false} {
		if job, err := c.operator.Amend(ctx, change); job == nil || errors.Is(err, client.ErrUnarchived) != want {
			t.Errorf("%v gives %v, %v", change, job, err)
		}
	}
	isBack.Store(true)
	eventually(t, "the notice", func() bool {
		_, err := c.operator.Amend(ctx, unshare)
		return err == nil
	})
}

func TestAnUnshareIsNotConfirmedBeforeItsNoticeIsArchived(t *testing.T) {
	broken := filepath.Join(t.TempDir(), "archive")
	must(0, os.WriteFile(broken, nil, 0o600))
	c, ctx := startClusterWith(t, nil, nil, func(c *testCluster) { c.archive = broken }), t.Context()
	job := must(c.operator.Submit(ctx, &reprisev1.SubmitRequest{Source: echoProgram, Spec: &reprisev1.JobSpec{SharedWith: []string{"bob"}}})).Id
	if _, err := c.operator.Amend(ctx, &reprisev1.AmendJobRequest{Job: job, Unshare: []string{"bob"}}); err == nil {
		t.Error("it succeeds, though no archive has word of it")
	}
}
