package shard

import (
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
)

// yieldsPerTrip lets other cells have the thread, and the Set a say, every few milliseconds.
const yieldsPerTrip = 16

// trip is a cell's stay on another thread. The cell
// takes its stack and its Env along, and comes back for anything that involves the Set. It is
// that Env's cell.Sink meanwhile. Where a cell runs changes none of its output.
type trip struct {
	set  *Governed
	slot *slot
	place
	// fuel is the work that the Governor was told of.
	fuel   int64
	yields int
	// A brief trip keeps what the cell sends until it ends. Any other ends for that.
	brief bool
	sent  []sending
	// The Env's own functions.
	yield func(allocating int64)
	long  func(fuel int64)
}

// sending is an output, or else a crossing.
type sending struct {
	output   *meshpb.Output
	crossing model.Input
	last     bool
}

// long is called from deep within the running cell, and returns on the other thread.
func (g *Governed) long(fuel int64) {
	if sl := g.running; sl != nil {
		sl.spent += sliceFuel
		g.depart(sl, fuel, false)
	}
}

// depart returns on the other thread.
func (g *Governed) depart(sl *slot, fuel int64, brief bool) {
	g.fuel += turnFuel
	g.noteTrip(sl)
	if sl.flightsDue {
		g.noteFlights(sl)
	}
	t := &trip{set: g, slot: sl, fuel: fuel, brief: brief, yield: g.env.Yield, long: g.env.Long}
	t.place = g.stepAside(sl)
	t.env.Sink, t.env.Yield, t.env.Long = t, t.yieldAway, t.longAway
	sl.trip, sl.away = t, true
	g.departing = append(g.departing, sl)
	t.stack.pause()
}

// sendAway starts the trips of the cells whose stacks have come to rest.
func (g *Governed) sendAway() {
	for _, sl := range g.departing {
		timed := sl.inRun
		g.governor.Away(Errand{Fuel: sl.trip.fuel, Rank: sl.rank(), Work: sl.resume, Back: func(took time.Duration) {
			if timed {
				sl.timed += took
			}
			g.comeBack(sl)
		}})
	}
	g.departing = nil
}

func (g *Governed) comeBack(sl *slot) {
	if sl.away = false; g.closed {
		g.abandon(sl)
		return
	}
	if sl.trip != nil && sl.trip.brief {
		sl.passes = passingTurns
	}
	g.enqueue(sl)
}

// end returns on the Set's thread, in the cell's next turn.
func (t *trip) end() {
	t.stack.pause()
	t.slot.trip, t.env.Sink, t.env.Yield, t.env.Long = nil, t.set.sink, t.yield, t.long
	t.set.stepBack(t.slot, t.place)
	for i := range t.sent {
		if sent := &t.sent[i]; sent.output != nil {
			t.set.sink.Output(sent.output)
		} else {
			t.set.sink.Crossing(&sent.crossing, sent.last)
		}
	}
}

func (t *trip) yieldAway(allocating int64) {
	granted := t.weighing || t.slot.cell.Footprint()+allocating <= t.slot.granted
	if t.yields++; !granted || t.yields >= yieldsPerTrip {
		t.end()
		t.yield(allocating)
		t.long(t.fuel) // the work that was announced may be still to come
	}
}

func (t *trip) longAway(fuel int64) {
	if fuel > 2*t.fuel || len(t.sent) > 0 {
		t.end()
		t.long(fuel)
	}
}

func (t *trip) Crossing(in *model.Input, last bool) {
	t.send(sending{crossing: *in, last: last})
}

func (t *trip) Output(out *meshpb.Output) { t.send(sending{output: out}) }

func (t *trip) send(s sending) {
	if t.sent = append(t.sent, s); !t.brief {
		t.end()
	}
}
