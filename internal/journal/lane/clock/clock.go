// Package clock gives the control lane the time for its seals.
//
// Logical time never goes back, so whatever a wrong clock adds to it stays. It therefore runs on the
// leader's monotonic clock, passes from leader to leader, and is only steered by the wall clocks.
package clock

import (
	"cmp"
	"math"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
)

const (
	// clockTolerance is how far clocks may differ and still agree. So small a step forward is followed at once.
	clockTolerance = 250 * time.Millisecond
	// handoverLeeway is how much a new leader may have been told too little, through delay.
	handoverLeeway = 5 * time.Second
	// While it is ahead of the wall clocks, logical time loses one part in steerOneIn. While it is behind, it waits
	// for one part in steerOneIn of the gap and at least minJumpWait, and then jumps. Either way a wrong
	// clock moves it by at most steerOneIn times as long as it was wrong.
	steerOneIn  = 100
	minJumpWait = 30 * time.Second
	// A cluster that starts cannot tell wrong clocks from a long stop. It believes one of up to likelyStop, or
	// of up to briefStop if that passes over a window, and otherwise goes on from its last seal.
	likelyStop = 30 * 24 * time.Hour
	briefStop  = 5 * time.Minute
	// unsealedRun is how long agents may have run their devices after the last seal before a stop: an idle epoch and an election.
	// A start that has no clock to go by skips that much. Under rules without leases, an agent that has restarted too would run those windows again.
	unsealedRun = time.Duration(model.BlindGap)
	// tieBreakWait is how long a start waits for more clocks, while those that it has heard disagree.
	tieBreakWait = 10 * time.Second
	// settingWait is how long a start keeps devices idle while the clocks are behind its last seal. They say nothing of how long the stop was,
	// and a time service usually sets them by then. It ends, since the seal may be what is wrong, unless they are behind by over likelyStop.
	settingWait = 30 * time.Second
	// vouchedFor is how far past an operator's word clocks are still believed.
	vouchedFor = time.Minute
)

// logicalClock is a control replica's idea of logical time. The leader's is exact, and the others' are never ahead of that.
type logicalClock struct {
	known bool
	// doubted says that it went on from a stop, and that a majority of the clocks has not met it since.
	doubted bool
	// settingUntil is the uptime at which the start's settingWait ends, whoever leads by then.
	settingUntil time.Duration
	// offset is logical time less this node's uptime. It was last changed at that uptime.
	offset model.Time
	at     time.Duration
	// leaptTo is the latest time to which it was set without having run there, by more than an agent's clock may be out.
	leaptTo model.Time
}

// now returns 0 while the time is unknown.
func (c *logicalClock) now(uptime time.Duration) model.Time {
	if !c.known {
		return 0
	}
	return c.offset + model.Time(uptime)
}

func (c *logicalClock) set(now model.Time, uptime time.Duration) {
	if now > c.now(uptime)+model.Lead || now < c.leaptTo {
		c.leaptTo = now
	}
	c.known, c.offset, c.at = true, now-model.Time(uptime), uptime
}

// hear takes another replica's time, which delay has made too early. Steering cannot have lost more than is allowed for here.
func (c *logicalClock) hear(told model.Time, uptime time.Duration) {
	c.set(max(told, c.now(uptime)-model.Time(2*(uptime-c.at)/steerOneIn)), uptime)
}

// wallTime is what the control replicas' wall clocks say.
type wallTime struct {
	own model.Time
	// If known, a majority reads least or later, and a majority reads most or earlier.
	known       bool
	least, most model.Time
	// partial says that some replica's clock has not been heard.
	partial bool
	// booked says that a start which followed them would pass over a window.
	booked bool
	// vouched is the latest time that an operator has called true.
	vouched model.Time
	// vetoed, if set, is the earlier time that most workers' machines read at a start.
	vetoed model.Time
}

// isReset reports whether the clocks are further behind logical time than a start would ever have believed, and no operator has said that they are right.
func (w wallTime) isReset(now model.Time) bool {
	return time.Duration(now-w.most) > likelyStop && (w.vouched == 0 || w.most < w.vouched-model.Time(vouchedFor))
}

