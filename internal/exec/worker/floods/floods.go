// Package floods finds the cells that send to others, and do not catch up with their lane.
//
// Logical time goes on while a cell waits, and with it the messages that the cell owes. Those are fixed by the journal, so all that can be
// spared is the messages of later epochs. A cell is named only while it is late anyway, whatever it waits for.
// Each worker watches alone, and the lane's leader brakes a cell that no two copies keep up with.
package floods

import (
	"maps"
	"slices"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/core/shard"
)

const (
	// A cell is watched from when it is late, until it is current again.
	late, current = time.Second, 500 * time.Millisecond
	// It is named if, by what it has gained in watchedFor, it would not catch up within patience.
	watchedFor, patience = 2 * time.Second, 15 * time.Second
	// One that its copy has not described for forgottenAfter has ended, moved or fallen quiet.
	forgottenAfter = 2 * time.Second
)

// Watch is for one lane. The zero value is ready.
type Watch struct {
	cells map[model.CellID]*watched
	freed []uint64
}

type watched struct {
	// At the uptime since, it was lag behind.
	since, lag time.Duration
	notedAt    time.Duration
	named      bool
}

// Note takes a copy's senders, and the logical time that their lane has come to, or would have if it were up.
func (w *Watch) Note(now time.Duration, present model.Time, senders []shard.Sender) {
	if w.cells == nil {
		w.cells = map[model.CellID]*watched{}
	}
	for _, s := range senders {
		switch c, lag := w.cells[s.Cell], time.Duration(present-s.At); {
		case lag <= current:
			if delete(w.cells, s.Cell); s.Braked {
				w.freed = append(w.freed, uint64(s.Cell))
			}
		case c != nil:
			c.note(now, lag)
		case lag > late:
			w.cells[s.Cell] = &watched{since: now, lag: lag, notedAt: now}
		}
	}
}

func (c *watched) note(now, lag time.Duration) {
	if c.notedAt = now; now-c.since >= watchedFor {
		gain := (c.lag - lag).Seconds() / (now - c.since).Seconds()
		c.named = c.named || gain*patience.Seconds() < lag.Seconds()
		c.since, c.lag = now, lag
	}
}

// Named returns the cells that should have a brake, in order.
func (w *Watch) Named(now time.Duration) (cells []uint64) {
	maps.DeleteFunc(w.cells, func(_ model.CellID, c *watched) bool { return now-c.notedAt > forgottenAfter })
	for id, c := range w.cells {
		if c.named {
			cells = append(cells, uint64(id))
		}
	}
	slices.Sort(cells)
	return cells
}

// TakeFreed returns the cells that have been found current, and still braked, since the last call. Whoever braked one may be gone.
func (w *Watch) TakeFreed() (cells []uint64) {
	cells, w.freed = w.freed, nil
	return cells
}
