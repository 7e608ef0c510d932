package cell

import (
	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

// sharedWindow is what a part knows of another part's window whose results are
// spread: enough to judge them as the holder would. It knows as much of an id that one of its own has left behind.
type sharedWindow struct {
	id      uint64 // from model.SharedReservation
	agent   model.NodeID
	revoked bool
	timer
}

func (c *Cell) share(news *journalpb.Shared) {
	c.spend(fuelRare)
	c.agents.add(model.NodeID(news.Agent))
	w, known := c.shared.Get(news.Id)
	if !known {
		w = &sharedWindow{id: news.Id}
		c.shared.Set(w.id, w)
		c.m.Note(entryBytes)
	}
	w.agent, w.revoked = model.NodeID(news.Agent), news.Revoked
	if news.End == 0 {
		w.expire(c)
	} else {
		c.timers.set(w, model.Time(news.End)+reservationGrace)
	}
}

// expire forgets the window.
func (w *sharedWindow) expire(c *Cell) {
	c.timers.cancel(&w.timer)
	c.shared.Delete(w.id)
}

func (c *Cell) takeSharedResult(agent model.NodeID, item *model.Item) {
	w, known := c.shared.Get(item.Reservation)
	known = known && w.agent == agent && item.Command == 0
	if item.Flags&model.FlagClosed != 0 {
		if known {
			w.expire(c)
		}
		return
	}
	m, format := c.resultMessage(agent, item)
	refusal := c.refusal()
	switch {
	case refusal != noReason:
	case !known:
		refusal = reprisev1.Reason_REASON_UNKNOWN_RESERVATION
	case w.revoked:
		refusal = reprisev1.Reason_REASON_RESERVATION_REVOKED
	}
	c.arrive(c.spreadTo(m), m, item.Payload, format, refusal)
}

// spreadTo returns the listener for a result that its key brought to this part. As with a call, the rest of the key picks it.
func (c *Cell) spreadTo(m *message) uint64 {
	key := uint64(m.key) / uint64(max(c.parts, 1))
	m.key = int64(key)
	return pick(c.listeners, key, c.mainPID())
}

func (c *Cell) walkSharedWindows(k *codec) {
	windows := c.shared.Values()
	pointers(k, &windows, func(w *sharedWindow) {
		numbers(k, &w.id)
		numbers(k, &w.agent)
		k.flags(&w.revoked)
		if c.walkTimer(k, w); k.loading() {
			_, twice := c.shared.Set(w.id, w)
			k.require(!twice)
		}
	})
}
