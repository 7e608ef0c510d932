package cell

import (
	"slices"
	"strings"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

// leaveUnanswered comes before a window is given up. An agent that has yet to hear
// of that may still start its commands, so the grid must not hand the time on at once.
func (c *Cell) leaveUnanswered(r *reservation) {
	sent := func(cmd *command) bool { return cmd.number != 0 }
	if c.rules.LeasesWindows() && r.state != over && slices.ContainsFunc(r.commands, sent) {
		c.tell(&journalpb.Request{Kind: &journalpb.Request_Unanswered{Unanswered: r.id}})
	}
}

func (c *Cell) leaveAllUnanswered() {
	for id, r := range c.reservations.entries {
		if id == r.id {
			c.leaveUnanswered(r)
		}
	}
}

// succeed follows a provider's windows to its new agent.
func (c *Cell) succeed(s *journalpb.Succession) {
	agent, prefix := model.NodeID(s.Agent), s.Provider+"/"
	c.agents.add(agent)
	for r := range c.reservations.all {
		if r.state == granted && r.window.agent != lender && strings.HasPrefix(r.window.device, prefix) {
			r.window.agent = agent
		}
	}
}

// missed ends the commands of a window that was never opened. The window is remembered as usual,
// since an agent that is behind may yet pass on what a free-running device produced in its time.
func (c *Cell) missed(id uint64) {
	if r := c.current(id); r != nil && r.state >= granted {
		c.failCommands(r, reprisev1.Reason_REASON_WINDOW_ENDED)
	}
}
