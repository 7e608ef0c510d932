// Package login gets a person's identity from an OpenID Connect provider, in a browser on this machine or on another.
package login

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"os"
	"runtime"
	"slices"
	"time"

	"github.com/coreos/go-oidc/v3/oidc"
	"github.com/pkg/browser"
	"golang.org/x/oauth2"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/api/signon"
)

// patience is how long a person has to sign in.
const patience = 15 * time.Minute

// Options say how to sign in. With neither Device nor Browser, that depends on whether this machine has a screen.
type Options struct {
	Device, Browser bool
	// Port is where the browser comes back to, or 0 for any.
	Port uint16
	// Tell shows the person a line.
	Tell func(format string, args ...any)
	// Open shows a link in a browser, if it can.
	Open func(link string)
}

func hasScreen() bool {
	return os.Getenv("SSH_CONNECTION") == "" && (runtime.GOOS != "linux" || os.Getenv("DISPLAY")+os.Getenv("WAYLAND_DISPLAY") != "")
}

// OpenBrowser starts this machine's browser, if it has a screen.
func OpenBrowser(link string) {
	if hasScreen() {
		browser.Stdout, browser.Stderr = nil, nil
		_ = browser.OpenURL(link) // The link has been shown.
	}
}

// Identity returns a request that holds what the provider has issued.
func Identity(ctx context.Context, client *reprisev1.GetProviderResponse, o Options) (*reprisev1.LogInRequest, error) {
	ctx, cancel := context.WithTimeout(oidc.ClientContext(ctx, &http.Client{Timeout: signon.Patience}), patience)
	defer cancel()
	provider, err := oidc.NewProvider(ctx, client.Issuer)
	if err != nil {
		return nil, fmt.Errorf("cannot reach the identity provider %s: %w", client.Issuer, err)
	}
	config, flow := signon.OAuth(client, provider), o.inBrowser
	if o.Device || !o.Browser && !hasScreen() && config.Endpoint.DeviceAuthURL != "" {
		flow = o.onDevice
	}
	issued, err := flow(ctx, config)
	if err != nil {
		return nil, fmt.Errorf("%s has not signed you in: %w", client.Issuer, err)
	}
	idToken, _ := issued.Extra("id_token").(string)
	return &reprisev1.LogInRequest{IdToken: idToken, AccessToken: issued.AccessToken, RefreshToken: issued.RefreshToken}, nil
}

func (o Options) onDevice(ctx context.Context, config *oauth2.Config) (*oauth2.Token, error) {
	if config.Endpoint.DeviceAuthURL == "" {
		return nil, errors.New("it has no device flow; use --browser with a --port that `ssh -L` forwards")
	}
	var secret []oauth2.AuthCodeOption
	if config.ClientSecret != "" {
		secret = append(secret, oauth2.SetAuthURLParam("client_secret", config.ClientSecret))
	}
	code, err := config.DeviceAuth(ctx, secret...)
	if err != nil {
		return nil, err
	}
	o.Tell("On any device, open %s and confirm the code %s", cmp.Or(code.VerificationURIComplete, code.VerificationURI), code.UserCode)
	return signon.Ask(*config, func(c *oauth2.Config) (*oauth2.Token, error) { return c.DeviceAccessToken(ctx, code) })
}

func (o Options) inBrowser(ctx context.Context, config *oauth2.Config) (*oauth2.Token, error) {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1), Port: int(o.Port)})
	if err != nil {
		return nil, err
	}
	config.RedirectURL = "http://" + listener.Addr().String() + "/callback"
	state, verifier, answers := rand.Text(), oauth2.GenerateVerifier(), make(chan url.Values, 1)
	server := &http.Server{ReadHeaderTimeout: signon.Patience, Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Query().Get("state") != state {
			http.NotFound(w, r)
			return
		}
		_, _ = io.WriteString(w, "You can close this page, and return to the terminal.\n") // The terminal has the outcome.
		select {
		case answers <- r.URL.Query():
		default:
		}
	})}
	go func() { _ = server.Serve(listener) }() // It ends when it is closed.
	defer server.Close()
	options := []oauth2.AuthCodeOption{oauth2.S256ChallengeOption(verifier)}
	if slices.Contains(config.Scopes, oidc.ScopeOfflineAccess) { // Otherwise a provider may ignore that scope: OpenID Connect Core, section 11.
		options = append(options, oauth2.SetAuthURLParam("prompt", "consent"))
	}
	link := config.AuthCodeURL(state, options...)
	o.Tell("In a browser on this machine, open %s", link)
	go o.Open(link)
	select {
	case answer := <-answers:
		if answer.Has("error") {
			return nil, fmt.Errorf("%q", answer.Get("error")+": "+answer.Get("error_description"))
		}
		return signon.Ask(*config, func(c *oauth2.Config) (*oauth2.Token, error) {
			return c.Exchange(ctx, answer.Get("code"), oauth2.VerifierOption(verifier))
		})
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}
