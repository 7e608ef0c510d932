package grid_test

import (
	"crypto/sha256"
	"fmt"
	"testing"
	"time"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

func TestTokenQueriesGiveOnlyChanges(t *testing.T) {
	d := newDriver()
	change := func(c *journalpb.Control) {
		d.apply(control(model.SourceOf(model.NodeOf(model.Journal, 1), 0), c))
		d.seal(1)
	}
	grant := func(id string) {
		hash := sha256.Sum256([]byte(id))
		change(&journalpb.Control{Kind: &journalpb.Control_GrantToken{GrantToken: &journalpb.Token{Id: id, User: "ada", Hash: hash[:]}}})
	}
	want := func(since uint64, id, want string) (mark uint64) {
		t.Helper()
		answer := d.Query(&journalpb.Query{Kind: &journalpb.Query_Tokens{Tokens: true}, TokensSince: since, TokenId: id})
		got := fmt.Sprint("partial=", answer.TokensPartial)
		for _, token := range answer.Tokens {
			got += fmt.Sprint(" ", token.Id, ":", token.Revoked)
		}
		if got != want {
			t.Errorf("got %q, want %q", got, want)
		}
		return answer.TokensMark
	}
	grant("b")
	first := want(0, "", "partial=false b:false")
	want(first, "", "partial=true")
	grant("a")
	change(&journalpb.Control{Kind: &journalpb.Control_RevokeToken{RevokeToken: "b"}})
	second := want(first, "", "partial=true a:false b:true")
	want(0, "a", "partial=false a:false")
	want(0, "c", "partial=false")

	d.reload(t)
	want(second, "", "partial=true")
	want(first, "", "partial=false a:false b:true")
}

func TestALoginsProjectsOutlastItsToken(t *testing.T) {
	d := newDriver()
	change := func(c *journalpb.Control, want string) {
		t.Helper()
		d.apply(control(model.SourceOf(model.NodeOf(model.Journal, 1), 0), c))
		d.seal(1)
		for range 2 {
			if got := fmt.Sprint(d.Query(&journalpb.Query{Viewer: "ada"}).Projects); got != want {
				t.Errorf("after %v the projects are %s, want %s", c, got, want)
			}
			d.reload(t)
		}
	}
	logIn := func(id, subject string, projects ...string) *journalpb.Control {
		return &journalpb.Control{Kind: &journalpb.Control_Login{Login: &journalpb.LoginStep{
			Token:  &journalpb.Token{Id: id, User: "ada", Hash: make([]byte, sha256.Size), Expires: 1 << 62, Login: &journalpb.Login{Revision: 1}},
			Person: &journalpb.Person{User: "ada", Issuer: "campus", Subject: subject, Projects: projects},
		}}}
	}
	change(logIn("a", "1", "chemistry", "optics"), "[chemistry optics]")
	change(logIn("b", "1", "optics"), "[optics]")
	change(logIn("c", "someone else", "secrets"), "[optics]")
	change(&journalpb.Control{Kind: &journalpb.Control_RevokeToken{RevokeToken: "b"}}, "[optics]")
	change(&journalpb.Control{Kind: &journalpb.Control_ForgetUser{ForgetUser: "ada"}}, "[]")
	change(logIn("c", "someone else", "secrets"), "[]")
	change(&journalpb.Control{Kind: &journalpb.Control_FreeName{FreeName: "ada"}}, "[]")
	change(logIn("c", "someone else", "secrets"), "[secrets]")
}

func TestARevokedUsersSchedulesEndAndTheirJobsGoOn(t *testing.T) {
	p := newPlanner(t)
	p.step(planned("ada", &reprisev1.JobSpec{Schedule: &reprisev1.Timetable{}}), planned("grace", &reprisev1.JobSpec{Schedule: &reprisev1.Timetable{}}),
		planned("ada", &reprisev1.JobSpec{Array: &reprisev1.Array{Size: 1}}))
	p.after(1000 * ms)
	p.step()
	p.step(control(journalSource, &journalpb.Control{Author: &reprisev1.Author{User: "olga"}, Kind: &journalpb.Control_ForgetUser{ForgetUser: "ada"}}))
	p.after(1000 * ms)
	p.want("her schedule", []any{p.jobs[1].State, p.jobs[1].CancelledBy.GetUser()}, []any{stateCancelled, "olga"})
	for id := uint64(2); id <= 6; id++ {
		p.want(fmt.Sprint("job ", id), p.jobs[id].GetState(), stateRunning)
	}
}

func TestAJobKeepsALoginsProjectsUntilItsOwnersLastLoginEnds(t *testing.T) {
	const day = model.Time(24 * time.Hour)
	for _, c := range []struct {
		semantics uint32
		idle      model.Time
		want      reprisev1.JobState
	}{{model.Semantics, 29 * day, stateRunning}, {model.Semantics, 31 * day, stateRefused}, {5, 31 * day, stateRunning}} {
		p := newPlanner(t)
		p.semantics = c.semantics
		p.step(control(journalSource, &journalpb.Control{Kind: &journalpb.Control_Login{Login: &journalpb.LoginStep{
			Token:  &journalpb.Token{Id: "a", User: "ada", Hash: make([]byte, sha256.Size), Expires: int64(time.Hour), Login: &journalpb.Login{Revision: 1, Confirmed: 1}},
			Person: &journalpb.Person{User: "ada", Issuer: "campus", Subject: "1", Projects: []string{"chemistry"}},
		}}}), submit("bob", "", program, &reprisev1.JobSpec{ReadableBy: []string{"project:chemistry"}}), planned("ada", &reprisev1.JobSpec{After: []uint64{1}}))
		p.after(c.idle, returns(1, stateSucceeded, "1"))
		p.want(fmt.Sprint(c), p.jobs[2].State, c.want)
	}
}
