package replica

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/journal/wal"
)

// Raft is safe only if a replica remembers its votes and the entries that it acknowledged. A replica
// cannot tell that its disk has been rolled back, so at every start it assumes that it has forgotten
// some, and goes through three stages:
//
//  1. It ignores Raft, and probes its peers. Every majority that it was part of has another member
//     who remembers, as long as only a minority of disks are stale. Once the reports must include
//     one from each majority, their highest term and best log are a floor for all that it promised.
//  2. Fenced: it follows leaders from that term on. It votes only in later terms, and only for
//     a log at the floor or above, just as it would if its own log were there.
//  3. Proven: its own disk has reached the floor. It may campaign.
//
// That is safe while only a minority of disks are stale. Beyond that, a lane at least refuses to go on when it
// can see that a majority are: they are damaged or wiped. To tell a wiped disk from one that is merely behind by
// every entry, a lane begins only once each voter has marked its disk, which it does only while there is no entry.

const (
	probeInterval = 100 * time.Millisecond
	// slowProbeInterval takes over when recovery has dragged on for patientAfter.
	slowProbeInterval = 500 * time.Millisecond
	patientAfter      = 2 * voteLifetime

	// foundersWithin is how long an elder waits for the other founders.
	foundersWithin = 300 * time.Millisecond

	recoveryAdvice = "or accept that saved inputs may be lost, and restart every journal node with --accept-loss"
)

type guard struct {
	started, probeAt time.Duration
	probedAt         time.Duration
	censusSince      time.Duration      // when its census last began again
	members          *journalpb.Members // whom that census is of
	fenced, proven   bool
	floor            floor
	deposition       deposition
	warned           bool
	founded          bool   // the mark is durable
	copiedTo         uint64 // the index through which its log is known to match a sick peer's
}

// floor bounds what a replica can have promised before it started.
type floor struct {
	term   uint64
	log    position
	commit uint64
}

func (f floor) raisedTo(other floor) floor {
	if f.log.before(other.log) {
		f.log = other.log
	}
	return floor{term: max(f.term, other.term), log: f.log, commit: max(f.commit, other.commit)}
}

func (gd *guard) admits(m *meshpb.RaftMessage) bool {
	kind := raftpb.MessageType(m.GetType())
	if kind != raftpb.MsgVote && kind != raftpb.MsgPreVote || !gd.fenced {
		return gd.fenced
	}
	if kind == raftpb.MsgVote && m.GetTerm() <= gd.floor.term {
		return false
	}
	return gd.proven || !(position{m.GetLogTerm(), m.GetIndex()}).before(gd.floor.log)
}

func (g *Group) checkGuard() {
	gd := &g.guard
	if gd.proven {
		return
	}
	if members := g.newestMembers(); !proto.Equal(members, gd.members) {
		gd.members = members
		g.beginCensus()
	}
	// A census without those who have fallen silent may set a lower floor. It stands only if it has heard enough by itself.
	if g.floorIsOutOfReach() && slices.ContainsFunc(g.peers, func(p *peer) bool { return g.mayBeGone(p.node) && p.reportedSince(gd.censusSince) != nil }) {
		g.beginCensus()
	}
	if g.now >= gd.probeAt {
		g.probeForFloor()
	}
	g.wakeBy(gd.probeAt)

	if g.beginLineage(); g.config.Elder {
		g.beginAsElder()
	} else {
		g.heed(g.takeCensus(gd.censusSince))
	}
	if expiry := gd.started + voteLifetime; g.now >= expiry {
		c := g.takeCensus(max(expiry, gd.censusSince))
		g.heed(c)
		g.depose(c)
	}
	durable := g.durable(g.config.Log.Last(g.config.Lane))
	if gd.fenced && !durable.before(gd.floor.log) && g.config.Log.State(g.config.Lane).Term >= gd.floor.term && g.absence.saved == g.absence.known {
		g.prove()
	}
}

// floorIsOutOfReach reports whether only silent peers have the entries that this replica waits for.
func (g *Group) floorIsOutOfReach() bool {
	gd := &g.guard
	return gd.fenced && !gd.proven && g.leader == 0 && g.last.before(gd.floor.log) && !slices.ContainsFunc(g.peers, func(p *peer) bool {
		report := p.report.GetReport()
		return !g.mayBeGone(p.node) && !(position{report.GetLastTerm(), report.GetLastIndex()}).before(gd.floor.log)
	})
}

// heed takes a floor from a census, if that has heard enough.
func (g *Group) heed(c census) {
	if _, lacking := c.lacking(); lacking || g.sawOnlyLeavers(c) || g.doubt(c) != "" {
		return
	}
	if c.floor.log.index > 0 || c.silent > 0 || g.found(c) {
		g.fence(c.floor)
	}
}

// found marks this disk, after a census that showed no entry anywhere. It reports whether every voter's mark is durable.
func (g *Group) found(c census) bool {
	if !g.writes.state.Founded {
		g.writes.state.Founded = true
		g.write(new(wal.Write), nil)
	}
	if !g.guard.founded && len(g.writes.queue) == 0 {
		g.guard.founded = true
		g.probeForFloor() // which also tells the peers
	}
	return g.guard.founded && len(g.unmarked(c)) == 0
}

