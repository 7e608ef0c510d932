package agent

import (
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
)

// longestStandstill is more than a new leader can be behind the time that its predecessor told. A larger step back is to another history.
const longestStandstill = 10 * time.Second

// shortestSleep is within the error that an agent's time may have.
const shortestSleep = 50 * time.Millisecond

// clock is logical time as the agent knows it. Windows are stated in that, so the agent's wall clock is only its first guess.
type clock struct {
	// Once it is set, offset is logical time less the uptime.
	set    bool
	offset model.Time
	// asking says that the latest question has had no answer.
	asking bool
	// floor is where time stands until it has made up for a step back. A window that has ended must not open again.
	floor model.Time
	// A seal before staleBefore is from before a leap of logical time, which may have closed a device for longer.
	staleBefore model.Time
	// wall is the wall clock less the uptime, at the last look. slept is the uptime at which that last jumped forward, until the time is known again.
	wall  model.Time
	slept time.Duration
}

// watchForSleep notices a machine that was suspended. Its uptime, and so its logical time, leave that out.
func (a *Agent) watchForSleep() {
	uptime := a.env.Uptime()
	wall := a.env.Now() - model.Time(uptime)
	if a.clock.set && time.Duration(wall-a.clock.wall) > shortestSleep {
		a.clock.slept, a.clock.asking = uptime, false
		a.askTime()
	}
	a.clock.wall = wall
}

// now is the time by which windows open and end.
func (a *Agent) now() model.Time {
	if !a.clock.set {
		return a.env.Now()
	}
	return max(a.clock.floor, a.clock.offset+model.Time(a.env.Uptime()))
}

// standstill returns how much longer time stands.
func (a *Agent) standstill() time.Duration {
	return max(0, time.Duration(a.clock.floor-a.clock.offset)-a.env.Uptime())
}

func (a *Agent) askTime() {
	if a.clock.asking {
		a.outbox.producer.Suspect(model.ControlLane)
	}
	a.clock.asking = true
	a.outbox.producer.Send(model.ControlLane, &meshpb.GetTime{Incarnation: a.outbox.source, Asked: int64(a.env.Uptime())})
	// Nothing here goes by the wall clock, but the cluster says when it is wrong.
	a.outbox.producer.Send(model.ControlLane, &meshpb.ClockSample{Now: int64(a.env.Now())})
}

// setTime changes the clock only as far as the answer proves it wrong. The leader read its own between the question and now.
func (a *Agent) setTime(m *meshpb.Time) {
	if m.GetQuestion().GetIncarnation() != a.outbox.source {
		return
	}
	offset := a.clock.offset
	if !a.clock.set {
		offset = a.env.Now() - model.Time(a.env.Uptime())
	}
	least, most := model.Time(m.GetTime())-model.Time(a.env.Uptime()), model.Time(m.GetTime()-m.GetQuestion().GetAsked())
	next := clock{set: true, offset: min(max(offset, least), most), wall: a.clock.wall}
	if time.Duration(m.GetQuestion().GetAsked()) < a.clock.slept {
		next.slept = a.clock.slept
	}
	if back := time.Duration(a.now()-next.offset) - a.env.Uptime(); a.clock.set && back <= longestStandstill {
		next.floor = a.now()
	}
	told := next.offset + model.Time(a.env.Uptime())
	if next.staleBefore = min(a.clock.staleBefore, told); a.clock.set && told > a.now()+model.Lead {
		next.staleBefore = a.now() + model.Lead
	}
	a.due = a.due || next.offset != offset || next.slept != a.clock.slept
	a.clock = next
}

// catchUp keeps the clock from being behind a seal, as it is after a sleep or a jump of logical time.
func (a *Agent) catchUp(sealed model.Time) {
	if behind := sealed - a.now(); behind > 0 {
		a.clock.offset, a.due = sealed-model.Time(a.env.Uptime()), true
		if behind > model.Lead {
			a.clock.staleBefore = sealed
		}
	}
}
