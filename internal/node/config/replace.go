package config

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"

	"github.com/reprise-grid/reprise/client"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/platform/pki"
	"github.com/reprise-grid/reprise/internal/platform/replace"
)

// nextAuthorityKey is that of an authority which is trusted and issues nothing yet.
const nextAuthorityKey = "ca-next.key"

// Renew gives nodes new keys and certificates, or with none named, every node that the folder has credentials for. It returns those nodes.
func (c *Cluster) Renew(nodes ...model.NodeID) ([]model.NodeID, error) {
	err := c.alone(func() error {
		if len(nodes) == 0 {
			nodes = c.issued("crt")
		}
		return c.renew(nodes, true)
	})
	return nodes, err
}

// renew passes over what the present authority has issued, unless all is set.
func (c *Cluster) renew(nodes []model.NodeID, all bool) error {
	authority, err := c.Authority()
	if err != nil {
		return err
	}
	for _, id := range nodes {
		names := []string{id.String()}
		if id.Role() == model.Journal {
			names = append(names, id.String()+apiSuffix)
		}
		for _, name := range names {
			old, err := os.ReadFile(c.credential(name + ".crt"))
			if err != nil {
				return err
			}
			if !all && authority.Signed(old) {
				continue
			}
			pair, err := authority.Renew(old)
			if err != nil {
				return fmt.Errorf("%s: %w", c.credential(name+".crt"), err)
			}
			if err := c.writePair(name, pair); err != nil {
				return err
			}
		}
	}
	return c.packKeys(nodes...)
}

// AuthorityStep is one of the three by which an authority is replaced. No node or client may be two steps behind another.
type AuthorityStep int

// The steps, in order.
const (
	// TrustNew makes a new authority, and has it trusted beside the old.
	TrustNew AuthorityStep = iota + 1
	// IssueAnew has the new one issue every certificate.
	IssueAnew
	// DistrustOld ends the old one, and all that it issued.
	DistrustOld
)

// NextAuthorityStep reads from the folder which step is due, and the name of the new authority once there is one.
func (c *Cluster) NextAuthorityStep() (step AuthorityStep, name string, err error) {
	authority, err := c.Authority()
	if err != nil {
		return 0, "", err
	}
	key, err := os.ReadFile(c.credential(nextAuthorityKey))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return 0, "", err
	}
	if next, err := pki.LoadAuthority(pki.Pair{Cert: authority.Cert, Key: key}); err == nil && authority.Superseded() && !next.Superseded() {
		return IssueAnew, next.Name(), nil
	}
	switch {
	// A new authority that lacks its key or its certificate has issued nothing, so another can take its place.
	case !authority.Bundled() || authority.Superseded():
		return TrustNew, "", nil
	case slices.ContainsFunc(c.certificates(), func(cert []byte) bool { return !authority.Signed(cert) }):
		return IssueAnew, authority.Name(), nil // it was interrupted
	}
	return DistrustOld, authority.Name(), nil
}

// certificates returns those of the nodes and their API ports.
func (c *Cluster) certificates() (certs [][]byte) {
	for _, id := range c.issued("crt") {
		for _, name := range []string{id.String(), id.String() + apiSuffix} {
			if cert, err := os.ReadFile(c.credential(name + ".crt")); err == nil {
				certs = append(certs, cert)
			}
		}
	}
	return certs
}

// TakeAuthorityStep changes the credentials folder, and the operator's client configuration. An interrupted step can be taken again.
func (c *Cluster) TakeAuthorityStep(step AuthorityStep) error {
	return c.alone(func() error {
		if due, _, err := c.NextAuthorityStep(); err != nil {
			return err
		} else if due != step {
			return fmt.Errorf("another command has just taken step %d of replacing the authority; do what it says before you take the next", step)
		}
		return c.takeAuthorityStep(step)
	})
}

func (c *Cluster) takeAuthorityStep(step AuthorityStep) error {
	authority, err := c.Authority()
	if err != nil {
		return err
	}
	switch step {
	case TrustNew:
		next, err := authority.Successor()
		if err != nil {
			return err
		}
		if err := replace.File(c.credential(nextAuthorityKey), next.Key, 0o600); err != nil {
			return err
		}
		return c.trust(authority.Bundle(next))
	case IssueAnew:
		if authority.Superseded() {
			if err := replace.Rename(c.credential(nextAuthorityKey), c.credential(authorityName+".key")); err != nil {
				return err
			}
		}
		return c.renew(c.issued("crt"), false)
	default:
		return c.trust(authority.Alone())
	}
}

func (c *Cluster) trust(bundle []byte) error {
	if err := c.editClient(func(config *client.Config) { config.CA = string(bundle) }); err != nil {
		return err
	}
	return replace.File(c.credential(authorityName+".crt"), bundle, 0o644)
}

// ReplaceSigningKey makes a new key for signing evidence. The operator's client configuration keeps the old one's public half.
func (c *Cluster) ReplaceSigningKey() error { return c.alone(c.replaceSigningKey) }

func (c *Cluster) replaceSigningKey() error {
	text, err := pki.NewSigningKey()
	if err != nil {
		return err
	}
	key, err := pki.ParseSigningKey(text)
	if err != nil {
		return err
	}
	if err := c.editClient(func(config *client.Config) {
		config.FormerClusterKeys, config.ClusterKey = config.ClusterKeys(), key.Public().(ed25519.PublicKey)
	}); err != nil {
		return err
	}
	if err := replace.File(c.credential(signingKeyFile), text, 0o600); err != nil {
		return err
	}
	return c.packKeys(c.issued("crt")...)
}

func (c *Cluster) editClient(edit func(*client.Config)) error {
	config, err := client.LoadConfig(c.ClientPath())
	if err != nil {
		return err
	}
	edit(&config)
	return config.Save(c.ClientPath())
}

// CredentialsText returns all that a node's files in the credentials folder hold, to tell whether they have changed.
func (c *Cluster) CredentialsText(id model.NodeID) (text []byte) {
	for _, name := range filesOf(id) {
		content, _ := os.ReadFile(c.credential(name)) // Loading them reports a missing one.
		text = append(text, content...)
	}
	return text
}
