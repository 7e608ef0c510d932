package gateway

import (
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

func TestAWatcherThatResumesLateHearsOfEndsThatTheGridHasForgotten(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	g, api := c.gateways[0], c.client(c.token, c.endpoints[0])
	after := must(api.Wait(t.Context(), submit(t, api, "def main(args):\n    return 1\n").Id)).EndEpoch
	// So many large results make the grid let go of them soon, and pass what the node's feed keeps.
	var first uint64
	for i := range 24 {
		job := must(api.Wait(t.Context(), submit(t, api, "def main(args):\n    return bytes(\"x\" * (3 << 20))\n").Id))
		if i == 0 {
			first = job.Id
		}
	}
	eventually(t, "the grid to forget a job", func() bool {
		answer, err := g.uplink.Query(t.Context(), &journalpb.Query{Kind: &journalpb.Query_Job{Job: first}})
		time.Sleep(200 * time.Millisecond)
		return err == nil && len(answer.Jobs) == 0
	})
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	heard := errors.New("heard")
	err := api.WatchJobs(ctx, after, func(r *reprisev1.WatchJobsResponse) error {
		if slices.ContainsFunc(r.Jobs, func(job *reprisev1.Job) bool { return job.Id == first && final(job) }) {
			return heard
		}
		return nil
	})
	if !errors.Is(err, heard) {
		t.Errorf("the watcher has not heard of the end of job %d: %v", first, err)
	}
}
