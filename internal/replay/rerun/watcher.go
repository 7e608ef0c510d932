package rerun

import (
	"cmp"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/cell"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/core/record"
	"github.com/reprise-grid/reprise/internal/core/rules"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
)

// recordedPart is the replay.Watcher of one part.
type recordedPart struct {
	recording *Recording
	id        model.CellID
	start     *journalpb.Start
	epoch     model.Epoch
	now, wake model.Time
	tape      []epoch

	commands []*command
	bySlot   map[slot]*command
	byID     map[uint64]*command
	// senders has the process of each command that has been issued, until that ends.
	senders map[uint64]uint64
	// unsent holds this epoch's commands until its block gives their order among the borrowed ones.
	unsent map[uint64]*command
	lent   map[origin]*journalpb.Loan_Outcome
	// lastLent is the one that an instalment may add to.
	lastLent *journalpb.Loan_Outcome
	// scriptLoans is nil unless the job is a Python script's continuation.
	scriptLoans *scriptLoans

	windows map[uint64]*recordedWindow
	// devices are those that the part had, in order of first use.
	devices []device
	// met has the needs of the bookings that got each.
	met map[device][]*reprisev1.Needs
	// runsFreely says that a device gave it results without commands.
	runsFreely bool
	// granted lists the windows that it had, in order.
	granted []*recordedWindow
	end     recordedEnd

	recordedTiming
	recordedMail
}

// recordedWindow is one request for a window.
type recordedWindow struct {
	book      *journalpb.Book
	askedIn   model.Epoch
	granted   *journalpb.Granted
	grantedAt model.Time
	answered  bool
	// revocation is the notice of the fault that took it away, if one did.
	revocation *journalpb.FaultNotice
	used       bool
	// released says that the job gave it back before its end, and ended that it ran its time.
	released, ended bool
	runsFreely      bool
	settings        string
}

func newRecordedPart(r *Recording, id model.CellID) *recordedPart {
	return &recordedPart{
		recording: r, id: id, bySlot: map[slot]*command{}, byID: map[uint64]*command{}, unsent: map[uint64]*command{},
		lent: map[origin]*journalpb.Loan_Outcome{}, windows: map[uint64]*recordedWindow{}, recordedMail: newRecordedMail(),
		senders: map[uint64]uint64{}, met: map[device][]*reprisev1.Needs{},
	}
}

// entry returns a map's value, which it makes if there is none.
func entry[K comparable, V any](m map[K]*V, key K) *V {
	if m[key] == nil {
		m[key] = new(V)
	}
	return m[key]
}

// decode reads a body that the cell has read too. One that is malformed is empty to both.
func decode[M any, P interface {
	*M
	proto.Message
}](body []byte) P {
	if m := P(new(M)); proto.Unmarshal(body, m) == nil {
		return m
	}
	return new(M)
}

func (p *recordedPart) Waking(at model.Time) { p.wake = at }

func (p *recordedPart) Input(in *model.Input) {
	if in.Kind == model.KindClient && in.Source == cell.LoanSource {
		for item := range model.Items(in.Body) {
			p.noteLoan(decode[journalpb.Loan](item.Payload))
		}
	}
	keepsTape := !p.recording.CommandsOnly && p.recording.keeps(len(in.Body))
	kept := *in
	if keepsTape {
		kept.Body = slices.Clone(in.Body) // it may be a small piece of a large buffer
	}
	switch in.Kind {
	case model.KindMarker:
		seal, _ := in.Seal() // the replay fails on a marker that cannot be read
		if p.epoch, p.now = seal.Epoch, seal.Time; keepsTape {
			p.tape = append(p.tape, epoch{seal: seal, wake: p.wake})
		}
		return
	case model.KindDecision:
		for _, d := range decode[journalpb.Decisions](in.Body).Decisions {
			p.noteDecision(d)
		}
	case model.KindClient:
		if p.scriptLoans != nil {
			for item := range model.Items(in.Body) {
				if p.recording.keeps(0) {
					p.recording.keeps(p.scriptLoans.note(in.Source, item))
				}
			}
		}
	case model.KindResults:
		for item, packed := range packedItems(kept.Body) {
			p.noteResult(model.SourceNode(in.Source), item, packed)
		}
	case model.KindCrossing:
		if keepsTape {
			p.noteAnswers(&kept, p.now)
		}
	}
	if keepsTape && len(p.tape) > 0 {
		e := &p.tape[len(p.tape)-1]
		if e.inputs == nil {
			e.inputs = make([][]model.Input, 1)
		}
		e.inputs[0] = append(e.inputs[0], kept)
		p.noteUnasked(kept)
	}
}

