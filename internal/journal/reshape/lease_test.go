package reshape

import (
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/reprise-grid/reprise/api/reprisev1"
)

// leaseFor takes a name without a dash for a zone's.
func leaseFor(name string, d time.Duration) *reprisev1.ChangeTopologyRequest {
	lease := &reprisev1.LeaseStop{Zone: name, Lasts: durationpb.New(d)}
	if strings.Contains(name, "-") {
		lease.Node, lease.Zone = name, ""
	}
	return &reprisev1.ChangeTopologyRequest{Change: &reprisev1.ChangeTopologyRequest_LeaseStop{LeaseStop: lease}}
}

func (c *tended) mayStop(name, want string) {
	c.Helper()
	c.grant(leaseFor(name, time.Hour), want)
}

func TestALeaseKeepsTheNodesThatStandInRunning(t *testing.T) {
	c := newTended(t, 5)
	c.silence(5)
	for _, name := range []string{"journal-1", "journal-1", "journal-4", "worker-1", "agent-1"} {
		c.mayStop(name, "")
	}
	c.mayStop("journal-2", "journal-1 has a lease")
	c.mayStop("worker-2", "worker-1 has a lease")
	c.change(onNodes(1, 2, 4), "cannot take a replica")

	c.grant(leaseFor("worker-1", 0), "")
	c.mayStop("worker-2", "")
	c.pass(time.Hour)
	if len(c.topology.StopLeases) > 0 {
		t.Errorf("leases outlast their time: %v", c.topology.StopLeases)
	}
}

func TestALeaseEndsOnceItsNodesHaveRestartedAndCaughtUp(t *testing.T) {
	type status = *reprisev1.GetClusterResponse
	c := newTended(t, 4).inZones()
	c.silence(4)
	c.mayStop("a", "")
	c.mayStop("journal-1", "")
	c.starts["journal-1"]++
	c.mayStop("b", "zone a has a lease")
	c.starts["worker-1"]++
	for _, c.distort = range []func(status){
		func(s status) { findNode(s, "journal-1").Ready = false },
		func(s status) { findNode(s, "journal-1").Replicas = []*reprisev1.LocalReplica{{MissingPacks: 1}} },
		func(s status) { findReplica(s.Lanes[2], "journal-1").Lag = lagEntries + 1 },
		func(s status) { s.Lanes[1].Shards[0].CatchingUp = []string{"worker-1"} },
	} {
		c.pass(time.Minute)
		c.wantNote("zone a has a lease")
	}
	c.distort = func(status) {}
	c.pass(30 * time.Second)
	c.wantNote("")
	c.mayStop("b", "")
}

func TestALeaseIsRefusedIfWaitingWouldNotHelp(t *testing.T) {
	c := newTended(t, 4).inZones()
	c.change(onNodes(1, 2, 4), "")
	c.mayStop("a", "refused: lane 0 has no majority")
	c.distort = func(s *reprisev1.GetClusterResponse) {
		s.Nodes = append(s.Nodes, &reprisev1.NodeStatus{Node: "worker-4", Up: true})
		findNode(s, "worker-3").Zone = "b"
	}
	c.mayStop("b", "refused: a shard needs two copies")
	c.mayStop("d", "refused: no journal node or worker is in")
	c.mayStop("", "refused: name one node")
	c.mayStop("journal-9", "refused: journal-9 is not")
	for _, d := range []time.Duration{-time.Second, longestGrant + 1} {
		c.grant(leaseFor("journal-1", d), "refused: say how long")
		c.grant(pauseFor(d), "refused: say how long")
	}
}

func TestALeaseOutlastsAPauseOfItsNodes(t *testing.T) {
	for _, name := range []string{"journal-1", "a"} {
		c := newTended(t, 3).inZones()
		c.pass(time.Minute)
		c.distort = func(s *reprisev1.GetClusterResponse) {
			findNode(s, "journal-1").Up, findNode(s, "journal-1").StartedAt = false, nil
			findNode(s, "worker-1").Up = false
		}
		c.mayStop(name, "")
		c.distort = func(*reprisev1.GetClusterResponse) {}
		c.pass(time.Minute)
		c.mayStop("journal-2", name+" has a lease")
		c.starts["journal-1"], c.starts["worker-1"] = 120, 120
		c.mayStop("journal-2", "")
	}
}

func (c *tended) ask(request *reprisev1.ChangeTopologyRequest) (why string) {
	wanted, why, err := Step(c.topology, c.survey(), request)
	if c.save(wanted); err != nil {
		return err.Error()
	}
	return why
}

func TestNoChangeCountsOnANodeThatHasALease(t *testing.T) {
	drain := func(node string) *reprisev1.ChangeTopologyRequest {
		return &reprisev1.ChangeTopologyRequest{Change: &reprisev1.ChangeTopologyRequest_Drain{Drain: &reprisev1.DrainNode{Node: node}}}
	}
	c := newTended(t, 4)
	c.mayStop("worker-1", "")
	c.mayStop("journal-1", "")
	for _, request := range []*reprisev1.ChangeTopologyRequest{drain("worker-2"), onNodes(1, 3), onNodes(1, 3, 4)} {
		if why := c.ask(request); !strings.Contains(why, "has a lease to stop") {
			t.Errorf("%v: %q", request, why)
		}
	}
	if c.ask(drain("worker-1")); len(c.topology.Drained) != 1 {
		t.Error("a worker's own lease keeps it from being drained")
	}
	c.silence(2)
	c.pass(6 * time.Minute)
	c.wantOn(0, 1, 3, 4)
}
