package node_test

import (
	"log/slog"
	"os"
	"testing"
	"time"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/cli/operator"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/journal/server"
	"github.com/reprise-grid/reprise/internal/journal/witness"
	"github.com/reprise-grid/reprise/internal/node/local"
	"github.com/reprise-grid/reprise/internal/node/nodetest"
	"github.com/reprise-grid/reprise/internal/platform/actor"
	"github.com/reprise-grid/reprise/internal/platform/actor/live"
	"github.com/reprise-grid/reprise/internal/platform/disk"
)

// startUnintroduced opens a node's folder and links as an earlier release does, with no word of its cluster.
func startUnintroduced(t *testing.T, c *nodetest.Cluster, id model.NodeID) (mesh *live.Node, files disk.FS, stop func()) {
	credentials, err := c.NodeCredentials(id)
	must(t, err)
	dir, err := disk.OpenDir(c.DataDir(id))
	must(t, err)
	mesh, err = live.Start(live.Config{TLS: credentials, Peers: c.MeshAddresses(), Listen: c.MeshAddresses()[id], Log: slog.New(slog.DiscardHandler)})
	must(t, err)
	return mesh, dir, func() {
		mesh.Close()
		dir.Close()
	}
}

func TestAnEarlierReleasesNodesCannotSpeakForTheHistoryBeforeARestore(t *testing.T) {
	t.Parallel()
	c := nodetest.New(t, local.Shape{Lanes: 1, Workers: 3, Archive: "archive", CheckpointEvery: 300 * time.Millisecond})
	// Each start takes a term, so the old folders have a later one than a restore begins with.
	for range 3 {
		c.Stop(c.Nodes()...)
		c.Start(c.Nodes()...)
		c.Wait(c.Submit(returnsOne, nil))
	}
	restored, left := nodes(model.Journal, 1, 2), model.NodeOf(model.Journal, 3)
	restoreInPlace(t, c, func() *reprisev1.GetClusterResponse {
		status, err := operator.Cluster{API: c.Client}.Status(t.Context())
		must(t, err)
		return status
	}, restored)

	worker, witnessed, stopWorker := startUnintroduced(t, c, model.NodeOf(model.Worker, 1))
	defer stopWorker()
	worker.Spawn(actor.PortWitness, func(env actor.Env) actor.Actor { return witness.New(env, witnessed, c.Topology) })
	mesh, files, stop := startUnintroduced(t, c, left)
	journal, err := server.Open(server.Config{ID: left, Topology: c.Topology(), Disk: files, Lanes: c.LaneSettings(), TelemetryBytes: 1 << 20})
	must(t, err)
	mesh.Spawn(actor.PortMain, journal.Start)
	c.Start(restored...)
	time.Sleep(5 * time.Second) // for the roll call and an election
	mesh.Close()
	journal.Close()
	stop()

	must(t, os.RemoveAll(c.DataDir(left)))
	c.Start(append(nodes(model.Worker, 2, 3), left)...)
	_, err = c.History().Await(t.Context(), model.Epoch(c.Wait(c.Submit(returnsOne, nil)).EndEpoch))
	must(t, err)
}