func (p *recordedPart) noteDecision(d *journalpb.Decision) {
	if start := d.GetStart(); start != nil && p.start == nil {
		p.start, p.scriptLoans = start, newScriptLoans(start.Spec)
		p.noteLoan(start.Loan)
	}
	if d.GetFinish() {
		p.finishedAt = cmp.Or(p.finishedAt, p.now)
	}
	if id, answers := windowOf(d); answers {
		entry(p.windows, id).answered = true
	}
	if g := d.GetGranted(); g != nil {
		p.windows[g.Id].granted, p.granted = g, append(p.granted, p.windows[g.Id])
		p.windows[g.Id].grantedAt = p.now
		p.noteDevice(device{g.Device, g.Domain}, p.windows[g.Id].book.GetNeeds())
	}
	for _, id := range d.GetFault().GetRevoked() {
		entry(p.windows, id).revocation = d.GetFault()
	}
	if s := d.GetSuccession(); s != nil {
		for _, w := range p.granted {
			succeed(w.granted, s)
		}
	}
}

// succeed gives a window, which may be nil, to the new agent of its provider.
func succeed(window *journalpb.Granted, s *journalpb.Succession) {
	if strings.HasPrefix(window.GetDevice(), s.Provider+"/") {
		window.Agent = s.Agent
	}
}

func (p *recordedPart) noteLoan(l *journalpb.Loan) {
	for _, o := range l.GetOutcomes() {
		switch {
		case int(o.Part) != p.id.Part() || !p.recording.keeps(len(o.Items)):
		case o.Booking && o.Device != "":
			p.noteDevice(device{o.Device, o.Domain}, decode[reprisev1.Needs](o.Request))
		case len(o.Request) > 0:
			p.lent[origin{o.Job, o.Command}], p.lastLent = o, o
			p.noteDevice(device{o.Device, o.Domain}, nil)
		case p.lastLent != nil:
			p.lastLent.Items = append(p.lastLent.Items, o.Items...)
		}
	}
}

func (p *recordedPart) noteDevice(d device, met *reprisev1.Needs) {
	if !slices.ContainsFunc(p.met[d], func(known *reprisev1.Needs) bool { return cell.SurelyMeets(d.name, d.domain, known, met) }) {
		p.met[d] = append(p.met[d], met)
	}
	if !slices.Contains(p.devices, d) {
		p.devices = append(p.devices, d)
	}
}

// windowOf returns the one request that a decision is about.
func windowOf(d *journalpb.Decision) (id uint64, ok bool) {
	id = cmp.Or(d.GetGranted().GetId(), d.GetRefused().GetId(), d.GetWaiting().GetId(), d.GetMoved().GetId(), d.GetOffer(), d.GetReturned(), d.GetMissed(),
		d.GetOrphaned().GetId())
	return id, id != 0
}

func (p *recordedPart) noteResult(agent model.NodeID, item *model.Item, packed []byte) {
	id, isSettings := item.Settings()
	if !isSettings {
		id = item.Reservation
	} else if window, later := item.LaterSettings(); later && rules.Named(p.start.GetSemantics()).ShowsLaterSettings() {
		id, isSettings = window, false // They stay among the command's own items.
	}
	switch w := p.windows[id]; {
	case w == nil || w.granted == nil || model.NodeID(w.granted.Agent) != agent:
	case isSettings:
		w.settings = string(item.Payload)
	case item.Flags&model.FlagClosed != 0 && item.Reservation != 0:
	case item.Command == 0:
		w.runsFreely, p.runsFreely = true, true
	case p.recording.keeps(len(item.Payload)):
		if c := entry(p.bySlot, slot{id, item.Command}); c.endedAt == 0 {
			if c.noteSettings(w.settings); p.recording.CommandsOnly { // Otherwise the bytes are those of the tape.
				packed = slices.Clone(packed)
			}
			c.take(item, packed, p.now)
		}
	}
}

