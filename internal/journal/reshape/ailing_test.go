package reshape

import (
	"slices"
	"testing"
	"time"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
)

var ailments = map[string]func(now model.Time, node *reprisev1.NodeStatus){
	"full":     func(_ model.Time, node *reprisev1.NodeStatus) { node.DiskFreeBytes = 1 },
	"stuck":    func(_ model.Time, node *reprisev1.NodeStatus) { node.DiskStuck = true },
	"crashing": func(now model.Time, node *reprisev1.NodeStatus) { node.Run = 2 + uint64(now)/uint64(30*time.Second) },
}

// afflict makes those nodes ail, and all others well.
func (c *tended) afflict(ailment string, numbers ...int) {
	c.distort = func(s *reprisev1.GetClusterResponse) {
		for _, node := range s.Nodes {
			if node.Run = 1; slices.ContainsFunc(numbers, func(number int) bool { return name(journal(number)) == node.Node }) {
				ailments[ailment](c.now, node)
			}
		}
	}
}

func TestANodeThatAnswersButCannotServeIsReplaced(t *testing.T) {
	for ailment := range ailments {
		t.Run(ailment, func(t *testing.T) {
			c := newTended(t, 5).inZones()
			c.afflict(ailment, 3, 4)
			c.pass(4 * time.Minute)
			c.wantOn(0, 1, 2, 3)
			c.pass(3 * time.Minute)
			for lane := range c.topology.Lanes {
				c.wantOn(lane, 1, 2, 5)
			}
			version := c.topology.Version
			if c.pass(time.Hour); c.HasWork(c.topology) || c.topology.Version != version {
				t.Fatalf("the repair does not end: %v", c.topology)
			}
			c.afflict(ailment)
			c.pass(3 * time.Minute)
			if c.HasWork(c.topology) || len(Crowded(c.survey())) > 0 {
				t.Fatalf("its zone gets no replicas once it is well: %v", c.topology)
			}
		})
	}
}

func TestBriefOrWidespreadAilmentsMoveNothing(t *testing.T) {
	for ailment := range ailments {
		c := newTended(t, 5)
		for range 3 {
			c.afflict(ailment, 1)
			c.pass(4 * time.Minute)
			c.afflict(ailment)
			c.pass(2 * time.Minute)
		}
		c.afflict(ailment, 1, 2, 3)
		if c.pass(time.Hour); c.topology.Version != 1 {
			t.Errorf("%s: %v", ailment, c.topology)
		}
	}
}

func TestASpareThatStaysDeadForAWeekIsRemoved(t *testing.T) {
	c := newTended(t, 6)
	c.change(&reprisev1.ChangeTopologyRequest{Change: &reprisev1.ChangeTopologyRequest_Drain{Drain: &reprisev1.DrainNode{Node: "journal-6"}}}, "")
	c.silence(5, 6)
	c.pass(time.Hour)
	var heard []model.NodeID
	for number := 1; number <= 4; number++ {
		heard = append(heard, model.NodeID(journal(number)))
	}
	c.Watch(c.topology, heard, removeAfter-2*time.Hour)
	if c.pass(time.Minute); len(c.topology.Removed) > 0 {
		t.Fatalf("too soon: %v", c.topology)
	}
	c.grant(pauseFor(2*time.Hour), "")
	if c.pass(90 * time.Minute); len(c.topology.Removed) > 0 {
		t.Fatalf("during a pause: %v", c.topology)
	}
	if c.pass(time.Hour); !slices.Equal(c.topology.Removed, []uint32{journal(5)}) || len(c.topology.Silent) > 0 || c.HasWork(c.topology) {
		t.Fatalf("only the node that no operator has drained should go: %v", c.topology)
	}
}
