package grid

import (
	"encoding/binary"
	"slices"

	"github.com/reprise-grid/reprise/internal/core/grid/spans"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/core/rules"
	"github.com/reprise-grid/reprise/internal/core/stored"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

// stateFormat is the version of the saved state.
const stateFormat = 1

// spentRequestsField of a GridState is written by hand, since it is too long for one step.
const spentRequestsField = 10

// piecesButJobs returns functions that encode the present state, but for its jobs, however the grid changes before they are called.
// Messages that are joined end to end read as one, and these are in the order of their fields.
func (g *Grid) piecesButJobs() (pieces []func() []byte) {
	now := func(state *journalpb.GridState) {
		encoded := model.Marshal(state)
		pieces = append(pieces, func() []byte { return encoded })
	}
	later := func(state *journalpb.GridState) {
		pieces = append(pieces, func() []byte { return model.Marshal(state) })
	}

	head := &journalpb.GridState{Format: stateFormat, Epoch: uint64(g.Epoch()), Time: int64(g.now()), LastInput: g.lastInput, LastJob: uint64(g.lastJob)}
	for _, a := range g.agents.Values() {
		head.Agents = append(head.Agents, &journalpb.GridAgent{
			Node: uint32(a.node), Incarnation: a.incarnation, AppliedSeq: a.appliedSeq, Provider: a.provider,
			Switched: uint64(a.switched), ToldUntil: int64(a.toldUntil), MadeGood: int64(a.madeGood),
			StoppedAt: int64(a.stoppedAt), SlowUntil: int64(a.slowUntil), Hold: a.save(),
		})
	}
	now(head)
	for i, d := range g.allDevices() {
		d.index, pieces = i, d.appendPieces(pieces, g.Rules())
	}

	ended := slices.Clone(g.ended)
	pieces = append(pieces, func() []byte {
		state := new(journalpb.GridState)
		for _, j := range ended {
			state.Ended = append(state.Ended, uint64(j.id))
		}
		return model.Marshal(state)
	})
	if size := spentRequestBytes * len(g.spentRequests); size > 0 {
		pieces = append(pieces, func() []byte { return stored.FieldHead(spentRequestsField, int64(size)) })
	}
	for spent := range slices.Chunk(g.spentRequests, stepWeight) {
		pieces = append(pieces, func() []byte { return packSpentRequests(spent) })
	}
	for faults := range slices.Chunk(g.faults.Values(), stepWeight/jobWeight) {
		state := new(journalpb.GridState)
		for _, f := range faults {
			state.Faults = append(state.Faults, &journalpb.GridFault{Fault: f.snapshot(), KeepUntil: int64(f.keepUntil)})
		}
		later(state)
	}
	for _, p := range g.programs.Values() {
		later(&journalpb.GridState{Programs: []*journalpb.GridProgram{{Hash: p.Hash, Program: p.Program, LastUsed: p.LastUsed, Brought: slices.Clone(p.Brought)}}})
	}
	for tokens := range slices.Chunk(g.tokens.All(), stepWeight/jobWeight) {
		later(&journalpb.GridState{Tokens: tokens})
	}
	for people := range slices.Chunk(g.tokens.People.Values(), stepWeight/jobWeight) {
		later(&journalpb.GridState{People: people})
	}
	tail := &journalpb.GridState{Projects: g.projects.Values(), Admissions: g.admissions, Closures: g.closures, Pressure: g.pressure.save(), Bounds: g.saveBounds()}
	if g.Rules() != (rules.Set{}) {
		tail.Semantics = g.Rules().Version()
	}
	g.saveQueue(tail)
	g.pool.Save(tail)
	tail.Horizon, tail.Unheard = g.horizon, g.plans.orphans
	now(tail)
	for _, p := range g.savePlans() {
		later(&journalpb.GridState{Plans: []*journalpb.GridPlan{p}})
	}
	return pieces
}

func packSpentRequests(requests []spentRequest) []byte {
	packed := make([]byte, 0, spentRequestBytes*len(requests))
	for _, spent := range requests {
		packed = append(packed, spent.key[:]...)
		packed = binary.LittleEndian.AppendUint64(packed, uint64(spent.job))
		packed = binary.LittleEndian.AppendUint64(packed, uint64(spent.expires))
	}
	return packed
}

// appendPieces takes several steps for a device that has very many spans of freed time.
func (d *device) appendPieces(pieces []func() []byte, set rules.Set) []func() []byte {
	const stepSpans = 8 * stepWeight
	saved, spare, voided := d.save(set), new(spans.Packer), new(spans.Packer)
	if set.SharesFreedTime() {
		spare, voided = d.spare.Packer(), d.voided.Packer()
	}
	step := func() []byte {
		spare.Step(stepSpans)
		voided.Step(stepSpans)
		return nil
	}
	for range max(d.spare.Len(), d.voided.Len()) / stepSpans {
		pieces = append(pieces, step)
	}
	return append(pieces, func() []byte {
		step()
		saved.PackedSpare, saved.PackedVoided = spare.Packed, voided.Packed
		return model.Marshal(&journalpb.GridState{Devices: []*journalpb.GridDevice{saved}})
	})
}

// save leaves out what is packed in steps.
func (d *device) save(set rules.Set) *journalpb.GridDevice {
	saved := &journalpb.GridDevice{
		Name: d.name, Domain: d.domain, Size: d.size, Agent: uint32(d.agent.node), Retired: d.retired, Down: d.down,
		Maintenance: slices.Clone(d.maintenance),
		LookAt:      int64(d.lookAt), LeftStart: int64(d.left.Start), LeftEnd: int64(d.left.End), OfferWithheld: d.offerWithheld,
		VacatedUntil: int64(d.vacatedUntil), ClosedUntil: int64(d.closedUntil),
		Gates: d.gates, DodgedBy: uint64(d.dodge.by), DodgedUntil: int64(d.dodge.until), OfferStands: int64(d.offerStands),
	}
	if !set.SharesFreedTime() {
		saved.Calendar, saved.Spare, saved.Voided = packSpans(&d.calendar), packSpans(&d.spare), packSpans(&d.voided)
	}
	if d.offered != nil {
		saved.Offered = int64(d.offered.Start)
	}
	saved.AbandonedUntil, saved.ToldBy = int64(d.abandonedUntil), int64(d.toldBy)
	if d.doubt != (doubt{}) {
		saved.Doubt = &journalpb.GridDoubt{Start: int64(d.doubt.Start), End: int64(d.doubt.End), Epoch: uint64(d.doubt.epoch), Job: uint64(d.doubt.job)}
	}
	for _, w := range d.past {
		paid := w.payment()
		saved.Past = append(saved.Past, &journalpb.GridPastWindow{
			Cell: uint64(w.cell), Id: w.id, Start: int64(w.Start), End: int64(w.End), Expired: int64(w.expired), Unharmed: w.unharmed,
			Charged: paid.charged, ChargedSince: paid.chargedSince, Payer: paid.payer, Refunded: appendRefunded(nil, paid.refunded),
		})
	}
	for _, o := range d.outages {
		saved.Outages = append(saved.Outages, &journalpb.GridOutage{
			Fault: o.fault, Until: int64(o.until), Reached: int64(o.reached), Restored: int64(o.restored), Extent: int64(o.extent), Over: o.over,
			Gentle: o.gentle,
		})
	}
	return saved
}

const spentRequestBytes = len(requestKey{}) + 8 + 8

// save leaves out the parts.
func (j *job) save() *journalpb.GridJob {
	if j.encodedInfo == nil {
		j.encodedInfo = model.Marshal(j.info)
	}
	saved := &journalpb.GridJob{
		Info: j.encodedInfo, Serving: j.serving,
		Finishing: j.finishing, Drained: j.drained, Stopped: j.stopped, Failed: j.failed, Verdict: j.verdict,
		TerminatedBy: j.terminatedBy, Loss: j.loss, Prepaid: int64(j.prepaid), Refusal: j.refusal, Weight: j.weight, Payers: j.payers,
		HadWindow: j.hadWindow, Sleepers: j.sleepers.silent, SleptUntil: int64(j.sleepers.until),
	}
	for _, id := range j.links {
		saved.Links = append(saved.Links, uint64(id))
	}
	return saved
}

func (p *part) save(packer *reservationPacker) *journalpb.GridPart {
	saved := &journalpb.GridPart{Ended: p.ended, Idle: p.idle, Deferred: p.deferred, Reservations: packer.pack(p), Borrows: p.borrows, Plans: p.plans}
	saved.LatePauses, saved.Waiters = slices.Clone(p.latePauses), p.saveWaiters()
	if c := p.clearing; c != nil {
		saved.Clearing = &journalpb.GridClearing{Forfeit: c.forfeit, Ended: c.ended}
	}
	p.bills.Scan(func(id uint64, b *bill) bool {
		saved.Bills = append(saved.Bills, &journalpb.GridBill{
			Id: id, Start: int64(b.Start), End: int64(b.End), Charged: b.charged, ChargedSince: b.chargedSince, Payer: b.payer,
			Refunded: appendRefunded(nil, b.refunded),
		})
		return true
	})
	return saved
}

// appendRefunded writes the number of spans, and the start and length of each, or nothing for none.
func appendRefunded(buf []byte, refunded []spans.Span) []byte {
	if len(refunded) > 0 {
		buf = binary.AppendVarint(buf, int64(len(refunded)))
	}
	for _, s := range refunded {
		buf = binary.AppendVarint(binary.AppendVarint(buf, int64(s.Start)), int64(s.Length()))
	}
	return buf
}

func packSpans(l *spans.Set) (packed []int64) {
	for entry := range l.Overlapping(spans.Always()) {
		packed = append(packed, int64(entry.Start), int64(entry.End), int64(entry.Label))
	}
	return packed
}

// The varints of one saved reservation, in order. Reservations are most of the
// state, so they are not messages of their own.
const (
	fieldID = iota
	fieldDevice
	// fieldStart counts from the time of the seal.
	fieldStart
	fieldLength
	fieldFlags
	fieldEpoch
	fieldFault
	fieldCharged
	fieldChargedSince
	fieldCount
)

// The bits of fieldFlags.
const (
	flagBorrowed = 1 << iota
	flagSupervised
	flagMovable
	flagSpread
	statusShift = iota
	_           // the status takes two bits
	flagStated  = 1 << iota
	flagAwaited
	flagKept
	flagDelayed
	// flagAsked says that one more varint follows.
	flagAsked
	flagUnanswered
	// flagPayer says that one more varint follows, after that of flagAsked.
	flagPayer
	// flagRefunded says that what appendRefunded writes follows, after the varint of flagPayer.
	flagRefunded
	flagNimble
	kindShift = iota
	_         // and so does the kind
	flagWaits = 1 << iota
	flagSure
	flagOvertaken
	flagsEnd
	twoBits = 3
)

func flagIf(set bool, flag int64) int64 {
	if set {
		return flag
	}
	return 0
}

type reservationPacker struct {
	now     model.Time
	buf     []byte
	scratch []*reservation
	copies  []reservation
}

func (w *reservationPacker) pack(p *part) []byte {
	// Saving waits mostly for memory. Copying first lets those waits overlap.
	w.scratch, w.copies = p.reservations(w.scratch[:0]), w.copies[:0]
	for _, r := range w.scratch {
		w.copies = append(w.copies, *r)
	}
	buf := w.buf[:0]
	for i := range w.copies {
		r := &w.copies[i]
		fields := [fieldCount]int64{
			fieldID: int64(r.id), fieldDevice: int64(r.device.index), fieldStart: int64(r.Start - w.now), fieldLength: int64(r.Length()),
			fieldFlags: int64(r.status)<<statusShift | int64(r.kind)<<kindShift, fieldEpoch: int64(r.epoch), fieldFault: int64(r.fault),
			fieldCharged: r.charged, fieldChargedSince: r.chargedSince,
		}
		fields[fieldFlags] |= flagIf(r.borrowed, flagBorrowed) | flagIf(r.supervised, flagSupervised) | flagIf(r.movable, flagMovable) |
			flagIf(r.spread, flagSpread) | flagIf(r.stated, flagStated) | flagIf(r.awaited, flagAwaited) | flagIf(r.kept, flagKept) |
			flagIf(r.delayed, flagDelayed) | flagIf(r.asked != 0, flagAsked) | flagIf(r.unanswered, flagUnanswered) | flagIf(r.payer != 0, flagPayer) |
			flagIf(len(r.refunded) > 0, flagRefunded) | flagIf(r.nimble, flagNimble) | flagIf(r.waits, flagWaits) |
			flagIf(r.sure, flagSure) | flagIf(r.overtaken, flagOvertaken)
		for _, v := range fields {
			buf = binary.AppendVarint(buf, v)
		}
		if r.asked != 0 {
			buf = binary.AppendUvarint(buf, r.asked)
		}
		if r.payer != 0 {
			buf = binary.AppendUvarint(buf, uint64(r.payer))
		}
		buf = appendRefunded(buf, r.refunded)
	}
	w.buf = buf
	return slices.Clone(buf)
}