// beginAsElder needs no census. A majority of elders can begin a lane although its other founders are down.
func (g *Group) beginAsElder() {
	c := g.takeCensus(0)
	if g.guard.fenced || !g.found(c) && (!g.guard.founded || !g.reached(g.guard.started+foundersWithin)) {
		return
	}
	if late := g.unmarked(c); len(late) > 0 {
		g.writes.state.Latecomers = &journalpb.Members{Voters: convert(late, func(node model.NodeID) uint32 { return uint32(node) })}
	}
	g.fence(floor{})
}

// unmarked returns the voters that have yet to mark their disks.
func (g *Group) unmarked(c census) []model.NodeID {
	return slices.DeleteFunc(convert(c.members.GetVoters(), nodeID), func(node model.NodeID) bool {
		if node == g.self {
			return g.guard.founded
		}
		return g.peer(node).founded
	})
}

// sawOnlyLeavers reports whether a census found no entry of a lane that is known to have some.
func (g *Group) sawOnlyLeavers(c census) bool { return g.config.Begun && c.floor.log.index == 0 }

func (g *Group) probeForFloor() {
	gd := &g.guard
	// Whoever has been in touch may know of newer members than this disk does.
	for _, node := range slices.Concat(convert(g.newestMembers().GetVoters(), nodeID), g.wanted) {
		if node != g.self {
			g.peer(node)
		}
	}
	for _, p := range g.peers {
		if g.probe(p); isVoter(gd.members, p.node) || p.via != 0 {
			g.probeAround(p)
		}
	}
	g.callRoll()
	g.askToCopy()
	gd.probedAt, gd.probeAt = g.now, g.now+probeInterval
	if g.now-gd.started > patientAfter {
		gd.probeAt = g.now + slowProbeInterval
		if !gd.warned {
			gd.warned = true
			g.logger.Warn("this replica is not yet current", "reason", g.Waiting())
		}
	}
}

// fence adopts a floor. Each is sound by itself, so a lower one replaces a higher: the best
// log of an earlier census may have ended in entries that nobody has any more.
func (g *Group) fence(f floor) {
	gd := &g.guard
	if f.log.before(g.recovered()) {
		return
	}
	if !gd.fenced {
		g.raiseTerm(f.term)
		gd.floor, gd.fenced = f, true
	} else if f.log.before(gd.floor.log) {
		gd.floor.log, gd.floor.commit = f.log, min(gd.floor.commit, f.commit)
	}
}

func (g *Group) raiseTerm(term uint64) {
	if term > g.term {
		g.step(&raftpb.Message{Type: raftpb.MsgForgetLeader.Enum(), Term: new(term)})
		g.wakeBy(g.now)
	}
}

func (g *Group) recovered() position {
	return position{g.config.Recovered.Term, g.config.Recovered.Index}
}

// beginLineage needs no census. A recovery has stopped every replica and voided their promises.
func (g *Group) beginLineage() {
	if from := g.recovered(); from.index > 0 && !g.guard.fenced {
		g.moveAbsence(journalpb.Absence_STAGE_OVER)
		g.fence(floor{term: from.term, log: from, commit: max(from.index, g.committed.index)})
	}
}

func (g *Group) prove() {
	g.guard.proven = true
	if g.writes.state.Damaged {
		g.writes.state.Damaged = false
		g.write(new(wal.Write), nil)
	}
	if g.leader == 0 {
		g.vote.at = g.now + 2*g.stagger()
	}
}

// Waiting says why the replica is not Current, and what would help. It is empty if it is.
func (g *Group) Waiting() string {
	if g.Current() {
		return ""
	}
	if g.guard.fenced && !g.floorIsOutOfReach() {
		return fmt.Sprintf("catching up with its peers: at entry %d of %d", g.applied, g.guard.floor.log.index)
	}
	c := g.takeCensus(g.guard.censusSince)
	spares := c.spares()
	if doubt := g.doubt(c); doubt != "" && (c.silent == c.gone || c.excused || spares) {
		return doubt
	}
	short, outsiders := g.shortfall(c), g.outsiders(c)
	c, _ = c.lacking()
	if len(c.unheard) == 0 && g.sawOnlyLeavers(c) {
		c.lost = len(c.members.GetVoters())
	}
	if c.lost >= majority(c.members) || len(c.unheard) == 0 && !c.coversEveryMajority() {
		return fmt.Sprintf("%d of %d replicas have empty or damaged logs; restore their disks, %s", c.lost, len(c.members.GetVoters()), recoveryAdvice)
	}
	if len(c.unheard) > 0 {
		// Would an operator's word be enough?
		advice := "start what is down, " + recoveryAdvice
		if spares {
			advice = "it goes on without that in a few seconds"
		} else if c.gone = len(c.unheard); c.coversEveryMajority() {
			if short != "" {
				return short
			}
			advice = g.startOrDeclare(slices.Compact(slices.Sorted(slices.Values(slices.Concat(c.unheard, outsiders)))))
		}
		return fmt.Sprintf("waiting to hear from %s, to rule out a stale disk; %s", names(c.unheard), advice)
	}
	if unmarked := g.unmarked(c); c.floor.log.index == 0 && len(unmarked) > 0 {
		return fmt.Sprintf("the lane begins once every replica has written to its disk; check that %s can", names(unmarked))
	}
	return "starting"
}

func names(nodes []model.NodeID) string {
	return strings.Join(convert(nodes, model.NodeID.String), ", ")
}
