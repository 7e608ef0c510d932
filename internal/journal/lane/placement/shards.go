// Package placement decides where copies run: which lanes each worker serves,
// and within a lane, which shards. It affects no result, so a new leader simply
// adopts what it finds, and a duplicate copy does no harm.
package placement

import (
	"slices"

	"github.com/reprise-grid/reprise/internal/core/model"
)

const (
	// Copies of each shard run, so that the Quorum which must agree never waits for one slow or dead worker.
	Copies, Quorum = 3, 2
	// baseMillicores is what an idle shard counts as, so that idle ones spread out too.
	baseMillicores = 20
	// A move must narrow the gap between two workers by a share of the heavier's load.
	worthwhileShare = 8
	// A shard that is not idle moves only after the gap has lasted patience ticks, and
	// one at a time: a move replays part of the lane, which an overloaded cluster can ill afford.
	patience = 50
	// Only the uploader may hold the checkpoint that it is uploading, so a move waits this many ticks for that.
	uploadPatience = 200
)

// Shard is what placement needs to know of one shard.
type Shard struct {
	// Disputed says that two copies disagree, and no third has decided.
	Disputed bool
	// Millicores is what one copy uses.
	Millicores int
	// Lopsided says that one copy is far busier than another, which may be waiting for it.
	Lopsided bool
	// Uploading says that its latest checkpoint is not yet in the lane.
	Uploading bool
	// CaughtUp reports whether a worker's copy has reached the present.
	CaughtUp func(model.NodeID) bool
	// Stragglers are far behind its other copies, and wait for its next checkpoint.
	Stragglers []model.NodeID
}

// Lane places the shards of one lane.
type Lane struct {
	Number model.LaneID
	// Workers holds each shard's workers, its keeper first.
	Workers [model.ShardsPerLane][]model.NodeID
	// Spoiler is a worker that stores checkpoints only if no other can, or 0.
	Spoiler model.NodeID
	// retiring is the worker that a shard is moving away from, or 0.
	retiring [model.ShardsPerLane]model.NodeID
	// wanted is how many copies of each shard should run, as of the last Tick.
	wanted   [model.ShardsPerLane]int
	outvoted [model.ShardsPerLane]loser
	// waited counts the ticks for which a finished move has waited for an upload.
	waited [model.ShardsPerLane]int
	// bytes is the memory that one copy of a shard takes.
	bytes   [model.ShardsPerLane]int64
	cells   [model.ShardsPerLane]int
	members []*member
	// machines are those of the members. There have been up to mostMachines.
	machines     map[Machine]*machine
	mostMachines int
	// uneven counts the ticks for which some busy shard has been worth moving.
	uneven int

	// now counts the calls of Judge.
	now int
	// epoch is the lane's at the last.
	epoch     model.Epoch
	surgeEnds int
	laps      [model.ShardsPerLane][]*lap
	// failures counts a shard's new copies in a row that did not catch up.
	failures [model.ShardsPerLane]int
	shunned  map[model.NodeID]shunning
	trial    trial
	tried    [model.ShardsPerLane]shunning
}

// loser is the worker whose copy of a shard last diverged. If that keeps happening, it rests from the shard like a slow worker.
type loser struct {
	node model.NodeID
	shunning
}

type member struct {
	node    model.NodeID
	zone    string
	machine Machine
	sharing Sharing
	leaving bool
	silent  int
	// load is the weight of its copies, of which they really use busy. The worker has so many millicores for the lane.
	load, busy, millicores int
	copies                 int
	// catchingUp is the part of busy that is for copies which are behind.
	catchingUp int
	// delayed is what its last hello showed, and delayedFor counts the ticks of that.
	delayed    bool
	delayedFor int
	pace
	lateness
	memory
}

