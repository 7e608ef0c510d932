package replica

import (
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/platform/actor"
	"github.com/reprise-grid/reprise/internal/platform/actor/simnet"
)

// direct returns a message unless a courier carries it.
func direct(msg any) *meshpb.ReplicaMessage {
	m, _ := msg.(*meshpb.ReplicaMessage)
	return m
}

func raftOf(msg any) *meshpb.RaftMessage {
	if onward, ok := msg.(*meshpb.Onward); ok {
		return onward.Append
	}
	return direct(msg).GetRaft()
}

// paired returns five replicas whose leader uses two couriers.
func paired(t *testing.T, seed uint64) (*cluster, *host) {
	c := warm(t, seed, 5, preferFirst, func(c *cluster) {
		c.pace, c.entryBytes, c.sim.Network = 4*ms, 2000, simnet.Conditions{Latency: ms, Jitter: ms / 2}
	})
	c.await(time.Second, "two couriers", func() bool { return c.leader(0) != nil && len(c.leader(0).lead.couriers.pairs) == 2 })
	return c, c.leader(0)
}

// copiesSent returns how many times the leader sends each byte.
func (c *cluster) copiesSent(leader *host) float64 {
	sent, before := 0, c.committed(0)
	c.sim.Observe = func(from, _ actor.Addr, msg any) {
		if from.Node == leader.self {
			for _, e := range raftOf(msg).GetEntries() {
				sent += len(e.Data)
			}
		}
	}
	c.sim.Run(time.Second)
	c.sim.Observe = nil
	return float64(sent) / float64(c.entryBytes+8) / float64(c.committed(0)-before)
}

func TestCouriersHalveWhatALeaderSends(t *testing.T) {
	t.Parallel()
	c, leader := paired(t, 1)
	if n := c.copiesSent(leader); n > 2.05 {
		t.Errorf("with couriers, the leader sends each entry %.2f times", n)
	}
	leader.UseCouriers(1 << 20) // twice its load
	if n := c.copiesSent(leader); n < 3.8 {
		t.Errorf("under a light load, it sends each %.2f times", n)
	}
	c.settle(100*ms, c.founders...)
}

func TestNoOneFailureHoldsUpCommitsThroughCouriers(t *testing.T) {
	t.Parallel()
	for _, fault := range []struct {
		name    string
		inject  func(c *cluster, leader, courier, passenger model.NodeID)
		slowest time.Duration
	}{
		{"the courier dies", func(c *cluster, _, courier, _ model.NodeID) { c.sim.Node(courier).Crash() }, 12 * ms},
		{"the courier is slow", func(c *cluster, _, courier, _ model.NodeID) { c.sim.Node(courier).SendDelay = 20 * ms }, 12 * ms},
		{"the passenger dies", func(c *cluster, _, _, passenger model.NodeID) { c.sim.Node(passenger).Crash() }, 5 * ms},
		{"their link is cut", func(c *cluster, _, courier, passenger model.NodeID) { c.sim.Cut(courier, passenger) }, 5 * ms},
		{"the courier cannot hear the leader", func(c *cluster, leader, courier, _ model.NodeID) { c.sim.Cut(leader, courier) }, 12 * ms},
		{"both couriers die", func(c *cluster, leader, _, _ model.NodeID) {
			for _, p := range c.host(leader, 0).lead.couriers.pairs {
				c.sim.Node(p.courier.node).Crash()
			}
		}, 100 * ms},
	} {
		t.Run(fault.name, func(t *testing.T) {
			c, leader := paired(t, 2)
			first, lane := leader.lead.couriers.pairs[0], c.lanes[0]
			passenger := first.passenger.node
			lane.slowest = 0
			fault.inject(c, leader.self, first.courier.node, passenger)
			if c.sim.Run(300 * ms); lane.slowest > fault.slowest || c.leader(0) != leader {
				t.Errorf("a commit took %v, or the lead moved", lane.slowest)
			}
			lane.slowest = 0
			if c.sim.Run(time.Second); lane.slowest > 5*ms || lane.slowest == 0 {
				t.Errorf("once the leader knew, the slowest commit took %v", lane.slowest)
			}
			if c.sim.Node(passenger).Up() {
				c.settle(150*ms, passenger)
			}
		})
	}
}

func TestAVerySlowFollowerStillGetsItsEntriesThroughACourier(t *testing.T) {
	t.Parallel()
	c, leader := paired(t, 3)
	c.sim.Node(leader.lead.couriers.pairs[0].courier.node).SendDelay = 200 * ms
	c.sim.Run(time.Second)
	if n := c.copiesSent(leader); n > 3.05 {
		t.Errorf("the leader sends each entry %.2f times", n)
	}
}

// What was meant for another run may assume a disk that is gone.
func TestAPassengerRefusesWhatWasMeantForAnotherRun(t *testing.T) {
	t.Parallel()
	for name, change := range map[string]func(*meshpb.Onward){
		"as sent": nil, "to": func(o *meshpb.Onward) { o.ToRun++ }, "from": func(o *meshpb.Onward) { o.FromRun++ },
	} {
		c, leader := paired(t, 4)
		passenger := c.host(leader.lead.couriers.pairs[0].passenger.node, 0)
		var courier actor.Addr
		var caught []*meshpb.Onward
		c.sim.Filter = func(from, to actor.Addr, msg any) bool {
			onward, ok := msg.(*meshpb.Onward)
			if ok = ok && to.Node == passenger.self; ok {
				courier, caught = from, append(caught, proto.CloneOf(onward))
			}
			return !ok
		}
		c.sim.Run(15 * ms)
		took := false
		c.on(passenger.self, 0, func(h *host) {
			before := h.last
			for _, onward := range caught {
				if change != nil {
					change(onward)
				}
				h.Group.Receive(courier, onward)
			}
			h.Group.Flush()
			took = h.last != before
		})
		if c.sim.Run(ms); took != (change == nil) {
			t.Errorf("%s: the passenger took the entries: %v", name, took)
		}
	}
}
