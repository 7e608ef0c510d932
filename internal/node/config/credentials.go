package config

import (
	"crypto/ed25519"
	"crypto/tls"
	"encoding/pem"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/platform/disk"
	"github.com/reprise-grid/reprise/internal/platform/pki"
	"github.com/reprise-grid/reprise/internal/platform/replace"
)

// The names in the credentials folder, besides those of nodes.
const (
	authorityName  = "ca"
	apiSuffix      = "-api"
	signingKeyFile = "signing.key"
)

func (c *Cluster) credential(name string) string {
	return filepath.Join(c.Resolve(c.Credentials), name)
}

// alone runs a change to the folder while no other command makes one. A change reads anew what it rests on, and
// never waits for the cluster, so that a command which does holds up no other.
func (c *Cluster) alone(change func() error) error {
	return disk.WhileLocked(c.Resolve(c.Credentials), change)
}

func (c *Cluster) readPair(name string) (pair pki.Pair, err error) {
	if pair.Cert, err = os.ReadFile(c.credential(name + ".crt")); err == nil {
		pair.Key, err = os.ReadFile(c.credential(name + ".key"))
	}
	if err != nil {
		return pair, fmt.Errorf("cannot read the credentials of %s: %w", name, err)
	}
	pair.Key = keyFor(pair.Cert, pair.Key)
	return pair, nil
}

// keyFor picks a certificate's key from a file that an interrupted renewal has left with two. If none fits, it returns the file.
func keyFor(cert, keys []byte) []byte {
	for block, rest := pem.Decode(keys); block != nil; block, rest = pem.Decode(rest) {
		key := pem.EncodeToMemory(block)
		if _, err := tls.X509KeyPair(cert, key); err == nil {
			return key
		}
	}
	return keys
}

func (c *Cluster) writePair(name string, pair pki.Pair) error {
	return replace.Files(c.stepsTo(name, pair)...)
}

// stepsTo returns the writes that replace a pair. After each of them, the certificate has its key.
func (c *Cluster) stepsTo(name string, pair pki.Pair) []replace.Content {
	key := replace.Content{Name: c.credential(name + ".key"), Data: pair.Key, Mode: 0o600}
	cert := replace.Content{Name: c.credential(name + ".crt"), Data: pair.Cert, Mode: 0o644}
	old, err := c.readPair(name)
	if err != nil {
		return []replace.Content{key, cert}
	}
	both := key
	both.Data = slices.Concat(pair.Key, old.Key)
	return []replace.Content{both, cert, key}
}

// Authority loads the cluster's certificate authority. Only whoever adds nodes needs its key.
func (c *Cluster) Authority() (*pki.Authority, error) {
	pair, err := c.readPair(authorityName)
	if err != nil {
		return nil, err
	}
	return pki.LoadAuthority(pair)
}

// Issue writes the credentials of a new worker or agent.
func (c *Cluster) Issue(identity pki.Identity) error {
	return c.alone(func() error {
		if slices.Contains(c.issued("crt"), identity.Node) {
			return fmt.Errorf("another command has just given out the name %s; run this one again", identity.Node)
		}
		return c.issue(identity)
	})
}

// issue writes a node's credentials. A journal node also gets an API certificate for these hosts.
func (c *Cluster) issue(identity pki.Identity, apiHosts ...string) error {
	authority, err := c.Authority()
	if err != nil {
		return err
	}
	pair, err := authority.IssueNode(identity)
	if err == nil {
		err = c.writePair(identity.Node.String(), pair)
	}
	if err != nil || identity.Node.Role() != model.Journal {
		return err
	}
	if pair, err = authority.IssueAPI(apiHosts...); err != nil {
		return err
	}
	if err := c.writePair(identity.Node.String()+apiSuffix, pair); err != nil {
		return err
	}
	return c.packKeys(identity.Node)
}

// NodeCredentials loads what a node proves its identity with.
func (c *Cluster) NodeCredentials(id model.NodeID) (*pki.Credentials, error) {
	authority, err := os.ReadFile(c.credential(authorityName + ".crt"))
	if err != nil {
		return nil, fmt.Errorf("cannot read the cluster's certificate: %w", err)
	}
	pair, err := c.nodePair(id)
	if err != nil {
		return nil, err
	}
	credentials, err := pki.LoadCredentials(authority, pair)
	if err == nil && credentials.Node != id {
		return nil, fmt.Errorf("the certificate of %s names %s", id, credentials.Node)
	}
	return credentials, err
}

// APICertificate loads the one that a journal node shows to clients.
func (c *Cluster) APICertificate(id model.NodeID) ([]byte, error) {
	return os.ReadFile(c.credential(id.String() + apiSuffix + ".crt"))
}

// SigningKey loads the key with which journal nodes sign hashes.
func (c *Cluster) SigningKey() (ed25519.PrivateKey, error) {
	text, err := os.ReadFile(c.credential(signingKeyFile))
	if err != nil {
		return nil, fmt.Errorf("cannot read the cluster's signing key: %w", err)
	}
	return pki.ParseSigningKey(text)
}
