package replica

import (
	"cmp"
	"fmt"
	"math/bits"
	"slices"
	"testing"
)

// The guard's model has one change of voters. This one has a series of replacements, in which a replaced node may return with its
// disk, drop the lane, and join it again. It takes each census to be of one moment, as the guard's model shows, and asks whether
// replicas can ever start without the last committed change, which would fork the lane.
//
// The log has an entry for each change of voters, and one that follows it. A node's disk holds some prefix.

// replacements is a case, and perhaps a planted bug.
type replacements struct {
	replicas, spares, times int
	// formerDisksAreFree lets nodes outside the lane have any earlier disk, beside the stale minority. A worker that is asked then remembers.
	formerDisksAreFree bool
	flaw               flaw
}

const (
	declaresSilentLost flaw = "a silent node is taken for lost"
	needsNoMajority    flaw = "a change is made without a majority"
	asksNoWorker       flaw = "no node outside the lane need answer"
)

// succession is a state.
type succession struct {
	nodes     [8]successor
	committed uint8
}

type successor struct {
	// votesIn has a bit for each set of voters so far.
	votesIn uint8
	holds   uint8
}

func TestReplacedNodesForkNoLane(t *testing.T) {
	for _, lane := range []replacements{{replicas: 3, spares: 3, times: 3}, {replicas: 4, spares: 2, times: 3}, {replicas: 5, spares: 2, times: 2}, {replicas: 6, spares: 2, times: 2}} {
		for _, lane.formerDisksAreFree = range []bool{false, true} {
			t.Run(fmt.Sprintf("%+v", lane), func(t *testing.T) {
				states, forked := lane.search()
				if t.Logf("%d states", states); forked != "" {
					t.Fatal(forked)
				}
			})
		}
	}
}

func TestTheModelOfReplacementsNeedsEachRule(t *testing.T) {
	for _, lane := range []replacements{
		{flaw: declaresSilentLost, replicas: 3, spares: 1, times: 1},
		{flaw: needsNoMajority, replicas: 3, spares: 1, times: 1},
		{flaw: asksAMajority, replicas: 5, spares: 1, times: 1},
		{flaw: asksNoWorker, replicas: 4, spares: 1, times: 1, formerDisksAreFree: true},
	} {
		if states, forked := lane.search(); forked == "" {
			t.Errorf("%s: it does no harm in %d states", lane.flaw, states)
		}
	}
}

func (l replacements) search() (states int, forked string) {
	var first succession
	for i := range l.replicas {
		first.nodes[i].votesIn = 1
	}
	seen := map[succession]bool{}
	for stack := []succession{first}; len(stack) > 0 && forked == ""; {
		s := stack[len(stack)-1]
		stack, forked = stack[:len(stack)-1], l.fork(s)
		l.commit(s, func(n succession) {
			slices.SortFunc(n.nodes[:l.size()], func(a, b successor) int {
				return cmp.Or(cmp.Compare(a.votesIn, b.votesIn), cmp.Compare(a.holds, b.holds))
			})
			if !seen[n] {
				seen[n], stack = true, append(stack, n)
			}
		})
	}
	return len(seen), forked
}

func (l replacements) size() int { return l.replicas + l.spares }

// votersAt returns those that an entry names.
func (s *succession) votersAt(entry uint8) (set uint) {
	for i, node := range s.nodes {
		set |= uint(node.votesIn>>((entry+1)/2)&1) << i
	}
	return set
}

// subsets includes the empty one.
func subsets(of uint) (all []uint) {
	for set := of; ; set = (set - 1) & of {
		if all = append(all, set); set == 0 {
			return all
		}
	}
}

// commit has any majority commit the next entry. In turn, any other node joins, and any voter leaves.
func (l replacements) commit(s succession, next func(succession)) {
	voters, entry := s.votersAt(s.committed), s.committed+1
	needed, movers := quorumOf(voters), []uint{0}
	if l.flaw == needsNoMajority {
		needed--
	}
	if entry%2 == 1 {
		movers = slices.DeleteFunc(subsets(1<<l.size()-1), func(node uint) bool { return bits.OnesCount(node) != 1 || (node&voters == 0) != (entry%4 == 1) })
	}
	for _, mover := range movers {
		for _, holders := range subsets(voters) {
			if bits.OnesCount(holders) != needed || int(entry) > 4*l.times {
				continue
			}
			n := s
			for i := range n.nodes {
				if n.nodes[i].votesIn |= uint8((voters^mover)>>i&1) << ((entry + 1) / 2); holders>>i&1 != 0 {
					n.nodes[i].holds = entry
				}
			}
			n.committed = entry
			next(n)
		}
	}
}

// fork tries every stale minority, and every earlier entry as the latest that a census finds. That hears all who can seem to know no more.
func (l replacements) fork(s succession) string {
	all := uint(1)<<l.size() - 1
	members := s.votersAt(s.committed) | s.votersAt(max(s.committed, 1)-1)
	for _, stale := range subsets(all) {
		if 2*bits.OnesCount(stale) >= l.replicas {
			continue
		}
		if l.formerDisksAreFree {
			stale |= all &^ members
		}
		for found := range s.committed {
			heard := stale
			for i, node := range s.nodes[:l.size()] {
				if node.holds <= found {
					heard |= 1 << i
				}
			}
			if l.starts(s.votersAt(found), heard, true) && l.starts(s.votersAt(found&^1), heard, false) {
				return fmt.Sprintf("%b start from entry %d, with %b stale, in %+v", heard, found, stale, s)
			}
		}
	}
	return ""
}

// starts asks the product's tally about one set of voters, and if they are the newest, about the nodes outside it.
func (l replacements) starts(voters, heard uint, newest bool) bool {
	t := tally{voters: bits.OnesCount(voters), silent: bits.OnesCount(voters &^ heard), unproven: bits.OnesCount(voters & heard), expired: true, deposed: true, ungrown: true}
	if l.flaw == declaresSilentLost {
		t.gone = t.silent
	}
	if newest && l.formerDisksAreFree && l.flaw != asksNoWorker && (bits.OnesCount(voters|heard) < l.size() || t.needsWorker()) {
		return false
	}
	return t.suffices() || l.flaw == asksAMajority && t.unproven >= t.quorum()
}
