package signon_test

import (
	"bytes"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/internal/api/signon"
	"github.com/reprise-grid/reprise/internal/api/signon/signontest"
	"github.com/reprise-grid/reprise/internal/cli/login"
	"github.com/reprise-grid/reprise/internal/core/bearer"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/platform/pki"
)

func TestRenewalsThroughAnOutageAndALostGroup(t *testing.T) {
	// The groups come from the provider's UserInfo, or with their scope, from the ID token.
	for _, scopes := range [][]string{nil, {"groups", "offline_access"}} {
		idp, ctx := signontest.Start(t), t.Context()
		idp.Set(signontest.Person{Subject: "1", Name: "ada", Groups: []string{"chem"}})
		p := signon.New(signon.Settings{Issuer: idp.Issuer, ClientID: signontest.ClientID, Scopes: scopes, Projects: map[string][]string{"chemistry": {"chem"}}}, 0, 0)
		request, err := login.Identity(ctx, p.Describe(), login.Options{Browser: true, Tell: t.Logf, Open: func(link string) { signontest.Visit(ctx, link, "1") }})
		if err != nil {
			t.Fatal(err)
		}
		request.Hash, request.Renewal = make([]byte, 32), "key"
		if scopes != nil {
			request.AccessToken = ""
		}
		step, err := p.LogIn(ctx, request, nameless)
		if err != nil {
			t.Fatal(err)
		}
		renew := func(after time.Duration, wantValid bool) error {
			t.Helper()
			step.Token.Expires -= int64(after)
			step.Token.Login.Confirmed -= int64(after)
			if step, err = p.Renew(ctx, signon.Claim(step.Token).Token, "key"); bearer.Expired(step.Token, time.Now().UnixNano()) == wantValid {
				t.Fatalf("after %v more: %v, %v", after, step, err)
			}
			return err
		}
		idp.Down.Store(true)
		if renew(24*time.Hour, true) == nil || renew(2*time.Hour, false) == nil || step.Person != nil {
			t.Error("an outage passes for the provider's word")
		}
		idp.Down.Store(false)
		if err := renew(0, true); err != nil || len(step.Person.Projects) != 1 {
			t.Errorf("after the outage: %v, %v", step, err)
		}
		idp.Set(signontest.Person{Subject: "1", Name: "ada", Groups: []string{"alumni"}})
		if err := renew(0, false); !errors.Is(err, signon.ErrRefused) || len(step.Person.Projects) > 0 || p.Unseal(step.Token, "key") != "" {
			t.Errorf("without a group: %v, %v", step, err)
		}
	}
}

func TestWhatALoginJournalsYieldsNoTokenWithoutItsClientsKey(t *testing.T) {
	idp, ctx := signontest.Start(t), t.Context()
	idp.Set(signontest.Person{Subject: "1", Name: "ada"})
	p := signon.New(signon.Settings{Issuer: idp.Issuer, ClientID: signontest.ClientID, Researchers: []string{"*"}}, 0, 0)
	request, err := login.Identity(ctx, p.Describe(), login.Options{Browser: true, Tell: t.Logf, Open: func(link string) { signontest.Visit(ctx, link, "1") }})
	if err != nil {
		t.Fatal(err)
	}
	request.Hash, request.Renewal = make([]byte, 32), pki.NewRenewalKey()
	step, err := p.LogIn(ctx, request, nameless)
	if err != nil {
		t.Fatal(err)
	}
	journaled, _ := proto.Marshal(step)
	for name, secret := range map[string]string{
		"refresh token": request.RefreshToken, "ID token": request.IdToken, "access token": request.AccessToken, "renewal key": request.Renewal,
	} {
		if bytes.Contains(journaled, []byte(secret)) {
			t.Errorf("the journal gets the %s", name)
		}
	}
	if p.Unseal(step.Token, request.Renewal) != request.RefreshToken || p.Unseal(step.Token, pki.NewRenewalKey()) != "" {
		t.Error("the refresh token does not open with just its own key")
	}
}

func TestUnsafeSettingsAreRefused(t *testing.T) {
	all := []string{"*"}
	for _, s := range []signon.Settings{
		{Issuer: "http://login.example.edu", ClientID: "c", Researchers: all}, {Issuer: "login.example.edu", ClientID: "c", Researchers: all},
		{Issuer: "https://login.example.edu", Researchers: all}, {Issuer: "https://login.example.edu", ClientID: "c"},
	} {
		if s.Check() == nil {
			t.Errorf("%+v passes", s)
		}
	}
}

func TestAClaimLastsAsLongWhateverItsGatewaysClock(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var turn signon.Turn
		for _, skew := range []time.Duration{-time.Hour, 0, time.Hour} {
			login, began := &journalpb.Login{RenewAt: time.Now().Add(skew).UnixNano()}, time.Now()
			if turn.HasCome(login) != (skew <= 0) {
				t.Errorf("a renewal that is due in %v is mistimed", skew)
			}
			for login = signon.Claim(&journalpb.Token{Login: login}).Token.Login; !turn.HasCome(login); {
				time.Sleep(time.Second)
			}
			if waited := time.Since(began); waited != 15*time.Second {
				t.Errorf("with a skew of %v, the claim lasted %v", skew, waited)
			}
		}
	})
}
