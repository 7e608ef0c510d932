package replica

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/reprise-grid/reprise/internal/core/model"
)

// Someone outside the lane can count the voters' disks, and so learn of a commit as soon as the leader does. But a census
// does not ask that one. A voter might say that it holds an entry, come back with an older disk, and hear only from voters that
// get the entry later. So each word names the voters' runs, and only words that name the same are counted together. Whoever has
// answered the census has seen the new run, and never again believes in the old one, which can answer no probe.

// SavedLog is a voter's word that it has saved its term's log through Index. That entry is committed once Quorum voters have
// said so, of it or of a later one, with the same Term and Roll.
type SavedLog struct {
	Term, Index, Roll uint64
	Quorum            int
}

// SavedLog returns this replica's, or the zero value. It stops at a change of members, after which other voters count.
func (g *Group) SavedLog() SavedLog {
	saved := g.writes.saved
	if saved.term != g.term || g.AheadTerm() == 0 || !g.guard.proven || g.lostSuffix() || !isVoter(g.members, g.self) || g.shunsAbsent(g.self) {
		return SavedLog{}
	}
	return SavedLog{Term: g.term, Index: min(saved.index, g.applied+uint64(len(g.Ahead()))), Roll: g.hashRuns(), Quorum: majority(g.members)}
}

// hashRuns takes 0 for the run of a voter that is shunned, or has not shown the run that was last heard to be its latest.
func (g *Group) hashRuns() uint64 {
	packed := make([]byte, 0, 128)
	for _, voter := range g.members.GetVoters() {
		run, node := g.run, model.NodeID(voter)
		if node != g.self {
			p := g.peer(node)
			if run = p.reportedSince(p.runSince).GetFromRun(); run != p.run || g.shunsAbsent(node) {
				run = 0
			}
		}
		packed = binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint32(packed, voter), run)
	}
	return xxhash.Sum64(packed)
}

// Distance returns the round trip within which a leader reaches a majority, at best.
func (g *Group) Distance() time.Duration {
	trips := []time.Duration{0}
	for _, voter := range without(g.members, g.self).GetVoters() {
		trips = append(trips, g.peer(model.NodeID(voter)).roundTrips.best())
	}
	slices.Sort(trips)
	return trips[majority(g.members)-1]
}
