package gateway

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/client"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

// outrunFeed returns an epoch whose updates the first node no longer has, and a later job that the grid has forgotten.
func outrunFeed(t *testing.T, c *testCluster) (after, first uint64) {
	g, api := c.gateways[0], c.client(c.token, c.endpoints[0])
	after = must(api.Wait(t.Context(), submit(t, api, "def main(args):\n    return 1\n").Id)).EndEpoch
	// So many large results make the grid let go of them soon, and pass what the node's feed keeps.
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
	return after, first
}

func TestAWatcherThatResumesLateHearsOfEndsThatTheGridHasForgotten(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	api := c.client(c.token, c.endpoints[0])
	after, first := outrunFeed(t, c)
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

// watchLate fails if a watcher hears of an end under an earlier epoch. Resuming from that, it would hear that the job runs.
func watchLate(t *testing.T, jobs int) {
	c := startCluster(t)
	_, token := c.researcher("ada")
	api := c.client(token.Token, c.endpoints[0])
	after, _ := outrunFeed(t, c)
	for range jobs {
		must(api.Wait(t.Context(), submit(t, api, "def main(args):\n    return \"x\" * 15000\n").Id))
	}
	heard, count := errors.New("heard"), 0
	err := api.WatchJobs(t.Context(), after, func(r *reprisev1.WatchJobsResponse) error {
		for _, job := range r.Jobs {
			if final(job) && job.EndEpoch > r.Epoch {
				return fmt.Errorf("an end in epoch %d is told under epoch %d", job.EndEpoch, r.Epoch)
			} else if final(job) {
				count++
			}
		}
		if count >= jobs {
			return heard
		}
		return nil
	})
	if !errors.Is(err, heard) {
		t.Error(err)
	}
}

func TestALateWatcherHearsOfEndsWithTheirEpoch(t *testing.T) {
	t.Parallel()
	watchLate(t, 1)
}

func TestALateWatcherHearsOfManyEndsWithTheirEpoch(t *testing.T) {
	t.Parallel()
	watchLate(t, 80)
}

func TestALateWatcherCanResumeFromEachResponseOfALongList(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	_, token := c.researcher("ada")
	api := c.client(token.Token, c.endpoints[0])
	live, oldest := submit(t, api, echoProgram).Id, submit(t, api, echoProgram).Id
	after, _ := outrunFeed(t, c)
	var ids []uint64
	for range 200 {
		ids = append(ids, submit(t, api, "def main(args):\n    return \"x\" * 15000\n").Id)
	}
	for _, id := range ids {
		must(api.Wait(t.Context(), id))
	}
	call(t, api, client.API.Finish, &reprisev1.FinishRequest{Job: oldest})
	must(api.Wait(t.Context(), oldest))

	// Each stream is cut at its first new epoch. The later ones may be served from the node's updates.
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	cut, ended, running := errors.New("cut"), map[uint64]bool{}, map[uint64]bool{}
	for len(ended) <= len(ids) {
		err := api.WatchJobs(ctx, after, func(r *reprisev1.WatchJobsResponse) error {
			for _, job := range r.Jobs {
				if final(job) {
					ended[job.Id] = true
				} else if running[job.Id] = true; ended[job.Id] {
					return fmt.Errorf("job %d has ended, and is then %v", job.Id, job.State)
				}
			}
			if r.Epoch == after {
				return nil
			}
			after = r.Epoch
			return cut
		})
		if !errors.Is(err, cut) {
			t.Fatalf("after %d ends: %v", len(ended), err)
		}
	}
	if !running[live] {
		t.Errorf("the watcher has not heard that job %d runs", live)
	}
}

func TestALateWatcherHearsOfAnEndedJobThatWasSharedMeanwhile(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	_, token := c.researcher("ada")
	owner, reader := c.client(c.token, c.endpoints[0]), c.client(token.Token, c.endpoints[0])
	shared := must(owner.Wait(t.Context(), submit(t, owner, "def main(args):\n    return 1\n").Id))
	call(t, owner, client.API.Share, &reprisev1.ShareRequest{Job: shared.Id, With: []string{"ada"}})
	outrunFeed(t, c)
	last := submit(t, reader, echoProgram).Id

	done, heard := errors.New("done"), map[uint64]bool{}
	err := reader.WatchJobs(t.Context(), shared.EndEpoch, func(r *reprisev1.WatchJobsResponse) error {
		for _, job := range r.Jobs {
			heard[job.Id] = true
		}
		if heard[last] {
			return done
		}
		return nil
	})
	if !errors.Is(err, done) || !heard[shared.Id] {
		t.Errorf("the watcher has heard of %v, and job %d was shared: %v", heard, shared.Id, err)
	}
}

// watchUntilNow returns the states that a watcher hears after an epoch, before those of a new job.
func watchUntilNow(t *testing.T, api *client.Client, after uint64) map[uint64][]*reprisev1.Job {
	last, done, heard := submit(t, api, echoProgram).Id, errors.New("done"), map[uint64][]*reprisev1.Job{}
	if err := api.WatchJobs(t.Context(), after, func(r *reprisev1.WatchJobsResponse) error {
		for _, job := range r.Jobs {
			heard[job.Id] = append(heard[job.Id], job)
		}
		if heard[last] != nil {
			return done
		}
		return nil
	}); !errors.Is(err, done) {
		t.Fatal(err)
	}
	return heard
}

func TestAWatcherHearsOfAmendmentsToEndedJobsOfAnyAge(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	_, token := c.researcher("ada")
	api, stranger := c.client(c.token, c.endpoints[0]), c.client(token.Token, c.endpoints[0])
	tag := func(id uint64) {
		call(t, api, client.API.AmendJob, &reprisev1.AmendJobRequest{Job: id, Tags: map[string]string{"paper": "fig3"}})
	}
	const short = "def main(args):\n    return 1\n"
	array := must(api.Submit(t.Context(), &reprisev1.SubmitRequest{Source: short, ItemsJson: "[{}]", Spec: &reprisev1.JobSpec{Array: &reprisev1.Array{}}})).Id
	must(api.Wait(t.Context(), array))
	before, after := submit(t, api, short).Id, submit(t, api, short).Id
	tag(must(api.Wait(t.Context(), before)).Id)
	must(api.Wait(t.Context(), after))
	away := submit(t, api, echoProgram).StartEpoch
	tag(after)
	_, forgotten := outrunFeed(t, c)
	if heard := watchUntilNow(t, api, away); heard[before] != nil || len(heard[after]) != 1 || heard[after][0].Revision != 1 {
		t.Errorf("a late watcher hears %v of a change that it knew, and %v of a new one", heard[before], heard[after])
	}

	now := submit(t, api, echoProgram).StartEpoch
	tag(forgotten)
	tag(array)
	heard, overheard := watchUntilNow(t, api, now), watchUntilNow(t, stranger, now)
	for _, id := range []uint64{forgotten, array, array + 1} {
		if len(heard[id]) != 1 || heard[id][0].Spec.Tags["paper"] != "fig3" || overheard[id] != nil {
			t.Errorf("of forgotten job %d, its owner hears %v, and a stranger %v", id, heard[id], overheard[id])
		}
	}
}

// The watcher may have heard the latest state in a list that was cut off.
func TestAResumedWatcherHearsNoStateThatIsPast(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	api := c.client(c.token, c.endpoints[0])
	eventually(t, "the feed to begin", func() bool { return c.gateways[0].uplink.Jobs.Epoch() > 0 })
	job := submit(t, api, echoProgram)
	for _, value := range []string{"1", "2"} {
		call(t, api, client.API.AmendJob, &reprisev1.AmendJobRequest{Job: job.Id, Tags: map[string]string{"try": value}})
	}
	if heard := watchUntilNow(t, api, job.StartEpoch)[job.Id]; len(heard) != 1 || heard[0].Revision != 2 {
		t.Errorf("the watcher hears %v", heard)
	}
}
