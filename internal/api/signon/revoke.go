package signon

import (
	"context"
	"fmt"
	"net/http"
	"net/url"
	"strings"

	"github.com/coreos/go-oidc/v3/oidc"
	"golang.org/x/oauth2"
)

// Revoke ends a refresh token by RFC 7009, if the provider's metadata says where.
func (p *Provider) Revoke(ctx context.Context, refreshToken string) error {
	ctx, cancel := context.WithTimeout(oidc.ClientContext(ctx, p.http), Patience)
	defer cancel()
	var metadata struct {
		Endpoint string `json:"revocation_endpoint"`
	}
	if provider, err := p.discover(ctx); err != nil {
		return err
	} else if err := provider.Claims(&metadata); err != nil || metadata.Endpoint == "" {
		return err
	}
	_, err := Ask(oauth2.Config{ClientID: p.settings.ClientID, ClientSecret: p.settings.ClientSecret}, func(c *oauth2.Config) (*oauth2.Token, error) {
		return nil, p.post(ctx, c, metadata.Endpoint, url.Values{"token": {refreshToken}, "token_type_hint": {"refresh_token"}})
	})
	return err
}

// post sends a form as the client. The library does that only to get tokens.
func (p *Provider) post(ctx context.Context, c *oauth2.Config, endpoint string, form url.Values) error {
	inHeader := c.Endpoint.AuthStyle == oauth2.AuthStyleInHeader
	if !inHeader {
		if form.Set("client_id", c.ClientID); c.ClientSecret != "" {
			form.Set("client_secret", c.ClientSecret)
		}
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, endpoint, strings.NewReader(form.Encode()))
	if err != nil {
		return err
	}
	if request.Header.Set("Content-Type", "application/x-www-form-urlencoded"); inHeader {
		request.SetBasicAuth(url.QueryEscape(c.ClientID), url.QueryEscape(c.ClientSecret))
	}
	response, err := p.http.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode >= http.StatusMultipleChoices {
		return fmt.Errorf("%s: %w", endpoint, &oauth2.RetrieveError{Response: response})
	}
	return nil
}
