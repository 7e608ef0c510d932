package config

import (
	"crypto/ed25519"
	"os"
	"slices"

	"github.com/reprise-grid/reprise/client"
	"github.com/reprise-grid/reprise/internal/platform/pki"
)

// Serves reports whether a client's configuration is for this cluster: it has one of its authorities, or if it has
// missed their replacement, one of its keys.
func (c *Cluster) Serves(theirs client.Config) bool {
	// Whatever the folder lacks matches nothing.
	authorities, _ := os.ReadFile(c.credential(authorityName + ".crt"))
	own, _ := client.LoadConfig(c.ClientPath())
	return pki.ShareAuthority(authorities, []byte(theirs.CA)) ||
		slices.ContainsFunc(own.ClusterKeys(), func(key ed25519.PublicKey) bool { return key.Equal(theirs.ClusterKey) })
}
