package placement

import (
	"slices"

	"github.com/reprise-grid/reprise/internal/core/model"
)

// chooseKeeper puts first a worker that is fit to store the shard's checkpoints and cache its records.
// Between uploads it also evens that duty out, which no move does while every worker runs every shard.
func (l *Lane) chooseKeeper(shard int, s *Shard) {
	workers, unfit := l.Workers[shard], append(l.laggards(shard), l.Spoiler)
	for _, node := range s.Stragglers {
		// One that is merely behind may be saving the only copy of a checkpoint.
		if p := l.lapOf(shard, node); p == nil || !p.proven || p.restarted || l.member(node) == nil || l.member(node).silent > heardTicks/2 {
			unfit = append(unfit, node)
		}
	}
	fit := func(n model.NodeID) bool { return !slices.Contains(unfit, n) }
	relieves := func(n model.NodeID) bool {
		return l.keeps(n)+1 < l.keeps(workers[0]) && fit(n) && s.CaughtUp(n) && !l.unwanted(shard, l.member(n))
	}
	if at := slices.IndexFunc(workers, fit); at > 0 {
		l.Workers[shard] = slices.Concat(workers[at:], workers[:at])
	} else if at = slices.IndexFunc(workers, relieves); at > 0 && !s.Uploading && l.retiring[shard] == 0 {
		l.Workers[shard] = slices.Concat(workers[at:at+1], workers[:at], workers[at+1:]) // the newest stays last, and so retires first
	}
}

func (l *Lane) keeps(node model.NodeID) (shards int) {
	for _, workers := range l.Workers {
		if len(workers) > 0 && workers[0] == node {
			shards++
		}
	}
	return shards
}