// Hello notes that a worker is alive. A new one keeps what it already runs. If that makes one copy
// too many, the latest to start goes once the others have caught up.
func (l *Lane) Hello(node model.NodeID, leaving bool, running []int) {
	m := l.member(node)
	if m == nil {
		m = &member{node: node}
		if l.members = append(l.members, m); len(running) == 0 {
			l.noteRestart(node)
		}
		for _, shard := range running {
			l.adopt(shard, node)
		}
	}
	m.leaving, m.silent = leaving, 0
}

// adopt puts slow workers last, since they may not have heard that an earlier leader has replaced them.
func (l *Lane) adopt(shard int, node model.NodeID) {
	workers := l.Workers[shard]
	if slices.Contains(workers, node) || node == l.outvoted[shard].node {
		return
	}
	sound := slices.DeleteFunc(slices.Clone(workers), l.slow)
	slow := slices.DeleteFunc(slices.Clone(workers), func(n model.NodeID) bool { return !l.slow(n) })
	if l.slow(node) {
		slow = append(slow, node)
	} else if len(sound) <= Copies {
		sound = slices.Insert(sound, min(1, len(sound)), node)
	}
	if all := append(sound, slow...); slices.Index(all, node) >= 0 && slices.Index(all, node) <= Copies {
		l.Workers[shard], l.retiring[shard] = all[:min(Copies+1, len(all))], 0
	}
}

func (l *Lane) member(node model.NodeID) *member {
	for _, m := range l.members {
		if m.node == node {
			return m
		}
	}
	return nil
}

// Outvote takes a shard away from a worker, which gets it back only if nobody else can run it.
func (l *Lane) Outvote(shard int, node model.NodeID) {
	rest := shunning{until: l.now, ticks: shunTicks / 4}
	if last := l.outvoted[shard]; last.node == node && l.now <= last.until+longestShun {
		rest.ticks = last.next(l.now)
		rest.until += rest.ticks
	}
	l.outvoted[shard] = loser{node, rest}
	l.remove(shard, node)
}

// excluded reports whether a worker runs a shard only if no two copies could agree without it.
func (l *Lane) excluded(shard int, m *member) bool {
	return m.leaving || m.node == l.outvoted[shard].node && l.now < l.outvoted[shard].until
}

func (l *Lane) copiesWanted(shard int, s *Shard) int {
	able := 0
	for _, m := range l.members {
		if s.Disputed || !l.excluded(shard, m) {
			able++
		}
	}
	return min(Copies, max(Quorum, able))
}

func (l *Lane) remove(shard int, node model.NodeID) {
	if !slices.Contains(l.Workers[shard], node) {
		return
	}
	// Lists are never changed in place, since readers may hold them.
	l.Workers[shard] = slices.DeleteFunc(slices.Clone(l.Workers[shard]), func(n model.NodeID) bool { return n == node })
	l.retiring[shard], l.waited[shard] = 0, 0
}

func (l *Lane) add(shard int, to *member, s *Shard) {
	l.Workers[shard] = append(slices.Clip(l.Workers[shard]), to.node)
	to.carry(s, l.bytes[shard], false)
	l.machineOf(to).promise(s)
}

// carry counts one copy more.
func (m *member) carry(s *Shard, bytes int64, caughtUp bool) {
	m.copies, m.load, m.busy, m.used = m.copies+1, m.load+s.weight(), m.busy+s.Millicores, m.used+bytes
	if !caughtUp {
		m.catchingUp += s.Millicores
	}
}

// shed counts one less. If that one was behind, it counts in catchingUp until the next tick.
func (m *member) shed(s *Shard, bytes int64) {
	m.copies, m.load, m.busy, m.used = m.copies-1, m.load-s.weight(), m.busy-s.Millicores, m.used-bytes
}

