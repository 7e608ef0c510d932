package signon

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net/http"
	"sync/atomic"

	"golang.org/x/oauth2"
)

// Only a listed answer is a refusal, and only a listed failure is an outage. Any other error neither ends a login nor extends it.
var (
	// ErrRefused marks an identity that gives no token.
	ErrRefused = errors.New("the login is refused")
	errOutage  = errors.New("the provider is down")
)

// maxAnswerBytes is as much of an answer as is read.
const maxAnswerBytes = 1 << 20

// outages is a transport that gives errOutage for a request without a whole answer, or with one that says to come back later.
type outages struct{ count atomic.Uint64 }

func (o *outages) RoundTrip(r *http.Request) (_ *http.Response, err error) {
	defer func() {
		if err != nil {
			o.count.Add(1)
			err = fmt.Errorf("%w: %w", errOutage, err)
		}
	}()
	response, err := http.DefaultTransport.RoundTrip(r)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if status := response.StatusCode; status >= http.StatusInternalServerError || status == http.StatusTooManyRequests || status == http.StatusRequestTimeout {
		return nil, errors.New(response.Status)
	}
	body, err := io.ReadAll(io.LimitReader(response.Body, maxAnswerBytes))
	if err != nil {
		return nil, err
	}
	response.Body = io.NopCloser(bytes.NewReader(body))
	return response, nil
}

// answerIn returns the HTTP status and the OAuth code of a token endpoint's error, as far as it has them.
func answerIn(err error) (status int, code string) {
	if answer, ok := errors.AsType[*oauth2.RetrieveError](err); ok {
		return answer.Response.StatusCode, answer.ErrorCode
	}
	return 0, ""
}

// judge marks a token endpoint's error as a refusal or an outage, if it is one.
func judge(err error) error {
	switch _, code := answerIn(err); code {
	case "invalid_grant", "access_denied", "login_required", "interaction_required", "consent_required":
		return fmt.Errorf("%w: the provider says %q", ErrRefused, code)
	case "server_error", "temporarily_unavailable":
		return fmt.Errorf("%w: it says %q", errOutage, code)
	}
	return err
}

// Ask makes a request of the token endpoint. A provider may take a client's secret in only one place, and does not publish which.
// So the form is tried after the header, but only after an answer that may be about that. Left to itself, the library would
// repeat a request after any error, and hide the first answer.
func Ask(config oauth2.Config, request func(*oauth2.Config) (*oauth2.Token, error)) (*oauth2.Token, error) {
	with := func(style oauth2.AuthStyle) (*oauth2.Token, error) {
		config.Endpoint.AuthStyle = style
		return request(&config)
	}
	if config.ClientSecret == "" {
		return with(oauth2.AuthStyleInParams)
	}
	issued, first := with(oauth2.AuthStyleInHeader)
	if !mayConcernSecret(answerIn(first)) {
		return issued, first
	}
	issued, second := with(oauth2.AuthStyleInParams)
	if _, code := answerIn(second); code == "invalid_client" {
		return nil, first
	}
	return issued, second
}

func mayConcernSecret(status int, code string) bool {
	switch code {
	case "invalid_client", "unauthorized_client", "invalid_request", "":
		return status != 0
	}
	return status == http.StatusUnauthorized && code != "invalid_grant"
}
