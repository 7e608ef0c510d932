package cell

import (
	"slices"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

// setback is what a recovery or restore means for a cell. The numbers are saved.
type setback uint8

const (
	unsuspected setback = iota
	// wary says that a command which finds no window may have run in history that was lost.
	wary
	// suspended says so too, and that no process may run.
	suspended
)

// heedSetbacks comes before an epoch's other decisions, of which the first may call a window missed that the lost history has used.
func (c *Cell) heedSetbacks(decisions []*journalpb.Decision) {
	for _, d := range decisions {
		switch d.GetSetback() {
		case reprisev1.Setback_SETBACK_UNSPECIFIED:
		case reprisev1.Setback_SETBACK_SUSPENDED:
			c.setback = suspended
		case reprisev1.Setback_SETBACK_RESTRICTED:
			c.setback = wary
		default:
			c.setback = unsuspected
		}
	}
}

// stands reports whether the grid keeps every process from running.
func (c *Cell) stands() bool { return c.held || c.setback == suspended }

// doubted returns the error that a command gets for a reason. Programs take the ordinary ones for leave to send it again.
func (c *Cell) doubted(reason reprisev1.Reason) reprisev1.Reason {
	if c.setback != unsuspected && (windowIsOver(reason) || reason == reprisev1.Reason_REASON_WINDOW_MISSED) {
		return reprisev1.Reason_REASON_OUTCOME_UNKNOWN
	}
	return reason
}

// giveUpOutcomes ends the commands of windows that are over. Their outcomes were lost, and the wait for them could outlast the next window.
func (c *Cell) giveUpOutcomes() {
	c.spend(int64(c.reservations.len()) * fuelVisit)
	for _, r := range slices.Collect(c.reservations.all) {
		if r.state > granted {
			c.failCommands(r, reprisev1.Reason_REASON_OUTCOME_UNKNOWN)
		}
	}
}

// answerLoss tells the grid if no process can have run before some time, whatever messages were lost.
func (c *Cell) answerLoss(until model.Time) {
	if wake := c.Wake(); c.runnable() || wake != 0 && wake < until || c.loan.missing > 0 || c.brake.until != 0 {
		return
	}
	c.spend(int64(c.reservations.len()) * fuelVisit)
	for r := range c.reservations.all {
		if len(r.commands) > 0 && (r.state != granted || r.window.start < until) {
			return
		}
	}
	for p := range c.processes.all {
		c.spend(fuelVisit)
		if p.wait != waitSleep && p.wait != waitOutcome && (p.wait != waitMessage || p.filter != kindExit) {
			return
		}
	}
	c.tell(&journalpb.Request{Kind: &journalpb.Request_Slept{Slept: int64(until)}})
}
