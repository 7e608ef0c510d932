package cell

import (
	"slices"
	"strings"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

// leaveUnanswered comes before a window is given up. An agent that has yet to hear
// of that may still run its commands, or leave its device running, so the grid must not hand the time on at once.
func (c *Cell) leaveUnanswered(r *reservation) {
	c.endPause(r)
	sent := func(cmd *command) bool { return cmd.number != 0 }
	if c.rules.LeasesWindows() && r.state != over && (r.busySince != 0 || slices.ContainsFunc(r.commands, sent)) {
		r.busySince = 0
		c.tell(&journalpb.Request{Kind: &journalpb.Request_Unanswered{Unanswered: r.id}})
	}
}

// noteBusy follows a command that is sent, or a result that answers none.
func (c *Cell) noteBusy(r *reservation) {
	c.endPause(r)
	if r.busySince == 0 && r.state == granted && c.rules.LeasesWindows() {
		r.busySince = c.now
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

// mayHaveBegun returns how many of a window's first commands the agent's last incarnation may have begun.
func (r *reservation) mayHaveBegun(started *journalpb.Started) int {
	n := len(r.commands)
	if started != nil && r.window.agent == model.SourceNode(started.Incarnation) {
		for n > 0 && r.commands[n-1].epoch > model.Epoch(started.ThroughEpoch) {
			n--
		}
	}
	return n
}

// failAtRestart ends the commands of a window that an agent's restart revokes.
func (c *Cell) failAtRestart(r *reservation, started *journalpb.Started) {
	c.failWithAgent(r, started, reprisev1.Reason_REASON_RESERVATION_REVOKED)
}

// orphaned ends those of one that has run out since its agent died.
func (c *Cell) orphaned(o *journalpb.Orphaned) {
	if r := c.current(o.Id); r != nil && r.state >= granted && r.state != revoked {
		c.failWithAgent(r, o.Started, reprisev1.Reason_REASON_WINDOW_ENDED)
	}
}

// failWithAgent gives a reason only to the commands that cannot have begun.
func (c *Cell) failWithAgent(r *reservation, started *journalpb.Started, reason reprisev1.Reason) {
	n := r.mayHaveBegun(started)
	unbegun := r.commands[n:]
	r.commands = r.commands[:n]
	c.failCommands(r, reprisev1.Reason_REASON_OUTCOME_UNKNOWN)
	r.commands = append(r.commands, unbegun...)
	c.failCommands(r, reason)
}

// stopAwaiting ends the commands of revoked windows, if their agent has died without beginning any.
// A window that has run its time may have been the successor's, since a decision can be deferred.
func (c *Cell) stopAwaiting(started *journalpb.Started) {
	c.spend(int64(c.reservations.len()) * fuelVisit)
	for _, r := range slices.Collect(c.reservations.all) {
		if r.state == revoked && r.mayHaveBegun(started) == 0 {
			c.failCommands(r, reprisev1.Reason_REASON_RESERVATION_REVOKED)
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

// reportStarved takes an agent's word that a device has waited for a command from some time to its window's end. If that had long been
// sent, the cluster has cost the job that time. The program is told only that the window has ended.
func (c *Cell) reportStarved(r *reservation, idle model.Idleness) {
	lost := r.window.end - min(max(idle.Since, r.busySince, r.window.start), r.window.end)
	if r.busySince == 0 || r.busySince+model.Lease > r.window.end || idle.Command > r.dispatched || lost == 0 {
		return
	}
	c.tellAlone(&journalpb.Request{Kind: &journalpb.Request_Starved{Starved: &journalpb.Starved{Device: r.window.device, Lost: int64(lost), Id: r.id}}})
}

// tellAlone gives a request a crossing of its own, whose number the grid needs for a fault.
func (c *Cell) tellAlone(request *journalpb.Request) {
	c.flushRequests(false)
	c.tell(request)
	c.flushRequests(false)
}

// settleBills lets the grid forget what was paid for the windows that ended before some time, up to the first that may yet turn out to be starved or stalled.
func (c *Cell) settleBills(before model.Time) {
	c.spend(int64(c.reservations.len()) * fuelVisit)
	for r := range c.reservations.all {
		if (r.busySince != 0 || r.paused) && r.window.end != 0 {
			before = min(before, r.window.end)
		}
	}
	c.tell(&journalpb.Request{Kind: &journalpb.Request_Settled{Settled: int64(before)}})
}
