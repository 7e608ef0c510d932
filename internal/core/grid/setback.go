package grid

import (
	"fmt"
	"slices"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

// One rule keeps a job that a loss has set back from repeating a command: no agent hears of a window of its, unless that is sure,
// which means that it cannot have been open in the lost stretch. Any other is revoked as it comes within the lease.
//
// A job that has or asks for a window which is not sure may have gone on without the journal's knowledge. It is suspended,
// and then even its sure windows wait for its owner. journal/restore-keeps-the-calendar.md has the reasons.

// overrun is how far past the loss's seal the old cluster may have opened windows: its clock's lead and its lease. It is part of the semantics.
const overrun = Silence + model.Lease

const (
	notSetBack = reprisev1.Setback_SETBACK_UNSPECIFIED
	unbooked   = reprisev1.Setback_SETBACK_UNBOOKED
	booked     = reprisev1.Setback_SETBACK_BOOKED
	onHold     = reprisev1.Setback_SETBACK_SUSPENDED
	restricted = reprisev1.Setback_SETBACK_RESTRICTED
	cleared    = reprisev1.Setback_SETBACK_CLEARED
)

// sleepers are the parts of a job that have yet to say that nothing can have woken them before the lost stretch's end.
type sleepers struct {
	until  model.Time
	silent uint32
}

// lostUntil returns a time by which the old cluster can have opened no window. While seals are doubted, nobody knows one.
func (g *Grid) lostUntil() model.Time {
	if g.seal.Doubted {
		return never
	}
	return g.now() + overrun
}

// liesAhead reports whether a window cannot have been open in a stretch that is lost now. It is blind.
func (g *Grid) liesAhead(r *reservation) bool {
	mayMove := r.movable || r.kind != statedTime && !r.stated && r.part.mayAwait()
	return !mayMove && r.Start >= g.lostUntil()
}

// keepsCalendar reports whether a job has windows, of which none can have been open, and asks for no others.
func (g *Grid) keepsCalendar(j *job) bool {
	return j != nil && j.hasWindow(anyWindow) && !j.queues() && !j.hasWindow(func(r *reservation) bool { return !g.liesAhead(r) })
}

func anyWindow(*reservation) bool { return true }

func (j *job) hasWindow(is func(*reservation) bool) bool {
	for _, p := range j.parts {
		for _, r := range p.held.All() {
			if is(r) {
				return true
			}
		}
	}
	return false
}

func (j *job) queues() bool {
	return slices.ContainsFunc(j.parts, func(p *part) bool { return p.waiters.Len() > 0 })
}

// pin marks a job's sure windows, and keeps the others from moving, or they would come near before their owner could confirm them. It is blind.
func (g *Grid) pin(j *job) {
	for _, p := range j.parts {
		if p.held.Len() == 0 {
			continue
		}
		g.preserve(p)
		for _, r := range p.held.All() {
			r.sure, r.overtaken, r.movable = g.liesAhead(r) && (r.sure || j.loss == 0), r.Start < g.now()+overrun, false
			r.device.relist(r)
		}
		p.plan()
	}
}

// setBack gives a job its standing after a loss, and reports whether it may have had a window that it holds no more.
func (g *Grid) setBack(j *job, passed, aligned bool) bool {
	standing, sure := unbooked, j.hasWindow(func(r *reservation) bool { return r.sure })
	if j.info.Setback == onHold {
		standing = onHold
	} else if sure {
		standing = booked
	}
	// A data lane may end long before the grid's last seal. And a script that has begun is not worth resuming without a window.
	passed = passed || sure && !aligned && (j.hadWindow || len(j.info.Devices) > 0) || !sure && j.info.Spec.GetHosting() != nil
	g.setStanding(j, standing)
	if j.sleepers = (sleepers{}); j.loss == 0 && aligned && !passed && g.lostUntil() != never {
		j.sleepers = sleepers{g.lostUntil(), uint32(len(j.parts))}
		g.tell(&journalpb.Decision{Kind: &journalpb.Decision_Lost{Lost: int64(j.sleepers.until)}}, j.parts...)
	}
	return passed
}

// setStanding tells a job's parts if that changes what they may do. A part that has been wary stays so until it is cleared.
func (g *Grid) setStanding(j *job, standing reprisev1.Setback) {
	wary := func(s reprisev1.Setback) bool { return s == onHold || s == restricted }
	if was := j.info.Setback; was != standing && (wary(standing) || wary(was) && standing == cleared) {
		g.tell(&journalpb.Decision{Kind: &journalpb.Decision_Setback{Setback: standing}}, j.parts...)
		g.record(&reprisev1.Record{Kind: &reprisev1.Record_Job{Job: &reprisev1.JobEvent{Job: j.info.Id, State: j.info.State, Fault: j.loss, Setback: standing}}})
	}
	g.preserveJob(j)
	g.touchJob(j)
	if j.info.Setback = standing; standing == cleared {
		j.loss, j.sleepers = 0, sleepers{}
	}
}

// slept takes a part's word. A job of which every part has slept can have asked for no window, and is in no doubt.
func (g *Grid) slept(j *job, until model.Time) {
	if j.sleepers.silent == 0 || j.sleepers.until != until {
		return
	}
	if j.sleepers.silent--; j.sleepers.silent == 0 && (j.info.Setback == booked || j.info.Setback == unbooked) && !j.isUnsure() && !slices.Contains(j.terminatedBy, j.loss) {
		g.setStanding(j, cleared)
	}
}

// isUnsure reports whether a job has or awaits a window that may have been open.
func (j *job) isUnsure() bool {
	return j.queues() || j.hasWindow(func(r *reservation) bool { return !r.sure })
}

// barred reports whether no agent may hear of a window.
func (r *reservation) barred() bool {
	j := r.part.job
	return j.loss != 0 && j.info.Setback != notSetBack && (!r.sure || j.info.Setback == onHold)
}

// judgeSetback terminates a job in doubt that has no window left to keep. It suspends any other, and takes the barred windows that are near.
// The calendar decides which, since other faults decide what is usable.
func (g *Grid) judgeSetback(h *hit, passed bool) *hit {
	j, standing := h.job, h.job.info.Setback
	if j.loss == 0 || !passed && standing != onHold && !j.isUnsure() {
		return nil
	}
	h.lost = j.usableWindows()
	atWork := j.hasWindow(func(r *reservation) bool { return r.Start < g.announced && !r.barred() })
	switch {
	case slices.Contains(j.terminatedBy, j.loss):
	case !atWork && !j.hasWindow(func(r *reservation) bool { return r.Start >= g.announced }):
		return h
	default:
		if atWork { // To suspend it would waste the window that it is in.
			g.setStanding(j, restricted)
		} else if standing != restricted {
			g.setStanding(j, onHold)
		}
		h.action = reprisev1.Action_ACTION_NOTIFY
		h.lost = slices.DeleteFunc(h.lost, func(r *reservation) bool { return r.Start >= g.announced || !r.barred() })
	}
	if len(h.lost) == 0 && (!passed || h.action != reprisev1.Action_ACTION_NOTIFY) {
		return nil
	}
	return h
}

// confirm takes an owner's word for a job, and for the members of an array or a schedule.
func (g *Grid) confirm(id model.JobID, allowRepeats bool) reprisev1.Reason {
	j := g.job(id)
	if j == nil || !j.open() {
		return reprisev1.Reason_REASON_JOB_ENDED
	}
	if j.plan != nil {
		for _, member := range j.plan.Running {
			g.confirm(model.JobID(member), allowRepeats)
		}
	}
	switch {
	case j.loss == 0 || slices.Contains(j.terminatedBy, j.loss):
	case allowRepeats:
		g.setStanding(j, cleared)
	case j.info.Setback == onHold:
		g.setStanding(j, restricted)
	}
	return accepted
}

// DescribeSuspension says what a suspended job waits for.
func DescribeSuspension(job uint64) string {
	return fmt.Sprintf("its owner, since a recovery or restore may have lost some of its work; "+
		"its windows are held until they start, and `reprise confirm %d` lets it go on", job)
}

func describeHeld(r *reservation) string {
	return fmt.Sprintf("its owner, since it may have done the work of its window on %s at %s in history that was lost; "+
		"`reprise confirm %d --allow-repeats` gives it that window", r.device.name, formatTime(r.Start), r.part.job.id)
}
