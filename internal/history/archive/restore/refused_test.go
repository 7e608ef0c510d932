package restore_test

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/client"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/history/archive/restore"
	"github.com/reprise-grid/reprise/internal/history/historytest"
	"github.com/reprise-grid/reprise/internal/journal/server"
	"github.com/reprise-grid/reprise/internal/node/local"
	"github.com/reprise-grid/reprise/internal/node/nodetest"
	"github.com/reprise-grid/reprise/internal/platform/disk"
)

// change repeats a request until it is complete, as the API asks.
func change(t *testing.T, c *nodetest.Cluster, request *reprisev1.ChangeTopologyRequest) {
	t.Helper()
	historytest.Eventually(t, request.String(), func() bool {
		response, err := client.Call(t.Context(), c.Client, client.API.ChangeTopology, request)
		return err == nil && response.Pending == ""
	})
}

func TestARestoreUnderTheSameAuthorityRefusesWhatWasRefused(t *testing.T) {
	t.Parallel()
	// The archive has only a notice of the second removal.
	old, removed, noticed := newCluster(t, local.Shape{Archive: "archive", Workers: 4}), model.NodeOf(model.Worker, 3), model.NodeOf(model.Worker, 4)
	remove := func(node model.NodeID) {
		change(t, old, &reprisev1.ChangeTopologyRequest{Change: &reprisev1.ChangeTopologyRequest_Drain{Drain: &reprisev1.DrainNode{Node: node.String()}}})
		change(t, old, &reprisev1.ChangeTopologyRequest{Change: &reprisev1.ChangeTopologyRequest_Remove{Remove: node.String()}})
	}
	earlier := newCluster(t, local.Shape{}) // Its authority is older than the history's end, as in any drill beside a running cluster.
	old.Start(slices.DeleteFunc(old.Nodes(), func(id model.NodeID) bool { return id == removed || id == noticed })...)
	old.Submit(relay, relayOf(1<<30))
	remove(removed)
	awaitArchived(t, old, old.Wait(old.Submit(relay, relayOf(4))).EndEpoch+150)
	kept := old.OpenArchive()
	before, err := kept.Last(t.Context(), model.ControlLane)
	noError(t, err)
	remove(noticed)
	historytest.Eventually(t, "the notice", func() bool {
		notices, _ := kept.Refusals(t.Context())
		return slices.ContainsFunc(notices, func(n *journalpb.Topology) bool { return slices.Contains(n.Removed, uint32(noticed)) })
	})
	old.Stop(old.Nodes()...)
	(&stall{Cluster: old, t: t}).unarchive(model.ControlLane, before.Number+1)

	restoreAs := func(c *nodetest.Cluster, refuses, hasNotices bool) {
		o := restore.Options{
			From: old.ArchiveLocation(), Archive: filepath.Join(t.TempDir(), "new"), Topology: c.Topology(), Node: model.NodeOf(model.Journal, 1), Dir: t.TempDir(),
			Cluster: c.ID,
		}
		var err error
		if o.AuthoritySince, err = c.AuthoritySince(); err == nil {
			_, err = restore.Node(t.Context(), o)
		}
		if err != nil {
			t.Fatal(err)
		}
		dir, err := disk.OpenDir(o.Dir)
		if err != nil {
			t.Fatal(err)
		}
		topology, err := server.LoadTopology(dir)
		if dir.Close(); err != nil || slices.Contains(topology.GetRemoved(), uint32(removed)) != refuses || slices.Contains(topology.GetRemoved(), uint32(noticed)) != (refuses && hasNotices) {
			t.Errorf("with the old authority: %t; with notices: %t; removed: %v, %v", refuses, hasNotices, topology.GetRemoved(), err)
		}
	}
	for c, refuses := range map[*nodetest.Cluster]bool{old: true, earlier: false, newCluster(t, local.Shape{}): false} {
		restoreAs(c, refuses, true)
	}
	// The notices have both removals, and would hide a restore that overlooks the archived one.
	boards, _ := filepath.Glob(filepath.Join(old.ArchiveLocation(), "notices-*"))
	for _, board := range boards {
		noError(t, os.RemoveAll(board))
	}
	restoreAs(old, true, false)
}
