package pki

import (
	"crypto/x509"
	"fmt"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
)

// A renewed certificate always ends after the one before. So one time revokes all of a node's earlier ones, and nobody need have kept them.

// Refuse has the credentials refuse each node's certificate for which revoked, given its end, returns true.
func (c *Credentials) Refuse(revoked func(node model.NodeID, ends time.Time) bool) {
	c.revoked.Store(&revoked)
}

// checkCurrent refuses a certificate that has been revoked, or that signs itself with a key that is not listed.
func (c *Credentials) checkCurrent(cert *x509.Certificate) error {
	peer, err := identify(cert)
	if revoked := c.revoked.Load(); err == nil && revoked != nil && (*revoked)(peer.Node, cert.NotAfter) {
		return fmt.Errorf("this certificate of %s has been revoked; copy its new files to it", peer.Node)
	}
	if key := joinedKey(cert); key != nil {
		return c.checkListed(peer.Node, key)
	}
	return nil
}

// checkNode accepts the current certificate of any of the cluster's nodes.
func (c *Credentials) checkNode(cert *x509.Certificate) error {
	if joinedKey(cert) == nil {
		if _, err := cert.Verify(nodeUse(c.node.Load().base)); err != nil {
			return err
		}
	}
	return c.checkCurrent(cert)
}
