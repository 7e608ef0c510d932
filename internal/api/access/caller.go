// Package access decides who is calling, and what a node may say. People carry
// bearer tokens, whose hashes the grid holds; nodes carry certificates.
package access

import (
	"context"
	"fmt"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

// MaxNameBytes bounds the names of researchers, jobs, groups, projects, services and sessions.
const MaxNameBytes = 255

// Caller is the person whose rights a request has. An operator who acts for a researcher has just that researcher's.
type Caller struct {
	User     string
	Operator bool
	// Maintainer keeps an operator to the calls that show nothing of jobs' content: see MayCall.
	Maintainer bool
	// Joins is the role of the nodes that a join token makes.
	Joins string
	// Unseen is set by SeeingAll.
	Unseen bool
	// Job, unless it is 0, says that the caller is that job's runner. Helps is set if the job is a helper.
	Job, Helps uint64
}

// WorksWith reports whether a job's token may use a job: its own, the one that it helps, or one that helps it.
func (c Caller) WorksWith(job *reprisev1.Job) bool {
	return job.Id == c.Job || job.Id == c.Helps || job.GetSpec().GetHosting().GetHelps() == c.Job
}

// Viewer returns the name by which the grid filters its answers. An operator's is empty.
func (c Caller) Viewer() string {
	if c.Operator {
		return ""
	}
	return c.User
}

type (
	callerKey struct{}
	authorKey struct{}
	plainKey  struct{}
)

func withCaller(ctx context.Context, caller Caller, author *reprisev1.Author) context.Context {
	return context.WithValue(context.WithValue(ctx, callerKey{}, caller), authorKey{}, author)
}

// AuthorOf returns who really sent a request, and for whom. Like CallerOf, it panics without a token. The result must not change.
func AuthorOf(ctx context.Context) *reprisev1.Author {
	return ctx.Value(authorKey{}).(*reprisev1.Author)
}

// KnownAuthor is AuthorOf, but returns nil for a request without a token.
func KnownAuthor(ctx context.Context) *reprisev1.Author {
	author, _ := ctx.Value(authorKey{}).(*reprisev1.Author)
	return author
}

// AsHolder is for what a node saves about a token for one who has shown that it is theirs.
func AsHolder(ctx context.Context, token *journalpb.Token) context.Context {
	return withCaller(ctx, holderOf(token), holderOf(token).author(token.Id))
}

func holderOf(token *journalpb.Token) Caller {
	return Caller{User: token.User, Operator: token.Operator, Maintainer: token.Maintainer, Joins: token.Joins}
}

func (c Caller) author(tokenID string) *reprisev1.Author {
	return &reprisev1.Author{User: c.User, Operator: c.Operator && !c.Maintainer, TokenId: tokenID}
}

// CallerOf returns the caller of a request that passed Tokens.Authenticate. It
// panics on any other, so that a handler mounted in the open fails closed.
func CallerOf(ctx context.Context) Caller { return ctx.Value(callerKey{}).(Caller) }

// HasPlainToken reports whether the caller acts for themselves, with a token that is neither a login's nor a job's.
func HasPlainToken(ctx context.Context) bool { return ctx.Value(plainKey{}) != nil }

// SeeingAll is for what a node looks up to answer a request, and does not show to its caller.
func SeeingAll(ctx context.Context) context.Context {
	return context.WithValue(ctx, callerKey{}, Caller{User: CallerOf(ctx).User, Operator: true, Unseen: true})
}

// CheckName refuses a name that is empty or too long, or that could pass for something else on a screen.
func CheckName(what, name string) error {
	switch {
	case name == "":
		return fmt.Errorf("%s is missing", what)
	case len(name) > MaxNameBytes:
		return fmt.Errorf("%s has %d bytes, and the limit is %d; shorten it", what, len(name), MaxNameBytes)
	case !utf8.ValidString(name) || strings.ContainsFunc(name, unicode.IsControl) || name != strings.TrimSpace(name):
		return fmt.Errorf("%s %q must be one line of text, with no space at either end", what, name)
	}
	return nil
}

// CheckUser is CheckName for a researcher or an operator.
func CheckUser(what, name string) error {
	if name == "*" {
		return fmt.Errorf(`%s cannot be "*"; name one researcher`, what)
	}
	return CheckName(what, name)
}
