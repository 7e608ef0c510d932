package grid

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/internal/core/grid/spans"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

// payment is what a project paid for a window, in the period that began at chargedSince.
type payment struct {
	charged, chargedSince int64
	// payer is that project's place among the job's payers.
	payer uint32
	// refunded has the disjoint stretches of past time that were refunded, in that order. Copies share it, so it is never changed in place.
	refunded []spans.Span
}

// fewRefunded is how many stretches a window's own price in the room covers. It is part of the semantics.
const fewRefunded = 32

// refundOnce takes some past time out of a payment, up to an amount, but not what it has refunded of that before. refund returns how much it gave back.
func (g *Grid) refundOnce(j *job, p *payment, lost spans.Span, most int64, refund func(due model.Time) int64) {
	due, joined := lost.Length(), lost
	var others []spans.Span
	for _, old := range p.refunded {
		if old.Overlaps(lost) {
			due, joined = due-old.Within(lost).Length(), spans.Span{Start: min(joined.Start, old.Start), End: max(joined.End, old.End)}
		} else {
			others = append(others, old)
		}
	}
	if due = min(due, model.Time(most)); due <= 0 {
		return
	}
	if !g.Rules().KeepsEveryRefund() {
		others = others[max(len(others)+1-fewRefunded, 0):]
	} else if len(others) >= fewRefunded {
		g.leaveOver(g.accounts.of(j.info.Owner), stretchBytes, g.now()+MaxWindow)
	}
	p.charged -= refund(due)
	p.refunded = append(others, joined)
}

// payment returns one by the job's present project.
func (j *job) payment(charged, since int64) payment {
	return payment{charged: charged, chargedSince: since, payer: uint32(max(slices.Index(j.payers, j.project), 0))}
}

// mayCharge reports whether a researcher may use a project. Everyone has one of their own name.
func (g *Grid) mayCharge(researcher, name string) bool {
	return name == "" || name == researcher || slices.Contains(g.projectsOf(researcher), name)
}

// projectOf returns the project that pays for a job, or nil if no quota applies.
func (g *Grid) projectOf(j *job) *journalpb.GridProject {
	project, _ := g.projects.Get(j.project)
	return project
}

// payerOf returns the project that made a payment for a job, or nil if that has no quota now.
func (g *Grid) payerOf(j *job, paid payment) *journalpb.GridProject {
	if int(paid.payer) >= len(j.payers) {
		return g.projectOf(j)
	}
	project, _ := g.projects.Get(j.payers[paid.payer])
	return project
}

// Payers returns the projects other than its present one that have paid for windows which a job holds.
func (g *Grid) Payers(id model.JobID) (projects []string) {
	j := g.job(id)
	if j == nil || len(j.payers) == 0 {
		return nil
	}
	for _, p := range j.parts {
		for _, r := range p.held.All() {
			if name := j.payers[r.payer]; r.charged > 0 && name != j.project && !slices.Contains(projects, name) {
				projects = append(projects, name)
			}
		}
	}
	return projects
}

// choosePayer must come before a charge. It looks only at the job's spec and the quotas, so no fault sways it.
func (g *Grid) choosePayer(j *job) {
	if g.projects.Len() == 0 || !g.Rules().ChargesMembers() {
		return
	}
	asked := j.project
	if len(j.payers) > 0 {
		asked = j.payers[0]
	}
	follows, name := g.Rules().FollowsMembership(), asked
	if owner := j.info.Owner; asked == owner || follows && !g.mayCharge(owner, asked) {
		name = g.usualProject(owner)
	}
	if name == j.project {
		return
	}
	if follows && len(j.payers) == 0 {
		if j.payers = []string{asked}; asked != j.info.Owner {
			j.info.AskedProject = asked
		}
	}
	if follows && !slices.Contains(j.payers, name) {
		j.payers = append(j.payers, name)
	}
	// Earlier outcomes and answers share the old message.
	j.info.Spec = proto.CloneOf(j.info.Spec)
	j.info.Spec.Project, j.project = name, name
	g.touchJob(j)
}

// usualProject returns a researcher's own name, unless that has no quota and they belong to a project that has: then the first of those.
func (g *Grid) usualProject(researcher string) string {
	if _, known := g.projects.Get(researcher); known {
		return researcher
	}
	for _, name := range g.projectsOf(researcher) {
		if _, known := g.projects.Get(name); known {
			return name
		}
	}
	return researcher
}

// projectsOf returns those of which a researcher is a member, by a quota or by their last login. The caller must not change them.
func (g *Grid) projectsOf(researcher string) []string {
	if g.memberships == nil {
		g.memberships = map[string][]string{}
		g.projects.Scan(func(name string, project *journalpb.GridProject) bool {
			for _, member := range project.Quota.Members {
				g.memberships[member] = append(g.memberships[member], name)
			}
			return true
		})
		for _, p := range g.tokens.People.Values() {
			g.memberships[p.User] = slices.Compact(slices.Sorted(slices.Values(append(g.memberships[p.User], p.Projects...))))
		}
	}
	return g.memberships[researcher]
}
