package grid

import (
	"cmp"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/core/record"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

// Outcome is what the grid decided in one epoch. The caller may keep all of
// it, and must change none of it.
type Outcome struct {
	// Decisions holds one input of model.KindDecision per cell, sorted by cell.
	Decisions []model.Input
	// Schedules holds the changes for each agent that has any.
	Schedules []*journalpb.Schedule
	// Jobs are those that changed, and Faults those that are new or have grown.
	Jobs          []*reprisev1.Job
	Faults        []*reprisev1.Fault
	TokensChanged bool
	// Amendments are those of jobs that the grid has forgotten, and Settings those that a job has begun to name.
	Amendments []*journalpb.Amendment
	Settings   []Settings
	// LateHeirs have entered the scopes of faults that the grid has forgotten.
	LateHeirs []*reprisev1.ScopeChange
	// Crowded are the jobs that were refused something for want of room.
	Crowded []model.JobID
	// Records is the grid's block. If it is empty, the epoch has no digest for the grid.
	Records []byte
}

// output gathers an Outcome while an epoch is executed. Its lists are used again for the next.
type output struct {
	// windowRecords are the reservation events, which are most of the block. The other records are
	// encoded only by Report, and each knows its place among them.
	windowRecords  []byte
	otherRecords   []placedRecord
	told           []toldPart
	decisions      []model.Input
	agents         []*agent
	jobs           []*job
	faults         []*fault
	amendments     []*journalpb.Amendment
	settings       []Settings
	lateHeirs      []*reprisev1.ScopeChange
	draining       []*job
	suspects       []suspect
	crowded        []model.JobID
	tokensChanged  bool
	membersChanged bool
	// What the epoch has used of its budgets.
	startBytes, answerBytes, cleared int

	// Room for the decision that is being made.
	notice         journalpb.FaultNotice
	revoked, kept  [model.MaxParts][]uint64
	receipts       [model.MaxParts][]*journalpb.Receipt
	devices        []string
	inner, encoded []byte
	// bare is the latest Start without its program.
	bare []byte
}

type placedRecord struct {
	at     int
	record *reprisev1.Record
}

type toldPart struct {
	cell model.CellID
	*part
	hashed []byte
}

// record logs a record, which must not change afterwards.
func (g *Grid) record(r *reprisev1.Record) {
	g.out.otherRecords = append(g.out.otherRecords, placedRecord{len(g.out.windowRecords), r})
}

// reject logs an input that was not carried out. The tag is its ordinal.
func (g *Grid) reject(in *input, reason reprisev1.Reason) {
	rejection := &reprisev1.Rejection{Sender: in.source, Tag: int64(in.ordinal), Reason: reason}
	if in.kind == model.KindControl {
		rejection.Kind = reprisev1.MessageKind_MESSAGE_KIND_CLIENT
	}
	g.record(&reprisev1.Record{Kind: &reprisev1.Record_Rejection{Rejection: rejection}})
}

// tell sends a decision to parts of a job.
func (g *Grid) tell(d *journalpb.Decision, parts ...*part) {
	encoded := g.list(appendMessage(g.out.inner[:0], d))
	for _, p := range parts {
		g.send(p, encoded, d.GetStop() != 0)
	}
}

// The fields of a Decision that are sent by the thousand.
const (
	startField   protowire.Number = 1
	grantedField protowire.Number = 2
	faultField   protowire.Number = 5
)

// encode returns a list of one decision, which is valid until the next is made. It
// spares protobuf the oneof, which it can encode only by reflection.
func (g *Grid) encode(field protowire.Number, kind proto.Message) []byte {
	g.out.encoded = appendMessage(g.out.encoded[:0], kind)
	return g.listEncoded(field)
}

// encodeGranted is encode for a journalpb.Granted, which is most of all decisions.
func (g *Grid) encodeGranted(r *reservation) []byte {
	number := func(b []byte, field protowire.Number, v uint64) []byte {
		if v == 0 {
			return b
		}
		return protowire.AppendVarint(protowire.AppendTag(b, field, protowire.VarintType), v)
	}
	d := r.device
	b := protowire.AppendString(protowire.AppendTag(number(g.out.encoded[:0], 1, r.id), 2, protowire.BytesType), d.name)
	for i, v := range [...]uint64{uint64(d.domain), uint64(d.agent.node), uint64(r.Start), uint64(r.End), protowire.EncodeBool(r.borrowed)} {
		b = number(b, protowire.Number(3+i), v)
	}
	g.out.encoded = b
	return g.listEncoded(grantedField)
}

func (g *Grid) listEncoded(field protowire.Number) []byte {
	return g.list(protowire.AppendBytes(protowire.AppendTag(g.out.inner[:0], field, protowire.BytesType), g.out.encoded))
}

// list makes an encoded Decision into Decisions. Such lists can be joined by appending them.
func (g *Grid) list(decision []byte) []byte {
	g.out.inner = decision
	g.out.encoded = protowire.AppendBytes(protowire.AppendTag(g.out.encoded[:0], 1, protowire.BytesType), decision)
	return g.out.encoded
}

func appendMessage(buf []byte, msg proto.Message) []byte {
	buf, err := proto.MarshalOptions{Deterministic: true}.MarshalAppend(buf, msg)
	if err != nil {
		panic(err) // all text came from a message that was decoded
	}
	return buf
}

// send gives a part an encoded decision, unless it has ended. The first order to stop does not wait.
func (g *Grid) send(p *part, encoded []byte, stops bool) {
	switch {
	case p.ended:
	case stops && !p.job.stopped:
		g.deliver(p, encoded)
	default:
		g.answer(p, encoded)
	}
}

// answer defers what does not fit into this epoch, so that a cell that floods
// the grid delays only itself.
func (g *Grid) answer(p *part, encoded []byte) {
	if len(p.deferred) == 0 && p.answerBytes < cellBudget && g.out.answerBytes < answerBudget {
		p.answerBytes += len(encoded)
		g.out.answerBytes += len(encoded)
		g.deliver(p, encoded)
		return
	}
	if g.preserve(p); len(p.deferred) == 0 {
		g.backlogged = append(g.backlogged, p)
	}
	p.deferred = append(p.deferred, slices.Clone(encoded))
}

func (g *Grid) deliver(p *part, encoded []byte) {
	if p.decisions == nil {
		g.out.told = append(g.out.told, toldPart{cell: p.cell, part: p})
	}
	p.decisions = append(p.decisions, encoded...)
}

func byCell(a, b *part) int { return cmp.Compare(a.cell, b.cell) }

func (g *Grid) resumeDeferred() {
	backlogged := g.backlogged
	g.backlogged = nil
	slices.SortFunc(backlogged, byCell)
	for _, p := range backlogged {
		g.preserve(p)
		deferred := p.deferred
		p.deferred = nil
		for _, encoded := range deferred {
			g.answer(p, encoded)
		}
	}
}

func (g *Grid) collectDecisions() []model.Input {
	slices.SortFunc(g.out.told, func(a, b toldPart) int { return cmp.Compare(a.cell, b.cell) })
	g.out.decisions = slices.Grow(g.out.decisions, len(g.out.told))
	for i, p := range g.out.told {
		body := p.decisions
		if p.start != nil {
			body = append(p.start, body[p.bareBytes:]...)
		}
		g.out.told[i].hashed, p.decisions, p.start, p.answerBytes = p.decisions, nil, nil, 0
		p.introduced = nil
		g.out.decisions = append(g.out.decisions, model.Input{Kind: model.KindDecision, Cell: p.cell, Epoch: g.Epoch(), Body: body})
	}
	return g.out.decisions
}

// Report returns all that came of the epoch that Decide has just ended.
func (g *Grid) Report() *Outcome {
	out := &g.out
	outcome := &Outcome{Decisions: out.decisions, Records: out.block(), TokensChanged: out.tokensChanged, Crowded: out.crowded}
	outcome.Amendments, outcome.Settings, out.amendments, out.settings = out.amendments, out.settings, nil, nil
	outcome.LateHeirs, out.lateHeirs = out.lateHeirs, nil
	for _, a := range out.agents {
		outcome.Schedules = append(outcome.Schedules, a.takeChanges())
	}
	for _, j := range out.jobs {
		j.changed, j.encodedInfo = false, nil
		outcome.Jobs = append(outcome.Jobs, j.snapshot())
		g.dropArgs(j)
	}
	for _, f := range out.faults {
		f.changed = false
		outcome.Faults = append(outcome.Faults, f.snapshot())
	}
	out.windowRecords, out.otherRecords, out.told = out.windowRecords[:0], emptied(out.otherRecords), emptied(out.told)
	out.agents, out.jobs, out.faults, out.draining = emptied(out.agents), emptied(out.jobs), emptied(out.faults), emptied(out.draining)
	out.decisions, out.tokensChanged, out.startBytes, out.answerBytes = nil, false, 0, 0
	out.cleared, out.crowded = 0, nil
	return outcome
}

func emptied[T any](list []T) []T {
	clear(list)
	return list[:0]
}

func (out *output) block() (block []byte) {
	const otherBytes, sentBytes = 96, 24
	block = slices.Grow(block, len(out.windowRecords)+otherBytes*len(out.otherRecords)+sentBytes*len(out.told))
	copied := 0
	for _, other := range out.otherRecords {
		block, copied = record.Append(append(block, out.windowRecords[copied:other.at]...), other.record), other.at
	}
	block = append(block, out.windowRecords[copied:]...)
	for _, p := range out.told {
		// This record ties the decisions into the epoch's hash.
		block = record.AppendSent(block, &reprisev1.Sent{To: &reprisev1.Sent_Cell{Cell: uint64(p.cell)}, Fingerprint: model.Checksum(p.hashed)})
	}
	return block
}
