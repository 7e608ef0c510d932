package rerun

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/cell"
	"github.com/reprise-grid/reprise/internal/core/grid"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

// standIn is the agent of the windows that the record does not have.
var standIn = model.NodeOf(model.Agent, 1)

// window is one that the rerun has asked for.
type window struct {
	book    *journalpb.Book
	granted *journalpb.Granted
	// twin says that the job made the same request, so the tape answers it.
	twin       bool
	lengthened bool
	released   bool
	// standsFor is the recorded window whose device it has, or 0.
	standsFor uint64
	// settings are the device's, as the cell last heard them.
	settings string
}

// appendSettings tells the cell those under which a recorded result was made, if they are news to its window.
func (w *window) appendSettings(items []byte, id uint64, settings string) []byte {
	if w == nil || w.settings == settings {
		return items
	}
	w.settings = settings
	return model.SettingsItem(id, []byte(settings)).Append(items)
}

// calendar is the windows of one part of a rerun.
type calendar struct {
	windows map[uint64]*window
	// tapedSettings has those of each recorded window, as far as the tape has come.
	tapedSettings map[uint64]string
	// tapedLater has the later settings of each recorded command whose outcome is next on the tape.
	tapedLater map[slot]string
	// decided holds the recorded requests whose answer the tape has passed.
	decided map[uint64]bool
	// awaited holds the granted twins that may have commands still to come.
	awaited map[uint64]*window
	// soonest is at most the earliest end among those.
	soonest model.Time
	// holders has the latest window that stood for each recorded one. That is nil once it was given back.
	holders map[uint64]*window
	// vacant holds the recorded windows, in order, less some at the front that no booking can stand for any more.
	vacant []*recordedWindow
}

func newCalendar(recorded []*recordedWindow) calendar {
	return calendar{
		windows: map[uint64]*window{}, decided: map[uint64]bool{}, awaited: map[uint64]*window{}, holders: map[uint64]*window{},
		tapedSettings: map[uint64]string{}, tapedLater: map[slot]string{},
		vacant: slices.SortedFunc(slices.Values(recorded), func(a, b *recordedWindow) int { return cmp.Compare(a.granted.Id, b.granted.Id) }),
	}
}

func (p *part) twin(id uint64) bool { return p.windows[id] != nil && p.windows[id].twin }

// timeless returns a booking without its age in the queue. It may be nil.
func timeless(b *journalpb.Book) *journalpb.Book {
	if b.GetQueued() != nil {
		b = proto.CloneOf(b)
		b.Queued.Since = 0
	}
	return b
}

// book leaves one request to the tape if that will answer it, and otherwise grants it at once.
func (p *part) book(books []*journalpb.Book) {
	twin := !slices.ContainsFunc(books, func(b *journalpb.Book) bool {
		recorded := p.recorded.windows[b.Id]
		return recorded == nil || p.decided[b.Id] || !proto.Equal(timeless(b), timeless(recorded.book))
	}) && slices.ContainsFunc(books, func(b *journalpb.Book) bool {
		// One answer may stand for a joint booking, and a job may not have waited for any.
		return p.recorded.windows[b.Id].answered || p.recorded.windows[b.Id].askedIn == p.taped
	})
	var taken []string
	for _, b := range books {
		w := &window{book: b, twin: twin}
		if p.windows[b.Id] = w; twin {
			w.standsFor, p.holders[b.Id] = b.Id, w
			continue
		}
		d, found := p.deviceFor(w, taken)
		switch {
		case p.recorded.runsFreely:
			p.stop("reservation %d is not one that job %d asked for at that time, so a free-running device's results for it are not recorded", b.Id, p.id.Job())
		case !found:
			p.stop("reservation %d asks for %s, and job %d had no such device", b.Id, cmp.Or(b.Device, domainName(b.Domain)), p.id.Job())
		}
		if w.standsFor != 0 {
			p.reach(entry(p.dealt.byWindow, b.Id).pid, p.recorded.windows[w.standsFor].grantedAt-epochLength)
		}
		start := max(int64(p.seal.Time+epochLength), b.At)
		w.granted = &journalpb.Granted{Id: b.Id, Device: d.name, Domain: d.domain, Agent: uint32(standIn), Start: start, End: start + b.Duration}
		p.decisions, taken = append(p.decisions, &journalpb.Decision{Kind: &journalpb.Decision_Granted{Granted: w.granted}}), append(taken, d.name)
	}
}

