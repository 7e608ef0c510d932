package grid

import (
	"cmp"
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
	// What the epoch has used of its budgets.
	startBytes, answerBytes int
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
	encoded := model.Marshal(&journalpb.Decisions{Decisions: []*journalpb.Decision{d}})
	stops := d.GetStop() != 0 || d.GetFault().GetAction() == reprisev1.Action_ACTION_TERMINATE
	for _, p := range parts {
		switch {
		case p.ended:
		// The first order to stop must not wait.
		case stops && !p.job.stopped:
			g.deliver(p, encoded)
		default:
			g.answer(p, encoded)
		}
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
	if len(p.deferred) == 0 {
		g.backlogged = append(g.backlogged, p)
	}
	p.deferred = append(p.deferred, encoded)
}

func (g *Grid) deliver(p *part, encoded []byte) {
	if p.decisions == nil {
		p.decisions = slices.Clip(encoded)
		g.out.told = append(g.out.told, p)
		return
	}
	p.decisions = append(p.decisions, encoded...)
}

func byCell(a, b *part) int { return cmp.Compare(a.cell, b.cell) }

func (g *Grid) resumeDeferred() {
	backlogged := g.backlogged
	g.backlogged = nil
	slices.SortFunc(backlogged, byCell)
	for _, p := range backlogged {
		deferred := p.deferred
		p.deferred = nil
		for _, encoded := range deferred {
			g.answer(p, encoded)
		}
	}
}

func (g *Grid) flush() *Outcome {
	outcome := &Outcome{TokensChanged: g.out.tokensChanged}
	slices.SortFunc(g.out.told, byCell)
	for _, p := range g.out.told {
		body := p.decisions
		if p.start != nil {
			body = append(p.start, body[p.bareBytes:]...)
		}
		outcome.Decisions = append(outcome.Decisions, model.Input{Kind: model.KindDecision, Cell: p.cell, Epoch: g.Epoch(), Body: body})
		// This record ties the decisions into the epoch's hash.
		g.record(&reprisev1.Record{Kind: &reprisev1.Record_Sent{Sent: &reprisev1.Sent{
			To: &reprisev1.Sent_Cell{Cell: uint64(p.cell)}, Fingerprint: model.Checksum(p.decisions),
		}}})
		p.decisions, p.start, p.answerBytes = nil, nil, 0
	}
	for _, a := range g.out.agents {
		outcome.Schedules = append(outcome.Schedules, a.takeChanges())
	}
	for _, j := range g.out.jobs {
		j.changed, j.encodedInfo = false, model.Marshal(j.info)
		outcome.Jobs = append(outcome.Jobs, proto.CloneOf(j.info))
	}
	for _, f := range g.out.faults {
		f.changed = false
		outcome.Faults = append(outcome.Faults, f.snapshot())
	}
	outcome.Records = g.out.records
	g.out = output{}
	return outcome
}
