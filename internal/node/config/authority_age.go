package config

import (
	"os"
	"time"

	"github.com/reprise-grid/reprise/internal/platform/pki"
)

// AuthoritySince returns when the oldest authority that the cluster trusts was made.
func (c *Cluster) AuthoritySince() (time.Time, error) {
	text, err := os.ReadFile(c.credential(authorityName + ".crt"))
	if err != nil {
		return time.Time{}, err
	}
	return pki.AuthoritySince(text)
}
