package replica

import (
	"testing"
	"time"

	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/platform/actor"
)

func TestVotersWordsCountTogetherOnlyWithinTheSameRuns(t *testing.T) {
	t.Parallel()
	c := warm(t, 1, 3, preferFirst)
	word := func(number int) SavedLog { return c.hosts[node(number)][0].SavedLog() }
	agree := func() bool {
		return word(1).Index > 0 && word(1).Quorum == 2 && word(1).Roll == word(2).Roll && word(1).Roll == word(3).Roll
	}
	c.await(2*time.Second, "the voters to agree", agree)
	earlier, earlierRun := word(3), c.hosts[node(3)][0].run

	c.sim.Node(node(3)).Crash()
	c.sim.Node(node(3)).Start()
	c.await(2*time.Second, "a census", func() bool {
		h := c.hosts[node(3)][0]
		return h != nil && h.run != earlierRun && h.guard.fenced
	})
	if word(1).Roll == earlier.Roll || word(2).Roll == earlier.Roll {
		t.Fatal("a voter that has answered the census still names the earlier run")
	}
	c.await(3*time.Second, "the voters to agree again", agree)

	follower := c.hosts[node(2)][0]
	follower.Receive(actor.Addr{Node: node(3), Port: actor.LanePort(0)}, &meshpb.ReplicaMessage{FromRun: earlierRun})
	if word(2).Roll == earlier.Roll {
		t.Error("a late message has brought the earlier run back")
	}
}

func TestAVotersWordCoversOnlyItsDiskAndStopsAtAChangeOfMembers(t *testing.T) {
	t.Parallel()
	c := warm(t, 1, 3, preferFirst, func(c *cluster) { c.config = func(config *Config) { config.Tap = actor.TapPort(1) } })
	leader := c.leader(0)
	c.add(node(4))
	c.wanted = append(c.founders, node(4))
	sawAhead, sawChange := false, false
	c.sim.Network.Latency = 20 * ms
	for range 1000 {
		c.sim.Run(ms)
		word := leader.SavedLog()
		change := leader.lead.changeIndex
		pending := change > leader.applied && c.logs[node(1)].Last(0) >= change
		if word.Index > c.logs[node(1)].Last(0) || pending && word.Index >= change {
			t.Fatalf("it speaks of entry %d, with %d saved and a change at %d", word.Index, c.logs[node(1)].Last(0), change)
		}
		sawAhead, sawChange = sawAhead || word.Index > leader.Committed(), sawChange || pending
	}
	if !sawAhead || !sawChange {
		t.Errorf("it spoke ahead of the commit: %t; a change was pending: %t", sawAhead, sawChange)
	}
}
