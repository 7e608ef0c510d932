package grid

import (
	"cmp"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

// After a recovery or a restore, a job goes on from a state that it may once have left. Nothing tells which of its next
// commands have run already, so it gets no more device time. Jobs that want none go on.

const lossDetail = "a recovery or restore gave up the end of the journal, in which commands may have run that no log shows; " +
	"a job that was running then gets no more device time, so submit it again if its work may be repeated"

// suspect is a job that a loss has set back, and that may have device time.
type suspect struct {
	job *job
	// passed says that a window of its has ended since the last seal, and so may have been used in the stretch that was lost.
	passed bool
}

// lose logs a fault whose scope is every job that the lanes' loss has set back.
func (g *Grid) lose(id uint64, loss *journalpb.Loss) {
	all := slices.Contains(loss.Lanes, uint32(model.ControlLane))
	if all {
		g.losePlans()
		for _, a := range g.agents.Values() {
			a.forgetHandover() // A successor may have gone on with its windows.
		}
	}
	if id == g.omitted {
		return
	}
	setBack := func(p *part) bool { return all || slices.Contains(loss.Lanes, uint32(p.cell.Lane())) }
	passed := map[model.JobID]bool{}
	for _, d := range g.allDevices() {
		for _, w := range d.past {
			passed[w.cell.Job()] = passed[w.cell.Job()] || w.expired == g.now() && w.End != 0
		}
	}
	f := g.newFault(id, reprisev1.Reason_REASON_OUTCOME_UNKNOWN, lossDetail)
	f.keepUntil++ // It can still grow, so it must not be forgotten with the first job that it terminates.
	for _, j := range g.jobs.Values() {
		if slices.ContainsFunc(j.parts, setBack) {
			f.info.Affected = append(f.info.Affected, &reprisev1.Affected{Job: uint64(j.id)})
			g.enterScope(f, j)
			j.loss, g.out.suspects = cmp.Or(j.loss, id), append(g.out.suspects, suspect{j, passed[j.id]})
		}
	}
	g.record(f.record())
	for i, s := range g.admissions {
		if all && s.Loss == 0 {
			g.admissions[i] = proto.CloneOf(s)
			g.admissions[i].Loss = id
		}
	}
}

// stopSuspects terminates those that have a window, before any agent hears of it, and those that need a runner, since none may resume them.
// Their groups are spared, since none of them is at fault.
func (g *Grid) stopSuspects() {
	var hits []*hit
	for _, s := range g.out.suspects {
		j := s.job
		if j.hit != nil || !j.live() {
			continue
		}
		if lost := j.usableWindows(); g.hasTime(j, lost) || (s.passed || g.Rules().EndsSetBackScripts() && j.info.Spec.GetHosting() != nil) && !j.stopped {
			j.hit = &hit{job: j, id: j.id, action: reprisev1.Action_ACTION_TERMINATE, lost: lost, from: g.now()}
			hits = append(hits, j.hit)
		}
	}
	g.out.suspects = emptied(g.out.suspects)
	slices.SortFunc(hits, func(a, b *hit) int { return cmp.Or(cmp.Compare(a.job.loss, b.job.loss), cmp.Compare(a.id, b.id)) })
	for len(hits) > 0 {
		f, _ := g.faults.Get(hits[0].job.loss)
		n := 0
		for ; n < len(hits) && hits[n].job.loss == f.info.Id; n++ {
			f.info.Revoked += uint32(len(hits[n].lost))
		}
		g.strikeMore(f, hits[:n])
		hits = hits[n:]
	}
}

// hasTime reports whether a loss must strike a job for its windows. Whether it terminates the job goes by the calendar, since other faults decide which are usable.
func (g *Grid) hasTime(j *job, usable []*reservation) bool {
	if !g.Rules().StopsSuspectsBlindly() || slices.Contains(j.terminatedBy, j.loss) {
		return len(usable) > 0
	}
	return slices.ContainsFunc(j.parts, func(p *part) bool { return p.held.Len() > 0 })
}

// usableWindows returns those that a job has, or would get when their devices return.
func (j *job) usableWindows() (windows []*reservation) {
	for _, p := range j.parts {
		for _, r := range p.held.All() {
			if r.status != voided && r.status != withheld {
				windows = append(windows, r)
			}
		}
		for _, r := range p.withheld.All() {
			windows = append(windows, r)
		}
	}
	return windows
}

// keepLosses keeps each loss's fault for as long as it can terminate a job.
func (g *Grid) keepLosses() {
	for _, s := range g.admissions {
		g.keepFault(s.Loss, g.now())
	}
	g.jobs.Scan(func(_ model.JobID, j *job) bool {
		if j.loss != 0 && j.live() {
			g.keepFault(j.loss, g.now())
		}
		return true
	})
}
