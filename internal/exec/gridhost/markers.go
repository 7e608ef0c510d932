package gridhost

import (
	"cmp"
	"slices"
	"time"

	"github.com/klauspost/compress/s2"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/journal/lane/control"
	"github.com/reprise-grid/reprise/internal/journal/lane/gate"
	"github.com/reprise-grid/reprise/internal/journal/wal"
	"github.com/reprise-grid/reprise/internal/platform/actor"
)

const (
	// A lane is pushed at most markersAhead epochs beyond the one that it last named.
	markersAhead = 512
	// markersBytes closes one message.
	markersBytes = 1 << 20
	// pieceBytes closes one piece of an epoch that is too large for an entry.
	pieceBytes = 8 << 20
	// The host is congested when it holds congestedBytes, and they go back more than control.FarBehind.
	congestedBytes = 128 << 20
	// heldOverhead is about what an epoch or a decision takes in memory besides its body.
	heldOverhead = 128
	// A resting lane is sent markers without decisions once in restingGap of logical time. The hashes lag by that much more.
	restingGap = model.Time(100 * time.Millisecond)
)

// markers keeps each epoch's decisions until every lane has them.
type markers struct {
	first model.Epoch
	// time is that of the latest seal.
	time     model.Time
	epochs   []decided
	bytes    int
	watchers []*markerWatcher

	// blocks come before first. unshelved says that the disk has refused the next.
	stall        gate.Stall
	blocks       []block
	shelvedBytes int
	unshelved    bool
}

type decided struct {
	marker []byte
	// awaited says that even a resting lane is to have it at once.
	awaited   bool
	decisions []model.Input
	// bytes is about what it takes in memory, and more than it does in entries.
	bytes int
}

type markerWatcher struct {
	addr        actor.Addr
	lane        model.LaneID
	sent, limit model.Epoch
	expires     time.Duration
	// asked is the lane's place, as it last named it. pieceSent says that the piece which follows is on its way.
	asked     *meshpb.WatchMarkers
	pieceSent bool
	loaded    loaded
}

func (m *markers) add(seal model.Seal, decisions []model.Input) {
	marker := seal.Input(model.KindMarker)
	next := decided{marker: marker.Append(nil), decisions: decisions, bytes: heldOverhead}
	// Every host goes by the seals, so all send the same markers together.
	next.awaited, m.time = seal.Checkpoint || seal.Time/restingGap != m.time/restingGap, seal.Time
	for i := range decisions {
		next.bytes += heldOverhead + len(decisions[i].Body)
	}
	m.epochs, m.bytes = append(m.epochs, next), m.bytes+next.bytes
	m.stall.Note(seal)
	if m.dropBlocks(seal.Chained); m.first <= seal.Chained {
		m.pass(int(seal.Chained + 1 - m.first))
		m.unshelved = false
	}
}

// pass drops the first epochs that are in memory.
func (m *markers) pass(epochs int) {
	for range epochs {
		m.bytes -= m.epochs[0].bytes
		m.epochs[0] = decided{}
		m.first, m.epochs = m.first+1, m.epochs[1:]
	}
}

func (m *markers) congestion() control.Congestion {
	switch {
	case m.bytes > congestedBytes && (m.unshelved || len(m.epochs) > control.FarBehind):
		return control.InMemory
	case m.bytes+m.shelvedBytes > congestedBytes && int(m.first-m.oldest())+len(m.epochs) > control.FarBehind:
		return control.OnDisk
	}
	return control.Uncongested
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
	if msg.Rewind || msg.After != w.asked.GetAfter() || msg.FromCell != w.asked.GetFromCell() {
		w.pieceSent = false
	}
	w.asked = msg
	w.limit, w.expires = after+markersAhead, env.Uptime()+watchLease
}

// push fails if the disk does.
func (m *markers) push(env actor.Env) (err error) {
	now := env.Uptime()
	m.watchers = slices.DeleteFunc(m.watchers, func(w *markerWatcher) bool { return now > w.expires })
	for _, w := range m.watchers {
		err = cmp.Or(err, m.pushTo(env, w))
	}
	return err
}

func (m *markers) pushTo(env actor.Env, w *markerWatcher) error {
	last := min(m.first+model.Epoch(len(m.epochs))-1, w.limit)
	for w.asked.Resting && last > w.sent && last >= m.first && last < w.limit && !m.epochs[last-m.first].concerns(w.lane) {
		last--
	}
	for w.sent+1 >= m.oldest() && w.sent < last {
		msg := &meshpb.Markers{First: uint64(w.sent + 1)}
		for size := 0; w.sent < last && size < markersBytes; w.sent++ {
			next, err := m.next(w)
			if err != nil {
				return err
			}
			if !next.fits(w.lane) {
				if len(msg.Entries) > 0 {
					break
				}
				w.sendPiece(env, next)
				return nil
			}
			// Programs and arguments shrink well, and a burst of them would fill this node's link.
			entry := s2.EncodeSnappy(nil, next.entry(w.lane))
			msg.Entries, size = append(msg.Entries, entry), size+len(entry)
		}
		env.Send(w.addr, msg)
	}
	return nil
}

// sendPiece gives a lane that has come to an epoch the one piece of it that it asks for.
func (w *markerWatcher) sendPiece(env actor.Env, d *decided) {
	if model.Epoch(w.asked.After) == w.sent && !w.pieceSent {
		w.pieceSent = true
		piece := s2.EncodeSnappy(nil, d.piece(w.lane, model.CellID(w.asked.FromCell)))
		env.Send(w.addr, &meshpb.Markers{First: uint64(w.sent + 1), FromCell: w.asked.FromCell, Entries: [][]byte{piece}})
	}
}

func (d *decided) concerns(lane model.LaneID) bool {
	return d.awaited || slices.ContainsFunc(d.decisions, func(in model.Input) bool { return in.Cell.Lane() == lane })
}

// fits reports whether a lane's decisions go into one entry.
func (d *decided) fits(lane model.LaneID) bool {
	return d.bytes <= wal.MaxEntryBytes || d.size(lane) <= wal.MaxEntryBytes
}

func (d *decided) size(lane model.LaneID) int {
	size := len(d.marker)
	for i := range d.decisions {
		if d.decisions[i].Cell.Lane() == lane {
			size += d.decisions[i].Size()
		}
	}
	return size
}

func (d *decided) entry(lane model.LaneID) []byte {
	entry := append(make([]byte, 0, d.size(lane)), d.marker...)
	for i := range d.decisions {
		if d.decisions[i].Cell.Lane() == lane {
			entry = d.decisions[i].Append(entry)
		}
	}
	return entry
}

// piece returns an entry with a lane's decisions from a cell on. That of cell 0 begins with the marker.
func (d *decided) piece(lane model.LaneID, from model.CellID) (entry []byte) {
	if from == 0 {
		entry = slices.Clip(d.marker)
	}
	end := model.Input{Kind: model.KindPiece}
	for i := range d.decisions {
		if in := &d.decisions[i]; in.Cell.Lane() == lane && in.Cell >= from {
			if len(entry) >= pieceBytes {
				end.Cell = in.Cell
				break
			}
			entry = in.Append(entry)
		}
	}
	return end.Append(entry)
}
