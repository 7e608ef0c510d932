package grid

import (
	"cmp"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

// After a recovery or a restore, a job goes on from a state that it may once have left. Nothing tells which of its next
// commands have run already, so it keeps only the device time that setback.go allows. Earlier rules left it none.

const lossDetail = "a recovery or restore gave up the end of the journal, in which commands may have run that no log shows; " +
	"a job that was running then %s, so submit it again if its work may be repeated"

// suspect is a job that a loss has set back, and that may have device time.
type suspect struct {
	job *job
	// passed says that it may have had a window in the stretch that was lost, whatever it has now.
	passed bool
}

// lose logs a fault whose scope is every job that the lanes' loss has set back.
func (g *Grid) lose(id uint64, loss *journalpb.Loss) {
	all, keeps := slices.Contains(loss.Lanes, uint32(model.ControlLane)), g.Rules().KeepsCalendars()
	if all {
		g.losePlans()
		for _, a := range g.agents.Values() {
			a.forgetHandover() // A successor may have gone on with its windows.
		}
	}
	jobs := slices.DeleteFunc(g.jobs.Values(), func(j *job) bool {
		waits := all && keeps && j.plan != nil && j.plan.waits()
		return !waits && !slices.ContainsFunc(j.parts, func(p *part) bool { return all || slices.Contains(loss.Lanes, uint32(p.cell.Lane())) })
	})
	left := "gets no more device time"
	if keeps {
		left += " than the windows that cannot have been open"
		for _, j := range jobs {
			g.pin(j)
		}
	}
	if id == g.omitted {
		return
	}
	passed := map[model.JobID]bool{}
	for _, d := range g.allDevices() {
		for _, w := range d.past {
			passed[w.cell.Job()] = passed[w.cell.Job()] || w.expired == g.now() && w.End != 0
		}
	}
	f := g.newFault(id, reprisev1.Reason_REASON_OUTCOME_UNKNOWN, fmt.Sprintf(lossDetail, left))
	f.keepUntil++ // It can still grow, so it must not be forgotten with the first job that it terminates.
	for _, j := range jobs {
		s := suspect{j, passed[j.id]}
		if keeps {
			s.passed = g.setBack(j, s.passed, loss.Aligned)
		}
		if j.live() || !f.scope[uint64(j.id)] { // A plan is already its source's heir.
			f.info.Affected = append(f.info.Affected, &reprisev1.Affected{Job: uint64(j.id)})
			g.enterScope(f, j)
		}
		j.loss, g.out.suspects = cmp.Or(j.loss, id), append(g.out.suspects, s)
	}
	g.record(f.record())
	for i, s := range g.admissions {
		if all && s.Loss == 0 {
			g.admissions[i] = proto.CloneOf(s)
			g.admissions[i].Loss = id
		}
	}
}

// stopSuspects takes their windows before any agent hears of them. Their groups are spared, since none of them is at fault.
func (g *Grid) stopSuspects() {
	var hits []*hit
	for _, s := range g.out.suspects {
		if j := s.job; j.hit == nil && j.live() {
			if j.hit = g.judgeSuspect(s); j.hit != nil {
				hits = append(hits, j.hit)
			}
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

// judgeSuspect returns what its loss does to a job now, or nil. Earlier rules terminate one that has a window or needs a runner.
func (g *Grid) judgeSuspect(s suspect) *hit {
	j := s.job
	h := &hit{job: j, id: j.id, action: reprisev1.Action_ACTION_TERMINATE, from: g.now()}
	if j.info.Setback != notSetBack {
		return g.judgeSetback(h, s.passed)
	}
	if h.lost = j.usableWindows(); g.hasTime(j, h.lost) || (s.passed || g.Rules().EndsSetBackScripts() && j.info.Spec.GetHosting() != nil) && !j.stopped {
		return h
	}
	return nil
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
		if j.loss != 0 && j.open() {
			g.keepFault(j.loss, g.now())
		}
		return true
	})
}
