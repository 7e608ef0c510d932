package e2e

import (
	"context"
	"crypto/rand"
	"encoding/hex"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/reprise-grid/reprise/api/reprisev1"
)

func TestBurstsOfArgumentsAndResultsKillNoNodeAlsoAfterARestart(t *testing.T) {
	const wideJobs, sweep = 24, 150
	c := newCappedCluster(t)
	defer c.checkNodes(0)
	ctx, cancel := c.untilDeath(0)
	defer cancel()
	submitAll := func(n int, source string, spec *reprisev1.JobSpec) []*reprisev1.Job {
		jobs := make([]*reprisev1.Job, n)
		var group errgroup.Group
		group.SetLimit(8)
		for i := range jobs {
			group.Go(func() (err error) {
				jobs[i], err = c.api.Submit(ctx, &reprisev1.SubmitRequest{Source: source, Spec: spec})
				return err
			})
		}
		must(0, group.Wait())(t)
		return jobs
	}
	succeed := func(ctx context.Context, jobs ...*reprisev1.Job) {
		for _, job := range jobs {
			if job = must(c.api.Wait(ctx, job.Id))(t); job.State != reprisev1.JobState_JOB_STATE_SUCCEEDED {
				t.Fatalf("job %d is %v: %s", job.Id, job.State, job.Error)
			}
		}
	}

	data := make([]byte, 500_000)
	_, _ = rand.Read(data)
	wide := &reprisev1.JobSpec{Parts: 20, ArgsJson: `{"data": "` + hex.EncodeToString(data) + `"}`}
	succeed(ctx, submitAll(wideJobs, "def main(args): return len(args['data'])", wide)...)

	results := submitAll(sweep, "def main(args):\n    recv(kind = 'finish')\n    return '01' * 2000000", nil)
	var finishing errgroup.Group
	for _, job := range results {
		finishing.Go(func() error {
			_, err := c.api.Finish(ctx, job.Id)
			return err
		})
	}
	must(0, finishing.Wait())(t)
	succeed(ctx, results...)

	c.checkNodes(0)
	cancel()
	must(0, c.Stop())(t)
	c.start()
	ctx, cancel = c.untilDeath(0)
	defer cancel()
	succeed(ctx, submitAll(1, "def main(args): pass", nil)[0], results[0], results[sweep-1])
}
