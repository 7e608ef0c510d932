// Package bearer is the grid's table of tokens and of the people who have logged in, and the rules of tokens' expiry. It is pure.
package bearer

import (
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

// These are part of the semantics.
const (
	// Retention is how long an expired token is kept. A login can be renewed until then.
	Retention = 30 * 24 * time.Hour
	// MaxLogins is how many tokens of one person's logins are kept.
	MaxLogins = 16
)

// Expired reports whether a token's time is over at now, which is in Unix nanoseconds.
func Expired(t *journalpb.Token, now int64) bool { return t.GetExpires() != 0 && t.GetExpires() <= now }

// Lapsed reports whether nothing can make a token valid again. Neither it nor its revocation need then be kept anywhere.
func Lapsed(t *journalpb.Token, now int64) bool { return Expired(t, now-int64(Retention)) }

// Listed returns a token without its sealed refresh token, which is large, and of use only in renewing it.
func Listed(t *journalpb.Token) *journalpb.Token {
	if len(t.GetLogin().GetSealed()) > 0 {
		t = proto.CloneOf(t)
		t.Login.Sealed = nil
	}
	return t
}

// Rights is a message that says what a token's holder may do.
type Rights interface {
	GetOperator() bool
	GetMaintainer() bool
}

// Role names some rights.
func Role(r Rights) string {
	if token, ok := r.(interface{ GetJoins() string }); ok && token.GetJoins() != "" {
		return "joining " + token.GetJoins() + "s"
	} else if r.GetMaintainer() {
		return "maintainer"
	} else if r.GetOperator() {
		return "operator"
	}
	return "researcher"
}
