package replica

import (
	"slices"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/journal/wal"
	"github.com/reprise-grid/reprise/internal/journal/witness"
)

// A replica that starts must hear from a silent voter, because that one may share a promise with it. An absence
// rules this out beforehand. It goes through four stages, and travels in probes and reports:
//
//  1. Open: the leader names the silent voters, and witnesses outside the lane. Whoever learns of it shuns those voters.
//  2. Settled: all other voters and the witnesses have saved it, and a later entry is committed. Every promise now lies
//     with a majority of the others, so a census needs only them, and the word of all witnesses but one that it has not begun to end.
//     A voter whose disk is stuck need only know of it, if those who have saved it are a majority: its next run finds it there.
//  3. Ending: an absent voter has been heard. It is still shunned.
//  4. Over: all other voters, or two witnesses, have saved that it is ending. So a census would find out, even
//     past a stale disk; and an absent voter that returns can stand in for one that has failed meanwhile.
//
// The voters do not change during an absence, and a later one begins only when it is over.
// A witness that has restarted may have any old disk, so its word no longer counts, and the leader opens another absence.

const (
	// absentAfter this long a silence, a voter is absent.
	absentAfter = time.Second
	// endingWitnesses can end an absence.
	endingWitnesses = 2
	// endingInterval paces the messages that end an absence, for which a lane's majority may be waiting.
	endingInterval = 20 * time.Millisecond
	// witnessLostAfter this long a silence, a witness is replaced.
	witnessLostAfter = 3 * time.Second
)

type absence struct {
	// known is the newest that this replica has heard of, and saved the newest on its disk.
	known, saved   *journalpb.Absence
	movedAt, askAt time.Duration
	// allSavedAt is when every other voter had said that it has saved the end, or 0.
	allSavedAt time.Duration
}

// opening is a leader's work on an absence.
type opening struct {
	of      *journalpb.Absence
	since   time.Duration
	through uint64 // the last entry that an absent voter may have been sent; 0 until all shun it
}

func inForce(a *journalpb.Absence) bool { return a != nil && a.Stage != journalpb.Absence_STAGE_OVER }

func (g *Group) shunsAbsent(node model.NodeID) bool {
	return inForce(g.absence.known) && slices.Contains(g.absence.known.Absent, uint32(node))
}

func (g *Group) learnAbsence(a *journalpb.Absence) {
	if a = witness.LaterAbsence(g.absence.known, a); a == g.absence.known {
		return
	}
	g.absence.known, g.writes.state.Absence = a, a
	g.absence.movedAt, g.absence.askAt, g.absence.allSavedAt = g.now, 0, 0
	g.beginCensus()
	g.write(new(wal.Write), nil)
	if a.Stage == journalpb.Absence_STAGE_SETTLED && !g.shunsAbsent(g.self) {
		g.logger.Warn("the other replicas can now restart without these", "absent", names(convert(a.Absent, nodeID)))
	}
}

func (g *Group) moveAbsence(stage journalpb.Absence_Stage) {
	if a := g.absence.known; a != nil && a.Stage < stage {
		g.learnAbsence(atStage(a, stage))
	}
}

func atStage(a *journalpb.Absence, stage journalpb.Absence_Stage) *journalpb.Absence {
	return &journalpb.Absence{Term: a.Term, Index: a.Index, Stage: stage, Voters: a.Voters, Absent: a.Absent, Witnesses: a.Witnesses}
}

func (g *Group) endAbsence() { g.moveAbsence(journalpb.Absence_STAGE_ENDING) }

// hasReached reports whether told is that absence at that stage or further, or a later absence.
func hasReached(told, a *journalpb.Absence, stage journalpb.Absence_Stage) bool {
	return told != nil && witness.LaterAbsence(told, atStage(a, stage)) == told
}

