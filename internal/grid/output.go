package grid

import (
	"cmp"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/model"
	"github.com/reprise-grid/reprise/internal/record"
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
	// Records is the grid's block. If it is empty, the epoch has no digest for the grid.
	Records []byte
}

// output gathers an Outcome while an epoch is executed.
type output struct {
	records       []byte
	told          []*part
	agents        []*agent
	jobs          []*job
	faults        []*fault
	draining      []*job
	tokensChanged bool
	// backlogged are the parts with deferred decisions. It alone outlives the epoch.
	backlogged []*part
}

func marshal(buf []byte, m proto.Message) []byte {
	buf, err := proto.MarshalOptions{Deterministic: true}.MarshalAppend(buf, m)
	if err != nil {
		panic(fmt.Sprintf("grid: cannot encode its own %T: %v", m, err))
	}
	return buf
}

func (g *Grid) record(r *reprisev1.Record) {
	g.out.records = record.Append(g.out.records, r)
}

// reject logs an input that was not carried out. The tag is its ordinal.
func (g *Grid) reject(in *input, reason reprisev1.Reason) {
	rejection := &reprisev1.Rejection{Sender: in.source, Tag: int64(in.ordinal), Reason: reason}
	if in.kind == model.KindControl {
		rejection.Kind = reprisev1.MessageKind_MESSAGE_KIND_CLIENT
	}
	g.record(&reprisev1.Record{Kind: &reprisev1.Record_Rejection{Rejection: rejection}})
}

// tell sends a decision to parts of a job, leaving out those that have ended.
func (g *Grid) tell(d *journalpb.Decision, parts ...*part) {
	// Encoded lists can be joined by appending them.
	encoded := marshal(nil, &journalpb.Decisions{Decisions: []*journalpb.Decision{d}})
	urgent := d.GetStop() != 0 || d.GetFault().GetAction() == reprisev1.Action_ACTION_TERMINATE
	for _, p := range parts {
		if !p.ended {
			g.enqueue(p, encoded, urgent)
		}
	}
}

// enqueue defers what does not fit into this epoch, so that a cell that floods
// the grid delays only its own answers.
func (g *Grid) enqueue(p *part, encoded []byte, urgent bool) {
	size := len(p.decisions) + len(encoded)
	fits := len(p.deferred) == 0 && size <= decisionBudget || urgent && size < model.MaxBody
	switch {
	case !fits:
		p.deferred = append(p.deferred, encoded)
	case p.decisions == nil:
		p.decisions = slices.Clip(encoded)
		g.out.told = append(g.out.told, p)
	default:
		p.decisions = append(p.decisions, encoded...)
	}
}

func (g *Grid) resumeDeferred() {
	for _, p := range g.out.backlogged {
		deferred := p.deferred
		p.deferred = nil
		for _, encoded := range deferred {
			g.enqueue(p, encoded, false)
		}
	}
	g.out.backlogged = nil
}

func (g *Grid) flush() *Outcome {
	outcome := &Outcome{TokensChanged: g.out.tokensChanged}
	var backlogged []*part
	slices.SortFunc(g.out.told, func(a, b *part) int { return cmp.Compare(a.cell, b.cell) })
	for _, p := range g.out.told {
		outcome.Decisions = append(outcome.Decisions,
			model.Input{Kind: model.KindDecision, Cell: p.cell, Epoch: g.Epoch(), Body: p.decisions})
		// This record ties every byte of the decisions into the epoch's hash.
		g.record(&reprisev1.Record{Kind: &reprisev1.Record_Sent{Sent: &reprisev1.Sent{
			To: &reprisev1.Sent_Cell{Cell: uint64(p.cell)}, Fingerprint: model.Checksum(p.decisions),
		}}})
		p.decisions = nil
		if len(p.deferred) > 0 {
			backlogged = append(backlogged, p)
		}
	}
	for _, a := range g.out.agents {
		outcome.Schedules = append(outcome.Schedules, a.takeChanges())
	}
	for _, j := range g.out.jobs {
		j.changed, j.encodedInfo = false, marshal(nil, j.info)
		outcome.Jobs = append(outcome.Jobs, proto.CloneOf(j.info))
	}
	for _, f := range g.out.faults {
		f.changed = false
		outcome.Faults = append(outcome.Faults, f.snapshot())
	}
	outcome.Records = g.out.records
	g.out = output{backlogged: backlogged}
	return outcome
}
