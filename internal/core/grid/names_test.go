package grid_test

import (
	"crypto/sha256"
	"fmt"
	"testing"

	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

func TestAPersonHasOneNameAndTakesNoneInUse(t *testing.T) {
	d := newDriver()
	change := func(c *journalpb.Control) {
		d.apply(control(journalSource, c))
		d.seal(1)
		d.reload(t)
	}
	for project, members := range map[string][]string{"chem": {"grace"}, "alan": nil} {
		change(&journalpb.Control{Kind: &journalpb.Control_Quota{Quota: &journalpb.Quota{Project: project, Members: members, Allowance: 1e9}}})
	}
	for i, login := range []struct {
		name, issuer, subject string
		holds, want           bool
	}{
		{"ada", "old", "1", false, true}, {"bob", "old", "1", false, false}, {"ada", "old", "2", true, false},
		{"chem", "old", "2", false, false}, {"grace", "old", "2", false, true}, {"alan", "old", "3", false, true},
		{"ada", "new", "1", false, false}, {"ada", "new", "9", true, true}, {"ada", "old", "1", false, false},
	} {
		id := fmt.Sprint(i)
		change(&journalpb.Control{Kind: &journalpb.Control_Login{Login: &journalpb.LoginStep{
			Token:  &journalpb.Token{Id: id, User: login.name, Hash: make([]byte, sha256.Size), Expires: 1 << 62, Login: &journalpb.Login{Revision: 1}},
			Person: &journalpb.Person{User: login.name, Issuer: login.issuer, Subject: login.subject}, HoldsName: login.holds,
		}}})
		if got := len(d.Query(&journalpb.Query{Kind: &journalpb.Query_Tokens{Tokens: true}, TokenId: id}).Tokens) > 0; got != login.want {
			t.Errorf("%+v: got %t", login, got)
		}
	}
}
