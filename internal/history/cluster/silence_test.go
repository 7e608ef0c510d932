package cluster

import (
	"context"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/journal/history"
)

// paused stands for nodes that take requests and never answer. It notes when each was asked.
type paused struct {
	hosts []string
	times []time.Time
}

func (p *paused) Do(r *http.Request) (*http.Response, error) {
	p.hosts, p.times = append(p.hosts, r.URL.Host), append(p.times, time.Now())
	<-r.Context().Done()
	return nil, r.Context().Err()
}

// bystander is a journal node that has no replica of the control lane.
type bystander struct {
	history.Journal
	Node
}

func (bystander) Lanes() []model.LaneID { return nil }

func (bystander) Topology() *journalpb.Topology {
	return &journalpb.Topology{
		Nodes: []*journalpb.JournalNode{{Id: 1, ApiAddress: "one"}, {Id: 2, ApiAddress: "two"}}, Lanes: []*journalpb.LaneConfig{{Replicas: []uint32{1, 2}}},
	}
}

func TestAJournalNodeSoonPassesOverASilentReplicaAndThenWaitsForIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client := new(paused)
		ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
		defer cancel()
		_, _ = OnNode(4, bystander{}, bystander{}, client).Catalog(ctx, &journalpb.Query{}, 1)
		synctest.Wait()
		if len(client.hosts) != 4 || client.hosts[0] == client.hosts[1] {
			t.Fatalf("it asked %v", client.hosts)
		}
		if first, again := client.times[1].Sub(client.times[0]), client.times[3].Sub(client.times[2]); first > time.Second/2 || again != silentAfter {
			t.Errorf("it waited %v at first, and %v when it had no other to ask", first, again)
		}
	})
}
