package bearer

import (
	"fmt"
	"testing"
	"time"

	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

const hour, day = int64(time.Hour), int64(24 * time.Hour)

func loginToken(id, user string, revision uint64, expires int64) *journalpb.Token {
	return &journalpb.Token{Id: id, User: user, Expires: expires, Login: &journalpb.Login{Revision: revision, Sealed: []byte("sealed")}}
}

func TestYearsOfLoginsKeepTheTableAndItsCopiesSmall(t *testing.T) {
	const people = 20
	var table Table
	copied, mark := map[string]uint64{}, uint64(0)
	for now := day; now < 3*365*day; now += day {
		for person := range people {
			for revision := range uint64(3) {
				if !table.Step(loginToken(fmt.Sprint(person, now), fmt.Sprint(person), revision+1, now+hour), now, 0) {
					t.Fatal("a step was rejected")
				}
			}
		}
		table.Revoke(fmt.Sprint(0, now))
		table.Grant(&journalpb.Token{Id: fmt.Sprint(now), Expires: now + hour}, now)
		table.Sweep(now)
		answer := new(journalpb.Answer)
		if table.Answer(&journalpb.Query{TokensSince: mark}, answer); !answer.TokensPartial {
			clear(copied)
		}
		for _, token := range answer.Tokens {
			copied[token.Id] = token.Login.GetRevision()
		}
		if mark = answer.TokensMark; len(copied) != len(table.All()) {
			t.Fatalf("a copy has %d of %d tokens", len(copied), len(table.All()))
		}
	}
	if want := people*16 + 31; len(copied) != want {
		t.Errorf("%d tokens are kept, want %d", len(copied), want)
	}
}

func TestRenewalsAloneKeepTheLogShort(t *testing.T) {
	var table Table
	for revision := range uint64(1000) {
		table.Step(loginToken("t", "ada", revision+1, hour), 0, 0)
	}
	if table.All()[0].Login.Revision != 1000 || len(table.log)+len(table.lengthAt) > 10 {
		t.Errorf("%v has left %d changes and %d marks", table.All(), len(table.log), len(table.lengthAt))
	}
}

func TestNoRepeatUndoesALaterChange(t *testing.T) {
	var table Table
	first, second, third := loginToken("t", "ada", 1, hour), loginToken("t", "ada", 2, hour), loginToken("t", "ada", 3, 99*day)
	if !table.Step(first, 0, 0) || table.Step(third, 0, 0) || !table.Step(second, 0, 0) || table.Step(first, 0, 0) || table.Step(second, 0, 0) {
		t.Error("a step was taken out of turn")
	}
	if !table.Revoke("t") || table.Step(third, 0, 0) || table.Grant(first, 0) || table.All()[0].Login.Sealed != nil {
		t.Error("a revoked token can be renewed")
	}
	later := hour + int64(Retention)
	if table.Sweep(later); len(table.All()) > 0 || table.Step(first, later, 0) || table.Step(third, later, 0) || table.Grant(first, later) {
		t.Error("a forgotten token is back")
	}
}

func TestALoginTooManyWaitsForAnExpiry(t *testing.T) {
	var table Table
	for i := range MaxLogins {
		table.Step(loginToken(fmt.Sprint(i), "ada", 1, hour), 0, 0)
	}
	if more := loginToken("more", "ada", 1, day); table.Step(more, 0, 0) || !table.Step(loginToken("other", "grace", 1, day), 0, 0) || !table.Step(more, hour, 0) {
		t.Errorf("the table has %v", table.All())
	}
}

func TestANameStaysWithItsHolderUntilItIsFreed(t *testing.T) {
	var table Table
	ada, other := &journalpb.Person{User: "ada", Issuer: "campus", Subject: "1"}, &journalpb.Person{User: "ada", Issuer: "campus", Subject: "2"}
	want := func(when string, stranger, holder bool) {
		t.Helper()
		if table.MayName(other, false, false) != stranger || table.MayName(other, true, false) != holder {
			t.Errorf("%s: a stranger should get it: %t, and a token's holder: %t", when, stranger, holder)
		}
	}
	want("unused", true, true)
	table.Grant(&journalpb.Token{Id: "t", User: "ada", Expires: hour}, 0)
	want("with a plain token", false, true)
	table.Revoke("t")
	want("once that is revoked", false, true)
	table.Sweep(99 * day)
	want("once that has lapsed", false, true)
	table.People.Set("ada", ada)
	table.DropProjects("ada")
	want("after another's login", false, false)
	table.Free("ada")
	want("freed", true, true)
}

func TestRevokedLoginsLeaveRoomUpToABound(t *testing.T) {
	const spare = 5
	var table Table
	for i := 0; i < 100 && table.Step(loginToken(fmt.Sprint(i), "ada", 1, hour), 0, spare); i++ {
		table.Revoke(fmt.Sprint(i))
	}
	if len(table.All()) != MaxLogins+spare || table.Step(loginToken("0", "ada", 1, hour), 0, spare+1) {
		t.Errorf("the table has %v", table.All())
	}
}
