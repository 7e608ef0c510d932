package signon

import (
	"cmp"
	"context"
	"crypto/aes"
	"crypto/cipher"
	"crypto/sha256"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/coreos/go-oidc/v3/oidc"
	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/platform/pki"
)

const (
	// claimLasts is how long other gateways leave a renewal to the one that has claimed it. It is below the clients' time for retries.
	claimLasts = Patience + 5*time.Second
	// askAgain paces the renewals that follow a failed one.
	askAgain = 10 * time.Second
)

// sealer encrypts with a client's renewal key. The key is random, so a slow hash would add nothing.
func sealer(key string) cipher.AEAD {
	sum := sha256.Sum256([]byte(key))
	block, _ := aes.NewCipher(sum[:])              // The size is right.
	aead, _ := cipher.NewGCMWithRandomNonce(block) // The block is AES.
	return aead
}

// sealedFor keeps a refresh token from being sent to another provider than issued it.
func (p *Provider) sealedFor(t *journalpb.Token) []byte { return []byte(t.Id + p.settings.Issuer) }

func (p *Provider) seal(t *journalpb.Token, key, refreshToken string) {
	if t.Login.Sealed = nil; refreshToken == "" {
		t.Login.RenewAt = 0
	} else {
		t.Login.Sealed = sealer(key).Seal(nil, nil, []byte(refreshToken), p.sealedFor(t))
	}
}

// Unseal returns a token's refresh token, or nothing if it has none or the key is not its own.
func (p *Provider) Unseal(t *journalpb.Token, key string) string {
	refreshToken, _ := sealer(key).Open(nil, nil, t.GetLogin().GetSealed(), p.sealedFor(t))
	return string(refreshToken)
}

// vouch completes a step by what the provider has just said.
func (p *Provider) vouch(step *journalpb.LoginStep, said claims) error {
	token, now := step.Token, time.Now()
	if token.Login.Subject == "" || said["sub"] != token.Login.Subject {
		return fmt.Errorf("%w: the provider names another person, or none", ErrRefused)
	} else if err := p.settings.checkGroups(said); err != nil {
		return err
	} else if !p.settings.entitle(step, said) {
		return fmt.Errorf("%w: %s is in no group that may use this cluster, by the claim %q; ask an operator", ErrRefused, token.User, p.settings.groupsClaim())
	} else if _, isProject := p.settings.Projects[token.User]; isProject && !slices.Contains(step.Person.Projects, token.User) {
		// Everyone may charge the project of their own name, which may have been added since they got it.
		return fmt.Errorf("%w: the name %q is reserved for a project; ask an operator", ErrRefused, token.User)
	}
	token.Expires, token.Login.RenewAt, token.Login.Confirmed = now.Add(p.lifetime).UnixNano(), now.Add(p.lifetime/2).UnixNano(), now.UnixNano()
	return nil
}

// Names returns the name that a cluster has for a person, or nothing.
type Names func(context.Context, *journalpb.Person) (string, error)

// LogIn returns the first step of a login. The request must have an ID token and a whole hash.
func (p *Provider) LogIn(ctx context.Context, req *reprisev1.LogInRequest, names Names) (*journalpb.LoginStep, error) {
	said, err := p.identify(oidc.ClientContext(ctx, p.http), req.IdToken, req.AccessToken)
	if err != nil && !errors.Is(err, errNoInfo) {
		return nil, err
	}
	subject, _ := said["sub"].(string)
	wanted, unfit := p.settings.nameOf(said)
	name, err := names(ctx, &journalpb.Person{User: wanted, Issuer: p.settings.Issuer, Subject: subject})
	if err != nil {
		return nil, err
	} else if name == "" && unfit != nil {
		return nil, fmt.Errorf("%w: %w", ErrRefused, unfit)
	}
	name = cmp.Or(name, wanted)
	token := &journalpb.Token{Id: pki.TokenHash(req.Hash).ID(), User: name, Hash: req.Hash, Login: &journalpb.Login{Revision: 1, Subject: subject}}
	step := &journalpb.LoginStep{Token: token}
	err = p.vouch(step, said)
	p.seal(token, req.Renewal, req.RefreshToken)
	return step, err
}

func stepAfter(t *journalpb.Token) *journalpb.LoginStep {
	t = proto.CloneOf(t)
	t.Login.Revision, t.Login.Ticket = t.Login.Revision+1, 0
	return &journalpb.LoginStep{Token: t}
}

// Claim returns the step that gives one gateway a token's next renewal. A provider may end a login whose refresh token is used twice.
func Claim(t *journalpb.Token) *journalpb.LoginStep {
	step := stepAfter(t)
	step.Token.Login.Ticket = rand.Uint64() | 1
	return step
}

// Turn tells a gateway when it may claim a renewal. It times another's claim from when it first saw it, since their clocks may differ.
type Turn struct {
	ticket uint64
	seen   time.Time
}

// HasCome is given the login each time that the gateway reads it.
func (t *Turn) HasCome(login *journalpb.Login) bool {
	if login.Ticket == 0 {
		return time.Now().UnixNano() >= login.RenewAt
	} else if login.Ticket != t.ticket {
		*t = Turn{login.Ticket, time.Now()}
	}
	return time.Since(t.seen) >= claimLasts
}

// Renew returns the step that follows a claim, also with an error. A refusal ends the token now, and is noted of its person.
// In an outage the token goes on as it is, until its grace is over. After any other error it keeps its expiry, and can still be renewed.
func (p *Provider) Renew(ctx context.Context, claimed *journalpb.Token, key string) (*journalpb.LoginStep, error) {
	ctx, cancel := context.WithTimeout(oidc.ClientContext(ctx, p.http), Patience)
	defer cancel()
	step := stepAfter(claimed)
	said, refreshToken, err := p.refresh(ctx, p.Unseal(claimed, key))
	token, now := step.Token, time.Now().UnixNano()
	if err == nil || errors.Is(err, errNoWord) && now >= token.Expires {
		err = p.vouch(step, said)
	}
	soon := now + int64(min(askAgain, p.lifetime))
	switch last := token.Login.Confirmed + int64(p.lifetime+p.grace); {
	case errors.Is(err, ErrRefused):
		token.Expires, refreshToken = min(token.Expires, now), ""
		step.Person = &journalpb.Person{User: token.User, Issuer: p.settings.Issuer, Subject: token.Login.Subject, Refused: true}
		step.OnlySession = said == nil
	case errors.Is(err, errOutage) && now < last:
		token.Expires, token.Login.RenewAt = min(now+int64(p.lifetime), last), min(now+int64(p.lifetime/2), last)
	case err != nil && now < token.Expires:
		token.Login.RenewAt = min(max(soon, now+(token.Expires-now)/2), token.Expires)
	case err != nil:
		token.Login.RenewAt = soon
	}
	p.seal(token, key, refreshToken)
	return step, err
}

// InGrace reports whether a valid token is a login's that holds only because the provider is down.
func (p *Provider) InGrace(t *journalpb.Token) bool {
	return t.GetLogin() != nil && time.Now().UnixNano() >= t.Login.Confirmed+int64(p.lifetime)
}
