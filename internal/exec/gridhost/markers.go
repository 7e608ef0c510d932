package gridhost

import (
	"slices"
	"time"

	"github.com/klauspost/compress/s2"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/platform/actor"
)

const (
	// A lane is pushed at most markersAhead epochs beyond the one that it last named.
	markersAhead = 512
	// markersBytes closes one message.
	markersBytes = 1 << 20
	// The host is congested when it holds congestedBytes, and they go back more than congestedEpochs.
	// That is a minute, so neither a burst of starts nor a copy that catches up after a takeover counts.
	congestedBytes  = 128 << 20
	congestedEpochs = 6000
	// heldOverhead is about what an epoch or a decision takes in memory besides its body.
	heldOverhead = 128
)

// markers keeps each epoch's decisions until every lane has them.
type markers struct {
	first    model.Epoch
	epochs   []decided
	bytes    int
	watchers []*markerWatcher
}

type decided struct {
	marker    []byte
	decisions []model.Input
}

type markerWatcher struct {
	addr        actor.Addr
	lane        model.LaneID
	sent, limit model.Epoch
	expires     time.Duration
}

func (m *markers) add(seal model.Seal, decisions []model.Input) {
	marker := seal.Input(model.KindMarker)
	m.epochs = append(m.epochs, decided{marker.Append(nil), decisions})
	m.bytes += m.epochs[len(m.epochs)-1].size()
	for m.first <= seal.Chained {
		m.bytes -= m.epochs[0].size()
		m.epochs[0] = decided{}
		m.first, m.epochs = m.first+1, m.epochs[1:]
	}
}

func (m *markers) congested() bool {
	return m.bytes > congestedBytes && len(m.epochs) > congestedEpochs
}

func (d *decided) size() int {
	size := heldOverhead
	for i := range d.decisions {
		size += heldOverhead + len(d.decisions[i].Body)
	}
	return size
}

func (m *markers) watch(env actor.Env, from actor.Addr, msg *meshpb.WatchMarkers) {
	at := slices.IndexFunc(m.watchers, func(w *markerWatcher) bool { return w.addr == from })
	if at < 0 {
		at, m.watchers = len(m.watchers), append(m.watchers, &markerWatcher{addr: from, lane: model.LaneID(msg.Lane)})
	}
	w, after := m.watchers[at], model.Epoch(msg.After)
	if msg.Rewind || w.sent < after {
		w.sent = after
	}
	w.limit, w.expires = after+markersAhead, env.Uptime()+watchLease
}

func (m *markers) push(env actor.Env) {
	now := env.Uptime()
	m.watchers = slices.DeleteFunc(m.watchers, func(w *markerWatcher) bool { return now > w.expires })
	last := m.first + model.Epoch(len(m.epochs)) - 1
	for _, w := range m.watchers {
		for w.sent+1 >= m.first && w.sent < min(last, w.limit) {
			msg := &meshpb.Markers{First: uint64(w.sent + 1)}
			for size := 0; w.sent < min(last, w.limit) && size < markersBytes; w.sent++ {
				// Programs and arguments shrink well, and a burst of them would fill this node's link.
				entry := s2.EncodeSnappy(nil, m.epochs[w.sent+1-m.first].entry(w.lane))
				msg.Entries, size = append(msg.Entries, entry), size+len(entry)
			}
			env.Send(w.addr, msg)
		}
	}
}

func (d *decided) entry(lane model.LaneID) []byte {
	entry := slices.Clip(d.marker)
	for i := range d.decisions {
		if d.decisions[i].Cell.Lane() == lane {
			entry = d.decisions[i].Append(entry)
		}
	}
	return entry
}
