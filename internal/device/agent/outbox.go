package agent

import (
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/journal/producer"
	"github.com/reprise-grid/reprise/internal/platform/actor"
)

// outbox numbers one incarnation's inputs, in one stream for each lane, and
// tracks which are saved.
type outbox struct {
	env      actor.Env
	producer *producer.Producer
	source   uint64
	streams  []stream // by lane
	// The AgentStart lies in no later epoch than this, once it is saved.
	startEpoch model.Epoch
	// deferred says that some window waits for an acknowledgement.
	deferred bool
	// hadResults says that a program may have something to reply to.
	hadResults bool
	// resultsSavedAt is the uptime of the latest acknowledgement of any.
	resultsSavedAt time.Duration

	// lines are in the order of their turns.
	lines        []*line
	lineOf       map[model.JobID]*line
	waitingBytes int
}

type stream struct {
	saved   uint64 // the highest Seq acknowledged
	unsaved []offered
	bulk    bulkLimit
}

// offered is an input on its way to the journal.
type offered struct {
	ticket uint64
	// window is nil for a control input. offer counts the window's offers from 0.
	window *window
	offer  int
	// bulk is its size if it holds a large result, and at is then the uptime at which it was offered.
	bulk int
	at   time.Duration
}

func newOutbox(env actor.Env, p *producer.Producer, source uint64) *outbox {
	return &outbox{env: env, producer: p, source: source, lineOf: map[model.JobID]*line{}}
}

func (o *outbox) stream(lane model.LaneID) *stream {
	for len(o.streams) <= int(lane) {
		o.streams = append(o.streams, stream{})
	}
	return &o.streams[lane]
}

// add numbers and offers an input, and returns its Seq.
func (o *outbox) add(in model.Input, contents offered) uint64 {
	s := o.stream(in.Cell.Lane())
	if in.Kind == model.KindResults && s.saved == 0 && len(s.unsaved) == 0 {
		o.producer.Suspect(in.Cell.Lane()) // A new leader names itself only to those that have asked before.
	}
	if contents.bulk > 0 {
		contents.at, s.bulk.flying = o.env.Uptime(), s.bulk.flying+contents.bulk
	}
	in.Source, in.Prev, in.Seq = o.source, s.saved, s.saved+uint64(len(s.unsaved))+1
	contents.ticket = o.producer.Add(&in)
	s.unsaved = append(s.unsaved, contents)
	return in.Seq
}

func (o *outbox) control(control *journalpb.Control) (seq uint64) {
	control.Leased = true
	return o.add(model.Input{Kind: model.KindControl, Cell: model.Grid, Body: model.Marshal(control)}, offered{})
}

// defers reports whether a window's items should wait until each of its lanes is known to have reached their epoch.
// The schedule can be ahead of a lane, which would then hold up the whole stream for that one window.
// Only acknowledgements tell a lane's epoch, so nothing waits unless one is on its way.
func (o *outbox) defers(w *window) bool {
	for i := range w.outlets {
		lane := w.outlets[i].cell.Lane()
		if int(lane) >= len(o.streams) || len(o.streams[lane].unsaved) == 0 {
			continue
		}
		if _, reached := o.producer.Saved(lane); reached < w.cause {
			o.deferred = true
			return true
		}
	}
	return false
}

// results offers a window's batches of items, and empties them.
func (o *outbox) results(w *window) {
	inputs := 0
	for i := range w.outlets {
		if out := &w.outlets[i]; len(out.batch) > 0 {
			contents := offered{window: w, offer: w.saved + len(w.unsaved)}
			if out.large {
				contents.bulk = len(out.batch)
			}
			o.offerInTurn(model.Input{Kind: model.KindResults, Cell: out.cell, Epoch: w.cause, Body: out.batch}, contents)
			out.batch, out.large = out.batch[:0], false
			inputs++
		}
	}
	if inputs > 0 {
		o.hadResults = true
		w.unsaved, w.results = append(w.unsaved, offer{w.results, inputs}), 0
	}
}

// acknowledge notes that one input of an offer is saved, and returns how many
// more results are then saved with none missing before them.
func (w *window) acknowledge(number int) (results int) {
	w.unsaved[number-w.saved].inputs--
	for len(w.unsaved) > 0 && w.unsaved[0].inputs == 0 {
		results += w.unsaved[0].results
		w.saved, w.unsaved = w.saved+1, w.unsaved[1:]
	}
	return results
}

// collectSaved notes the inputs that have been acknowledged, and calls saved
// for those that held results.
func (o *outbox) collectSaved(saved func(w *Window, results int)) {
	for lane := range o.streams {
		s := &o.streams[lane]
		if len(s.unsaved) == 0 {
			continue
		}
		ticket, epoch := o.producer.Saved(model.LaneID(lane))
		for len(s.unsaved) > 0 && s.unsaved[0].ticket <= ticket {
			if first := s.unsaved[0]; first.window != nil {
				o.resultsSavedAt = o.env.Uptime()
				if results := first.window.acknowledge(first.offer); results > 0 {
					saved(&first.window.Window, results)
				}
			}
			if first := s.unsaved[0]; first.bulk > 0 {
				now := o.env.Uptime()
				s.bulk.saved(first.bulk, now-first.at, now)
			}
			if model.LaneID(lane) == model.ControlLane && s.saved == 0 {
				o.startEpoch = epoch
			}
			s.saved, s.unsaved = s.saved+1, s.unsaved[1:]
		}
	}
	o.moveLines()
}

// startSaved returns the latest epoch in which the AgentStart can lie, if it is saved.
func (o *outbox) startSaved() (model.Epoch, bool) {
	return o.startEpoch, o.streams[model.ControlLane].saved > 0
}
