package placement

import (
	"cmp"
	"slices"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/journal/zones"
)

// Each worker that runs any of a lane's shards costs packets and wake-ups at every beat. So a lane keeps its copies on as few
// workers as carry them with ease, which is three at first. Only where none is at ease does it even out their loads.
// Keeping a shard's copies in different zones comes before both, and after a worker's health and memory. Different machines come next.

// ease is the part of its cores and of its memory that a worker may use: one in so many.
type ease struct{ cores, memory int }

// A worker takes copies while it is atEase. It takes them from another that is at ease too only while it is atLeisure, so that they stay.
var atEase, atLeisure = ease{cores: 2, memory: 4}, ease{cores: 3, memory: 6}

// bears reports whether a worker would still be at ease with that much more.
func (m *member) bears(e ease, millicores int, bytes int64) bool {
	return m.busy+millicores < m.millicores/e.cores && (m.room == 0 || m.used+bytes <= m.room/int64(e.memory))
}

// takes reports whether a worker has room for a new copy, and could run all that must catch up at twice their lane's pace.
func (m *member) takes(e ease, s *Shard, bytes int64) bool {
	const feedMillicores = 500 // for the packets and entries of a lane, which no copy's load includes
	return m.bears(e, s.Millicores, bytes) && (m.catchingUp == 0 || m.busy+m.catchingUp+2*s.Millicores+feedMillicores < m.millicores)
}

// easeFor returns the ease that a worker must keep if it takes a copy from the leavers.
// A late worker's needs leisure, or it would soon be shed to that worker again.
func (l *Lane) easeFor(leavers ...model.NodeID) ease {
	if slices.ContainsFunc(leavers, func(node model.NodeID) bool { return l.late(l.member(node)) }) {
		return atLeisure
	}
	return atEase
}

// Cores notes the millicores that a worker which has said Hello has for the lane.
func (l *Lane) Cores(node model.NodeID, millicores int) { l.member(node).millicores = millicores }

// Zone notes that of a worker which has said Hello.
func (l *Lane) Zone(node model.NodeID, zone string) { l.member(node).zone = zone }

// zonesBesides tallies the zones of a shard's other copies.
func (l *Lane) zonesBesides(shard int, leavers ...model.NodeID) zones.Tally {
	tally := zones.Tally{}
	for _, node := range l.Workers[shard] {
		if !slices.Contains(leavers, node) {
			tally[l.member(node).zone]++
		}
	}
	return tally
}

// unwanted reports whether a worker gets a copy of a shard only if nobody else can run it.
func (l *Lane) unwanted(shard int, m *member) bool {
	return m.leaving || m.node == l.outvoted[shard].node || l.standingOf(m) != Sound
}

// choose returns the best worker for another copy of a shard that some workers may leave, or nil. Every new copy goes where it says.
func (l *Lane) choose(shard int, s *Shard, leavers ...model.NodeID) *member {
	const fullMachine, sharedMachine, late, sharedZone, lastResort = 1 << 18, 1 << 19, 1 << 22, 1 << 24, 1 << 30
	if len(l.members) == len(l.Workers[shard]) {
		return nil
	}
	var best *member
	bestCost, staying, e := 0, l.zonesBesides(shard, leavers...), l.easeFor(leavers...)
	for _, m := range l.members {
		cost := m.load + m.crowdingCost(l.bytes[shard])
		if m.takes(e, s, l.bytes[shard]) {
			cost = -1 - m.copies
		}
		cost += sharedZone * staying.With(m.zone)
		if l.late(m) {
			cost += late
		}
		if cost += sharedMachine * l.roommates(shard, m, leavers...); l.lacksRoom(m, s) {
			cost += fullMachine
		}
		if l.unwanted(shard, m) {
			cost += lastResort
		}
		if l.excluded(shard, m) {
			cost += lastResort
		}
		if !slices.Contains(l.Workers[shard], m.node) && (best == nil || cost < bestCost || cost == bestCost && l.turn(m) < l.turn(best)) {
			best, bestCost = m, cost
		}
	}
	return best
}

