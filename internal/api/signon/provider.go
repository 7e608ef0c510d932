package signon

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"regexp"
	"sync/atomic"
	"time"

	"github.com/coreos/go-oidc/v3/oidc"
	"golang.org/x/oauth2"
	"golang.org/x/sync/singleflight"

	"github.com/reprise-grid/reprise/api/reprisev1"
)

// Patience is how long the provider has for all that a login or a renewal asks of it.
const Patience = 10 * time.Second

// Provider is a cluster's identity provider. It is safe for concurrent use.
type Provider struct {
	settings        Settings
	lifetime, grace time.Duration
	http            *http.Client
	outages         outages
	discovery       singleflight.Group
	discovered      atomic.Pointer[oidc.Provider]
}

// New makes no request, so a node starts while the provider is down. Tokens last for lifetime,
// and for grace longer while the provider cannot be asked. Either may be 0 for its default.
func New(settings Settings, lifetime, grace time.Duration) *Provider {
	p := &Provider{settings: settings, lifetime: cmp.Or(lifetime, defaultLifetime), grace: cmp.Or(grace, defaultGrace)}
	p.http = &http.Client{Timeout: Patience, Transport: &p.outages}
	return p
}

// Describe returns what a client needs to get an identity.
func (p *Provider) Describe() *reprisev1.GetProviderResponse {
	s := p.settings
	return &reprisev1.GetProviderResponse{Issuer: s.Issuer, ClientId: s.ClientID, ClientSecret: s.ClientSecret, Scopes: s.scopes()}
}

// OAuth returns how to talk to a provider as the client that a cluster has described. Ask for tokens through [Ask].
func OAuth(client *reprisev1.GetProviderResponse, provider *oidc.Provider) *oauth2.Config {
	return &oauth2.Config{ClientID: client.ClientId, ClientSecret: client.ClientSecret, Scopes: client.Scopes, Endpoint: provider.Endpoint()}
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

// verify returns the claims of an ID token that was issued to this client.
func (p *Provider) verify(ctx context.Context, provider *oidc.Provider, idToken string) (signed claims, _ error) {
	before := p.outages.count.Load()
	verified, err := provider.Verifier(&oidc.Config{ClientID: p.settings.ClientID}).Verify(ctx, idToken)
	if err != nil && (ctx.Err() != nil || p.outages.count.Load() != before) { // The library does not wrap a failure to fetch keys.
		return nil, fmt.Errorf("%w: %w", errOutage, err)
	} else if err != nil {
		return nil, err
	} else if err := verified.Claims(&signed); err != nil {
		return nil, err
	}
	if party, named := signed["azp"]; party != p.settings.ClientID && (named || len(verified.Audience) > 1) {
		return nil, errors.New("the ID token is for another client too, and does not name this one in azp")
	}
	return signed, nil
}

// refusesToken matches the library's error for an access token that is not for UserInfo, as some providers' never are.
var refusesToken = regexp.MustCompile(`^40[013] `)

// errNoInfo comes with an ID token's claims, if UserInfo gave an answer that says nothing of the person.
var errNoInfo = errors.New("the provider's UserInfo does not work")

// identify returns the claims of an ID token. The provider is asked for any that it lacks, and for all if there is none.
func (p *Provider) identify(ctx context.Context, idToken, accessToken string) (claims, error) {
	provider, err := p.discover(ctx)
	if err != nil {
		return nil, err
	}
	signed := claims{}
	if idToken != "" {
		if signed, err = p.verify(ctx, provider, idToken); err != nil {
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
	switch {
	case err != nil && idToken != "" && refusesToken.MatchString(err.Error()):
		return signed, nil
	case err != nil && idToken != "" && !errors.Is(err, errOutage):
		return signed, fmt.Errorf("%w: %w", errNoInfo, err)
	case err != nil:
		return nil, err
	case info.Subject == "" || idToken != "" && info.Subject != signed["sub"]:
		return nil, fmt.Errorf("%w: the access token is another person's", ErrRefused)
	}
	maps.Copy(all, signed)
	return all, nil
}

// errNoWord is for a refresh that brings neither an ID token nor groups, which a provider may put only there.
var errNoWord = errors.New("the provider has renewed the login, but has not shown its groups")

// refresh returns the refresh token to use next, also with an error. With errNoWord it returns the claims too.
func (p *Provider) refresh(ctx context.Context, refreshToken string) (_ claims, next string, _ error) {
	provider, err := p.discover(ctx)
	if err != nil {
		return nil, refreshToken, err
	}
	issued, err := Ask(*OAuth(p.Describe(), provider), func(c *oauth2.Config) (*oauth2.Token, error) {
		return c.TokenSource(ctx, &oauth2.Token{RefreshToken: refreshToken}).Token()
	})
	if err != nil {
		return nil, refreshToken, judge(err)
	}
	idToken, _ := issued.Extra("id_token").(string)
	said, err := p.identify(ctx, idToken, issued.AccessToken)
	if err == nil && idToken == "" && p.settings.lacksGroups(said) {
		err = errNoWord
	} else if errors.Is(err, errNoInfo) && !p.settings.lacksGroups(said) {
		err = nil
	}
	return said, issued.RefreshToken, err
}
