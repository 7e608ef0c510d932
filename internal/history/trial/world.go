package trial

import (
	"slices"

	"github.com/tidwall/btree"
	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/grid"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/core/record"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

// world is a grid whose turns are held by stand-ins.
type world struct {
	grid *grid.Grid
	held holds
	now  model.Time

	standIns map[partName]*standIn
	agenda   btree.Map[model.Time, []func()]
	// dodges has the latest word that each device is down.
	dodges  map[string]*reprisev1.QueueEvent
	waiting map[turnName]waiter
	tallies map[owner]tally
}

// standIn keeps a part alive until it has had the turns that the recorded one had.
type standIn struct {
	// open holds the ids of those that it has asked for, and not given back.
	open map[uint64]bool
	// ending is what the part said as it ended.
	ending []*journalpb.Request
}

type waiter struct {
	owner
	since   model.Time
	devices int
}

func newWorld(g *grid.Grid, held holds) *world {
	w := &world{grid: g, held: held, standIns: map[partName]*standIn{}, waiting: map[turnName]waiter{}, tallies: map[owner]tally{}}
	w.dodges = map[string]*reprisev1.QueueEvent{}
	for name := range held {
		if w.standIns[name.partName] == nil {
			w.standIns[name.partName] = &standIn{open: map[uint64]bool{}}
		}
		w.standIns[name.partName].open[name.id] = true
	}
	return w
}

// apply passes on a recorded input, without what it says about stand-ins' turns.
func (w *world) apply(in model.Input) error {
	if in.Kind == model.KindSeal {
		return w.seal(&in)
	}
	cell, requests := model.CellID(in.Source), new(journalpb.Requests)
	part := partName{uint64(cell.Job()), uint32(cell.Part())}
	if s := w.standIns[part]; s != nil && in.Kind == model.KindCrossing && proto.Unmarshal(in.Body, requests) == nil {
		requests.Requests = slices.DeleteFunc(requests.Requests, s.takesOver)
		in.Body = model.Marshal(requests)
	}
	w.grid.Apply(&in)
	return nil
}

// takesOver removes the open turns from a request, and reports whether the grid must not hear the rest of it now.
func (s *standIn) takesOver(r *journalpb.Request) bool {
	if r.GetEnded() != nil || r.GetRelease().GetAll() || r.GetForfeit().GetAll() {
		s.ending = append(s.ending, r)
		return true
	}
	isOpen := func(id uint64) bool { return s.open[id] }
	for _, set := range []*journalpb.ReservationSet{r.GetRelease(), r.GetForfeit(), r.GetKeep()} {
		if set != nil {
			set.Ids = slices.DeleteFunc(set.Ids, isOpen)
		}
	}
	if dodge := r.GetDodge(); dodge != nil {
		dodge.Ids = slices.DeleteFunc(dodge.Ids, isOpen)
	}
	return isOpen(r.GetUnanswered())
}

func (w *world) seal(in *model.Input) error {
	seal, err := in.Seal()
	if err != nil {
		return err
	}
	w.now = seal.Time
	for due, deeds, found := w.agenda.Min(); found && due <= w.now; due, deeds, found = w.agenda.Min() {
		w.agenda.Delete(due)
		for _, do := range deeds {
			do()
		}
	}
	for packed := range record.All(w.grid.Seal(seal).Records) {
		if packed.Kind() == record.KindQueue {
			r, err := packed.Decode()
			if err != nil {
				return err
			}
			w.follow(r.GetQueue())
		}
	}
	return nil
}

func (w *world) follow(e *reprisev1.QueueEvent) {
	switch name := nameOf(e); e.Kind {
	case reprisev1.QueueEvent_KIND_JOINED:
		w.waiting[name] = waiter{owner{e.Project, e.Researcher}, model.Time(e.Since), len(e.Wants)}
	case reprisev1.QueueEvent_KIND_DODGED:
		for _, device := range e.Devices {
			w.dodges[device] = e
		}
		w.at((w.now+model.Time(e.End))/2, func() { w.renew(e) })
	case reprisev1.QueueEvent_KIND_REOPENED:
		delete(w.dodges, e.Devices[0])
	case reprisev1.QueueEvent_KIND_LEFT:
		for i := range uint64(max(w.waiting[name].devices, 1)) {
			w.at(w.now, func() { w.release(turnName{name.partName, name.id + i}) })
		}
		w.count(name, false)
	case reprisev1.QueueEvent_KIND_SERVED:
		for _, turn := range turnsOf(e) {
			end := model.Time(e.End)
			if held := w.held[turn].length; held != 0 {
				end = min(end, w.now+held)
			}
			w.at(end, func() { w.release(turn) })
		}
		w.count(name, true)
	}
}

func (w *world) at(t model.Time, do func()) {
	deeds, _ := w.agenda.Get(t)
	w.agenda.Set(t, append(deeds, do))
}

// renew keeps the queue off devices that are still down, since a stand-in would take a turn there for a good one.
func (w *world) renew(e *reprisev1.QueueEvent) {
	dodge := new(journalpb.Dodge)
	for _, d := range w.grid.Query(&journalpb.Query{Kind: &journalpb.Query_Devices{}}).Devices {
		if d.Down && w.dodges[d.Name] == e {
			dodge.Devices = append(dodge.Devices, d.Name)
		}
	}
	if len(dodge.Devices) > 0 {
		w.tell(nameOf(e).partName, &journalpb.Request{Kind: &journalpb.Request_Dodge{Dodge: dodge}})
	}
}

// release gives a stand-in's turn back, and after its last, lets its part end.
func (w *world) release(name turnName) {
	s := w.standIns[name.partName]
	if s == nil || !s.open[name.id] {
		return
	}
	requests := []*journalpb.Request{{Kind: &journalpb.Request_Release{Release: &journalpb.ReservationSet{Ids: []uint64{name.id}}}}}
	if w.held[name].dodged { // Only a dodge makes a turn count for nothing.
		requests = slices.Insert(requests, 0, &journalpb.Request{Kind: &journalpb.Request_Dodge{Dodge: &journalpb.Dodge{Ids: []uint64{name.id}}}})
	}
	if delete(s.open, name.id); len(s.open) == 0 {
		requests = append(requests, s.ending...)
		delete(w.standIns, name.partName)
	}
	w.tell(name.partName, requests...)
}

func (w *world) tell(from partName, requests ...*journalpb.Request) {
	for _, job := range w.grid.Query(&journalpb.Query{Kind: &journalpb.Query_Job{Job: from.job}}).Jobs {
		cell := model.CellOf(model.JobID(job.Id), int(from.part), int(job.Lanes))
		w.grid.ApplyUnstamped(&model.Input{Kind: model.KindCrossing, Source: uint64(cell), Body: model.Marshal(&journalpb.Requests{Requests: requests})})
	}
}

// count ends a wait. Those that began before the trial are left out, and one that was dodged goes on under another name.
func (w *world) count(name turnName, served bool) {
	waiter, known := w.waiting[name]
	if delete(w.waiting, name); !known || w.held[name].dodged {
		return
	}
	t, wait := w.tallies[waiter.owner], w.now-waiter.since
	if t.requests, t.total, t.longest = t.requests+1, t.total+wait, max(t.longest, wait); !served {
		t.unserved++
	}
	w.tallies[waiter.owner] = t
}

func (w *world) finish() map[owner]tally {
	for name := range w.waiting {
		w.count(name, false)
	}
	return w.tallies
}
