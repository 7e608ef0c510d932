package placement

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
)

// A worker that says hello may still do too little, so each copy is also judged by its progress. Being behind is
// not enough, since a busy job is behind anywhere: a twin must have kept up meanwhile, or its worker be known to be slow.

const (
	// A copy has lapTicks to reach the epoch at which the lane was, and its twin keeps up if it takes promptTicks.
	lapTicks, promptTicks = 25, 10
	// A lap is a tick longer for each so many bytes that the copy may be saving, or that its worker has to fetch.
	savedPerTick, fetchedPerTick = 6 << 20, 1 << 20
	// Each new copy of a shard that fails doubles the laps of the next, up to mostFailures times.
	mostFailures = 6
	// A worker that has been silent for more than heardTicks may be dead, which is no mark against it.
	heardTicks = 10
	// One that has had its answers longDelay late for delayedTicks is slow, whatever its copies do.
	longDelay, delayedTicks = time.Second, 15
	// A slow worker gets no copies for shunTicks, and four times as long each time, up to longestShun.
	shunTicks, longestShun = 300, 64 * 300
	// A fault that shows without any copies needs no such trials: the worker gets them again barTicks after it ends.
	barTicks = 30
)

// lap follows one copy from some epoch to the one at which its lane was at the time.
type lap struct {
	node           model.NodeID
	from, at, goal model.Epoch
	ticks          int
	// The next lap begins where the copy and the lane were once this one had taken promptTicks, if it takes longer.
	nextFrom, nextGoal model.Epoch
	// paced says that a twin has kept up for all of this lap.
	paced bool
	// finished says that it reached the last lap's goal, and proven that it ever has, or ran before this leader.
	finished, proven bool
	// restarted says that it has gone back to a checkpoint since then.
	restarted bool
	// behind says that it neither reached the last goal nor gained on the lane.
	behind bool
}

func (p *lap) keepsUp() bool { return p.finished && p.ticks <= promptTicks }

// gains reports whether the copy has gone a quarter further than the lane.
func (p *lap) gains(epoch model.Epoch) bool {
	return p.at > p.from && p.at-p.from > (epoch-p.goal)*5/4
}

// shunning keeps copies from a worker until that tick. It outlasts the worker's membership, as a swamped link also breaks.
type shunning struct {
	until, ticks int
	// away says that the worker has since been taken for dead.
	away bool
}

// next returns the length of the one that follows. After longestShun without any, they start afresh.
func (s shunning) next(now int) int {
	if s.ticks == 0 || now > s.until+longestShun {
		return shunTicks
	}
	return min(4*s.ticks, longestShun)
}

// NoteDelay takes how late the answers to a worker's hellos are.
func (l *Lane) NoteDelay(node model.NodeID, delay time.Duration) {
	m := l.member(node)
	if m.delayed = delay > longDelay; !m.delayed {
		m.delayedFor = 0
	}
}

// Judge comes before each Tick. It takes the lane's epoch and each copy's, which is 0 until
// the copy has started. It returns the workers that it has just found to be slow.
func (l *Lane) Judge(epoch model.Epoch, reached func(shard int, node model.NodeID) model.Epoch) (slow []model.NodeID) {
	l.now++
	l.notePaces(epoch, reached)
	l.noteLateness()
	shun := func(node model.NodeID) {
		if !l.excused(node) && l.shun(node) {
			slow = append(slow, node)
		}
	}
	for _, m := range l.members {
		if l.crawls(m) {
			shun(m.node)
		}
		if m.delayed && m.silent <= heardTicks && !l.excused(m.node) {
			if m.delayedFor++; m.delayedFor == delayedTicks {
				shun(m.node)
			} else if m.delayedFor > delayedTicks {
				l.bar(m.node)
			}
		}
	}
	for shard, workers := range l.Workers {
		laps := slices.DeleteFunc(l.laps[shard], func(p *lap) bool { return !slices.Contains(workers, p.node) })
		for _, node := range workers {
			if !slices.ContainsFunc(laps, func(p *lap) bool { return p.node == node }) {
				from := reached(shard, node)
				laps = append(laps, &lap{node: node, from: from, goal: epoch, paced: true, proven: from > 0})
			}
		}
		l.laps[shard] = laps
		for _, p := range laps {
			p.at, p.ticks = reached(shard, p.node), p.ticks+1
			p.paced = p.paced && slices.ContainsFunc(laps, func(twin *lap) bool { return twin != p && twin.keepsUp() })
			if l.outrun(shard, p, epoch) {
				shun(p.node)
			}
		}
	}
	if node := l.endTrial(); node != 0 {
		shun(node)
	}
	return slow
}

