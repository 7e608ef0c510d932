package node

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/history"
	"github.com/reprise-grid/reprise/internal/journal/server"
	"github.com/reprise-grid/reprise/internal/platform/disk"
)

// Empty data folders are what a founding looks like. So a journal node leaves a mark beside its configuration,
// where neither a mistyped folder nor a disk that is not mounted hides it.

const (
	// ranFolder has a file for each journal node whose lanes have begun, which holds the cluster's id.
	ranFolder     = "ran"
	ranCheckEvery = 50 * time.Millisecond
)

func (o *Options) ranPath() string { return o.Cluster.Resolve(filepath.Join(ranFolder, o.ID.String())) }

func (o *Options) hasRun() bool {
	id, err := os.ReadFile(o.ranPath())
	return err == nil && string(id) == o.Cluster.ID
}

// lostItsJournal reports whether the node has run in this cluster, and has an empty folder now.
func (o *Options) lostItsJournal() bool {
	if !o.identity.Blank() || !o.hasRun() {
		return false
	}
	o.Log.Warn("this node has run before and its data folder is empty, so it waits for the others' journal and founds none; "+
		"if its disk is not new, check the folder's name and that it is mounted", "data", o.DataDir, "mark", o.ranPath())
	return true
}

// cannotTellItHasRun reports whether a journal node has an empty folder, and could have left no mark. Ask it unless an archive can tell.
func (o *Options) cannotTellItHasRun() bool {
	if o.ID.Role() != model.Journal || !o.identity.Blank() {
		return false
	}
	trial := o.ranPath() + ".trial"
	defer os.Remove(trial)
	err := o.writeMark(trial)
	if err != nil {
		o.unmarkable = fmt.Sprintf("its data folder is empty, and it could not have noted that it has run (%v), so it founds no cluster. "+
			"If the cluster is new, let it write in %s or give it an empty archive that answers, and restart it; if not, check the data folder's name and that it is mounted",
			err, filepath.Dir(trial))
		o.Log.Warn(o.unmarkable, "data", o.DataDir)
	}
	return err != nil
}

// foundingProblems lasts until the node has met a cluster to fill its folder from.
func (o *Options) foundingProblems() []string {
	if o.unmarkable == "" || !o.identity.Blank() {
		return nil
	}
	return []string{o.ID.String() + ": " + o.unmarkable}
}

func (o *Options) writeMark(path string) error {
	if err := disk.MakeDir(filepath.Dir(path)); err != nil {
		return err
	}
	return disk.ReplacePath(path, []byte(o.Cluster.ID), 0o644)
}

// markRun leaves the mark once all the node's lanes have begun. An earlier one would keep an empty disk from founding the rest.
func (o *Options) markRun(ctx context.Context, journal *server.Node) {
	begun := func() bool {
		lanes := journal.Lanes()
		return len(lanes) > 0 && !slices.ContainsFunc(lanes, func(lane model.LaneID) bool { return journal.Log().State(lane).Commit == 0 })
	}
	if o.hasRun() {
		return
	}
	for ; !begun(); history.Sleep(ctx, ranCheckEvery) {
		if ctx.Err() != nil {
			return
		}
	}
	if err := o.writeMark(o.ranPath()); err != nil && o.Cluster.Archive == "" {
		o.Log.Warn("cannot leave the mark that keeps empty data folders from founding the cluster again; let the node write in its folder", "error", err)
	}
}
