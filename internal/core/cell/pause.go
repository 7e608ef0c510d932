package cell

import (
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

// A job's next command may depend on a client, who first needs the last outcome. If a stall keeps that back, the command is not late by
// its epoch, and the agent suspects nothing. So a cell tells the grid when a window has paused, and the grid sees how late that word comes.
// The word alone may have been held up, while commands ran. So the cell also tells when the pause has ended, and no later time is refunded.

// watchPause follows an outcome from a device. The window's timer does for the pause too, and so is saved with it.
func (c *Cell) watchPause(r *reservation) {
	switch at := c.now + model.Lease; {
	case !c.rules.RefundsStalls() || r.state != granted || len(r.commands) > 0 || at >= r.window.end:
	case r.turn != nil && r.window.agent != lender:
		r.turn.pausesAt = at
		c.watchTurn(r, c.now)
	default:
		c.timers.set(r, at)
	}
}

func (c *Cell) reportPause(r *reservation) {
	if c.timers.set(r, r.window.end); r.busySince == 0 {
		r.paused = true
		c.tellAlone(&journalpb.Request{Kind: &journalpb.Request_Paused{Paused: &journalpb.Paused{
			Device: r.window.device, Id: r.id, At: int64(c.now), End: int64(r.window.end),
		}}})
	}
}

func (c *Cell) endPause(r *reservation) {
	if r.paused {
		r.paused = false
		c.tellAlone(&journalpb.Request{Kind: &journalpb.Request_PauseEnded{PauseEnded: &journalpb.PauseEnded{Id: r.id, At: int64(c.now)}}})
	}
}