func (l *Lane) startMoves(shards *[model.ShardsPerLane]Shard) {
	moving, wanted := false, false
	for shard := range shards {
		moving = moving || len(l.Workers[shard]) > l.wanted[shard] && !l.cheap(shard, &shards[shard])
	}
	for shard := range shards {
		s := &shards[shard]
		from, to, pressing := l.bestMove(shard, s)
		if from == nil {
			continue
		}
		// The cores that a new copy catches up on are spare if its worker is at ease, so relief need not wait its turn.
		cheap := l.cheap(shard, s) || (pressing || !from.bears(atEase, 0, 0)) && to.takes(atEase, s, l.bytes[shard])
		wanted = wanted || !cheap
		if cheap || !moving && (from.leaving || l.uneven >= patience) {
			l.add(shard, to, s)
			l.retiring[shard] = from.node
			from.shed(s, l.bytes[shard])
			moving = moving || !cheap
		}
	}
	if l.uneven++; !wanted {
		l.uneven = 0
	}
}

// bestMove returns the workers between which one copy of a shard is worth moving, or nil. pressing says that it is for the sake of the zones or the machines, or of a late worker.
func (l *Lane) bestMove(shard int, s *Shard) (from, to *member, pressing bool) {
	if len(l.Workers[shard]) != l.wanted[shard] {
		return nil, nil, false
	}
	for _, node := range l.Workers[shard] {
		m, next, bytes := l.member(node), l.choose(shard, s, node), l.bytes[shard]
		switch {
		case next == nil || l.excluded(shard, next):
			continue
		case m.leaving:
			return m, next, false
		case l.unwanted(shard, next):
			continue
		}
		staying := l.zonesBesides(shard, node)
		nearer := staying.With(next.zone) - staying.With(m.zone)
		if nearer >= 0 && !l.machineOf(next).fits(s) {
			continue
		}
		switch nearer = cmp.Or(nearer, l.roommates(shard, next, node)-l.roommates(shard, m)); {
		case nearer <= 0 && l.machineOf(m).overfull() && l.machineOf(next).roomy() && !s.idle() && next.takes(atEase, s, bytes):
			return m, next, true
		case nearer <= 0 && l.late(m) && !l.late(next) && next.takes(l.easeFor(node), s, bytes):
			return m, next, true
		case nearer >= 0 && l.late(next) && m.bears(atEase, 0, 0):
		case nearer < 0 && next.carriesAsWell(m, s, bytes):
			// The worker that stood in gives its copies back.
			if !pressing || m.copies <= from.copies {
				from, to, pressing = m, next, true
			}
		case pressing || nearer > 0 && !m.relievedOf(bytes):
		case worthMoving(s, bytes, m, next) && (from == nil || m.busy > from.busy):
			from, to = m, next
		}
	}
	return from, to, pressing
}

// carriesAsWell reports whether a worker has the memory for another's copy, and the cores, or at least as many as that one.
func (m *member) carriesAsWell(other *member, s *Shard, bytes int64) bool {
	return m.crowdingCost(bytes) == 0 && (m.busy+s.Millicores <= max(m.millicores, other.busy))
}

func worthMoving(s *Shard, bytes int64, from, to *member) bool {
	switch {
	case from.bears(atEase, 0, 0):
		return to.copies >= from.copies && to.bears(atLeisure, s.Millicores, bytes)
	case to.bears(atEase, s.Millicores, bytes):
		return !s.idle() || bytes > smallBytes
	case to.crowdingCost(bytes) > 0:
		return false
	case from.relievedOf(bytes):
		return true
	case s.idle() && from.copies <= to.copies+1:
		// An idle shard moves only to even out the counts. If its state is large, the move itself is load
		// that would set off the next, and a copy that never stays never finishes uploading a checkpoint.
		return false
	}
	return from.load-(to.load+s.weight()) > max(from.load/worthwhileShare, baseMillicores/2)
}
