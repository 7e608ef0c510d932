package golden

import (
	"bytes"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/core/rules"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/history/archive/restore"
	"github.com/reprise-grid/reprise/internal/journal/lane"
	"github.com/reprise-grid/reprise/internal/journal/server"
	"github.com/reprise-grid/reprise/internal/node/config"
	"github.com/reprise-grid/reprise/internal/platform/disk"
	"github.com/reprise-grid/reprise/internal/replay"
	"github.com/reprise-grid/reprise/internal/replay/evidence"
)

// stoppedCluster is a cluster's folder, and what testdata/recorder/folder had its commands say.
type stoppedCluster struct {
	dir     string
	From    model.Epoch `json:"from_epoch"`
	Through model.Epoch `json:"through_epoch"`
	Hash    string
	Jobs    []struct {
		ID    uint64 `json:"job"`
		Owner string
		Spec  struct{ Name string }
	}
}

func (c *stoppedCluster) read(t *testing.T, name string) []byte {
	data, err := os.ReadFile(filepath.Join(c.dir, name))
	must(t, err)
	return data
}

// The journal names the nodes' ports, so these nodes are only read. Package e2e starts a release's folder.
func TestAStoppedClustersFolder(t *testing.T) {
	const folders = "testdata/folders"
	eachVersion(t, folders, func(t *testing.T, name string) {
		c := &stoppedCluster{dir: t.TempDir()}
		unpack(t, filepath.Join(folders, name+suffix), c.dir)
		for _, said := range []string{"jobs.json", "replay.json"} {
			must(t, json.Unmarshal(c.read(t, said), c))
		}
		cluster, err := config.Load(filepath.Join(c.dir, config.FileName))
		if err != nil || len(c.Jobs) == 0 {
			t.Fatalf("%d jobs: %v", len(c.Jobs), err)
		}
		for _, node := range cluster.Journals {
			t.Run(node.Name, func(t *testing.T) { c.wantHistory(t, cluster.DataDir(config.ID(node.Name))) })
		}
		t.Run("evidence", c.wantEvidence)
		t.Run("restore", func(t *testing.T) { c.wantRestored(t) })
		t.Run("switch", func(t *testing.T) { c.wantSwitchKept(t, cluster.Semantics) })
	})
}

// wantHistory opens a journal node's log with the indexes and the catalog that lie beside it.
func (c *stoppedCluster) wantHistory(t *testing.T, node string) {
	f := &fixture{manifest: manifest{Through: c.Through, Hash: c.Hash}}
	f.start(t, node, filepath.Join(node, "history"))
	f.wantHash(t, f.source, replay.Options{From: c.From}, f.end())
	for _, saved := range c.Jobs {
		answer, err := f.source.Catalog(t.Context(), &journalpb.Query{Kind: &journalpb.Query_Job{Job: saved.ID}}, c.Through)
		if err != nil || len(answer.Jobs) != 1 || answer.Jobs[0].Owner != saved.Owner || answer.Jobs[0].Spec.Name != saved.Spec.Name {
			t.Errorf("job %+v is now %v: %v", saved, answer, err)
		}
	}
}

func (c *stoppedCluster) wantEvidence(t *testing.T) {
	key, err := base64.StdEncoding.AppendDecode(nil, c.read(t, "cluster.pub"))
	must(t, err)
	for _, job := range c.Jobs {
		if c.From != 0 && !slices.Contains([]uint64{1, 2, 6, 7, 8, 12, 13}, job.ID) {
			continue // The recorder exports only those once there is a horizon.
		}
		file := c.read(t, fmt.Sprintf("evidence/%d.evidence", job.ID))
		verdict, err := evidence.Verify(t.Context(), bytes.NewReader(file), int64(len(file)), key, nil)
		if err != nil || verdict.Divergence != nil || verdict.EpochsVerified == 0 || verdict.Job.Id != job.ID {
			t.Errorf("job %d: %+v, %v", job.ID, verdict, err)
		}
	}
}

// restoring gives the options for a cluster of one node, whose configuration names those founding rules.
func (c *stoppedCluster) restoring(t *testing.T, founding rules.Set) restore.Options {
	node := model.NodeOf(model.Journal, 1)
	return restore.Options{
		From: filepath.Join(c.dir, archiveFolder), Archive: t.TempDir(), Node: node, Dir: t.TempDir(),
		Topology: lane.FirstTopology([]*journalpb.JournalNode{{Id: uint32(node)}}, 2, 1, founding),
	}
}

// wantSwitchKept restores with the configuration of a cluster that was founded long before the archive was written.
func (c *stoppedCluster) wantSwitchKept(t *testing.T, archived uint32) {
	options := c.restoring(t, rules.Set{})
	_, err := restore.Node(t.Context(), options)
	must(t, err)
	folder, err := disk.OpenDir(options.Dir)
	must(t, err)
	defer folder.Close()
	if topology, err := server.LoadTopology(folder); topology.GetSemantics() != rules.Served(archived).Version() {
		t.Errorf("the restore of an archive of semantics %d puts %d in force: %v", archived, topology.GetSemantics(), err)
	}
}

func (c *stoppedCluster) wantRestored(t *testing.T) {
	options := c.restoring(t, rules.Latest())
	node, dir := options.Node, options.Dir
	end, err := restore.Node(t.Context(), options)
	must(t, err)
	folder, err := disk.OpenDir(dir)
	must(t, err)
	defer folder.Close()
	if topology, err := server.LoadTopology(folder); topology.GetSemantics() != model.Semantics {
		t.Errorf("the restore puts semantics %d in force: %v", topology.GetSemantics(), err)
	}
	f := &fixture{manifest: manifest{Through: c.Through}}
	old, derived := filepath.Join(c.dir, "data", node.String()), t.TempDir()
	if c.From != 0 { // A log that a horizon has cut cannot be indexed again by itself.
		derived = filepath.Join(old, "history")
	}
	f.start(t, old, derived)
	if hashes, err := f.source.Hashes(t.Context(), end.Epoch, end.Epoch); err != nil || end.Epoch == 0 || hashes[0] != end.Hash {
		t.Errorf("the restored history ends with %+v, and the log has %x there: %v", end, hashes, err)
	}
}