func domainName(d reprisev1.Domain) string {
	if d == reprisev1.Domain_DOMAIN_ANALOG {
		return "an analog device"
	}
	return "a quantum device"
}

// spent reports whether no more bookings can stand for a recorded window.
func (p *part) spent(r *recordedWindow) bool {
	_, held := p.holders[r.granted.Id]
	return !p.anyLeftIn(r.granted.Id) && (r.used || held)
}

// meets reports whether a recorded device meets some needs, by what it met in the job or by what it offers now, and whether that is known.
func (p *recordedPart) meets(d device, needs *reprisev1.Needs) (meets, known bool) {
	if needs == nil || slices.ContainsFunc(p.met[d], func(met *reprisev1.Needs) bool { return cell.SurelyMeets(d.name, d.domain, met, needs) }) {
		return true, true
	}
	if at := slices.IndexFunc(p.recording.Devices, func(offered *reprisev1.Device) bool { return offered.Name == d.name }); at >= 0 {
		return grid.Meets(p.recording.Devices[at], needs), true
	}
	return false, !cell.SurelyMeets(d.name, d.domain, needs, needs) // Its name gives its provider.
}

// deviceFor chooses the first recorded window that no other stands for, or else the device of the next recorded command.
func (p *part) deviceFor(w *window, taken []string) (device, bool) {
	b := w.book
	fits := func(d device) bool {
		asked := d.name == b.Device || b.Device == "" && d.domain == b.Domain && !slices.Contains(b.Avoid, d.name) && !slices.Contains(taken, d.name)
		meets, _ := p.recorded.meets(d, b.Needs)
		return asked && meets
	}
	for len(p.vacant) > 0 && p.spent(p.vacant[0]) {
		p.vacant = p.vacant[1:]
	}
	for _, r := range p.vacant {
		holder, d := p.holders[r.granted.Id], device{r.granted.Device, r.granted.Domain}
		free := holder == nil || holder.granted != nil && model.Time(holder.granted.End) <= p.seal.Time
		// A window that the job lost before it could use it says nothing of where a changed program is to run.
		if free && fits(d) && !p.spent(r) && (r.used || r.revocation == nil) {
			w.standsFor, p.holders[r.granted.Id] = r.granted.Id, w
			return d, true
		}
	}
	if c := p.firstLeft(func(c *command) bool { return fits(c.device) }); c != nil {
		return c.device, true
	}
	if i := slices.IndexFunc(p.recorded.devices, fits); i >= 0 {
		return p.recorded.devices[i], true
	}
	return device{}, false
}

// applies reports whether a recorded decision is for the rerun too, and cuts it down to what is.
func (p *part) applies(d *journalpb.Decision) bool {
	if started := cmp.Or(d.GetStarted(), d.GetFault().GetStarted()); started != nil {
		started.ThroughEpoch = uint64(p.startedThrough(model.SourceNode(started.Incarnation)))
	}
	if o := d.GetOrphaned(); o.GetStarted() != nil {
		o.Started.ThroughEpoch = uint64(p.begunThrough(o.Id))
	}
	if fault := d.GetFault(); fault != nil && len(fault.Revoked) > 0 {
		foreign := func(id uint64) bool { return !p.twin(id) }
		fault.Revoked, fault.Kept = slices.DeleteFunc(fault.Revoked, foreign), slices.DeleteFunc(fault.Kept, foreign)
		return len(fault.Revoked) > 0
	}
	if s := d.GetSuccession(); s != nil {
		for _, w := range p.windows {
			succeed(w.granted, s)
		}
	}
	id, ofWindow := windowOf(d)
	if !ofWindow {
		return true
	}
	if p.decided[id] = true; !p.twin(id) {
		return false
	}
	if w := p.windows[id]; d.GetGranted() != nil {
		w.granted, p.awaited[id] = proto.CloneOf(d.GetGranted()), w
	} else if moved := d.GetMoved(); moved != nil && w.granted != nil {
		w.granted.Start, w.granted.End = moved.Start, moved.End
	}
	if end := cmp.Or(d.GetGranted().GetEnd(), d.GetMoved().GetEnd()); end != 0 {
		p.soonest = min(p.soonest, model.Time(end))
	}
	return true
}

