package nodetest

import (
	"path/filepath"
	"strings"

	"github.com/reprise-grid/reprise/internal/history/archive"
)

// OpenArchive opens the only history that the cluster's archive holds, until the test ends.
func (c *Cluster) OpenArchive() *archive.Archive {
	c.t.Helper()
	kept, err := archive.OpenLineage(c.ArchiveLocation(), strings.TrimPrefix(filepath.Base(c.ArchivePrefix()), "lineage-"))
	if err != nil {
		c.t.Fatal(err)
	}
	c.t.Cleanup(func() { kept.Close() })
	return kept
}

// ArchivePrefix returns the folder of that history.
func (c *Cluster) ArchivePrefix() string {
	c.t.Helper()
	found, err := filepath.Glob(filepath.Join(c.ArchiveLocation(), "lineage-*"))
	if len(found) != 1 {
		c.t.Fatalf("the archive holds %v; error %v", found, err)
	}
	return found[0]
}
