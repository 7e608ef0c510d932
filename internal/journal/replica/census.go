package replica

import (
	"slices"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
)

// A census must find every promise of this replica's earlier runs that a majority has counted, or may yet count. Two rules see to that:
//
//   - It is of one moment. It begins again at any news of whom it must hear: a restart, a loss, other members, or a step of an absence.
//     So whoever counts a promise either answers from the same run, or had finished counting before any of the others answered.
//   - It covers every set of voters by which a replica may still count, which around a change of voters is two.
//
// model_test.go checks both.

// census sums up the voters' reports, this replica's own among them.
type census struct {
	tally
	members *journalpb.Members
	floor   floor
	unheard []model.NodeID
	// lastVoters are those at the end of the best log.
	lastVoters []uint32
	// adjacent are the censuses of the voters before a fresh change, and after one that may be committed.
	adjacent []census
	// followed says that some replica that was heard has a leader.
	followed bool
	// stuck counts the proven replicas whose disks take no writes.
	stuck int
}

// tally counts one set of voters.
type tally struct {
	voters   int
	silent   int
	gone     int  // silent, and declared lost
	unproven int  // heard, and possibly stale
	lost     int  // heard, and known to be stale
	unsaved  int  // heard, and holding a deposition's term only in memory
	led      bool // the leader of the highest term was heard
	deposed  bool // all who were heard had left every term of an earlier run when they were asked
	excused  bool // a settled absence covers all who are silent
	expired  bool // every vote of an earlier run had expired when they were asked
	ungrown  bool // no other node can have become a voter
}

func (t tally) quorum() int { return t.voters/2 + 1 }

// mayBeStale is the largest minority of one voter more, unless the lane is known to have no more. Two voters lie on the way from three, and so always allow for one.
func (t tally) mayBeStale() int {
	if t.ungrown && t.voters > 2 {
		return (t.voters - 1) / 2
	}
	return t.voters / 2
}

// coversEveryMajority reports whether no majority can consist only of silent and stale voters.
func (t tally) coversEveryMajority() bool {
	return t.silent+max(t.lost, min(t.unproven, t.mayBeStale()-t.gone)) < t.quorum()
}

// suffices reports whether the voters that were heard know every promise that counts among this set.
//
// A silent voter may still be collecting a majority that counts a promise of an earlier run. A vote expires, so reports
// made after that tell of any election that it won. An acknowledgement does not, so the newest leader must itself report, or be deposed.
func (t tally) suffices() bool {
	noLeaderUnheard := t.led || t.gone == t.silent || t.deposed && t.voters-t.silent-t.unsaved >= t.quorum()
	return t.silent > 0 && t.excused || t.coversEveryMajority() && (t.silent == 0 || t.expired && noLeaderUnheard)
}

// lacking returns the census of a set of voters that has not been heard well enough, if there is one.
func (c census) lacking() (census, bool) {
	for _, each := range slices.Concat([]census{c}, c.adjacent) {
		if !each.suffices() {
			return each, true
		}
	}
	return c, false
}

// beginCensus sets aside all answers so far.
func (g *Group) beginCensus() { g.guard.censusSince, g.guard.probeAt = g.env.Uptime(), 0 }

// newestMembers returns the latest membership that any replica or witness has reported, as this one's own may be stale.
func (g *Group) newestMembers() *journalpb.Members {
	members, at := g.membersAt(g.committed.index), g.committed
	for _, p := range g.peers {
		if p.report.GetCommittedIndex() > at.index {
			members, at = p.report.GetReport().GetMembers(), position{p.report.GetCommittedTerm(), p.report.GetCommittedIndex()}
		}
	}
	if at.before(g.witnessed()) {
		return g.roll.record.Members
	}
	return members
}

// takeCensus sums up the answers to probes that were sent at that time or later.
func (g *Group) takeCensus(since time.Duration) census {
	c := g.censusOf(g.newestMembers(), since)
	c.ungrown = g.hasNoNewcomer(c, since)
	for _, voters := range [][]uint32{c.members.GetFormerVoters(), c.lastVoters} {
		if len(voters) > 0 && !slices.Equal(voters, c.members.GetVoters()) {
			other := g.censusOf(&journalpb.Members{Voters: voters}, since)
			c.ungrown, c.deposed, other.deposed = false, false, false // The term to leave was chosen by one set's reports.
			c.floor, c.adjacent = c.floor.raisedTo(other.floor), append(c.adjacent, other)
		}
	}
	return c
}

// censusOf counts the newest members, or an adjacent set.
func (g *Group) censusOf(members *journalpb.Members, since time.Duration) census {
	c := census{members: members, tally: tally{voters: len(members.GetVoters()), expired: since >= g.guard.started+voteLifetime}}
	var reports []*meshpb.ReplicaMessage
	var heard, latecomers []uint32
	deposition := g.guard.deposition
	c.deposed = deposition.reachedBy(deposition.savedTerm)
	for _, voter := range members.GetVoters() {
		if node := model.NodeID(voter); node == g.self {
			reports, heard = append(reports, g.report(0)), append(heard, voter)
		} else if m := g.peer(node).reportedSince(since); m != nil {
			reports, heard = append(reports, m), append(heard, voter)
			if terms := g.peer(node).terms; !deposition.reachedBy(terms.saved) {
				c.deposed, c.unsaved = c.deposed && deposition.reachedBy(terms.leftFor), c.unsaved+1
			}
			if m.GetProven() && m.GetDiskStuck() {
				c.stuck++
			}
		} else if c.unheard = append(c.unheard, node); g.peer(node).lost {
			c.gone++
		}
	}
	for _, m := range reports {
		latecomers = append(latecomers, m.GetReport().GetLatecomers()...)
		last := position{m.GetReport().GetLastTerm(), m.GetReport().GetLastIndex()}
		if c.floor.log.before(last) {
			c.lastVoters = m.GetReport().GetLastVoters()
		}
		c.floor = c.floor.raisedTo(floor{term: m.GetTerm(), log: last, commit: m.GetCommittedIndex()})
	}
	for i, m := range reports {
		c.led = c.led || m.GetReport().GetLeader() && m.GetTerm() == c.floor.term
		c.followed = c.followed || m.GetReport().GetHasLeader()
		if !m.GetProven() {
			c.unproven++
			wiped := m.GetReport().GetLastIndex() == 0 && !m.GetFounded() && c.floor.commit > 0 && !slices.Contains(latecomers, heard[i])
			if wiped || m.GetReport().GetDamaged() {
				c.lost++
			}
		}
	}
	c.silent, c.excused = len(c.unheard), g.excuses(c)
	return c
}