// startedThrough returns the latest of the rerun's own epochs with an open command that an agent may have begun in the job.
func (p *part) startedThrough(agent model.NodeID) (through model.Epoch) {
	for _, m := range p.open {
		// Those of a window that was never revoked were the successor's.
		recorded := p.recorded.windows[m.recorded.reservation]
		unbegun := m.recorded.failure == reprisev1.Reason_REASON_RESERVATION_REVOKED || recorded == nil || recorded.revocation == nil
		if w := p.windows[m.asked.reservation]; !unbegun && w != nil && model.NodeID(w.granted.GetAgent()) == agent {
			through = max(through, m.sentIn)
		}
	}
	return through
}

// begunThrough is that for one window, which ran out after its agent's death.
func (p *part) begunThrough(window uint64) (through model.Epoch) {
	for _, m := range p.open {
		if m.asked.reservation == window && m.recorded.failure != reprisev1.Reason_REASON_WINDOW_ENDED {
			through = max(through, m.sentIn)
		}
	}
	return through
}

func (p *part) release(set *journalpb.ReservationSet) {
	for _, id := range set.Ids {
		if w := p.windows[id]; w != nil {
			w.released = true
		}
		if delete(p.awaited, id); p.windows[id] != nil && p.holders[p.windows[id].standsFor] == p.windows[id] {
			p.holders[p.windows[id].standsFor] = nil
		}
	}
	if set.All {
		clear(p.awaited)
	}
}

// cutShort reports whether a window can end as that of a recorded command did. If by a fault, it tells of that.
func (p *part) cutShort(w *window, c *command) bool {
	recorded := p.recorded.windows[c.reservation].revocation
	if recorded == nil || c.failure == reprisev1.Reason_REASON_WINDOW_ENDED {
		return c.failure == reprisev1.Reason_REASON_WINDOW_ENDED
	}
	notice := proto.CloneOf(recorded)
	notice.Revoked, notice.Kept = []uint64{w.book.Id}, nil
	// The rerun may have sent the command in another epoch.
	if c.failure == reprisev1.Reason_REASON_OUTCOME_UNKNOWN {
		notice.Started = nil
	} else if notice.Started != nil {
		notice.Started.ThroughEpoch = 0
	}
	p.decisions = append(p.decisions, &journalpb.Decision{Kind: &journalpb.Decision_Fault{Fault: notice}})
	return true
}

// lengthenWindows keeps open, once, each window that would end by that time with recorded commands still to come.
func (p *part) lengthenWindows(by model.Time) (lengthened bool) {
	if by < p.soonest {
		return false
	}
	p.soonest = math.MaxInt64
	maps.DeleteFunc(p.awaited, func(id uint64, _ *window) bool { return !p.anyLeftIn(id) })
	for _, id := range slices.Sorted(maps.Keys(p.awaited)) {
		if w := p.awaited[id]; model.Time(w.granted.End) <= by {
			moved := &journalpb.Moved{Id: id, Start: w.granted.Start, End: w.granted.End + int64(grace)}
			p.decisions = append(p.decisions, &journalpb.Decision{Kind: &journalpb.Decision_Moved{Moved: moved}})
			w.lengthened, lengthened = true, true
			delete(p.awaited, id)
		} else {
			p.soonest = min(p.soonest, model.Time(w.granted.End))
		}
	}
	return lengthened
}

// wants reports whether a recorded item is to arrive where the tape has it.
func (p *part) wants(item *model.Item) bool {
	id := item.Reservation
	switch {
	case model.IsShared(id):
		return true
	case item.Command != 0:
		return p.passes(p.recorded.bySlot[slot{id, item.Command}])
	case !p.twin(id):
		return false
	case item.Flags&model.FlagClosed == 0:
		return true
	}
	// A window that the job gave back closed early, which says nothing of one that the rerun still holds.
	return (!p.recorded.windows[id].released || p.windows[id].released) && !p.windows[id].lengthened && !p.anyLeftIn(id)
}

// starved reports whether a window's free-running results were recorded for only a part of its time.
func (p *part) starved(id uint64) bool {
	recorded := p.recorded.windows[id]
	return p.twin(id) && recorded.runsFreely && !recorded.ended
}
