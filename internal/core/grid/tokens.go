package grid

import (
	"crypto/sha256"
	"slices"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

func wholeToken(t *journalpb.Token) bool {
	return t.GetId() != "" && len(t.Hash) == sha256.Size && (t.User != "" || t.Operator) && namesFit([]string{t.Id, t.User})
}

func (g *Grid) grantToken(t *journalpb.Token) reprisev1.Reason {
	if !wholeToken(t) {
		return reprisev1.Reason_REASON_MALFORMED
	} else if g.tokens.Grant(t, int64(g.now())) {
		g.out.tokensChanged = true
	}
	return accepted
}

func (g *Grid) revokeToken(id string) {
	if g.tokens.Revoke(id) {
		g.out.tokensChanged = true
	}
}

// stepLogin does not announce its change, which would hold up every gateway's requests. They read it within a second.
func (g *Grid) stepLogin(step *journalpb.LoginStep) reprisev1.Reason {
	token, person := step.Token, step.Person
	if !wholeToken(token) || token.Expires == 0 || person != nil && person.User != token.User {
		return reprisev1.Reason_REASON_MALFORMED
	}
	known, _ := g.tokens.People.Get(token.User)
	if person.GetRefused() && (known.GetIssuer() != person.Issuer || known.GetSubject() != person.Subject) {
		person = nil // The login ends, but the name is no longer this person's.
	}
	if person != nil && !g.mayName(person, step.HoldsName) {
		return reprisev1.Reason_REASON_DOMAIN_BREACH
	} else if !g.tokens.Step(token, int64(g.now()), g.Rules().SpareLogins()) {
		return reprisev1.Reason_REASON_LATE
	}
	if step.OnlySession && g.tokens.HasLogin(token.User, token.Login.Confirmed, int64(g.now())) {
		return accepted
	} else if person != nil {
		if g.tokens.People.Set(person.User, person); !slices.Equal(known.GetProjects(), person.Projects) {
			g.memberships, g.out.membersChanged = nil, true
		}
	}
	return accepted
}

// mayName keeps a project's name from logins, as everyone may charge the project of their own name.
// A quota without other members is that researcher's own.
func (g *Grid) mayName(p *journalpb.Person, holds bool) bool {
	if !g.Rules().KeepsFirstNames() {
		return g.tokens.MayAddName(p, holds)
	}
	project, _ := g.projects.Get(p.User)
	return g.tokens.MayName(p, holds, slices.ContainsFunc(project.GetQuota().GetMembers(), func(member string) bool { return member != p.User }))
}

// forgetUser ends what would otherwise go on for ever without a token. Jobs that have been submitted run to their ends.
func (g *Grid) forgetUser(name string, author *reprisev1.Author) {
	g.tokens.DropProjects(name)
	g.memberships, g.out.membersChanged = nil, true
	for _, p := range g.plans.all.Values() {
		if p.job.info.Owner == name && p.spec().Schedule != nil {
			g.closePlan(p, author, false)
		}
	}
}

func (g *Grid) freeName(name string) {
	g.tokens.Free(name)
	g.memberships, g.out.membersChanged = nil, true
}
