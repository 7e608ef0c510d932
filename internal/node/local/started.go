package local

import (
	"cmp"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/journal/wal"
	"github.com/reprise-grid/reprise/internal/platform/replace"
)

// startedFile, in a cluster's folder, shows that the cluster has run, and holds its data setting as of then.
const startedFile = "started"

// noteStart records where the running cluster's data is.
func (c *Cluster) noteStart() error {
	if c.startedWith() == c.Data {
		return nil
	}
	return replace.File(c.Resolve(startedFile), []byte(c.Data), 0o644)
}

func (c *Cluster) startedWith() string {
	data, _ := os.ReadFile(c.Resolve(startedFile)) // Without the file, there is none.
	return string(data)
}

// hasRun goes by the logs for a cluster of an earlier release, which has no id and left no other mark.
func (c *Cluster) hasRun() bool {
	logs, _ := os.ReadDir(c.Resolve("logs"))
	return c.startedWith() != "" || c.ID == "" && len(logs) > 0
}

// asLastStarted returns the cluster with the data setting that it last ran with.
func (c *Cluster) asLastStarted() *Cluster {
	settings := *c.Cluster
	settings.Data = cmp.Or(c.startedWith(), c.Data)
	return &Cluster{Cluster: &settings}
}

func (c *Cluster) hasJournal() bool {
	return slices.ContainsFunc(c.NodesWithData(), func(id model.NodeID) bool {
		files, _ := os.ReadDir(filepath.Join(c.DataDir(id), wal.Dir))
		return len(files) > 0
	})
}

// CheckData refuses a cluster that has run and has no journal left, since its nodes would wait in vain.
func (c *Cluster) CheckData() error {
	if !c.hasRun() || c.hasJournal() {
		return nil
	}
	if former := c.asLastStarted(); former.hasJournal() {
		return fmt.Errorf("%s holds no journal, and the cluster's is in %s; check `data` in %s", c.Resolve(c.Data), former.Resolve(former.Data), c.Path())
	}
	return fmt.Errorf("this cluster has run before, but %s holds no journal; check `data` in %s, and that its disk is mounted. "+
		"To go on from an archive, use `reprise restore`; to begin again, use a new folder", c.Resolve(c.Data), c.Path())
}
