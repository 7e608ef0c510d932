package restore_test

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/client"
	"github.com/reprise-grid/reprise/internal/api/operator"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/core/rules"
	"github.com/reprise-grid/reprise/internal/history/archive"
	"github.com/reprise-grid/reprise/internal/history/historytest"
	"github.com/reprise-grid/reprise/internal/node/local"
	"github.com/reprise-grid/reprise/internal/node/nodetest"
)

func TestASwitchBesideAStallLetsTheOtherLanesBeRestored(t *testing.T) {
	t.Parallel()
	c := nodetest.New(t, stallShape)
	c.Semantics = rules.Oldest().Version()
	s := startCounting(t, c)
	s.Stop(replicasOf(c, stalledLane)[:2]...)
	finalize := &reprisev1.ChangeTopologyRequest_Finalize{Finalize: &reprisev1.FinalizeUpgrade{IgnoreDown: true}}
	historytest.Eventually(t, "the switch", func() bool {
		_, _ = client.Call(t.Context(), c.Client, client.API.ChangeTopology, &reprisev1.ChangeTopologyRequest{Change: finalize}) // It waits for the stalled lane too.
		status, _ := client.Call(t.Context(), c.Client, client.API.GetCluster, new(reprisev1.GetClusterRequest))
		return status.GetSemantics() == rules.Latest().Version()
	})
	s.goOn(5 * time.Second)
	s.awaitTails()
	s.restore()
	s.wantEveryMessage()
}

func TestARestoredClusterThatStallsBeforeItHasArchivedALaneAgainIsRestoredWhole(t *testing.T) {
	t.Parallel()
	s := startCounting(t, nodetest.New(t, stallShape))
	_, err := operator.Checkpoint(t.Context(), s.Client)
	noError(t, err)
	s.stir(model.ControlLane, soundLane, stalledLane)
	s.Stop(s.Nodes()...)
	old := s.ArchiveLocation()
	s.Cluster = nodetest.New(t, stallShape)
	restoreAll(t, s.Cluster, old, func() {})
	s.Start(s.Nodes()...)
	// The first restore may have lost the last messages.
	s.counting, s.sent = submitIn(t, s.Cluster, soundLane, counter), 0
	s.stir(model.ControlLane, stalledLane)

	replicas := replicasOf(s.Cluster, stalledLane)
	s.Stop(replicas...)
	origin, err := s.OpenArchive().Origin(t.Context())
	noError(t, err)
	s.unarchive(stalledLane, origin.Segments[stalledLane])
	s.Start(replicas[0])
	s.goOn(5 * time.Second)
	s.awaitTails()
	s.restore()
	s.wantEveryMessage()
}

func TestALineageIsNotContinuedByOneThatLacksItsUnverifiedInputs(t *testing.T) {
	t.Parallel()
	s := startCounting(t, nodetest.New(t, local.Shape{Workers: 2, Archive: "archive"}))
	journals, workers, copies := nodesOf(s.Cluster, model.Journal), nodesOf(s.Cluster, model.Worker), t.TempDir()
	s.Stop(slices.Concat(workers, journals)...)
	for _, id := range s.Nodes() {
		copyFolder(t, s.DataDir(id), filepath.Join(copies, id.String()))
	}
	// One worker verifies nothing.
	s.Start(append(journals, workers[0])...)
	s.goOn(5 * time.Second)
	abandoned := lineageOf(t, s.Cluster).Lineage

	destroy(t, s.Cluster, s.Nodes()...)
	for _, id := range s.Nodes() {
		noError(t, os.Rename(filepath.Join(copies, id.String()), s.DataDir(id)))
	}
	s.AcceptLoss, s.Rewind = true, true
	s.Start(s.Nodes()...)
	awaitArchived(t, s.Cluster, s.Wait(s.Submit(relay, relayOf(4))).EndEpoch)
	kept, err := archive.Open(s.ArchiveLocation())
	noError(t, err)
	defer kept.Close()
	all, err := kept.Lineages(t.Context())
	noError(t, err)
	if !slices.ContainsFunc(all, func(l archive.Lineage) bool { return l.ID == abandoned && l.Leaf }) {
		t.Errorf("%s passes for continued: %+v", abandoned, all)
	}
}
