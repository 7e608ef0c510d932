package access

import (
	"context"
	"net/http"
	"testing"

	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/platform/pki"
)

func TestNamingOneselfWidensNoToken(t *testing.T) {
	for _, narrow := range []Caller{{User: "ada", Job: 7}, {User: "ada", Operator: true, Maintainer: true}} {
		if got, err := callerOf(&grant{caller: narrow, valid: context.Background()}, http.Header{UserHeader: {"ada"}}); err != nil || got != narrow {
			t.Errorf("%+v became %+v: %v", narrow, got, err)
		}
	}
}

func TestARunnersSecretGetsNoJobWhoseTurnItHasNotReported(t *testing.T) {
	var tokens Tokens
	secret := pki.HashToken("secret")
	tokens.AcceptJobs(func(context.Context) (*journalpb.Placements, error) {
		return &journalpb.Placements{
			Runners: []*journalpb.HostingRunner{{Offer: &journalpb.RunnerOffer{Node: 1, SecretHash: secret[:]}}},
			Scripts: []*journalpb.HostedScript{{Job: 1, Runner: 1}, {Job: 2, Runner: 1, Offered: true}},
		}, nil
	})
	for job, want := range map[uint64]bool{1: true, 2: false} {
		if _, err := tokens.jobs.find(t.Context(), job, secret); (err == nil) != want {
			t.Errorf("job %d: %v", job, err)
		}
	}
}
