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
	// releases are the turns to give back, by time.
	releases btree.Map[model.Time, []turnName]
	waiting  map[turnName]waiter
	tallies  map[owner]tally
}

// standIn keeps a part alive until it has had the turns that the recorded one had.
type standIn struct {
	cell model.CellID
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
	for name := range held {
		if w.standIns[name.partName] == nil {
			w.standIns[name.partName] = &standIn{open: map[uint64]bool{}}
		}
		w.standIns[name.partName].open[name.id] = true
	}
	return w
}

// apply passes on a recorded input, without what it says about stand-ins' turns.
func (w *world) apply(in model.Input) {
	cell, requests := model.CellID(in.Source), new(journalpb.Requests)
	part := partName{uint64(cell.Job()), uint32(cell.Part())}
	if s := w.standIns[part]; s != nil && in.Kind == model.KindCrossing && proto.Unmarshal(in.Body, requests) == nil {
		requests.Requests = slices.DeleteFunc(requests.Requests, s.takesOver)
		in.Body = model.Marshal(requests)
	}
	w.grid.Apply(&in)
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

func (w *world) seal(seal model.Seal) error {
	w.now = seal.Time
	for due, names, found := w.releases.Min(); found && due <= w.now; due, names, found = w.releases.Min() {
		w.releases.Delete(due)
		for _, name := range names {
			w.release(name)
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
		w.waiting[name] = waiter{owner{e.Project, e.Researcher}, w.now, len(e.Wants)}
	case reprisev1.QueueEvent_KIND_LEFT:
		for i := range uint64(max(w.waiting[name].devices, 1)) {
			w.releaseAt(w.now, turnName{name.partName, name.id + i})
		}
		w.count(name, false)
	case reprisev1.QueueEvent_KIND_SERVED:
		for _, turn := range turnsOf(e) {
			end := model.Time(e.End)
			if held := w.held[turn]; held != 0 {
				end = min(end, w.now+held)
			}
			w.releaseAt(end, turn)
		}
		w.count(name, true)
	}
}

func (w *world) releaseAt(at model.Time, name turnName) {
	names, _ := w.releases.Get(at)
	w.releases.Set(at, append(names, name))
}

// release gives a stand-in's turn back, and after its last, lets its part end.
func (w *world) release(name turnName) {
	s := w.standIns[name.partName]
	if s == nil || !s.open[name.id] {
		return
	}
	requests := []*journalpb.Request{{Kind: &journalpb.Request_Release{Release: &journalpb.ReservationSet{Ids: []uint64{name.id}}}}}
	if delete(s.open, name.id); len(s.open) == 0 {
		requests = append(requests, s.ending...)
		delete(w.standIns, name.partName)
	}
	if s.cell == model.Grid {
		for _, job := range w.grid.Query(&journalpb.Query{Kind: &journalpb.Query_Job{Job: name.job}}).Jobs {
			s.cell = model.CellOf(model.JobID(job.Id), int(name.part), int(job.Lanes))
		}
	}
	w.grid.ApplyUnstamped(&model.Input{Kind: model.KindCrossing, Source: uint64(s.cell), Body: model.Marshal(&journalpb.Requests{Requests: requests})})
}

// count ends a wait. Those that began before the trial are left out.
func (w *world) count(name turnName, served bool) {
	waiter, known := w.waiting[name]
	if !known {
		return
	}
	delete(w.waiting, name)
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
