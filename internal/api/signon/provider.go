package signon

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/coreos/go-oidc/v3/oidc"
	"golang.org/x/oauth2"
	"golang.org/x/sync/singleflight"

	"github.com/reprise-grid/reprise/api/reprisev1"
)

// Patience is how long the provider has for all that a login or a renewal asks of it.
const Patience = 10 * time.Second

// ErrRefused marks an identity that gives no token. Any other error may pass.
var ErrRefused = errors.New("the login is refused")

// Provider is a cluster's identity provider. It is safe for concurrent use.
type Provider struct {
	settings        Settings
	lifetime, grace time.Duration
	http            *http.Client
	discovery       singleflight.Group
	discovered      atomic.Pointer[oidc.Provider]
}

// New makes no request, so a node starts while the provider is down. Tokens last for lifetime,
// and for grace longer while the provider cannot be asked. Either may be 0 for its default.
func New(settings Settings, lifetime, grace time.Duration) *Provider {
	return &Provider{settings: settings, lifetime: cmp.Or(lifetime, defaultLifetime), grace: cmp.Or(grace, defaultGrace), http: &http.Client{Timeout: Patience}}
}

// Describe returns what a client needs to get an identity.
func (p *Provider) Describe() *reprisev1.GetProviderResponse {
	s := p.settings
	return &reprisev1.GetProviderResponse{Issuer: s.Issuer, ClientId: s.ClientID, ClientSecret: s.ClientSecret, Scopes: s.scopes()}
}

// OAuth returns how to talk to a provider as the client that a cluster has described.
func OAuth(client *reprisev1.GetProviderResponse, provider *oidc.Provider) *oauth2.Config {
	config := &oauth2.Config{ClientID: client.ClientId, ClientSecret: client.ClientSecret, Scopes: client.Scopes, Endpoint: provider.Endpoint()}
	if config.ClientSecret == "" {
		config.Endpoint.AuthStyle = oauth2.AuthStyleInParams
	}
	return config
}

func (p *Provider) discover(ctx context.Context) (*oidc.Provider, error) {
	if known := p.discovered.Load(); known != nil {
		return known, nil
	}
	_, err, _ := p.discovery.Do("", func() (any, error) {
		found, err := oidc.NewProvider(context.WithoutCancel(ctx), p.settings.Issuer)
		p.discovered.CompareAndSwap(nil, found)
		return nil, err
	})
	return p.discovered.Load(), err
}

// identify returns the claims of an ID token. The provider is asked for any that it lacks, and for all if there is none.
func (p *Provider) identify(ctx context.Context, idToken, accessToken string) (claims, error) {
	provider, err := p.discover(ctx)
	if err != nil {
		return nil, err
	}
	signed := claims{}
	if idToken != "" {
		verified, err := provider.Verifier(&oidc.Config{ClientID: p.settings.ClientID}).Verify(ctx, idToken)
		if err == nil {
			err = verified.Claims(&signed)
		}
		if err != nil {
			return nil, err
		} else if signed[p.settings.userClaim()] != nil && signed[p.settings.groupsClaim()] != nil || provider.UserInfoEndpoint() == "" {
			return signed, nil
		}
	}
	all := claims{}
	info, err := provider.UserInfo(ctx, oauth2.StaticTokenSource(&oauth2.Token{AccessToken: accessToken}))
	if err == nil {
		err = info.Claims(&all)
	}
	if err != nil {
		return nil, err
	} else if info.Subject == "" || idToken != "" && info.Subject != signed["sub"] {
		return nil, fmt.Errorf("%w: the access token is another person's", ErrRefused)
	}
	maps.Copy(all, signed)
	return all, nil
}

// refresh returns the refresh token to use next, also with an error.
func (p *Provider) refresh(ctx context.Context, refreshToken string) (_ claims, next string, _ error) {
	provider, err := p.discover(ctx)
	if err != nil {
		return nil, refreshToken, err
	}
	issued, err := OAuth(p.Describe(), provider).TokenSource(ctx, &oauth2.Token{RefreshToken: refreshToken}).Token()
	if refusal, ok := errors.AsType[*oauth2.RetrieveError](err); ok && !passing(refusal.Response.StatusCode, refusal.ErrorCode) {
		return nil, "", fmt.Errorf("%w: the provider says %q", ErrRefused, refusal.ErrorCode)
	} else if err != nil {
		return nil, refreshToken, err
	}
	idToken, _ := issued.Extra("id_token").(string)
	said, err := p.identify(ctx, idToken, issued.AccessToken)
	return said, issued.RefreshToken, err
}

// passing reports whether an answer is about the provider or its settings, and not about the person.
func passing(status int, code string) bool {
	return status >= http.StatusInternalServerError || status == http.StatusTooManyRequests ||
		code == "" || code == "invalid_client" || code == "server_error" || code == "temporarily_unavailable"
}