// yetToSave returns the voters that are not absent, and have not saved the absence at that stage by an answer since that time.
func (g *Group) yetToSave(stage journalpb.Absence_Stage, since time.Duration) []model.NodeID {
	a := g.absence.known
	return slices.DeleteFunc(convert(a.Voters, nodeID), func(node model.NodeID) bool {
		switch {
		case slices.Contains(a.Absent, uint32(node)):
			return true
		case node == g.self:
			return hasReached(g.absence.saved, a, stage)
		case g.peer(node).lost && stage == journalpb.Absence_STAGE_ENDING:
			return true
		default:
			return hasReached(g.peer(node).reportedSince(since).GetReport().GetSavedAbsence(), a, stage)
		}
	})
}

func (g *Group) allSaved(stage journalpb.Absence_Stage, since time.Duration) bool {
	return len(g.yetToSave(stage, since)) == 0
}

// allShun reports whether a majority has saved the open absence, and any other voter that is not absent knows of it, but cannot save it.
func (g *Group) allShun(since time.Duration) bool {
	a := g.absence.known
	late := g.yetToSave(a.Stage, since)
	return len(a.Voters)-len(a.Absent)-len(late) > len(a.Voters)/2 && !slices.ContainsFunc(late, func(node model.NodeID) bool {
		return node == g.self || !g.peer(node).stuck || !hasReached(g.peer(node).reportedSince(since).GetReport().GetAbsence(), a, a.Stage)
	})
}

// allHeldTheEnd reports whether the other voters all had the absence's end on their disks at one moment. Each says so
// twice, with no restart between. Otherwise each in turn could forget it, and hear only of others that do not have it yet.
func (g *Group) allHeldTheEnd() bool {
	const ending = journalpb.Absence_STAGE_ENDING
	if g.absence.allSavedAt > g.guard.censusSince {
		return g.allSaved(ending, g.absence.allSavedAt)
	}
	if g.allSaved(ending, g.guard.censusSince) {
		g.absence.allSavedAt, g.absence.askAt = g.now, 0
	}
	return false
}

func (g *Group) witnessesThatSaved(stage journalpb.Absence_Stage) (count int) {
	for _, node := range g.absence.known.Witnesses {
		if hasReached(g.testimony(model.NodeID(node), 0).GetRecord().GetAbsence(), g.absence.known, stage) {
			count++
		}
	}
	return count
}

// witnessesThatRanOn counts those that have answered since that time, and have been running since the absence opened.
func (g *Group) witnessesThatRanOn(since time.Duration) (count int) {
	a := g.absence.known
	for _, node := range convert(a.Witnesses, nodeID) {
		if m := g.testimony(node, since); hasReached(m.GetRecord().GetAbsence(), a, journalpb.Absence_STAGE_OPEN) && !m.Recalled {
			count++
		}
	}
	return count
}

// wouldShowAnEnd reports whether so many of an absence's witnesses include one of any that can have ended it.
func wouldShowAnEnd(heard, witnesses int) bool { return witnesses-heard < endingWitnesses }

// excuses reports whether a census needs none of the voters that it has not heard.
func (g *Group) excuses(c census) bool {
	a := g.absence.known // which any word of an end has moved on
	return a.GetStage() == journalpb.Absence_STAGE_SETTLED && slices.Equal(a.Voters, c.members.GetVoters()) && c.lost < majority(c.members) &&
		wouldShowAnEnd(g.witnessesThatRanOn(g.guard.censusSince), len(a.Witnesses)) &&
		!slices.ContainsFunc(c.unheard, func(node model.NodeID) bool { return !slices.Contains(a.Absent, uint32(node)) })
}

// checkAbsence takes the next step of an absence, if this replica has one to take.
func (g *Group) checkAbsence() {
	switch a := g.absence.known; {
	case a.GetStage() == journalpb.Absence_STAGE_ENDING:
		if g.allHeldTheEnd() || g.witnessesThatSaved(a.Stage) >= endingWitnesses {
			g.moveAbsence(journalpb.Absence_STAGE_OVER)
		} else {
			g.spreadAbsence(endingInterval)
		}
	case a.GetStage() == journalpb.Absence_STAGE_OPEN && g.lead.established:
		g.settleAbsence()
	}
}

