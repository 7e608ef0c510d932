package admission

import (
	"fmt"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/journal/producer"
)

// The rule of admission: each class of work has a window, which holds as much as the cluster finishes within the class's goal.
// The rest waits here, where it holds up nobody, and owners take turns. What would wait long is refused, if it may be.
// A class with a shorter goal gives way to one with a longer, since both wait in the same grid. journal/one-admission-rule.md has the reasons.

// soon is the longest that a start or a message should wait for its turn.
const soon = 2 * producer.RetryAfter

// warnEvery spaces out the log's lines about refusals.
const warnEvery = 10 * time.Second

// A class is a kind of work.
type class int

const (
	// prompt work never waits for a turn: results, crossings between cells, agents' news and checkpoints.
	prompt class = iota
	// crossings to the grid are running jobs' bookings and ends.
	crossings
	// changes are all requests but submissions, such as cancellations.
	changes
	starts
	messages
	classes
)

var terms = [classes]struct {
	// queueing is how long its work may wait once it is admitted.
	queueing time.Duration
	// least is the window's smallest size, and a term begins with firstWindows of those.
	least int
	// An input counts once more for each bytesPerWork. A start counts once for each part.
	bytesPerWork int
	// New work is finished only once the workers have got to it, and may be refused.
	isNew bool
	// A commit comes long before the workers' next report, so a window that follows commits must wait for that before it grows again.
	growEvery time.Duration
}{
	crossings: {queueing: 50 * time.Millisecond, least: 512, bytesPerWork: 64},
	changes:   {queueing: 50 * time.Millisecond, least: 128},
	starts:    {queueing: 25 * time.Millisecond, least: 32, isNew: true},
	messages:  {queueing: 15 * time.Millisecond, least: 4096, bytesPerWork: 256, isNew: true, growEvery: 50 * time.Millisecond},
}

const firstWindows = 4

func (c class) weigh(in *model.Input) int {
	if terms[c].bytesPerWork == 0 {
		return 0
	}
	return 1 + len(in.Body)/terms[c].bytesPerWork
}

// goal is how long a class's work may take from its admission to its end.
func (d *Desk) goal(c class) time.Duration {
	fastest, usual := d.writer.CommitTimes()
	if d.log.Lane != model.ControlLane {
		return terms[c].queueing + fastest
	}
	// The grid gets an input with its seal, once that is committed, and its word has to come back.
	return terms[c].queueing + d.epoch + usual + fastest
}

// position is what the work that is admitted next belongs to.
func (d *Desk) position() uint64 {
	if d.log.Lane == model.ControlLane {
		return uint64(d.writer.Epoch + 1)
	}
	return d.writer.Proposed() + 1
}

// turnsLeft returns how much more of a class may be admitted now. A data lane's entries follow each other closely, so one may take it all.
func (d *Desk) turnsLeft(c class) int {
	share := 1.0
	if d.log.Lane == model.ControlLane {
		share = max(1.0/3, float64(d.epoch)/float64(d.goal(c)))
	}
	return d.turns[c].room(d.position(), share)
}

// Pace takes how far the work has come, and admits what that makes room for. In the control lane, position is
// the epoch that two grids have executed, and in a data lane, the committed entry. The workers get to work lag later.
func (d *Desk) Pace(position uint64, lag time.Duration) {
	now := d.env.Uptime()
	for c := crossings; c < classes; c++ {
		t := &d.turns[c]
		if len(t.batches) > 0 && terms[c].isNew {
			t.finish(position, lag, d.goal(c), now)
		} else if len(t.batches) > 0 {
			t.finish(position, 0, d.goal(c), now)
		}
		for l := t.first(); l != nil && d.admitting() && !d.writer.Swamped(); l = t.first() {
			// One who found the pass full takes it once there is room.
			o, passing := l.offers[0], d.turnsLeft(c) <= 0
			if passing && (l.served || !terms[c].isNew || !t.letsPass(o.work)) {
				break
			}
			work, whole := d.admit(o, passing)
			if t.serve(l, work, whole); whole {
				d.release(o)
			}
		}
	}
}

// takeTurn admits an offer whose epoch has come, or has it wait, or refuses it.
func (d *Desk) takeTurn(o *offer) {
	t := &d.turns[o.class]
	if t.lines[o.turn] == nil {
		passing := o.class != prompt && (t.first() != nil || d.turnsLeft(o.class) <= 0)
		if !passing || t.letsPass(o.work) {
			if _, whole := d.admit(o, passing); whole {
				return
			}
		}
	}
	if d.join(o) {
		return
	}
	// A burst of starts finds a window that has yet to grow, and is small in bytes. So the line must have proved slow.
	proved := o.class != starts || t.waited(d.env.Uptime()) > soon/2 || d.env.Uptime() < t.slowUntil
	if wait, gap := d.prospect(o); terms[o.class].isNew && proved && wait > soon {
		d.refuseNew(o, gap)
	} else if d.hold(o, t.lines[o.turn]) {
		t.enter(o)
	}
}

// prospect returns how long the work ahead of an offer will take, and how far apart its owner's turns are for each unit of work.
func (d *Desk) prospect(o *offer) (wait, gap time.Duration) {
	t := &d.turns[o.class]
	each := t.each(d.goal(o.class))
	return each * time.Duration(t.ahead(o.turn)), each * time.Duration(max(1, len(t.lines)))
}

// refuseNew says how often the owner gets a turn.
func (d *Desk) refuseNew(o *offer, gap time.Duration) {
	what := "starting jobs"
	if o.class == messages {
		what = "running messages"
	}
	if d.answerIfSaved(o) {
		return
	}
	t, now := &d.turns[o.class], d.env.Uptime()
	if t.slowUntil = now + soon; now >= t.warnAt {
		t.warnAt = now + warnEvery
		d.env.Log().Warn("the cluster is "+what+" as fast as it can, so some are refused", "lane", d.log.Lane, "owner", o.turn.owner, "owners", len(t.lines), "window", t.size)
	}
	o.answer(d.send, &meshpb.OfferReply{
		Status: meshpb.OfferReply_STATUS_BUSY, Gap: max(1, int64(gap)*int64(o.work)),
		Detail: fmt.Sprintf("the cluster is %s as fast as it can, and %s has more of them waiting than will soon have their turn", what, o.turn.owner),
	})
}
