package gateway

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/api/gateway/uplink"
	"github.com/reprise-grid/reprise/internal/core/cell"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/history/ahead"
	"github.com/reprise-grid/reprise/internal/history/records"
)

const (
	// progressWait bounds a question about one cell.
	progressWait = 400 * time.Millisecond
	// A part that has been held back for behindAfter is worth telling of.
	behindAfter = time.Second
)

// progress is an ahead.Live.
func (g *Gateway) progress(ctx context.Context, id model.CellID, after model.Epoch) *meshpb.Progress {
	if int(id.Lane()) >= len(g.uplink.Topology().Lanes) {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, progressWait)
	defer cancel()
	progress, _ := uplink.AskLeader[*meshpb.Progress](ctx, g.uplink, id.Lane(), &meshpb.GetProgress{Cell: uint64(id), After: uint64(after)})
	return progress
}

// historyOf returns the history of one job, which waits for no other.
func (g *Gateway) historyOf(job *reprisev1.Job) records.Source {
	return ahead.Source{Saved: g.history, Live: g.progress, Cells: records.CellsOf(job)}
}

// behind says what holds a job back, for its worst part, and what would help. It is empty if nothing does.
func (g *Gateway) behind(ctx context.Context, job *reprisev1.Job) string {
	ctx, cancel := context.WithTimeout(ctx, progressWait)
	defer cancel()
	var worst *meshpb.Strain
	var part, parts int
	for i, progress := range ahead.Survey(ctx, g.progress, records.CellsOf(job)) {
		if s := progress.GetStrain(); heldBack(s) >= behindAfter {
			if parts++; worst == nil || s.MailBytes > worst.MailBytes {
				worst, part = s, i
			}
		}
	}
	if worst == nil {
		return ""
	}
	text := fmt.Sprintf("part %d %s", part, explainStrain(worst, job.Spec))
	if parts > 1 {
		text = fmt.Sprintf("%d of %d parts; %s", parts, job.Spec.Parts, text)
	}
	return text
}

func heldBack(s *meshpb.Strain) time.Duration {
	return time.Duration(max(s.GetStrainedMs(), s.GetLagMs())) * time.Millisecond
}

func explainStrain(s *meshpb.Strain, spec *reprisev1.JobSpec) string {
	span, mail := heldBack(s).Round(time.Second), ""
	if s.MailBytes > 0 {
		mail = fmt.Sprintf(", and %d KiB of messages wait", (s.MailBytes+1023)>>10)
	}
	millicores := cmp.Or(spec.GetMillicores(), cell.DefaultMillicores)
	switch {
	case s.Choked && s.LagMs > 0:
		return fmt.Sprintf("is %v behind, and waits until what it has sent is saved; a lane is down, or cannot carry so much", span)
	case s.Cramped && s.LagMs > 0:
		return fmt.Sprintf("is %v behind, and waits for memory; the workers are short of it", span)
	case s.Braked:
		return fmt.Sprintf("has overslept for %v%s; it had fallen behind, so its messages to others are slowed, and they are freed once it has caught up", span, mail)
	case s.Hindered:
		return fmt.Sprintf("is slowed to %d of its %d millicores%s; the workers are short of cores, which owners share equally", min(s.Ceiling, millicores), millicores, mail)
	case s.LagMs > s.StrainedMs && s.Spilled:
		return fmt.Sprintf("is %v behind, and waits on a worker's disk; the workers are short of memory", span)
	case s.LagMs > s.StrainedMs:
		return fmt.Sprintf("is %v behind on its workers", span)
	case millicores < cell.MaxMillicores:
		return fmt.Sprintf("has used all of its %d millicores for %v%s; the job needs more parts, or more millicores", millicores, span, mail)
	}
	return fmt.Sprintf("has used all of its %d millicores for %v%s; the job needs more parts", millicores, span, mail)
}
