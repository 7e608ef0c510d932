package grid_test

import (
	"crypto/sha256"
	"fmt"
	"testing"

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