// outrun ends a lap if that is due, and reports whether the copy fell behind in it while a twin did not.
func (l *Lane) outrun(shard int, p *lap, epoch model.Epoch) (outrun bool) {
	m := l.member(p.node)
	if p.ticks == promptTicks {
		p.nextFrom, p.nextGoal = p.at, epoch
	}
	switch {
	case p.at >= p.goal && p.at < p.nextGoal && p.finished && p.ticks > promptTicks && p.ticks <= lapTicks:
		// With a whole new lap, a copy that has only just made this one could fall two laps behind.
		p.from, p.goal, p.nextGoal, p.ticks = p.nextFrom, p.nextGoal, 0, p.ticks-promptTicks
		return false
	case p.at >= p.goal:
		if !p.proven {
			l.failures[shard] = 0
		}
		p.finished, p.proven, p.restarted, p.behind = true, true, false, false
	case p.at < p.from && !p.restarted:
		p.finished, p.restarted = false, true
	case p.ticks < l.lapLength(shard, p, m) || m.silent > heardTicks:
		return false
	default:
		behind := !p.gains(epoch)
		if behind && !p.behind && !p.proven {
			l.failures[shard] = min(l.failures[shard]+1, mostFailures)
		}
		p.finished, p.behind, outrun = false, behind, behind && p.paced
	}
	p.from, p.goal, p.ticks, p.paced = p.at, epoch, 0, true
	return outrun
}

func (l *Lane) lapLength(shard int, p *lap, m *member) int {
	ticks := lapTicks + int(l.bytes[shard]/savedPerTick)
	if p.at == 0 {
		ticks += int(m.used / fetchedPerTick)
	}
	if !p.proven && !l.slow(p.node) {
		ticks <<= l.failures[shard]
	}
	return ticks
}

// shun reports whether the worker was not shunned already.
func (l *Lane) shun(node model.NodeID) bool {
	last := l.shunned[node]
	if l.now < last.until {
		return false
	}
	ticks := last.next(l.now)
	l.Uphold(Verdict{node, ticks, ticks})
	return true
}

// Verdict is a slow worker's record: it gets no copies for Left more ticks of Length.
type Verdict struct {
	Node         model.NodeID
	Left, Length int
}

// Verdicts returns those that still count, in order.
func (l *Lane) Verdicts() (verdicts []Verdict) {
	maps.DeleteFunc(l.shunned, func(_ model.NodeID, s shunning) bool { return l.now > s.until+longestShun })
	for _, node := range slices.Sorted(maps.Keys(l.shunned)) {
		verdicts = append(verdicts, Verdict{node, l.shunned[node].until - l.now, l.shunned[node].ticks})
	}
	return verdicts
}

// Uphold takes a verdict of an earlier leader.
func (l *Lane) Uphold(v Verdict) {
	if l.shunned == nil {
		l.shunned = map[model.NodeID]shunning{}
	}
	l.shunned[v.Node] = shunning{until: l.now + v.Left, ticks: v.Length}
}

// bar treats a worker as slow for as long as it is called at each tick.
func (l *Lane) bar(node model.NodeID) {
	if s := l.shunned[node]; l.member(node) != nil && s.until < l.now+barTicks {
		l.Uphold(Verdict{node, barTicks, s.ticks})
	}
}

func (l *Lane) noteAway(node model.NodeID) {
	if s := l.shunned[node]; l.slow(node) {
		l.shunned[node] = shunning{s.until, s.ticks, true}
	}
}

// noteRestart gives a slow worker its next trial at once, since its machine may have been mended.
func (l *Lane) noteRestart(node model.NodeID) {
	if s := l.shunned[node]; s.away {
		l.Uphold(Verdict{node, 0, s.ticks})
	}
}

// laggards returns the slow workers whose copies of a shard are behind. The last has come least far, or is the newest.
func (l *Lane) laggards(shard int) (nodes []model.NodeID) {
	laps := slices.DeleteFunc(slices.Clone(l.laps[shard]), func(p *lap) bool {
		if !l.slow(p.node) || !slices.Contains(l.Workers[shard], p.node) || l.excused(p.node) {
			return true
		}
		// A worker that is known to be slow, and still hears late, is not given a lap to show it again.
		return !p.behind && l.Standing(p.node) != Deaf
	})
	slices.SortStableFunc(laps, func(a, b *lap) int { return cmp.Compare(b.at, a.at) })
	for _, p := range laps {
		nodes = append(nodes, p.node)
	}
	return nodes
}

// relieve moves a shard away from a laggard. That one goes on until the others have caught up or passed it, so a wrong verdict delays nothing.
// With no worker to spare it stays, since it may recover before another fails.
func (l *Lane) relieve(shard int, s *Shard) {
	laggards := l.laggards(shard)
	if len(laggards) == 0 {
		return
	}
	to := l.choose(shard, s, laggards...)
	spare := to != nil && !l.unwanted(shard, to)
	if len(laggards) > 1 && len(l.Workers[shard]) > l.wanted[shard] && spare && l.machineOf(to).fits(s) {
		l.remove(shard, laggards[len(laggards)-1])
		laggards = laggards[:len(laggards)-1]
	}
	if len(l.Workers[shard]) <= l.wanted[shard] && spare && l.machineOf(to).fits(s) {
		l.add(shard, to, s)
	}
	// A worker that is leaving must be let go, even if only a slow one can take its place.
	if from := l.member(l.retiring[shard]); len(l.Workers[shard]) > l.wanted[shard] && (spare || from == nil || !from.leaving) {
		l.retiring[shard] = laggards[len(laggards)-1]
	}
}
