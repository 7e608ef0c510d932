// Package signontest runs ZITADEL's OpenID provider on loopback. It takes each refresh token only once.
package signontest

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/zitadel/oidc/v3/example/server/storage"
	"github.com/zitadel/oidc/v3/pkg/oidc"
	"github.com/zitadel/oidc/v3/pkg/op"
)

// ClientID and OtherClientID are the public clients that the provider knows.
const ClientID, OtherClientID = "reprise", "library"

// Person is an account.
type Person struct {
	Subject, Name string
	Groups        []string
	Disabled      bool
}

// Provider is one that stops when its test ends.
type Provider struct {
	Issuer string
	// Down makes it answer every request with 503.
	Down atomic.Bool
	// Refreshes counts the refresh tokens that it has taken, and Reuses those that were spent already.
	Refreshes, Reuses atomic.Int64
	// Revocations counts the valid refresh tokens that it was asked to end.
	Revocations atomic.Int64

	people sync.Map
	store  *storage.Storage
}

// Start runs a provider. A browser is signed in at once, as the subject that its header X-Subject names.
func Start(t testing.TB) *Provider {
	routes := http.NewServeMux()
	p := new(Provider)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if p.Down.Load() {
			http.Error(w, "down", http.StatusServiceUnavailable)
		} else {
			routes.ServeHTTP(w, r)
		}
	}))
	t.Cleanup(server.Close)
	p.Issuer, p.store = server.URL, storage.NewStorageWithClients(users{p}, map[string]*storage.Client{
		ClientID: storage.NativeClient(ClientID, "http://127.0.0.1/callback"), OtherClientID: storage.NativeClient(OtherClientID, "http://127.0.0.1/callback"),
	})
	provider, err := op.NewProvider(&op.Config{
		CodeMethodS256: true, GrantTypeRefreshToken: true, CryptoKeyId: "test",
		DeviceAuthorization: op.DeviceAuthorizationConfig{Lifetime: time.Hour, PollInterval: time.Second, UserFormPath: "/device", UserCode: op.UserCodeBase20},
	}, accounts{p.store, p}, op.StaticIssuer(p.Issuer), op.WithAllowInsecure())
	if err != nil {
		t.Fatal(err)
	}
	routes.Handle("/", provider)
	routes.HandleFunc("/login/username", func(w http.ResponseWriter, r *http.Request) {
		request := r.FormValue("authRequestID")
		if err := p.store.CheckUsernamePassword(r.Header.Get("X-Subject"), "", request); err != nil {
			t.Error(err)
		}
		http.Redirect(w, r, op.AuthCallbackURL(provider)(op.ContextWithIssuer(r.Context(), p.Issuer), request), http.StatusFound)
	})
	routes.HandleFunc("/device", func(_ http.ResponseWriter, r *http.Request) {
		if err := p.store.CompleteDeviceAuthorization(r.Context(), r.FormValue("user_code"), r.Header.Get("X-Subject")); err != nil {
			t.Error(err)
		}
	})
	return p
}

// Set adds or replaces an account.
func (p *Provider) Set(person Person) { p.people.Store(person.Subject, person) }

func (p *Provider) person(subject string) Person {
	found, _ := p.people.Load(subject)
	person, _ := found.(Person)
	return person
}

// Visit opens a link as a person's browser would. The login shows whether that worked.
func Visit(ctx context.Context, link, subject string) {
	if request, err := http.NewRequestWithContext(ctx, http.MethodGet, link, nil); err == nil {
		request.Header.Set("X-Subject", subject)
		if response, err := http.DefaultClient.Do(request); err == nil {
			_ = response.Body.Close()
		}
	}
}

type users struct{ *Provider }

func (u users) GetUserByID(subject string) *storage.User {
	return &storage.User{ID: subject, Username: u.person(subject).Name}
}
func (u users) GetUserByUsername(subject string) *storage.User { return u.GetUserByID(subject) }
func (users) ExampleClientID() string                          { return "" }

// accounts adds groups, disabled accounts and a public client's device flow to the library's example.
type accounts struct {
	*storage.Storage
	p *Provider
}

type deviceClient struct{ op.Client }

func (c deviceClient) GrantTypes() []oidc.GrantType {
	return append([]oidc.GrantType{oidc.GrantTypeDeviceCode}, c.Client.GrantTypes()...)
}

func (a accounts) GetClientByClientID(ctx context.Context, id string) (op.Client, error) {
	client, err := a.Storage.GetClientByClientID(ctx, id)
	return deviceClient{client}, err
}

func (a accounts) CreateAccessAndRefreshTokens(ctx context.Context, request op.TokenRequest, spent string) (string, string, time.Time, error) {
	if d, ok := request.(*op.DeviceAuthorizationState); ok {
		request = storage.RefreshTokenRequestFromBusiness(&storage.RefreshToken{ApplicationID: d.ClientID, UserID: d.Subject, Audience: d.GetAudience(), Scopes: d.Scopes})
	}
	return a.Storage.CreateAccessAndRefreshTokens(ctx, request, spent)
}

func (a accounts) TokenRequestByRefreshToken(ctx context.Context, token string) (op.RefreshTokenRequest, error) {
	request, err := a.Storage.TokenRequestByRefreshToken(ctx, token)
	if err != nil {
		a.p.Reuses.Add(1)
		return nil, err
	} else if a.p.person(request.GetSubject()).Disabled {
		return nil, errors.New("the account is disabled")
	}
	a.p.Refreshes.Add(1)
	return request, nil
}

// SetUserinfoFromRequest puts groups in an ID token only for the scope of that name.
func (a accounts) SetUserinfoFromRequest(ctx context.Context, info *oidc.UserInfo, request op.IDTokenRequest, scopes []string) error {
	if person := a.p.person(request.GetSubject()); slices.Contains(scopes, "groups") {
		info.PreferredUsername = person.Name
		info.AppendClaims("groups", person.Groups)
	}
	return a.Storage.SetUserinfoFromRequest(ctx, info, request, scopes)
}

func (deviceClient) IsScopeAllowed(scope string) bool { return scope == "groups" }

func (a accounts) SetUserinfoFromToken(ctx context.Context, info *oidc.UserInfo, token, subject, origin string) error {
	info.AppendClaims("groups", a.p.person(subject).Groups)
	return a.Storage.SetUserinfoFromToken(ctx, info, token, subject, origin)
}

func (a accounts) GetRefreshTokenInfo(ctx context.Context, client, token string) (string, string, error) {
	user, id, err := a.Storage.GetRefreshTokenInfo(ctx, client, token)
	if err == nil {
		a.p.Revocations.Add(1) // Only a revocation looks one up in this way.
	}
	return user, id, err
}