// nearest returns the time that a majority bears out and that is nearest to t, or the leader's own if that agrees with it.
func (w wallTime) nearest(t model.Time) model.Time {
	if !w.known {
		return t
	}
	if t = min(max(t, w.least), max(w.least, w.most)); time.Duration(w.own-t).Abs() <= clockTolerance {
		return w.own
	}
	return t
}

// helm steers the logical clock for one term.
type helm struct {
	*logicalClock
	// leeway is how far it may step forward at once. It is wider until the wall clocks have first agreed.
	leeway time.Duration
	// steered says that it has set the time, and behind that it has been waiting to jump since that uptime.
	steered, behind bool
	behindSince     time.Duration
	// tiedSince is the uptime at which a start first found the clocks to disagree, or 0.
	tiedSince time.Duration
}

// await leaves the clocks unknown to a cluster that starts, while one more could say which is wrong.
// With a bare majority, a single wrong one would set the time.
func (h *helm) await(wall wallTime, uptime time.Duration) wallTime {
	if !h.known && wall.known && wall.partial && time.Duration(wall.most-wall.least) > clockTolerance {
		h.tiedSince = cmp.Or(h.tiedSince, uptime)
		wall.known = uptime-h.tiedSince >= tieBreakWait
	}
	return wall
}

// steer returns the time to seal with, which is after the last seal's. It fails only while no running replica
// knows logical time and most clocks are unknown. Nothing but those clocks can then say how long the cluster was down.
func (h *helm) steer(wall wallTime, last model.Time, uptime time.Duration) (model.Time, bool) {
	switch {
	case h.steered:
	case h.known:
		h.leeway, h.at = handoverLeeway, uptime
	case wall.known:
		if h.leeway = likelyStop; wall.booked {
			h.leeway = briefStop
		}
		if h.set(wall.nearest(wall.least), uptime); last == 0 {
			h.leeway = math.MaxInt64
		} else if stop := time.Duration(cmp.Or(wall.vetoed, h.now(uptime)) - last); stop < 0 || stop > h.leeway {
			h.set(last+model.Time(unsealedRun), uptime)
		} else if wall.vetoed != 0 {
			h.set(wall.vetoed, uptime)
		}
		if wall.vetoed != 0 {
			h.leeway = handoverLeeway
		}
		// The doubt ends below, unless the clocks are wrong, or one of a bare majority is ahead.
		h.doubted, h.settingUntil = last != 0, uptime+settingWait
	default:
		return 0, false
	}
	now := h.now(uptime)
	gap := time.Duration(wall.nearest(now) - now)
	if gap <= h.leeway || !h.behind {
		h.behind, h.behindSince = gap > h.leeway, uptime
	}
	switch {
	case gap < 0:
		now += model.Time(max(gap, -(uptime-h.at)/steerOneIn))
	case gap <= h.leeway || h.jumpsIn(gap, uptime) <= 0 || now+model.Time(gap) <= wall.vouched+model.Time(vouchedFor):
		now += model.Time(gap)
	}
	// Clocks that were disbelieved at a start are followed as soon as they are set right.
	disbelieved := h.leeway >= briefStop && time.Duration(wall.nearest(now)-now) > h.leeway
	if h.doubted && wall.known && time.Duration(now-wall.most) > handoverLeeway && (uptime < h.settingUntil || wall.isReset(now)) {
		h.leeway = min(h.leeway, briefStop)
	} else if wall.known {
		if time.Duration(wall.most-wall.least) <= clockTolerance && !disbelieved {
			h.leeway = clockTolerance
		}
		h.doubted = h.doubted && time.Duration(wall.most-now) > handoverLeeway
	}
	h.steered = true
	h.set(max(now, last+1), uptime)
	return h.now(uptime), true
}

func (h *helm) jumpsIn(gap, uptime time.Duration) time.Duration {
	return h.behindSince + max(minJumpWait, gap/steerOneIn) - uptime
}
