package placement

import (
	"cmp"
	"slices"

	"github.com/reprise-grid/reprise/internal/core/model"
)

// A shard that is behind on every copy may have a busy job, or slow workers for which a sound one has to wait.
// Where nothing else tells these apart, one more copy does: a worker is slow if one that starts from the checkpoint passes it.

// trial is that copy. A lane has one at a time, and none if node is 0.
type trial struct {
	shard int
	node  model.NodeID
}

func (l *Lane) lapOf(shard int, node model.NodeID) *lap {
	if at := slices.IndexFunc(l.laps[shard], func(p *lap) bool { return p.node == node }); at >= 0 {
		return l.laps[shard][at]
	}
	return nil
}

// last returns the lap of the copy that has come least far, among those of a shard that are behind, or nil.
func (l *Lane) last(shard int) *lap {
	behind := slices.DeleteFunc(slices.Clone(l.laps[shard]), func(p *lap) bool { return !p.behind })
	if len(behind) == 0 {
		return nil
	}
	return slices.MinFunc(behind, func(a, b *lap) int { return cmp.Compare(a.at, b.at) })
}

// stuck reports whether a worker has copies, and all of them are behind.
func (l *Lane) stuck(node model.NodeID) (stuck bool) {
	for shard := range l.laps {
		if p := l.lapOf(shard, node); p != nil {
			if stuck = p.behind; !stuck {
				break
			}
		}
	}
	return stuck
}

// try begins a trial if one is due. A shard's trials are spaced like a slow worker's.
func (l *Lane) try(shard int, s *Shard) {
	workers := l.Workers[shard]
	if l.trial.shard == shard && s.Disputed {
		l.trial = trial{} // Copies that wait for a vote are not slow.
	}
	if l.trial.node != 0 || len(workers) != l.wanted[shard] || s.Disputed || l.now < l.tried[shard].until {
		return
	}
	if slices.ContainsFunc(workers, func(node model.NodeID) bool {
		p := l.lapOf(shard, node)
		return p == nil || !p.behind || l.slow(node) || l.excused(node)
	}) {
		return
	}
	if !s.Lopsided && !l.stuck(l.last(shard).node) {
		return
	}
	if to := l.choose(shard, s, l.last(shard).node); to != nil && !l.unwanted(shard, to) && !l.stuck(to.node) && to.crowdingCost(l.bytes[shard]) == 0 && l.machineOf(to).fits(s) {
		ticks := l.tried[shard].next(l.now)
		l.trial, l.tried[shard] = trial{shard, to.node}, shunning{until: l.now + ticks, ticks: ticks}
		l.add(shard, to, s)
	}
}

// endTrial follows the laps. It returns the worker that the trial has shown to be slow, or 0.
func (l *Lane) endTrial() (slow model.NodeID) {
	shard := l.trial.shard
	extra, last := l.lapOf(shard, l.trial.node), l.last(shard)
	switch {
	case extra == nil || len(l.Workers[shard]) <= l.wanted[shard] || l.retiring[shard] != 0 && l.retiring[shard] != extra.node:
	case extra.behind:
		l.remove(shard, extra.node)
	case last != nil && extra.at > last.at:
		slow, l.tried[shard].until = last.node, l.now
	default:
		return 0
	}
	l.trial = trial{}
	return slow
}

// passed reports whether a slow worker's copy is behind, and no further than another, which may have to wait for it.
func (l *Lane) passed(shard int, laggard, other model.NodeID) bool {
	p, q := l.lapOf(shard, laggard), l.lapOf(shard, other)
	return p != nil && q != nil && p.behind && l.slow(laggard) && q.at > 0 && q.at >= p.at
}
