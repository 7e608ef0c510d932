package rerun

import (
	"cmp"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/cell"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/core/record"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
)

// recordedPart is the replay.Watcher of one part.
type recordedPart struct {
	recording *Recording
	id        model.CellID
	start     *journalpb.Start
	now       model.Time
	tape      []epoch

	commands []*command
	bySlot   map[slot]*command
	byID     map[uint64]*command
	// unsent holds this epoch's commands until its block gives their order among the borrowed ones.
	unsent map[uint64]*command
	lent   map[origin]*journalpb.Loan_Outcome
	// lastLent is the one that an instalment may add to.
	lastLent *journalpb.Loan_Outcome

	windows map[uint64]*recordedWindow
	// devices are those that the part had, in order of first use.
	devices []device
	// runsFreely says that a device gave it results without commands.
	runsFreely bool
	calls      map[call][]byte
}

// recordedWindow is one request for a window.
type recordedWindow struct {
	book     *journalpb.Book
	granted  *journalpb.Granted
	answered bool
	// released says that the job gave it back before its end, and ended that it ran its time.
	released, ended bool
	runsFreely      bool
	settings        string
}

// call names one call to a service.
type call struct {
	service model.JobID
	number  uint64
}

func newRecordedPart(r *Recording, id model.CellID) *recordedPart {
	return &recordedPart{
		recording: r, id: id, bySlot: map[slot]*command{}, byID: map[uint64]*command{}, unsent: map[uint64]*command{},
		lent: map[origin]*journalpb.Loan_Outcome{}, windows: map[uint64]*recordedWindow{}, calls: map[call][]byte{},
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

func (p *recordedPart) Input(in *model.Input) {
	if in.Kind == model.KindClient && in.Source == cell.LoanSource {
		for item := range model.Items(in.Body) {
			p.noteLoan(decode[journalpb.Loan](item.Payload))
		}
		return
	}
	keepsTape := !p.recording.CommandsOnly && p.recording.keeps(len(in.Body))
	kept := *in
	if keepsTape {
		kept.Body = slices.Clone(in.Body) // it may be a small piece of a large buffer
	}
	switch in.Kind {
	case model.KindMarker:
		seal, _ := in.Seal() // the replay fails on a marker that cannot be read
		if p.now = seal.Time; keepsTape {
			p.tape = append(p.tape, epoch{seal: seal})
		}
		return
	case model.KindDecision:
		for _, d := range decode[journalpb.Decisions](in.Body).Decisions {
			p.noteDecision(d)
		}
	case model.KindResults:
		for item, packed := range packedItems(kept.Body) {
			p.noteResult(model.SourceNode(in.Source), item, packed)
		}
	}
	if keepsTape && len(p.tape) > 0 {
		e := &p.tape[len(p.tape)-1]
		e.inputs = append(e.inputs, kept)
	}
}

func (p *recordedPart) noteDecision(d *journalpb.Decision) {
	if start := d.GetStart(); start != nil && p.start == nil {
		p.start = start
		p.noteLoan(start.Loan)
	}
	if id, answers := windowOf(d); answers {
		entry(p.windows, id).answered = true
	}
	if g := d.GetGranted(); g != nil {
		p.windows[g.Id].granted = g
		p.noteDevice(device{g.Device, g.Domain})
	}
}

func (p *recordedPart) noteLoan(l *journalpb.Loan) {
	for _, o := range l.GetOutcomes() {
		switch {
		case int(o.Part) != p.id.Part() || !p.recording.keeps(len(o.Items)):
		case len(o.Request) > 0:
			p.lent[origin{o.Job, o.Command}], p.lastLent = o, o
			p.noteDevice(device{o.Device, o.Domain})
		case p.lastLent != nil:
			p.lastLent.Items = append(p.lastLent.Items, o.Items...)
		}
	}
}

func (p *recordedPart) noteDevice(d device) {
	if !slices.Contains(p.devices, d) {
		p.devices = append(p.devices, d)
	}
}

// windowOf returns the one request that a decision is about.
func windowOf(d *journalpb.Decision) (id uint64, ok bool) {
	id = cmp.Or(d.GetGranted().GetId(), d.GetRefused().GetId(), d.GetWaiting().GetId(), d.GetMoved().GetId(), d.GetOffer(), d.GetReturned())
	return id, id != 0
}

func (p *recordedPart) noteResult(agent model.NodeID, item *model.Item, packed []byte) {
	id, isSettings := item.Settings()
	if !isSettings {
		id = item.Reservation
	}
	switch w := p.windows[id]; {
	case w == nil || w.granted == nil || model.NodeID(w.granted.Agent) != agent:
	case isSettings:
		w.settings = string(item.Payload)
	case item.Flags&model.FlagClosed != 0:
	case item.Command == 0:
		w.runsFreely, p.runsFreely = true, true
	case p.recording.keeps(len(item.Payload)):
		if c := entry(p.bySlot, slot{id, item.Command}); c.endedAt == 0 {
			if c.settings = w.settings; p.recording.CommandsOnly { // Otherwise the bytes are those of the tape.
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
	if p.recording.CommandsOnly || in.Cell.Job() == p.id.Job() || !p.recording.keeps(len(in.Body)) {
		return
	}
	if in.Cell == model.Grid {
		for _, request := range decode[journalpb.Requests](in.Body).Requests {
			for _, book := range booksOf(request) {
				entry(p.windows, book.Id).book = book
			}
		}
		return
	}
	for letter := range cell.Letters(in.Body) {
		if letter.Kind == reprisev1.MessageKind_MESSAGE_KIND_CALL {
			p.calls[call{in.Cell.Job(), letter.Call}] = letter.Packed
		}
	}
}

func booksOf(r *journalpb.Request) []*journalpb.Book {
	if book := cmp.Or(r.GetBook(), r.GetClaim()); book != nil {
		return []*journalpb.Book{book}
	}
	return r.GetTogether().GetBooks()
}

func (p *recordedPart) Block(_ model.CellDigest, records []byte) {
	if len(p.windows) == 0 && p.lastLent == nil {
		return
	}
	for packed := range record.All(records) {
		if kind := packed.Kind(); kind == record.KindTelemetry || kind == record.KindDelivery && len(p.byID) == 0 {
			continue
		}
		r, _ := packed.Decode() // the cell has just written it
		switch d, j := r.GetDelivery(), r.GetRejection(); {
		case r.GetSent().GetReservation() != 0:
			p.add(p.unsent[uint64(r.GetSent().Tag)])
		case r.GetBorrowed() != nil:
			p.noteBorrowed(r.GetBorrowed())
		case r.GetReservation().GetKind() == reprisev1.ReservationEvent_KIND_RELEASED:
			entry(p.windows, r.GetReservation().Id).released = true
		case r.GetReservation().GetKind() == reprisev1.ReservationEvent_KIND_ENDED:
			entry(p.windows, r.GetReservation().Id).ended = true
		case d.GetCommand() != 0:
			p.settle(d.Command, d.Process, d.Error, fromCell(d.Error))
		case j.GetCommand() != 0:
			p.settle(j.Command, j.Process, j.Reason, false)
		}
	}
	clear(p.unsent)
}

func (p *recordedPart) add(c *command) {
	if c != nil {
		p.commands, p.byID[c.id] = append(p.commands, c), c
	}
}

func (p *recordedPart) noteBorrowed(b *reprisev1.Borrowed) {
	from := origin{b.FromJob, b.FromCommand}
	c := &command{
		slot: slot{reservation: b.Reservation}, id: b.Command, process: b.Process, device: device{b.Device, p.lent[from].GetDomain()},
		request: b.Request.GetJson(), settings: b.Settings.GetJson(), borrowed: from, sentAt: p.now,
	}
	for item, packed := range packedItems(p.lent[from].GetItems()) {
		c.take(item, packed, p.now)
	}
	delete(p.lent, from)
	p.add(c)
}

// settle notes the record that ends a command. An outcome that the device gave stands unless the cell overruled it.
func (p *recordedPart) settle(id, process uint64, reason reprisev1.Reason, overruled bool) {
	if c := p.byID[id]; c != nil {
		delete(p.byID, id)
		if c.process = process; overruled || c.outcome == nil {
			c.outcome, c.failure, c.endedAt = nil, reason, p.now
		}
	}
}
