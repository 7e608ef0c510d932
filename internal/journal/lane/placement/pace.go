package placement

import (
	"slices"

	"github.com/reprise-grid/reprise/internal/core/model"
)

// After an outage every worker has a backlog, and its copies share its cores unevenly, so some fall further
// behind while their twins finish. More copies would only add to the backlog, so workers are then judged whole.

// Overload is no excuse for a worker whose twins have been crawlingBy times as fast for crawlTicks.
const crawlingBy, crawlTicks = 4, 2 * lapTicks

// pace is how all of a worker's copies do, apart from those of shards that are moving.
type pace struct {
	// gain is by how many epochs they have gained on the lane, fading over promptTicks.
	gain float64
	// backlogged says that one of them has missed its goal.
	backlogged bool
	// Until the tick swampedUntil, it has been given more than its twins get through either.
	swampedUntil int
	// Its copies that have missed their goals have run so many epochs, and their best twins so many, fading like gain.
	// crawledFor counts the ticks for which the twins have been crawlingBy times as fast.
	ran, twinsRan float64
	crawledFor    int
}

func (p *pace) catchesUp() bool { return p.backlogged && p.gain > 0 }

// fade begins a tick.
func (p *pace) fade() {
	const kept = 1 - 1.0/promptTicks
	if p.crawledFor++; !p.backlogged || crawlingBy*p.ran >= p.twinsRan {
		p.crawledFor = 0
	}
	p.gain, p.ran, p.twinsRan, p.backlogged = kept*p.gain, kept*p.ran, kept*p.twinsRan, false
}

// notePaces comes before the laps take the copies' new epochs.
func (l *Lane) notePaces(epoch model.Epoch, reached func(shard int, node model.NodeID) model.Epoch) {
	for _, m := range l.members {
		if m.fade(); l.now+lapTicks < l.surgeEnds {
			m.gain = 0
		}
		if m.silent > heardTicks {
			m.crawledFor = 0
		}
	}
	for shard, workers := range l.Workers {
		var best model.Epoch
		for _, p := range l.laps[shard] {
			if at := reached(shard, p.node); p.at > 0 && at > p.at {
				best = max(best, min(at-p.at, epoch-l.epoch))
			}
		}
		for _, p := range l.laps[shard] {
			if at := reached(shard, p.node); len(workers) <= l.wanted[shard] && slices.Contains(workers, p.node) && p.at > 0 && at >= p.at {
				m := l.member(p.node)
				m.gain += float64(at-p.at) - float64(epoch-l.epoch)
				if !p.finished {
					m.backlogged, m.ran, m.twinsRan = true, m.ran+float64(at-p.at), m.twinsRan+float64(best)
				}
			}
		}
	}
	l.epoch = epoch
}

// NoteSurge says that the lane is making up for an outage of its own, at a pace that no worker need match.
func (l *Lane) NoteSurge() { l.surgeEnds = l.now + lapTicks + promptTicks }

// NoteSwamped says that a worker has a cell for which no two copies have cores enough.
func (l *Lane) NoteSwamped(node model.NodeID) {
	if m := l.member(node); m != nil {
		m.swampedUntil = l.now + lapTicks + promptTicks
	}
}

// crawls reports whether a worker is slow even for an overloaded lane, in which no twin need keep up.
func (l *Lane) crawls(m *member) bool {
	return m.crawledFor >= crawlTicks && slices.ContainsFunc(l.members, func(other *member) bool { return l.now < other.swampedUntil })
}

// excused reports whether a worker is working off a backlog, and is not alone in that.
func (l *Lane) excused(node model.NodeID) bool {
	if m := l.member(node); l.now < m.swampedUntil && !m.delayed && !l.crawls(m) {
		return true
	}
	return l.now < l.surgeEnds || l.member(node).catchesUp() && slices.ContainsFunc(l.members, func(m *member) bool { return m.node != node && m.catchesUp() })
}
