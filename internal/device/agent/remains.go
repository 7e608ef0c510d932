package agent

import (
	"slices"
	"time"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/platform/actor"
)

// An agent whose devices' process has ended cannot tell what became of their commands, so to the cluster it must have crashed.
// It sends no heartbeat, closes no window and hands over nothing. Only the results that were returned go on, as if a slow link had held them.

// Salvage tells an agent that its devices' process has ended. It is sent back once all that they have returned is saved.
type Salvage struct {
	// Patience is how long it waits for the next of those results to be saved.
	Patience time.Duration
}

// remains is such an agent, and what its driver reports to.
type remains struct {
	Salvage
	agent *Agent
	asker actor.Addr
	since time.Duration
	// waking says that its alarm is on its way.
	waking bool
}

func (r *remains) receive(from actor.Addr, msg any) {
	if o := r.agent.outbox; o.producer.Receive(from, msg) {
		o.collectSaved(func(*Window, int) {})
	} else if _, woken := msg.(remainsAlarm); woken {
		r.waking = false
	}
}

type remainsAlarm struct{}

func (r *remains) flush() {
	a := r.agent
	occupier, tells := a.driver.(Occupier)
	mayHaveMore := tells && slices.ContainsFunc(a.devices, func(d *device) bool { return occupier.Occupied(d.index) })
	if a.inCharge && !a.departure.finished() && a.outbox.unsavedBytes() <= maxUnsavedBytes {
		mayHaveMore = a.driver.Poll(a.now(), r).Delivering || mayHaveMore
		for _, d := range a.devices {
			for _, w := range d.begun {
				a.outbox.results(w)
			}
		}
	}
	a.outbox.producer.Flush()
	if !a.inCharge || !mayHaveMore && a.outbox.unsavedBytes() == 0 || a.env.Uptime() >= max(r.since, a.outbox.resultsSavedAt)+r.Patience {
		a.env.Send(r.asker, Salvage{})
	} else if !r.waking {
		r.waking = true
		a.env.After(time.Duration(departEvery), remainsAlarm{})
	}
}

// Answer drops a failure that the death itself may have caused. One amid a list's results is the device's own word.
func (r *remains) Answer(command *Command, result *Result) {
	if result.Flags&model.FlagTimeout == 0 && (result.Flags&model.FlagError == 0 || result.GoesOn) {
		reporter{r.agent}.Answer(command, result)
	}
}

func (r *remains) Result(device int, result *Result) *Window {
	return reporter{r.agent}.Result(device, result)
}
func (r *remains) Settings(window *Window, json []byte) { reporter{r.agent}.Settings(window, json) }

func (*remains) HeldUp(*Window, model.Time, model.Time)           {}
func (*remains) Down(model.Time, []int, reprisev1.Reason, string) {}
func (*remains) Outage(Outage)                                    {}
func (*remains) Up([]int)                                         {}
func (*remains) Waiting(*Command, int) []*Command                 { return nil }
func (*remains) Join(*Command, int) bool                          { return false }
