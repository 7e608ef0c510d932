package signon_test

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"encoding/base64"
	"encoding/json"
	"maps"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/api/signon"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

type object = map[string]any

func nameless(context.Context, *journalpb.Person) (string, error) { return "", nil }

// quirks say how a provider answers a refresh.
type quirks struct {
	secretInForm     bool
	status, userInfo int
	code             string
	// signed is added to the ID token. If it is nil, there is none.
	signed object
	// projects are added to the settings before the refresh.
	projects map[string][]string
}

// renewOperator logs an operator in, and returns her token before and after a renewal.
func renewOperator(t *testing.T, q quirks) (before, after *journalpb.Token) {
	key, encode := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)), base64.RawURLEncoding.EncodeToString
	sign := func(issuer string, more object) string {
		claims := object{"iss": issuer, "aud": "reprise", "sub": "1", "preferred_username": "ada", "exp": time.Now().Unix() + 600}
		maps.Copy(claims, more)
		payload, _ := json.Marshal(claims)
		text := encode([]byte(`{"alg":"EdDSA"}`)) + "." + encode(payload)
		return text + "." + encode(ed25519.Sign(key, []byte(text)))
	}
	var refreshes atomic.Int64
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		issuer, status := "http://"+r.Host, 0
		answer := object{
			"issuer": issuer, "jwks_uri": issuer, "token_endpoint": issuer + "/token", "userinfo_endpoint": issuer + "/info",
			"id_token_signing_alg_values_supported": []string{"EdDSA"}, "keys": []object{{"kty": "OKP", "crv": "Ed25519", "x": encode(key[ed25519.SeedSize:])}},
		}
		switch {
		case r.URL.Path == "/info":
			status, answer = q.userInfo, object{"sub": "1"}
		case r.URL.Path != "/token":
		case q.secretInForm != (r.FormValue("client_secret") != ""):
			status, answer = http.StatusUnauthorized, object{"error": "invalid_client"}
		default:
			refreshes.Add(1)
			if status, answer = q.status, (object{"error": q.code, "access_token": "a"}); q.signed != nil {
				answer["id_token"] = sign(issuer, q.signed)
			}
		}
		w.Header().Set("Content-Type", "application/json")
		w.WriteHeader(cmp.Or(status, http.StatusOK))
		_ = json.NewEncoder(w).Encode(answer)
	}))
	defer server.Close()
	settings := signon.Settings{Issuer: server.URL, ClientID: "reprise", ClientSecret: "s", Operators: []string{"leads"}}
	request := &reprisev1.LogInRequest{IdToken: sign(server.URL, object{"groups": "leads"}), RefreshToken: "r", Hash: make([]byte, 32), Renewal: "key"}
	first, err := signon.New(settings, 0, 0).LogIn(t.Context(), request, nameless)
	if err != nil {
		t.Fatal(err)
	}
	settings.Projects = q.projects
	next, err := signon.New(settings, 0, 0).Renew(t.Context(), first.Token, "key")
	if refreshes.Load() != 1 {
		t.Errorf("the refresh token was used %d times: %v", refreshes.Load(), err)
	}
	return first.Token, next.Token
}

func TestOnlyListedAnswersEndOrExtendALogin(t *testing.T) {
	both := []string{"wiki", "reprise"}
	for want, providers := range map[string][]quirks{
		"confirmed": {
			{signed: object{"groups": "leads"}}, {signed: object{"groups": "leads"}, secretInForm: true},
			{signed: object{"groups": "leads", "aud": both, "azp": "reprise"}},
			{signed: object{"groups": "leads"}, projects: map[string][]string{"ada": {"leads"}}},
		},
		"ended": {
			{status: 400, code: "invalid_grant"}, {status: 400, code: "invalid_grant", secretInForm: true},
			{signed: object{}}, {signed: object{}, userInfo: 401},
			{signed: object{"groups": "leads"}, projects: map[string][]string{"ada": {"others"}}},
		},
		"extended": {{status: 503}, {status: 429}, {status: 400, code: "temporarily_unavailable"}, {signed: object{}, userInfo: 503}},
		"left": {
			{status: 400, code: "unauthorized_client"}, {status: 401, code: "invalid_client"}, {status: 403}, {}, {signed: object{}, userInfo: 404},
			{signed: object{"groups": "leads", "aud": both}}, {signed: object{"groups": "leads", "azp": "wiki"}},
			{signed: object{"groups": "leads", "exp": 1}}, {signed: object{"_claim_names": object{"groups": "elsewhere"}}},
		},
	} {
		for _, q := range providers {
			got := "left"
			switch before, after := renewOperator(t, q); {
			case after.Login.Sealed == nil || after.Expires < before.Expires:
				got = "ended"
			case after.Login.Confirmed > before.Login.Confirmed:
				got = "confirmed"
			case after.Expires > before.Expires:
				got = "extended"
			}
			if got != want {
				t.Errorf("with %+v the login is %s, want %s", q, got, want)
			}
		}
	}
}
