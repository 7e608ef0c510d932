package grid

import (
	"fmt"
	"slices"

	"github.com/tidwall/btree"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

// touch is what some wrong sends have done to one job.
type touch struct {
	id model.JobID
	// job is nil if it is forgotten.
	job *job
	// epoch is that of the latest.
	epoch uint64
	// broken says that the job cannot go on: its lane drops the right crossing as a repeat
	// of the wrong one, or it takes a wrong command's outcome for that of its own.
	broken bool
	// unheard are its cells whose crossings to the grid are out of step, so that their ends may never arrive.
	unheard []model.CellID
}

// mismatch logs that what one copy alone has sent has taken effect. Several replicas may report the same.
func (g *Grid) mismatch(id uint64, d *journalpb.Divergence) {
	touches := g.touchesOf(d.Sends)
	// Whether this fault arises may depend on an earlier one, so it must not reach a job for another's sake.
	news := slices.DeleteFunc(slices.Clone(touches), func(t *touch) bool { return !t.isNews() })
	if id != g.omitted && len(news) > 0 {
		g.logMismatch(id, d, news)
	}
	// This stands for the parts' own last requests, and like those it does not depend on the fault.
	for _, t := range touches {
		for _, cell := range t.unheard {
			g.endUnheard(t.job, cell)
		}
	}
}

func (g *Grid) touchesOf(sends []*journalpb.WrongSend) []*touch {
	var touches btree.Map[model.JobID, *touch]
	note := func(cell model.CellID, send *journalpb.WrongSend) *touch {
		t, _ := touches.Get(cell.Job())
		if t == nil {
			t = &touch{id: cell.Job(), job: g.job(cell.Job())}
			touches.Set(t.id, t)
		}
		t.epoch = max(t.epoch, send.Epoch)
		return t
	}
	for _, send := range sends {
		from, to, crossing := model.CellID(send.Cell), model.CellID(send.To), send.Kind == journalpb.WrongSend_KIND_CROSSING
		t := note(from, send)
		if crossing && to != model.Grid {
			note(to, send)
		}
		if t.job == nil {
			continue
		}
		t.broken = t.broken || send.Kind != journalpb.WrongSend_KIND_REPLY
		if crossing && to == model.Grid && !slices.Contains(t.unheard, from) {
			t.unheard = append(t.unheard, from)
		}
	}
	return touches.Values()
}

func (t *touch) ends() bool { return t.broken && t.job.live() && !t.job.stopped }

func (t *touch) isNews() bool {
	return t.job == nil || t.epoch > t.job.info.Mismatch.GetEpoch() || t.ends()
}

// logMismatch spares the jobs' groups, since none of them is at fault.
func (g *Grid) logMismatch(id uint64, d *journalpb.Divergence, touches []*touch) {
	what := "a faulty worker sent replies, commands or messages that the log does not show"
	if slices.ContainsFunc(d.Sends, (*journalpb.WrongSend).GetUnchecked) {
		what = "a faulty worker may have sent some of these jobs' messages, which can no longer be checked"
	}
	f := g.newFault(id, reprisev1.Reason_REASON_DIVERGENCE, fmt.Sprintf("%s, epochs %d to %d", what, d.FromEpoch, d.ThroughEpoch))
	var hits []*hit
	for _, t := range touches {
		affected := &reprisev1.Affected{Job: uint64(t.id)}
		if f.info.Affected = append(f.info.Affected, affected); t.job == nil {
			continue
		}
		g.enterScope(f, t.job)
		t.job.info.Mismatch = &reprisev1.Mismatch{Fault: id, Epoch: max(t.epoch, t.job.info.Mismatch.GetEpoch())}
		if t.ends() {
			affected.Action = reprisev1.Action_ACTION_TERMINATE
			hits = append(hits, &hit{job: t.job, id: t.id, action: affected.Action})
		}
	}
	g.record(f.record())
	for _, h := range hits {
		g.act(f, h)
	}
}

func (g *Grid) endUnheard(j *job, cell model.CellID) {
	p := g.parts[cell]
	if p != nil && !p.ended && (p.clearing == nil || p.clearing.ended == nil) {
		g.preserve(p)
		g.endPart(p, &journalpb.Ended{State: reprisev1.JobState_JOB_STATE_TERMINATED})
		return
	}
	// The end that the grid has taken may be the wrong copy's, and then the cell still runs.
	if at := slices.IndexFunc(g.out.told, func(told toldPart) bool { return told.cell == cell }); at >= 0 {
		p = g.out.told[at].part
	} else if p == nil {
		p = &part{job: j, cell: cell, ended: true}
	}
	stop := &journalpb.Decision{Kind: &journalpb.Decision_Stop{Stop: reprisev1.JobState_JOB_STATE_TERMINATED}}
	g.deliver(p, g.list(appendMessage(g.out.inner[:0], stop)))
}