// Tick drops workers that have been silent for limit ticks, fills gaps, and moves load.
func (l *Lane) Tick(limit int, shards *[model.ShardsPerLane]Shard) {
	l.members = slices.DeleteFunc(l.members, func(m *member) bool {
		m.silent++
		m.copies, m.load, m.busy, m.catchingUp, m.used = 0, 0, 0, 0, 0
		if m.silent <= limit {
			return false
		}
		for shard := range l.Workers {
			l.remove(shard, m.node)
		}
		l.noteAway(m.node)
		return true
	})
	l.surveyMachines()
	for shard := range shards {
		l.wanted[shard] = l.copiesWanted(shard, &shards[shard])
		l.finishMove(shard, &shards[shard])
		for _, node := range l.Workers[shard] {
			if s := &shards[shard]; node != l.retiring[shard] {
				l.member(node).carry(s, l.bytes[shard], s.CaughtUp(node))
			}
		}
	}
	for shard := range shards {
		for len(l.Workers[shard]) < l.wanted[shard] {
			to := l.choose(shard, &shards[shard])
			if to == nil || !l.mayStandIn(shard, to, &shards[shard]) {
				break
			}
			l.add(shard, to, &shards[shard])
		}
		l.relieve(shard, &shards[shard])
		l.try(shard, &shards[shard])
		l.chooseKeeper(shard, &shards[shard])
	}
	l.startMoves(shards)
}

func (s *Shard) weight() int { return baseMillicores + s.Millicores }

func (s *Shard) idle() bool { return s.Millicores < baseMillicores/2 }

// BytesOf returns the memory that one copy of a shard takes.
func (l *Lane) BytesOf(shard int) int64 { return l.bytes[shard] }

// cheap reports whether a shard can be moved at any time, and along with others.
func (l *Lane) cheap(shard int, s *Shard) bool { return s.idle() && l.bytes[shard] < bulkyBytes }

func (l *Lane) finishMove(shard int, s *Shard) {
	workers := l.Workers[shard]
	if len(workers) <= l.wanted[shard] {
		return
	}
	if l.retiring[shard] == 0 {
		l.retiring[shard] = l.surplus(shard)
	}
	if !l.replaced(shard, s) && !l.overtaken(shard, s) {
		return
	}
	if l.retiring[shard] == workers[0] && s.Uploading && l.bytes[shard] > smallBytes && l.waited[shard] < uploadPatience &&
		!slices.Contains(l.laggards(shard), workers[0]) {
		l.waited[shard]++
		return
	}
	l.remove(shard, l.retiring[shard])
}

// surplus returns the worker that a shard with one copy too many can best do without.
// That is the last, which is the newest or slow, unless another shares its zone with more.
func (l *Lane) surplus(shard int) model.NodeID {
	workers := l.Workers[shard]
	if at := slices.IndexFunc(workers, func(n model.NodeID) bool { return l.excluded(shard, l.member(n)) }); at >= 0 {
		return workers[at]
	}
	last := workers[len(workers)-1]
	if l.slow(last) || l.trial == (trial{shard, last}) {
		return last
	}
	beside := func(n model.NodeID) int { return l.zonesBesides(shard, n).With(l.member(n).zone) }
	for _, node := range slices.Backward(workers) {
		if beside(node) > beside(last) {
			last = node
		}
	}
	return last
}

// overtaken reports whether the copy that retires is behind, and the newest has passed it. The rest may be behind too, for want
// of the very cores that this move frees.
func (l *Lane) overtaken(shard int, s *Shard) bool {
	old, laps := l.lapOf(shard, l.retiring[shard]), l.laps[shard] // in the order in which the copies began
	return old != nil && len(laps) == len(l.Workers[shard]) && laps[len(laps)-1].at > old.at && !s.CaughtUp(old.node)
}

// replaced reports whether the copies that stay can do without the one that retires. Two that have caught up wait for no laggard.
func (l *Lane) replaced(shard int, s *Shard) bool {
	awaited := slices.DeleteFunc(slices.Clone(l.Workers[shard]), func(n model.NodeID) bool {
		return n == l.retiring[shard] || s.CaughtUp(n) || l.passed(shard, l.retiring[shard], n)
	})
	if len(l.Workers[shard])-len(awaited) > Quorum {
		awaited = slices.DeleteFunc(awaited, func(n model.NodeID) bool { return slices.Contains(l.laggards(shard), n) })
	}
	return len(awaited) == 0
}
