package node

import (
	"context"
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
	err := disk.MakeDir(filepath.Dir(o.ranPath()))
	if err == nil {
		err = disk.ReplacePath(o.ranPath(), []byte(o.Cluster.ID), 0o644)
	}
	if err != nil && o.Cluster.Archive == "" {
		o.Log.Warn("cannot leave the mark that keeps empty data folders from founding the cluster again; let the node write in its folder", "error", err)
	}
}
