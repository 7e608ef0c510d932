package grid

import (
	"slices"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

// The grid decides a start even if no worker can run it. So a scheduled member is started on hold: its cells answer, but run nothing.
// The grid says go once it has heard them all, or else withdraws the member when its time is up.

// patienceSeconds keeps a short grace or period from withdrawing members that are only a little slow. It is part of the semantics.
const patienceSeconds = 5

// Withdrawal is the error of such a member.
const Withdrawal = "its schedule withdrew it, since the cluster could not run it within its grace and before the next time"

// startsHeld reports whether a job that is being launched must wait for a go.
func (g *Grid) startsHeld(j *job) bool {
	p, open := g.plans.all.Get(model.JobID(j.info.Parent))
	return open && p.spec().Schedule != nil && g.Rules().HoldsScheduledMembers()
}

// listenFor follows a member that has just been launched for its schedule's due time.
func (g *Grid) listenFor(p *plan, j *job) {
	if p.spec().Schedule == nil || !j.live() || !g.Rules().WithdrawsStaleMembers() {
		return
	}
	u := &journalpb.GridUnheard{Job: uint64(j.id), Stale: max(min(p.Due+p.grace()+1, p.Next), g.second()+patienceSeconds)}
	if u.Held = g.startsHeld(j); u.Held {
		for part := range j.parts {
			u.Silent = append(u.Silent, uint32(part))
		}
		g.plans.wake = min(g.plans.wake, g.second())
	}
	p.Unheard = append(p.Unheard, u)
	// A cell answers this at once, whatever its program does. It has no bills yet.
	g.tell(&journalpb.Decision{Kind: &journalpb.Decision_Settle{Settle: int64(g.now())}}, j.parts...)
}

// unheardBeside returns the list that has a job, if it has not begun.
func (ps *plans) unheardBeside(j *job) *[]*journalpb.GridUnheard {
	if p, open := ps.all.Get(model.JobID(j.info.Parent)); open {
		return &p.Unheard
	}
	return &ps.orphans
}

// hear notes a part's word. A member of earlier rules has begun by then. One that was withdrawn stays listed until its end.
func (g *Grid) hear(p *part) {
	list := g.plans.unheardBeside(p.job)
	switch at := slices.IndexFunc(*list, func(u *journalpb.GridUnheard) bool { return u.Job == uint64(p.job.id) }); {
	case at < 0:
	case (*list)[at].Held:
		u := (*list)[at]
		u.Silent = slices.DeleteFunc(u.Silent, func(part uint32) bool { return int(part) == p.cell.Part() })
	case !(*list)[at].Withdrawn:
		*list = slices.Delete(*list, at, at+1)
	}
}

// stopListening follows a member's end.
func (ps *plans) stopListening(j *job) {
	list := ps.unheardBeside(j)
	*list = slices.DeleteFunc(*list, func(u *journalpb.GridUnheard) bool { return u.Job == uint64(j.id) })
}

// judge lets members begin, or withdraws those whose grace has ended or whose schedule's next time has come. It returns those that have not begun.
//
// It comes after the epoch's inputs, and never while the time is in doubt, so an answer that an outage has held up is too late.
func (g *Grid) judge(unheard []*journalpb.GridUnheard) []*journalpb.GridUnheard {
	return slices.DeleteFunc(unheard, func(u *journalpb.GridUnheard) (begun bool) {
		switch j := g.job(model.JobID(u.Job)); {
		case u.Withdrawn || j == nil:
		case !u.Held && model.Epoch(j.info.StartEpoch) <= g.seal.Chained:
			return true
		case u.Stale <= g.second():
			if u.Withdrawn = true; !j.stopped {
				g.cancel(j.id, nil)
				j.info.Error = Withdrawal
			}
		case u.Held && len(u.Silent) == 0: // Also for one that was stopped, or a fault would decide when its schedule goes on.
			g.tell(&journalpb.Decision{Kind: &journalpb.Decision_Go{Go: true}}, j.parts...)
			g.host(j)
			return true
		}
		return false
	})
}

// withdrawn counts those that have yet to end. While there are any, the outage lasts.
func (p *plan) withdrawn() (count int) {
	for _, u := range p.Unheard {
		if u.Withdrawn {
			count++
		}
	}
	return count
}
