package crew

import (
	"cmp"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
)

// hearing is how one worker hears the leader.
type hearing struct {
	heardAt time.Duration
	// owedSince is when the leader first answered a worker that has yet to hear it, or 0.
	owedSince time.Duration
}

// timeHello returns how late the worker hears this leader. An earlier leader's answers may still be trickling in, and do not count.
func (c *Crew) timeHello(node model.NodeID, m *meshpb.Hello) time.Duration {
	now := c.env.Uptime()
	h, since := hearing{heardAt: now}, time.Duration(m.Echo)
	if m.Term == 0 { // It has heard no leader yet.
		return time.Duration(m.Unanswered)
	} else if m.Term != c.writer.Term {
		h.owedSince = cmp.Or(c.hearings[node].owedSince, now)
		since = h.owedSince
	}
	c.hearings[node] = h
	return max(now-since, time.Duration(m.Unanswered))
}
