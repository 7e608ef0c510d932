package placement

import (
	"slices"

	"github.com/reprise-grid/reprise/internal/core/model"
)

// Each worker that runs any of a lane's shards costs packets and wake-ups at every beat. So a lane keeps its copies on as few
// workers as carry them with ease, which is three at first. Only where none is at ease does it even out their loads.

// ease is the part of its cores and of its memory that a worker may use: one in so many.
type ease struct{ cores, memory int }

// A worker takes copies while it is atEase. It takes them from another that is at ease too only while it is atLeisure, so that they stay.
var atEase, atLeisure = ease{cores: 2, memory: 4}, ease{cores: 3, memory: 6}

// bears reports whether a worker would still be at ease with that much more.
func (m *member) bears(e ease, millicores int, bytes int64) bool {
	return m.busy+millicores < m.millicores/e.cores && (m.room == 0 || m.used+bytes <= m.room/int64(e.memory))
}

// Cores notes the millicores that a worker which has said Hello has for the lane.
func (l *Lane) Cores(node model.NodeID, millicores int) { l.member(node).millicores = millicores }

// unwanted reports whether a worker gets a copy of a shard only if nobody else can run it.
func (l *Lane) unwanted(shard int, m *member) bool {
	return m.leaving || m.node == l.outvoted[shard].node || l.Standing(m.node) != Sound
}

// choose returns the best worker for another copy of a shard, or nil. Every new copy goes where it says.
func (l *Lane) choose(shard int, s *Shard) *member {
	const lastResort = 1 << 30
	var best *member
	bestCost := 0
	for _, m := range l.members {
		cost := m.load + m.crowdingCost(l.bytes[shard])
		if m.bears(atEase, s.Millicores, l.bytes[shard]) {
			cost = -1 - m.copies
		}
		if l.unwanted(shard, m) {
			cost += lastResort
		}
		if l.excluded(shard, m) {
			cost += lastResort
		}
		if !slices.Contains(l.Workers[shard], m.node) && (best == nil || cost < bestCost) {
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
		from, to := l.bestMove(shard, s)
		if from == nil {
			continue
		}
		// The cores that a new copy catches up on are spare if its worker is at ease, so relief need not wait its turn.
		cheap := l.cheap(shard, s) || !from.bears(atEase, 0, 0) && to.bears(atEase, s.Millicores, l.bytes[shard])
		wanted = wanted || !cheap
		if cheap || !moving && (from.leaving || l.uneven >= patience) {
			l.add(shard, to, s)
			l.retiring[shard] = from.node
			from.carry(-1, s, l.bytes[shard])
			moving = moving || !cheap
		}
	}
	if l.uneven++; !wanted {
		l.uneven = 0
	}
}

// bestMove returns the workers between which one copy of a shard is worth moving, or nil.
func (l *Lane) bestMove(shard int, s *Shard) (from, to *member) {
	to = l.choose(shard, s)
	if to == nil || l.excluded(shard, to) || len(l.Workers[shard]) != l.wanted[shard] {
		return nil, nil
	}
	for _, node := range l.Workers[shard] {
		m := l.member(node)
		if m.leaving {
			return m, to
		}
		if !l.unwanted(shard, to) && worthMoving(s, l.bytes[shard], m, to) && (from == nil || m.busy > from.busy) {
			from = m
		}
	}
	return from, to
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
