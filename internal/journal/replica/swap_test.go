package replica

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
)

// The third replica moves to a fourth node in its zone.
func TestALaneOutlivesAZoneWithinWhichAReplicaMoves(t *testing.T) {
	t.Parallel()
	c := warm(t, 1, 3, withWorkers, preferFirst)
	c.wanted = among(node(1), node(2), node(4))
	c.add(node(4))
	c.await(5*time.Second, "the promotion", func() bool { return isVoter(c.host(node(1), 0).members, node(4)) })
	c.sim.Node(node(3)).Crash()
	c.sim.Node(node(4)).Crash()
	c.settle(10*time.Second, node(1), node(2))
}

func TestALaneOutlivesAnyZoneAtAnyStepOfAMove(t *testing.T) {
	t.Parallel()
	for _, move := range []struct {
		change
		zones [][]int
	}{
		{change{from: 3, to: []int{1, 2, 4}}, [][]int{{1}, {2}, {3, 4}}},
		{change{from: 5, to: []int{1, 2, 3, 4, 6}}, [][]int{{1, 2}, {3}, {4, 5, 6}}},
	} {
		for _, zone := range move.zones {
			t.Run(fmt.Sprint("to ", move.to, ", and ", zone, " die"), func(t *testing.T) {
				t.Parallel()
				eachSeed(t, 60, func(t *testing.T, seed uint64) {
					c, running := move.begin(t, seed)
					for range seed {
						c.advance(running)
					}
					lost := convert(zone, node)
					for _, id := range lost {
						c.sim.Node(id).Crash()
					}
					c.settle(10*time.Second, slices.DeleteFunc(slices.Clone(c.founders), func(id model.NodeID) bool {
						return slices.Contains(lost, id) || !slices.Contains(c.wanted, id)
					})...)
				})
			})
		}
	}
}

// beginSwap has a fourth node take the place of a founder, and returns once the leader counts by both sets of voters.
func (p *play) beginSwap(leader, stayer model.NodeID) {
	p.wanted = among(leader, stayer, node(4))
	p.add(node(4))
	p.await(5*time.Second, "the swap", func() bool { return swapping(p.host(leader, 0).members) })
}

// Three of the four voters are heard, which would be enough if they did not swap.
func TestACensusFindsWhatOnlyTheTwoWhoStayCommitted(t *testing.T) {
	eachPlay(t, 3, func(p *play, founders []model.NodeID) {
		a, b, leaver := founders[0], founders[1], founders[2]
		p.sim.Isolate(p.witnesses...)
		p.beginSwap(a, b)
		p.link(among(a, b))
		before := p.host(leaver, 0).last.index
		p.await(time.Second, "a commit by two", func() bool { return p.committed(0) > before+1 })
		p.sim.Node(a).Pause()
		p.sim.Filter = nil
		p.restart(b)
		p.sim.Heal()
		p.sim.Run(3 * voteLifetime)
		p.sim.Node(a).Resume()
		p.settle(10*time.Second, p.wanted...)
	})
}

// The leader and the newcomer are a majority of the voters after the swap, and the other two are one of those before.
func TestASwapNeedsBothMajorities(t *testing.T) {
	eachPlay(t, 3, func(p *play, founders []model.NodeID) {
		a, b, leaver := founders[0], founders[1], founders[2]
		p.beginSwap(a, b)
		p.candidate = leaver
		p.link(among(a, node(4)), among(b, leaver))
		p.sim.Run(20 * ms)
		before := p.host(a, 0).commit
		p.sim.Node(node(4)).Crash()
		p.start(node(4))
		p.sim.Run(2 * time.Second)
		if got := p.host(a, 0).commit; got > before {
			p.t.Errorf("the new majority alone committed entries %d to %d", before+1, got)
		}
		p.sim.Filter = nil
		p.settle(10*time.Second, p.wanted...)
	})
}

func TestASwapEndsThoughItsLeaverLeadsAndIsWantedAgain(t *testing.T) {
	t.Parallel()
	c := warm(t, 1, 3, withWorkers, preferFirst)
	c.wanted = among(node(2), node(3), node(4))
	c.add(node(4))
	c.await(5*time.Second, "the swap", func() bool { return c.leader(0) != nil && swapping(c.leader(0).members) })
	c.wanted = c.founders
	c.await(10*time.Second, "the way back", c.hasMoved)
	c.settle(5*time.Second, c.founders...)
}

func TestASnapshotKeepsASwap(t *testing.T) {
	t.Parallel()
	swap := &journalpb.Members{Voters: []uint32{1, 2, 3, 4}, FormerVoters: []uint32{1, 3, 4}, Leaving: 3}
	wire := &meshpb.RaftMessage{Snapshot: &meshpb.RaftSnapshot{Index: 7, Term: 1, Members: swap}}
	got := storedSnapshot(receivedMessage(1, 5, wire).Snapshot).Members
	want := proto.CloneOf(swap)
	if want.Learners = []uint32{5}; !proto.Equal(got, want) || !validMembers(got) {
		t.Errorf("got %v, want %v", got, want)
	}
}
