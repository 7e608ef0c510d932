package gateway

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"sync"
	"testing"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/client"
	"github.com/reprise-grid/reprise/internal/history/archive"
	"github.com/reprise-grid/reprise/internal/journal/history"
)

// postNotices stands in for an archive that has been begun, which these clusters lack. One that a test has named takes none.
func (c *testCluster) postNotices(g *Gateway) {
	take := func(_ context.Context, notices []archive.Amendment, posted func(int)) error {
		if c.archive != "" || c.refusesNotices.Load() {
			return history.ErrNoArchive
		}
		for i := range notices {
			posted(i)
		}
		return nil
	}
	var posting sync.WaitGroup
	c.t.Cleanup(posting.Wait)
	posting.Go(func() {
		for ctx := c.t.Context(); ; {
			select {
			case <-g.outbox.wake:
				_ = g.outbox.post(ctx, take) // The next request tries again.
			case <-ctx.Done():
				return
			}
		}
	})
}

// A recovery or a restore forgets the change, unless the archive has its notice.
func TestAnUnshareOrAHoldSaysUntilItsNoticeIsArchived(t *testing.T) {
	c, ctx := startCluster(t), t.Context()
	c.refusesNotices.Store(true)
	job := must(c.operator.Submit(ctx, &reprisev1.SubmitRequest{Source: echoProgram, Spec: &reprisev1.JobSpec{SharedWith: []string{"bob"}}})).Id
	unshare := &reprisev1.AmendJobRequest{Job: job, Unshare: []string{"bob"}}
	for change, want := range map[*reprisev1.AmendJobRequest]bool{unshare: true, {Job: job, Hold: new(true)}: true, {Job: job, Tags: map[string]string{"a": "b"}}: false} {
		if job, err := c.operator.Amend(ctx, change); job == nil || errors.Is(err, client.ErrUnarchived) != want {
			t.Errorf("%v gives %v, %v", change, job, err)
		}
	}
	c.refusesNotices.Store(false)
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

func TestADemotionIsNotConfirmedBeforeItsNoticeIsArchived(t *testing.T) {
	t.Parallel()
	c, ctx := startCluster(t), t.Context()
	c.refusesNotices.Store(true)
	job := must(c.operator.Submit(ctx, &reprisev1.SubmitRequest{Source: echoProgram, Spec: &reprisev1.JobSpec{SharedWith: []string{"bob"}}})).Id
	if _, err := c.operator.Amend(ctx, &reprisev1.AmendJobRequest{Job: job, ReadableBy: []string{"bob"}}); !errors.Is(err, client.ErrUnarchived) {
		t.Errorf("a demotion gives %v", err)
	}
}
