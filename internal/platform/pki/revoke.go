package pki

import (
	"crypto/tls"
	"fmt"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
)

// A renewed certificate always ends after the one before. So one time revokes all of a node's earlier ones, and nobody need have kept them.

// Refuse has the credentials refuse each node's certificate for which revoked, given its end, returns true.
func (c *Credentials) Refuse(revoked func(node model.NodeID, ends time.Time) bool) {
	c.revoked.Store(&revoked)
}

func (c *Credentials) checkRevoked(state *tls.ConnectionState) error {
	revoked := c.revoked.Load()
	if peer, err := Peer(state); err == nil && revoked != nil && (*revoked)(peer.Node, state.VerifiedChains[0][0].NotAfter) {
		return fmt.Errorf("this certificate of %s has been revoked; copy its new files to it", peer.Node)
	}
	return nil
}
