package e2e

import (
	"path/filepath"
	"slices"

	"github.com/reprise-grid/reprise/internal/node/local"
	"github.com/reprise-grid/reprise/internal/platform/ports"
)

// claimPorts keeps other clusters from taking the port of a node that is down. The command that chose it has ended, and its claim with it.
func (u user) claimPorts(args []string) {
	dir := ".reprise"
	if at := slices.Index(args, "--dir"); at >= 0 && at+1 < len(args) {
		dir = args[at+1]
	}
	if !filepath.IsAbs(dir) {
		dir = filepath.Join(u.dir, dir)
	}
	if cluster, err := local.Open(dir); err == nil {
		for _, journal := range cluster.Journals {
			ports.Claim(journal.Mesh, journal.API)
		}
	}
}
