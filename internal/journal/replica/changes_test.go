package replica

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/test/tier"
)

// change is a move from the first so many nodes to other members. Node 1 may be dead throughout, and node 2's disk full.
type change struct {
	from           int
	to             []int
	isDead, isFull bool
	noSwaps        bool
	seeds          uint64 // if not 400
}

var changes = map[string]change{
	"one grows to three":        {from: 1, to: []int{1, 2, 3}},
	"three grow to five":        {from: 3, to: []int{1, 2, 3, 4, 5}},
	"five shrink to three":      {from: 5, to: []int{3, 4, 5}},
	"three shrink to one":       {from: 3, to: []int{3}},
	"three move":                {from: 3, to: []int{4, 5, 6}},
	"one of three moves":        {from: 3, to: []int{1, 2, 4}, seeds: 100},
	"one is replaced as of old": {from: 3, to: []int{2, 3, 4}, isDead: true, noSwaps: true, seeds: 100},
	"one of three was dead":     {from: 3, to: []int{2, 3, 4}, isDead: true},
	"one was dead, one full":    {from: 3, to: []int{2, 3, 4}, isDead: true, isFull: true},
	"one of five was dead":      {from: 5, to: []int{2, 3, 4, 5, 6}, isDead: true},
}

// begin returns a cluster that has just been asked for the change, and its running replicas.
func (ch change) begin(t *testing.T, seed uint64) (c *cluster, running []model.NodeID) {
	if c = warm(t, seed, ch.from, withWorkers, func(c *cluster) { c.noSwaps = ch.noSwaps }); ch.isFull {
		c.pace = 100 * ms // which leaves the reserve some room
	}
	if running = slices.Clone(c.founders); ch.isDead {
		running = running[1:]
		c.sim.Node(node(1)).Crash()
		c.sim.Run(settledWithin)
	}
	if ch.isFull {
		full := c.sim.Node(node(2)).Disk()
		full.SetCapacity(full.Used() + reserveBytes*3/4)
	}
	c.wanted = convert(ch.to, node)
	c.config = func(config *Config) { config.Begun = true }
	for _, id := range c.wanted {
		if !slices.Contains(c.founders, id) {
			running = append(running, id)
			c.add(id)
		}
	}
	return c, running
}

func (c *cluster) hasMoved() bool {
	return c.leader(0) != nil && slices.Equal(c.leader(0).Members(), c.wanted) && c.leader(0).allWantedVote()
}

// advance runs until a replica saves or applies another entry of members.
func (c *cluster) advance(running []model.NodeID) {
	progress := func() (all []any) {
		for _, id := range running {
			if h := c.host(id, 0); h != nil {
				all = append(all, h.members, c.logs[id].Members(0, c.logs[id].Last(0)))
			}
		}
		return all
	}
	before := progress()
	c.await(10*time.Second, "a step of the change", func() bool { return c.hasMoved() || !slices.Equal(progress(), before) })
}

// A lane may need an operator's word on a dead replica while its leader still lists that one, and must then ask for it.
func TestALaneStartsAfterAStopAtAnyStepOfAChange(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	for name, ch := range changes {
		for _, stops := range []string{"all", "some"} {
			t.Run(fmt.Sprint(name, ", and ", stops, " stop"), func(t *testing.T) {
				t.Parallel()
				eachSeed(t, cmp.Or(ch.seeds, 400), func(t *testing.T, seed uint64) {
					c, running := ch.begin(t, seed)
					for range seed % 100 {
						c.advance(running)
					}
					moved := c.hasMoved()
					for _, id := range running {
						left := moved && !slices.Contains(c.wanted, id)
						if left || stops == "all" || c.sim.Rand().IntN(2) == 0 {
							if c.sim.Node(id).Crash(); !left {
								c.start(id)
							}
						}
					}
					before := c.committed(0)
					if !c.sim.RunUntil(5*time.Second, func() bool { return c.committed(0) > before+uint64(time.Second/c.pace) }) && ch.isDead && !moved {
						if !slices.ContainsFunc(running, func(id model.NodeID) bool { return strings.Contains(c.host(id, 0).Stuck(), "cluster lost journal-1`") }) {
							t.Error("no replica asks for the operator")
						}
						for _, id := range running {
							c.on(id, 0, func(h *host) { h.DeclareLost(among(node(1))) })
						}
					}
					c.await(15*time.Second, "the change", c.hasMoved)
					c.settle(5*time.Second, c.wanted...)
				})
			})
		}
	}
}

// Each restart begins the others' censuses again.
func TestAPeerThatKeepsRestartingHoldsUpNoStart(t *testing.T) {
	t.Parallel()
	for _, replicas := range []int{3, 5} {
		eachSeed(t, 5, func(t *testing.T, seed uint64) {
			c := warm(t, seed, replicas, withWorkers)
			c.cutPower()
			c.start(slices.Concat(c.founders, c.witnesses)...)
			before := c.committed(0)
			for range 100 {
				c.sim.Run(30 * ms)
				c.sim.Node(node(1)).Crash()
				c.start(node(1))
			}
			if c.check(); c.committed(0) < before+100 {
				t.Errorf("%d replicas committed %d entries in 3 s", replicas, c.committed(0)-before)
			}
		})
	}
}
