package config

import (
	"errors"
	"fmt"
	"time"

	"github.com/reprise-grid/reprise/internal/api/signon"
	"github.com/reprise-grid/reprise/internal/core/bearer"
)

// SignOn lets people log in at an OpenID Connect provider.
type SignOn struct {
	signon.Settings
	// TokenLifetime is how long the provider's word holds, and OutageGrace how much longer while it cannot be asked. 0 means the default.
	TokenLifetime Duration `toml:"token_lifetime,omitempty"`
	OutageGrace   Duration `toml:"outage_grace,omitempty"`
}

// Provider returns nil for a cluster without sign-on.
func (s *SignOn) Provider() *signon.Provider {
	if s == nil {
		return nil
	}
	return signon.New(s.Settings, s.TokenLifetime.Duration, s.OutageGrace.Duration)
}

func (s *SignOn) check() error {
	if s == nil {
		return nil
	}
	for _, d := range []Duration{s.TokenLifetime, s.OutageGrace} {
		if d.Duration != 0 && (d.Duration < time.Second || d.Duration > bearer.Retention) {
			return errors.New("sign_on: token_lifetime and outage_grace must be from 1s to 720h")
		}
	}
	if err := s.Check(); err != nil {
		return fmt.Errorf("sign_on: %w", err)
	}
	return nil
}
