package pki

import (
	"bytes"
	"crypto/ecdsa"
	"crypto/sha256"
	"crypto/x509"
	"errors"
	"fmt"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
)

// A node that joins by token signs its own certificate, and the cluster lists its key. So no machine holds a key that can make nodes.

// MayJoin reports whether nodes of a role can do without the authority.
func MayJoin(role model.Role) bool { return role == model.Worker || role == model.Runner }

// OwnKey is the private key of such a node.
type OwnKey struct {
	PEM []byte
	// ID is what the cluster lists.
	ID  []byte
	key *ecdsa.PrivateKey
}

// NewOwnKey makes one.
func NewOwnKey() (*OwnKey, error) {
	key, err := newKey()
	if err != nil {
		return nil, err
	}
	text, err := encodeKey(key)
	if err != nil {
		return nil, err
	}
	return ParseOwnKey(text)
}

// ParseOwnKey reads the PEM of one.
func ParseOwnKey(text []byte) (*OwnKey, error) {
	key, ok := decodeKey(text).(*ecdsa.PrivateKey)
	if !ok {
		return nil, errors.New("the node's key is not an ECDSA private key in PEM")
	}
	public, err := x509.MarshalPKIXPublicKey(key.Public())
	return &OwnKey{PEM: text, ID: keyID(public), key: key}, err
}

// Certify makes the key's certificate. That never expires, since it counts only while the cluster lists the key.
func (k *OwnKey) Certify(node model.NodeID) (Pair, error) {
	template := Identity{Node: node}.template()
	template.NotAfter = time.Date(9999, time.January, 1, 0, 0, 0, 0, time.UTC)
	return certify(nil, template, k.key)
}

func keyID(public []byte) []byte {
	sum := sha256.Sum256(public)
	return sum[:]
}

// joinedKey returns the ID of a certificate's key, or nil if the certificate claims an authority.
func joinedKey(cert *x509.Certificate) []byte {
	if !bytes.Equal(cert.RawIssuer, cert.RawSubject) {
		return nil
	}
	return keyID(cert.RawSubjectPublicKeyInfo)
}

// Admit has the credentials accept each worker or runner for which listed, given the ID of its key, returns true.
func (c *Credentials) Admit(listed func(node model.NodeID, key []byte) bool) { c.listed.Store(&listed) }

func (c *Credentials) checkListed(node model.NodeID, key []byte) error {
	if listed := c.listed.Load(); listed == nil || !MayJoin(node.Role()) || !(*listed)(node, key) {
		return fmt.Errorf("%s has not joined this cluster with that key", node)
	}
	return nil
}
