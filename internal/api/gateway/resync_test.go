package gateway

import (
	"context"
	"errors"
	"sync"
	"testing"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/client"
	"github.com/reprise-grid/reprise/internal/api/access"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/history/ahead"
)

// notedCatalog notes which jobs a catalog has listed.
type notedCatalog struct {
	ahead.Saved
	listed sync.Map
}

func (c *notedCatalog) Catalog(ctx context.Context, query *journalpb.Query, atLeast model.Epoch) (*journalpb.Answer, error) {
	answer, err := c.Saved.Catalog(ctx, query, atLeast)
	for _, job := range answer.GetJobs() {
		c.listed.Store(job.Id, true)
	}
	return answer, err
}

func TestAWatcherThatCatchesUpReadsNoJobThatHadEndedBefore(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	const short = "def main(args):\n    return 1\n"
	run := func() uint64 { return must(c.operator.Wait(t.Context(), submit(t, c.operator, short).Id)).Id }
	old := run()
	after := submit(t, c.operator, echoProgram).StartEpoch
	missed := run()
	catalog := &notedCatalog{Saved: c.gateways[0].history}
	g := &Gateway{uplink: c.gateways[0].uplink, door: newDoor(), known: newKnownJobs(), memberships: newMemberships(), history: catalog}
	// It reads them all if the history does not answer in time.
	eventually(t, "a list without the old job", func() bool {
		catalog.listed.Clear()
		m, err := g.listMissed(access.AsHolder(t.Context(), &journalpb.Token{User: "operator", Operator: true}), nil, after)
		if err == nil && (len(m.ends) != 1 || m.ends[0].id != missed || len(m.live) != 1) {
			t.Fatalf("it has missed the ends %v, and the live jobs %v", m.ends, m.live)
		}
		_, read := catalog.listed.Load(old)
		return err == nil && !read
	})
}

// busyCatalog has something happen before its first list.
type busyCatalog struct {
	ahead.Saved
	happen func()
}

func (c busyCatalog) Catalog(ctx context.Context, query *journalpb.Query, atLeast model.Epoch) (*journalpb.Answer, error) {
	if query.GetJobs() != nil {
		c.happen()
	}
	return c.Saved.Catalog(ctx, query, atLeast)
}

// A job is amended twice while a late watcher's list is made. The list may have the second, so the first must not follow.
func TestAWatcherHearsNoStateThatIsOlderThanItsList(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	g, api := c.gateways[0], c.client(c.token, c.endpoints[0])
	job := submit(t, api, echoProgram).Id
	after, _ := outrunFeed(t, c)
	g.history = busyCatalog{g.history, sync.OnceFunc(func() {
		for _, value := range []string{"1", "2"} {
			must(client.Call(t.Context(), api, client.API.AmendJob, &reprisev1.AmendJobRequest{Job: job, Tags: map[string]string{"try": value}}))
		}
	})}
	done := errors.New("done")
	if err := api.WatchJobs(t.Context(), after, func(r *reprisev1.WatchJobsResponse) error {
		for _, state := range r.Jobs {
			if state.Id == job && state.Revision == 1 {
				return errors.New("it hears of the first")
			} else if state.Id == job && state.Revision == 2 {
				return done
			}
		}
		return nil
	}); !errors.Is(err, done) {
		t.Error(err)
	}
}
