package replica

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/platform/actor"
	"github.com/reprise-grid/reprise/internal/platform/actor/simnet"
)

func seekLeader(env actor.Env) actor.Actor {
	env.After(0, tick{})
	return simnet.Func(func(actor.Addr, any) {
		for _, id := range nodes(5) {
			env.Send(actor.Addr{Node: id, Port: actor.LanePort(0)}, new(meshpb.WhoLeads))
		}
		env.After(100*ms, tick{})
	})
}

// Two of five go down with their workers. After a power cut two others have old disks, and the fifth, which is called lost, is only slow to boot.
func TestAWordOfALossAwaitsTheWitnesses(t *testing.T) {
	t.Parallel()
	c := warm(t, 1, 5, placed(5, ownMachine))
	backups := c.backUp()
	for _, id := range among(node(1), node(2), worker(1), worker(2)) {
		c.sim.Node(id).Crash()
	}
	c.sim.Run(10 * time.Second)
	c.cutPower()
	for _, id := range among(node(3), node(4)) {
		c.sim.Node(id).Disk().Restore(backups[id])
	}
	c.start(nodes(4)...)
	c.refuses(node(1), "`reprise cluster lost journal-5`")
	c.declareLost(among(node(5)), nodes(4)...)
	for number := 6; number <= 8; number++ { // These are no witnesses.
		c.hosts[worker(number)] = make([]*host, len(c.lanes))
		c.sim.Add(worker(number), func(n *simnet.Node) { n.Spawn(actor.PortMain, seekLeader) })
	}
	c.refuses(node(1), "3 more of the workers")
	c.start(worker(1), worker(2))
	c.refuses(node(1), "1 more of the workers")

	c.start(worker(3))
	c.refuses(node(1), "waiting to hear from journal-5, since other nodes saw this lane commit")
	if why := c.host(node(1), 0).Waiting(); !strings.Contains(why, "journal-1, journal-2, journal-3, journal-4 end at") || strings.Contains(why, "--accept-loss") {
		t.Errorf("it blames the silent node's log, or offers to give it up: %q", why)
	}
	c.start(node(5))
	c.settle(5*time.Second, c.founders...)
}

func TestNoLossIsAdvisedThatTheWitnessesShowToCostEntries(t *testing.T) {
	t.Parallel()
	c := warm(t, 1, 3, withWorkers)
	backups := c.backUp()
	c.sim.Node(node(1)).Crash()
	c.sim.Run(10 * time.Second)
	c.cutPower()
	c.sim.Node(node(2)).Disk().Restore(backups[node(2)])
	c.start(slices.Concat(nodes(2), c.witnesses)...)
	c.refuses(node(1), "waiting to hear from journal-3, since other nodes saw this lane commit")
	c.start(node(3))
	c.settle(5*time.Second, c.founders...)
}

// The lost machines take their workers along. Others with empty folders may take their place.
func TestAWordOfALossNeedsOnlyHalfOfTheWitnesses(t *testing.T) {
	t.Parallel()
	c := warm(t, 1, 5, placed(5, ownMachine))
	c.cutPower()
	c.sim.Node(worker(3)).Disk().Wipe()
	c.start(node(1), node(2), node(3), worker(1), worker(2), worker(3))
	c.needsWordOfLoss(among(node(4), node(5)), nodes(3)...)
}

// Workers that boot together are not heard at one instant.
func TestAWordOfALossAwaitsWitnessesThatComeAMomentLater(t *testing.T) {
	t.Parallel()
	c := warm(t, 1, 3, withWorkers)
	backups := c.backUp()
	c.sim.Node(node(1)).Crash()
	c.sim.Run(10 * time.Second)
	c.cutPower()
	for _, id := range among(node(2), worker(1), worker(2)) {
		c.sim.Node(id).Disk().Restore(backups[id])
	}
	c.start(nodes(2)...)
	c.sim.Run(5 * time.Second)
	c.declareLost(among(node(3)), nodes(2)...)
	c.start(worker(1), worker(2))
	c.sim.Run(time.Second)
	c.start(worker(3))
	c.refuses(node(1), "other nodes saw this lane commit")
}

func TestAWordOfALossAwaitsNoWorkerThatWasRemoved(t *testing.T) {
	t.Parallel()
	for _, fate := range []string{"kept", "wiped"} {
		c := warm(t, 1, 3, placed(5, ownMachine))
		c.witnesses = append(nodes(3), worker(1), worker(2))
		for _, id := range c.founders {
			c.on(id, 0, func(h *host) { h.SetWitnesses(c.witnesses, 0); h.SetDrained(nil, c.witnesses) })
		}
		c.sim.Run(10 * time.Second)
		c.cutPower()
		for _, id := range among(worker(1), worker(2)) {
			keptOrLost[fate](c.sim.Node(id), nil)
		}
		c.start(node(1), node(2), worker(1), worker(2))
		c.needsWordOfLoss(among(node(3)), nodes(2)...)
	}
}

// A node that starts again makes the others set aside all answers so far, those of the live nodes too.
func TestNoLossOfALiveNodeIsAdvisedWhileACensusBeginsAgain(t *testing.T) {
	t.Parallel()
	c := warm(t, 1, 5, withWorkers)
	c.cutPower()
	c.start(slices.Concat(nodes(4), c.witnesses)...)
	c.refuses(node(1), "`reprise cluster lost journal-5`")
	c.sim.Node(node(4)).Crash()
	c.start(node(4))
	for range 5000 {
		c.sim.Run(10 * time.Microsecond)
		if _, named, ok := strings.Cut(c.host(node(1), 0).Stuck(), "`reprise cluster lost "); ok && named != "journal-5`" {
			t.Fatalf("it advises the loss of %s", named)
		}
	}
}
