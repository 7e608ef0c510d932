package reshape

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/rules"
	"github.com/reprise-grid/reprise/internal/journal/lane"
)

// soleReplica is a cluster whose lanes are on journal-1 alone.
type soleReplica struct {
	*tended
	// owed is what it says once it has heard of a move, which takes until it is not behind.
	owed   uint32
	behind bool
}

func newSoleReplica(t *testing.T, semantics uint32) *soleReplica {
	c := &soleReplica{tended: newTended(t, 3), owed: 60}
	nodes := c.topology.Nodes
	c.topology = lane.FirstTopology(nodes[:1], 2, 1, rules.Latest())
	c.topology.Nodes, c.topology.Semantics = nodes, semantics
	c.distort = func(s *reprisev1.GetClusterResponse) {
		if node := findNode(s, "journal-1"); node.GetUp() && !c.behind {
			node.TopologyVersion, node.FilesOwed = c.topology.Version, c.owed
		}
	}
	return c
}

// command takes every step that it can, and returns what it then waits for.
func (c *soleReplica) command(request *reprisev1.ChangeTopologyRequest) string {
	for {
		c.settle()
		next, why, err := Step(c.topology, c.survey(), request)
		if err != nil {
			return err.Error()
		} else if next == nil {
			return why
		}
		c.save(next)
	}
}

func (c *soleReplica) drain() string {
	return c.command(&reprisev1.ChangeTopologyRequest{Change: &reprisev1.ChangeTopologyRequest_Drain{Drain: &reprisev1.DrainNode{Node: "journal-1"}}})
}

// remove demands that the node is removed, or else that the command waits for that reason.
func (c *soleReplica) remove(acceptLoss bool, awaited string) {
	c.Helper()
	why := c.command(&reprisev1.ChangeTopologyRequest{Change: &reprisev1.ChangeTopologyRequest_Remove{Remove: "journal-1"}, AcceptLoss: acceptLoss})
	if removed := slices.Contains(c.topology.Removed, journal(1)); removed != (awaited == "") || !strings.Contains(why, awaited) {
		c.Fatalf("it is removed: %t, and the command waits for %q", removed, why)
	}
}

const acceptAdvice = "`reprise cluster remove --accept-loss journal-1`"

func TestARemovalWaitsForASoleReplicaThatWentDownWithItsFiles(t *testing.T) {
	for _, semantics := range []uint32{6, 7} {
		for _, returns := range []bool{false, true} {
			t.Run(fmt.Sprint("semantics ", semantics, ", it returns: ", returns), func(t *testing.T) {
				c := newSoleReplica(t, semantics)
				if why := c.drain(); why != "journal-1 has yet to hand over 60 files" {
					t.Fatalf("the first drain waits for %q", why)
				}
				if !c.topology.Nodes[0].OwesFiles {
					t.Errorf("the topology has %v", c.topology.Nodes[0])
				}
				c.remove(true, "60 files")
				c.silence(1)
				c.pass(time.Hour)
				if why := c.drain(); !strings.Contains(why, acceptAdvice) {
					t.Errorf("the second drain waits for %q", why)
				}
				if c.remove(false, acceptAdvice); returns {
					c.owed = 0
					c.silence()
				}
				c.remove(!returns, "")
			})
		}
	}
}

func TestASoleReplicaOwesItsFilesFromTheMomentOfAMove(t *testing.T) {
	for name, nodes := range map[string][]string{"it leaves": {"journal-2"}, "the lane grows": {"journal-1", "journal-2", "journal-3"}} {
		t.Run(name, func(t *testing.T) {
			c := newSoleReplica(t, 6)
			c.behind = true
			c.command(&reprisev1.ChangeTopologyRequest{Change: &reprisev1.ChangeTopologyRequest_Replicas{Replicas: &reprisev1.SetReplicas{Lane: 1, Nodes: nodes}}})
			if c.pass(time.Minute); !c.topology.Nodes[0].OwesFiles {
				t.Fatal("its word from before the move has cleared its debt")
			}
			c.owed, c.behind = 0, false
			if c.pass(time.Minute); c.topology.Nodes[0].OwesFiles || c.HasWork(c.topology) {
				t.Error("the cluster does not clear the debt by itself")
			}
		})
	}
}

func TestASoleReplicaThatHasHandedOverIsRemovedWhileItIsDown(t *testing.T) {
	c := newSoleReplica(t, 6)
	c.owed = 0
	if why := c.drain(); why != "" {
		t.Fatalf("the drain waits for %q", why)
	}
	c.silence(1)
	c.remove(false, "")
}

func TestDuringAnUpgradeARemovalWaitsForTheFilesOfALaneThatHasGrown(t *testing.T) {
	c := newSoleReplica(t, 6)
	replicate := func(nodes ...string) {
		for lane := range uint32(len(c.topology.Lanes)) {
			c.command(&reprisev1.ChangeTopologyRequest{Change: &reprisev1.ChangeTopologyRequest_Replicas{Replicas: &reprisev1.SetReplicas{Lane: lane, Nodes: nodes}}})
		}
	}
	replicate("journal-1", "journal-2", "journal-3")
	c.silence(1)
	c.pass(time.Hour)
	replicate("journal-2", "journal-3")
	c.drain()
	c.remove(false, acceptAdvice)
}
