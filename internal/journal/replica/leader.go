package replica

import (
	"cmp"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

const (
	busyBeat  = 40 * time.Millisecond
	quietBeat = 200 * time.Millisecond
	// steerGap is also the time in which a replica must confirm a commit to be keeping up.
	steerGap = 35 * time.Millisecond
	// busyProposals within busyFor make a lane busy for that long. The seals of an idle cluster stay below it.
	busyProposals = 10
	busyFor       = time.Second

	snapshotTimeout = 2 * time.Second
)

// leadership is the state of one term as leader.
type leadership struct {
	since       time.Duration
	established bool // an entry of this term is applied
	resting     bool
	pulsing     bool // the lane was busy at the last heartbeat

	pending      []proposal
	pendingBytes int

	beatAt, busyUntil time.Duration
	steerAt           time.Duration
	countedFrom       time.Duration
	proposals         int    // since countedFrom
	beatCommit        uint64 // the commit index when it last steered
	changeIndex       uint64 // of its latest change of members
	mayLeave          bool   // it has no more of those to make
	toldHeld          uint64 // the last entry that followers may commit by themselves

	// attested is what the witnesses were last told.
	attested *journalpb.LaneRecord
	attestAt time.Duration

	opening              opening
	openedAt             uint64 // the index of the last absence that it opened
	pollAt, changesUntil time.Duration

	couriers couriers

	// formerVoters are those that the entry of members before the last one named.
	formerVoters []uint32

	successor  model.NodeID
	handoverBy time.Duration
	review     review
}

type proposal struct {
	index uint64
	bytes int
}

func (l *leadership) propose(index uint64, bytes int) {
	l.pending = append(l.pending, proposal{index, bytes})
	l.pendingBytes += bytes
	if !l.resting {
		l.proposals++
	}
}

func (l *leadership) applied(index uint64) {
	for len(l.pending) > 0 && l.pending[0].index <= index {
		l.pendingBytes -= l.pending[0].bytes
		l.pending = l.pending[1:]
	}
}

// Peer is a leader's view of one replica.
type Peer struct {
	Node  model.NodeID
	Voter bool
	// Lag is how many committed entries it has not confirmed.
	Lag uint64
	// Healthy means that it answers, is current, has room on its disk and is taking entries.
	Healthy bool
}

// Peers returns a view of each of the Members, this one too, in order. It returns none unless this one is the leader.
func (g *Group) Peers() (peers []Peer) {
	if g.role != raft.StateLeader {
		return nil
	}
	g.node.WithProgress(func(id uint64, kind raft.ProgressType, pr tracker.Progress) {
		view := Peer{Node: model.NodeID(id), Voter: kind == raft.ProgressTypePeer, Lag: g.commit - min(pr.Match, g.commit)}
		if view.Node == g.self {
			view.Healthy = g.config.Log.Writable()
		} else {
			p := g.peer(view.Node)
			view.Healthy = g.following(p) && !p.leaderless && p.proven && !p.full && pr.State == tracker.StateReplicate
		}
		peers = append(peers, view)
	})
	for _, node := range g.leavers() {
		peers = append(peers, Peer{Node: node})
	}
	slices.SortFunc(peers, func(a, b Peer) int { return cmp.Compare(a.Node, b.Node) })
	return peers
}

// following reports whether a peer has answered lately. A new leader gives it the benefit of the doubt.
func (g *Group) following(p *peer) bool {
	return g.now-max(p.followedAt, g.lead.since) < quietBeat+2*g.grace()
}

func (g *Group) checkLeadership() {
	lead := &g.lead
	if lead.successor != 0 && g.reached(lead.handoverBy) {
		g.abandonHandover()
		return
	}
	if lead.successor == 0 {
		g.reviewLead()
	}
	if !g.reached(lead.beatAt) {
		return
	}
	if g.now >= g.vote.stalledUntil && !g.quorum(g.members, g.following) {
		g.stepDown("a majority is out of reach")
		return
	}
	if lead.proposals >= busyProposals {
		lead.busyUntil = g.now + busyFor
	}
	if lead.proposals >= busyProposals || g.now >= lead.countedFrom+busyFor {
		lead.proposals, lead.countedFrom = 0, g.now
	}
	interval := quietBeat
	if lead.pulsing = g.now < lead.busyUntil; lead.pulsing {
		interval = busyBeat
	}
	// A node's lanes beat at the same moments, and so share their wake-ups and packets.
	lead.beatAt = g.now.Truncate(interval) + interval
	g.wakeBy(lead.beatAt)
	g.command(raftpb.MsgBeat)
	if g.now < lead.steerAt {
		return
	}
	lead.steerAt = g.now + steerGap
	g.retrySnapshots()
	g.trimReadAheads()
	if g.Leading() {
		g.planCouriers()
		g.rateFollowers()
		lead.mayLeave = g.changeMembers(g.keepingUp())
		g.watchAbsences()
	}
	lead.beatCommit = g.commit
}

func (g *Group) retrySnapshots() {
	var lost []uint64
	g.node.WithProgress(func(id uint64, _ raft.ProgressType, pr tracker.Progress) {
		if pr.State == tracker.StateSnapshot && g.now-g.peer(model.NodeID(id)).snapshotAt > snapshotTimeout {
			lost = append(lost, id)
		}
	})
	for _, id := range lost {
		g.node.ReportSnapshot(id, raft.SnapshotFailure)
	}
}

func (g *Group) stepDown(reason string) {
	g.logger.Info("stepping down", "reason", reason, "term", g.term)
	// The first check forgets who was active, so the second finds nobody.
	g.command(raftpb.MsgCheckQuorum)
	g.command(raftpb.MsgCheckQuorum)
}

// SetResting says that no route waits for this leader's proposals, which then do not make the lane busy.
func (g *Group) SetResting(resting bool) { g.lead.resting = resting }

// Resign ends this leader's term at once, even if it is the only voter.
func (g *Group) Resign() { g.raiseTerm(g.term + 1) }
