package gateway

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/client"
	"github.com/reprise-grid/reprise/internal/script/record"
)

func TestASilentScriptReadsInterruptedWhileANeighbourHoldsUpTheChain(t *testing.T) {
	t.Parallel()
	c, ctx := startCluster(t), t.Context()
	verified := func() uint64 {
		return call(t, c.operator, client.API.GetCluster, &reprisev1.GetClusterRequest{}).VerifiedEpoch
	}
	job := must(c.operator.Submit(ctx, must(record.Submission(record.Manifest{Format: record.Version, Main: "fit.py"}, &reprisev1.JobSpec{}))))
	eventually(t, "the script's own start, which may be an errand too", func() bool { return verified() > job.StartEpoch })
	c.errands.Lock()
	defer c.errands.Unlock()
	stuck := submit(t, c.operator, "def main(args):\n    mix(1, 2000000)\n")

	eventually(t, "the script to read as interrupted", func() bool { return must(c.operator.Job(ctx, job.Id)).ShownState == record.Interrupted })
	if epoch := verified(); epoch >= stuck.StartEpoch {
		t.Fatalf("the chain went on to epoch %d", epoch)
	}
}

func TestAScriptsStateIsNotConfirmedWithoutALookAtItsLog(t *testing.T) {
	t.Parallel()
	c, ctx := startCluster(t), t.Context()
	job := must(c.operator.Submit(ctx, must(record.Submission(record.Manifest{Format: record.Version, Main: "fit.py"}, &reprisev1.JobSpec{}))))
	eventually(t, "a confirmed state", func() bool { return !must(c.operator.Job(ctx, job.Id)).Unconfirmed })

	slow := make(chan struct{})
	for _, g := range c.gateways {
		g.scripts.looks.Forget(fmt.Sprint(job.Id, 0))
		g.scripts.looks.DoChan(fmt.Sprint(job.Id, 0), func() (any, error) { <-slow; return nil, context.Canceled })
	}
	eventually(t, "a state that is not confirmed", func() bool { return must(c.operator.Job(ctx, job.Id)).Unconfirmed })
	close(slow)
	eventually(t, "the confirmed interruption", func() bool {
		now := must(c.operator.Job(ctx, job.Id))
		return now.ShownState == record.Interrupted && !now.Unconfirmed
	})
}

func TestAScriptsStateIsNotConfirmedByALookThatBeganEarlier(t *testing.T) {
	t.Parallel()
	c, ctx := startCluster(t), t.Context()
	job := must(c.operator.Submit(ctx, must(record.Submission(record.Manifest{Format: record.Version, Main: "fit.py"}, &reprisev1.JobSpec{}))))
	job.ShownState = ""
	for _, g := range c.gateways {
		eventually(t, "the confirmed interruption", func() bool {
			now := g.showState(ctx, job)
			return now.ShownState == record.Interrupted && !now.Unconfirmed
		})
		// Another caller's look is about to end, and has just missed the interruption.
		earlier, _ := g.scripts.known.Get(job.Id)
		earlier.State = record.State{}
		g.scripts.looks.DoChan(fmt.Sprint(job.Id, 0), func() (any, error) { time.Sleep(200 * time.Millisecond); return earlier, nil })
		if now := g.showState(ctx, job); now.ShownState != record.Interrupted && !now.Unconfirmed {
			t.Fatal("an interrupted script is confirmed to be running")
		}
	}
}
