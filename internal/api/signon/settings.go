// Package signon turns what an OpenID Connect provider says of a person into the steps of a login: see journal/sign-on.md.
package signon

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"net/netip"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/coreos/go-oidc/v3/oidc"

	"github.com/reprise-grid/reprise/internal/api/access"
	"github.com/reprise-grid/reprise/internal/core/grid"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

const (
	defaultLifetime = time.Hour
	defaultGrace    = 24 * time.Hour
	// everyone is a group that holds all whom the provider knows.
	everyone = "*"
)

// Settings say which provider to trust, and what its groups may do.
type Settings struct {
	Issuer   string `toml:"issuer"`
	ClientID string `toml:"client_id"`
	// ClientSecret is for providers that give one even to a public client. Anyone can read it from the cluster.
	ClientSecret string   `toml:"client_secret,omitempty"`
	Scopes       []string `toml:"scopes,omitempty"`
	UserClaim    string   `toml:"user_claim,omitempty"`
	GroupsClaim  string   `toml:"groups_claim,omitempty"`

	// These list the groups of each role, and of each project.
	Researchers []string            `toml:"researchers,omitempty"`
	Maintainers []string            `toml:"maintainers,omitempty"`
	Operators   []string            `toml:"operators,omitempty"`
	Projects    map[string][]string `toml:"projects,omitempty"`
}

// Check says what is wrong with the settings, if anything.
func (s Settings) Check() error {
	issuer, err := url.Parse(s.Issuer)
	if err != nil {
		return err
	}
	host, _ := netip.ParseAddr(issuer.Hostname()) // A name is no loopback address.
	switch local := host.IsLoopback() || issuer.Hostname() == "localhost"; {
	case issuer.Host == "" || issuer.Scheme != "https" && (issuer.Scheme != "http" || !local):
		return fmt.Errorf(`issuer %q must be like "https://login.example.edu"`, s.Issuer)
	case s.ClientID == "":
		return errors.New("client_id is missing; register Reprise at the provider as a public client")
	case len(s.Researchers)+len(s.Maintainers)+len(s.Operators)+len(s.Projects) == 0:
		return errors.New(`nobody could log in; list groups in researchers, or "*" for all whom the provider knows`)
	}
	for project := range s.Projects {
		err = cmp.Or(err, access.CheckName("a project's name", project))
	}
	return err
}

func (s Settings) scopes() []string {
	if len(s.Scopes) == 0 {
		return []string{oidc.ScopeOpenID, "profile", "email", oidc.ScopeOfflineAccess}
	}
	return slices.Compact(slices.Sorted(slices.Values(append([]string{oidc.ScopeOpenID}, s.Scopes...))))
}

func (s Settings) userClaim() string   { return cmp.Or(s.UserClaim, "preferred_username") }
func (s Settings) groupsClaim() string { return cmp.Or(s.GroupsClaim, "groups") }

// claims are what a provider says of a person.
type claims map[string]any

func (s Settings) nameOf(c claims) (string, error) {
	name, _ := c[s.userClaim()].(string)
	// Everyone may charge the project of their own name.
	switch _, isProject := s.Projects[name]; {
	case isProject || name == access.BootstrapUser || strings.HasPrefix(name, grid.ProjectPrefix):
		return "", fmt.Errorf("the name %q is reserved", name)
	case s.userClaim() == "email" && fmt.Sprint(c["email_verified"]) != "true":
		return "", fmt.Errorf("the provider has not verified the address %q", name)
	}
	return name, access.CheckUser("the claim "+s.userClaim(), name)
}

// lacksGroups reports whether claims say nothing of groups, although some role or project depends on them.
func (s Settings) lacksGroups(c claims) bool {
	wanted := slices.Concat(append(slices.Collect(maps.Values(s.Projects)), s.Researchers, s.Maintainers, s.Operators)...)
	return c[s.groupsClaim()] == nil && slices.ContainsFunc(wanted, func(group string) bool { return group != everyone })
}

// checkGroups fails if the provider only says that there are groups, as some do for a person who has many.
func (s Settings) checkGroups(c claims) error {
	if elsewhere, _ := c["_claim_names"].(map[string]any); s.lacksGroups(c) && (elsewhere[s.groupsClaim()] != nil || c["hasgroups"] == true) {
		return fmt.Errorf("the provider sent a reference in place of the claim %q, perhaps as it has too many groups; "+
			"ask an operator to have it send only those that this cluster uses", s.groupsClaim())
	}
	return nil
}

// entitle gives a step the role and projects of a person's groups, and reports whether they have any.
func (s Settings) entitle(step *journalpb.LoginStep, c claims) bool {
	groups, isList := c[s.groupsClaim()].([]any)
	if !isList {
		groups = []any{c[s.groupsClaim()]}
	}
	in := func(wanted []string) bool {
		return slices.ContainsFunc(wanted, func(group string) bool { return group == everyone || slices.Contains(groups, any(group)) })
	}
	token := step.Token
	token.Maintainer = in(s.Maintainers) && !in(s.Operators)
	token.Operator = token.Maintainer || in(s.Operators)
	step.Person = &journalpb.Person{User: token.User, Issuer: s.Issuer, Subject: token.Login.Subject}
	for project, members := range s.Projects {
		if in(members) {
			step.Person.Projects = append(step.Person.Projects, project)
		}
	}
	slices.Sort(step.Person.Projects)
	return token.Operator || in(s.Researchers) || len(step.Person.Projects) > 0
}
