package grid

import (
	"slices"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

// The grid decides a start even if no worker can run it. So a schedule follows each member until a cell of it has said
// something. Until then it has no window, and can be withdrawn without cutting off any device's work.

// patienceSeconds keeps a short grace or period from withdrawing members that are only a little slow. It is part of the semantics.
const patienceSeconds = 5

// Withdrawal is the error of such a member.
const Withdrawal = "its schedule withdrew it, since the cluster could not run it within its grace and before the next time"

// listenFor follows a member that has just been launched for its schedule's due time.
func (g *Grid) listenFor(p *plan, j *job) {
	if p.spec().Schedule == nil || !j.live() || !g.Rules().WithdrawsStaleMembers() {
		return
	}
	stale := max(min(p.Due+p.grace()+1, p.Next), g.second()+patienceSeconds)
	p.Unheard = append(p.Unheard, &journalpb.GridUnheard{Job: uint64(j.id), Stale: stale})
	// A cell answers this at once, whatever its program does. It has no bills yet.
	g.tell(&journalpb.Decision{Kind: &journalpb.Decision_Settle{Settle: int64(g.now())}}, j.parts...)
}

// hear notes that a job has begun. One that was withdrawn stays listed until its end.
func (g *Grid) hear(j *job) {
	if p, open := g.plans.all.Get(model.JobID(j.info.Parent)); open {
		p.Unheard = slices.DeleteFunc(p.Unheard, func(u *journalpb.GridUnheard) bool { return u.Job == uint64(j.id) && (!u.Withdrawn || !j.live()) })
	}
}

// withdrawStale cancels the members that have not begun by the end of their grace, or by their schedule's next time.
func (g *Grid) withdrawStale(p *plan) {
	for _, u := range slices.Clone(p.Unheard) {
		switch j := g.job(model.JobID(u.Job)); {
		case u.Withdrawn || j == nil:
		case model.Epoch(j.info.StartEpoch) <= g.seal.Chained:
			g.hear(j)
		case u.Stale <= g.second():
			if u.Withdrawn = true; !j.stopped {
				g.cancel(j.id, nil)
				j.info.Error = Withdrawal
			}
		}
	}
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
