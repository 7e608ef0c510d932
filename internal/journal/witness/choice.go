package witness

import (
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/journal/zones"
)

const (
	// workers is how many should be witnesses. Each keeps a connection to every journal node.
	workers = 5
	// OutsideAZone of them should be left when any zone is lost. More are taken for that.
	OutsideAZone = 3
	// forgetCallerAfter is longer than a worker takes to call on a thousand journal nodes.
	forgetCallerAfter = 2 * time.Minute
)

// Of lists the witnesses that a journal node knows of: the journal nodes in service, the first workers, which need
// not exist, and others. Those are the journal nodes that only the configuration names so far, and the workers that call.
func Of(topology *journalpb.Topology, others []model.NodeID) []model.NodeID {
	gone := func(node model.NodeID) bool { return isGone(topology, node) }
	nodes := slices.Clone(others)
	for _, node := range topology.Nodes {
		nodes = append(nodes, model.NodeID(node.Id))
	}
	for number, found := 1, 0; found < workers; number++ {
		if node := model.NodeOf(model.Worker, number); !gone(node) {
			nodes, found = append(nodes, node), found+1
		}
	}
	slices.Sort(nodes)
	return slices.DeleteFunc(slices.Compact(nodes), gone)
}

// Drained lists the journal nodes that are out of service. They still answer as witnesses, and may have been taken back since that topology.
func Drained(topology *journalpb.Topology) (nodes []model.NodeID) {
	for _, node := range topology.Nodes {
		if slices.Contains(topology.Drained, node.Id) {
			nodes = append(nodes, model.NodeID(node.Id))
		}
	}
	return nodes
}

func isGone(topology *journalpb.Topology, node model.NodeID) bool {
	return slices.Contains(topology.Removed, uint32(node)) || slices.Contains(topology.Drained, uint32(node))
}

// Candidate is a worker that runs.
type Candidate struct {
	Node model.NodeID
	Zone string
}

// Recruits returns the workers that must join those who serve as witnesses, for enough to run, and to outlast any zone.
func Recruits(topology *journalpb.Topology, running []Candidate, serving []model.NodeID) (recruits []model.NodeID) {
	var free []Candidate
	all, inZone := 0, zones.Tally{}
	for _, c := range running {
		switch {
		case isGone(topology, c.Node):
		case slices.Contains(serving, c.Node):
			all++
			inZone[c.Zone]++
		default:
			free = append(free, c)
		}
	}
	for len(free) > 0 {
		best := slices.MinFunc(free, func(a, b Candidate) int { return inZone.With(a.Zone) - inZone.With(b.Zone) })
		// A second or third in the largest zone makes up for the loss of another that is as large.
		spreads := best.Zone != "" && inZone[best.Zone] < OutsideAZone && all-inZone.With("") < OutsideAZone
		if all >= workers && !spreads {
			break
		}
		all++
		inZone[best.Zone]++
		recruits, free = append(recruits, best.Node), slices.DeleteFunc(free, func(c Candidate) bool { return c == best })
	}
	return recruits
}

// Callers are the workers that have lately called on a journal node as witnesses. The node's witness keeps the list, and its lanes read it.
type Callers struct {
	heardAt map[model.NodeID]time.Duration
	sorted  atomic.Value
}

// List returns them in order. Any goroutine may call it, and none may change the result.
func (c *Callers) List() []model.NodeID {
	if c == nil {
		return nil
	}
	nodes, _ := c.sorted.Load().([]model.NodeID)
	return nodes
}

func (c *Callers) hear(node model.NodeID, now time.Duration) {
	if c.heardAt == nil {
		c.heardAt = map[model.NodeID]time.Duration{}
	}
	c.heardAt[node] = now
	c.publish()
}

func (c *Callers) expire(now time.Duration) {
	maps.DeleteFunc(c.heardAt, func(_ model.NodeID, at time.Duration) bool { return now-at > forgetCallerAfter })
	c.publish()
}

func (c *Callers) publish() {
	if len(c.heardAt) != len(c.List()) {
		c.sorted.Store(slices.Sorted(maps.Keys(c.heardAt)))
	}
}