func (p *recordedPart) Output(out *meshpb.Output) {
	if out.Reservation == 0 || !p.recording.keeps(len(out.Payload.GetJson())) {
		return
	}
	at, granted := slot{out.Reservation, out.Number}, entry(p.windows, out.Reservation).granted
	c := entry(p.bySlot, at)
	c.slot, c.id, c.request, c.sentAt = at, uint64(out.Tag), out.Payload.GetJson(), p.now
	c.device, p.unsent[c.id] = device{granted.GetDevice(), granted.GetDomain()}, c
}

func (p *recordedPart) Crossing(in *model.Input, _ bool) {
	switch {
	case p.recording.CommandsOnly:
	case in.Cell.Job() == p.id.Job():
		if p.recording.keeps(0) {
			p.posted[postingOf(in, p.epoch)] = true
		}
	case !p.recording.keeps(len(in.Body)):
	case in.Cell == model.Grid:
		for _, request := range decode[journalpb.Requests](in.Body).Requests {
			p.end.note(request, p.epoch)
			for _, book := range booksOf(request) {
				w := entry(p.windows, book.Id)
				w.book, w.askedIn = book, p.epoch
			}
		}
	default:
		p.noteCalls(in, p.epoch)
	}
}

func booksOf(r *journalpb.Request) []*journalpb.Book {
	if book := cmp.Or(r.GetBook(), r.GetClaim()); book != nil {
		return []*journalpb.Book{book}
	}
	return r.GetTogether().GetBooks()
}

func (p *recordedPart) Block(_ model.CellDigest, records []byte) {
	defer clear(p.fresh)
	if len(p.windows) == 0 && p.start.GetLoan() == nil && p.scriptLoans == nil && len(p.start.GetLinks()) == 0 {
		return
	}
	for packed := range record.All(records) {
		if kind := packed.Kind(); kind == record.KindTelemetry || kind == record.KindDelivery && len(p.byID) == 0 && len(p.start.GetLinks()) == 0 {
			continue
		}
		r, _ := packed.Decode() // the cell has just written it
		switch d, j := r.GetDelivery(), r.GetRejection(); {
		case r.GetSent().GetReservation() != 0:
			if c := p.unsent[uint64(r.GetSent().Tag)]; c != nil {
				p.windows[c.reservation].used = true
				p.add(c)
			}
		case r.GetSent().GetPayload() != nil && p.scriptLoans != nil:
			for _, lent := range p.scriptLoans.take(r.GetSent().Tag, p.id, p.now) {
				p.commands = append(p.commands, &command{lent: lent})
			}
		case r.GetBorrowed() != nil:
			p.add(p.borrowed(r.GetBorrowed()))
		case r.GetReservation().GetKind() == reprisev1.ReservationEvent_KIND_RELEASED:
			entry(p.windows, r.GetReservation().Id).released = true
		case r.GetReservation().GetKind() == reprisev1.ReservationEvent_KIND_ENDED:
			entry(p.windows, r.GetReservation().Id).ended = true
		case d.GetCommand() != 0:
			p.settle(d.Command, d.Error, fromCell(d.Error))
		case j.GetCommand() != 0:
			p.settle(j.Command, j.Reason, false)
		default:
			p.noteFateOfAnswer(r)
		}
	}
	clear(p.unsent)
}

func (p *recordedPart) Commands(process, command uint64) { p.senders[command] = process }

func (p *recordedPart) add(c *command) {
	c.process = p.senders[c.id]
	p.commands, p.byID[c.id] = append(p.commands, c), c
}

// borrowed returns the command that a record tells of.
func (p *recordedPart) borrowed(b *reprisev1.Borrowed) *command {
	from := origin{b.FromJob, b.FromCommand}
	c := &command{
		slot: slot{reservation: b.Reservation}, id: b.Command, process: b.Process, device: device{b.Device, p.lent[from].GetDomain()},
		request: b.Request.GetJson(), settings: b.Settings.GetJson(), borrowed: from, sentAt: p.now,
	}
	for item, packed := range packedItems(p.lent[from].GetItems()) {
		c.take(item, packed, p.now)
	}
	return c
}

// settle notes the record that ends a command. An outcome that the device gave stands unless the cell overruled it.
func (p *recordedPart) settle(id uint64, reason reprisev1.Reason, overruled bool) {
	delete(p.senders, id)
	if c := p.byID[id]; c != nil {
		delete(p.byID, id)
		if overruled || c.outcome == nil {
			c.outcome, c.failure, c.endedAt = nil, reason, p.now
		}
	}
}