// spreadAbsence tells all whom an absence concerns, and has them answer. It slows down while nothing comes of it.
func (g *Group) spreadAbsence(interval time.Duration) {
	if !g.reached(g.absence.askAt) {
		return
	}
	a := g.absence.known
	g.absence.askAt = g.now + min(max(interval, (g.now-g.absence.movedAt)/4), slowProbeInterval)
	g.wakeBy(g.absence.askAt)
	for _, node := range convert(a.Voters, nodeID) {
		if node != g.self && !g.shunsAbsent(node) {
			g.probe(g.peer(node))
		}
	}
	for _, node := range a.Witnesses {
		g.toWitness(model.NodeID(node), &meshpb.Attest{Run: g.run, Record: &journalpb.LaneRecord{Absence: a}})
	}
}

func (g *Group) settleAbsence() {
	a, o := g.absence.known, &g.lead.opening
	if o.of != a {
		*o, g.absence.askAt = opening{of: a, since: g.now}, 0
	}
	switch {
	case o.through != 0:
		if g.commit > o.through {
			g.moveAbsence(journalpb.Absence_STAGE_SETTLED)
			g.spreadAbsence(probeInterval)
		}
	case g.allShun(o.since) && g.witnessesThatSaved(a.Stage) == len(a.Witnesses):
		o.through = g.last.index
	default:
		g.spreadAbsence(endingInterval)
	}
}

// watchAbsences is a leader's duty at each heartbeat. It opens an absence, or ends one that no longer fits.
func (g *Group) watchAbsences() {
	var silent []uint32
	for _, voter := range g.members.GetVoters() {
		if node := model.NodeID(voter); node != g.self && g.now-g.peer(node).heardAt >= absentAfter/2 {
			silent = append(silent, voter)
		}
	}
	if len(silent) == 0 || g.now < g.lead.since+quietBeat {
		return
	}
	if g.now >= g.lead.pollAt {
		g.lead.pollAt = g.now + absentAfter/2
		for _, node := range g.roll.witnesses {
			g.toWitness(node, &meshpb.Attest{Run: g.run})
		}
	}
	silent = slices.DeleteFunc(silent, func(voter uint32) bool { return g.now-g.peer(model.NodeID(voter)).heardAt < absentAfter })
	a, witnesses := g.absence.known, g.chooseWitnesses(silent)
	switch {
	case len(silent) == 0 || len(witnesses) == 0 && !inForce(a) || len(g.members.GetVoters())-len(silent) < majority(g.members):
	case !inForce(a):
		if !swapping(g.members) && g.lead.changeIndex <= g.applied && g.now >= g.lead.changesUntil && g.committed.index > g.lead.openedAt {
			g.lead.openedAt = g.committed.index
			g.learnAbsence(&journalpb.Absence{
				Term: g.term, Index: g.committed.index, Stage: journalpb.Absence_STAGE_OPEN,
				Voters: g.members.GetVoters(), Absent: silent, Witnesses: witnesses,
			})
		}
	case !slices.Equal(silent, a.Absent) || g.now-max(g.absence.movedAt, g.lead.since) > witnessLostAfter && g.needsOtherWitnesses():
		g.endAbsence()
	case a.Stage == journalpb.Absence_STAGE_SETTLED && !g.allSaved(a.Stage, 0):
		for _, node := range convert(a.Voters, nodeID) {
			if node != g.self {
				g.probe(g.peer(node))
			}
		}
	}
}

func (g *Group) needsOtherWitnesses() bool {
	a := g.absence.known
	return g.witnessesThatRanOn(0) < len(a.Witnesses) || !g.canAlwaysEnd(a.Witnesses, a.Absent) ||
		slices.ContainsFunc(a.Witnesses, func(node uint32) bool { return g.now-g.roll.answeredAt[model.NodeID(node)] > witnessLostAfter })
}

// mayChangeVoters ends any absence, and holds off the next while the leader wants to.
func (g *Group) mayChangeVoters() bool {
	g.lead.changesUntil = g.now + absentAfter
	g.endAbsence()
	return !inForce(g.absence.known)
}
