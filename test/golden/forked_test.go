package golden

import (
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/historypb"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/history/archive"
	"github.com/reprise-grid/reprise/internal/history/archive/restore"
	"github.com/reprise-grid/reprise/internal/history/historytest"
	"github.com/reprise-grid/reprise/internal/history/index"
	"github.com/reprise-grid/reprise/internal/history/keeper"
	"github.com/reprise-grid/reprise/internal/journal/identity"
	"github.com/reprise-grid/reprise/internal/journal/wal"
	"github.com/reprise-grid/reprise/internal/node/config"
	"github.com/reprise-grid/reprise/internal/platform/disk"
	"github.com/reprise-grid/reprise/internal/replay"
	"github.com/reprise-grid/reprise/test/tier"
)

// Release 09fbddb7 recorded this with testdata/recorder/forked. No later one can.
const (
	forkedPath     = "testdata/forked/semantics3" + suffix
	forkedChecksum = "70d0d316112bb18aca0323864e30f31eab059fd2ebebe799a243785bb193ead6"
)

// forkedCluster is one whose archive has forks, or goes on from one.
type forkedCluster struct {
	*config.Cluster
	// archived is what the release replayed of the archive.
	archived stoppedCluster
}

func eachForkedCluster(t *testing.T, test func(*testing.T, *forkedCluster)) {
	for _, name := range []string{"recovered", "restored"} {
		t.Run(name, func(t *testing.T) { test(t, openForked(t, name)) })
	}
}

func openForked(t *testing.T, name string) *forkedCluster {
	top := t.TempDir()
	packed, err := os.ReadFile(forkedPath)
	if sum := fmt.Sprintf("%x", sha256.Sum256(packed)); sum != forkedChecksum {
		t.Fatalf("%s has the checksum %s; restore it: %v", forkedPath, sum, err)
	}
	unpack(t, forkedPath, top)
	moveParent(t, filepath.Join(top, "restored", archiveFolder, "origin"), filepath.Join(top, "recovered", archiveFolder))
	c := &forkedCluster{archived: stoppedCluster{dir: filepath.Join(top, name)}}
	must(t, json.Unmarshal(c.archived.read(t, "archived.json"), &c.archived))
	c.Cluster, err = config.Load(filepath.Join(c.archived.dir, config.FileName))
	must(t, err)
	return c
}

// moveParent edits an origin, which names its parent's folder as it was when recorded.
func moveParent(t *testing.T, object, location string) {
	data, err := os.ReadFile(object)
	must(t, err)
	origin := new(historypb.Origin)
	must(t, proto.Unmarshal(data[:len(data)-4], origin))
	origin.Archive = location
	data = model.Marshal(origin)
	must(t, os.WriteFile(object, binary.LittleEndian.AppendUint32(data, index.Checksum(data)), 0o600))
}

// wantWhole checks every byte of an archive, replays all of it, and returns its last epoch. It must begin with what the release replayed.
func (c *forkedCluster) wantWhole(t *testing.T, location string, at *historypb.Origin) model.Epoch {
	t.Helper()
	a, err := keeper.OpenArchiveAt(t.Context(), location, t.TempDir(), at)
	must(t, err)
	defer a.Close()
	must(t, a.Archive().Check(t.Context(), a.At.Extent))
	hashes, err := a.Source().Hashes(t.Context(), c.archived.Through, c.archived.Through)
	if err != nil || fmt.Sprintf("%x", hashes[0][:]) != c.archived.Hash {
		t.Fatalf("epoch %d has the hash %x: %v", c.archived.Through, hashes, err)
	}
	report, err := replay.Grid(t.Context(), a.Source(), replay.Options{Through: a.End, Workers: 1})
	if err != nil || report.Divergence != nil || report.From != 0 || report.Through != a.End {
		t.Fatalf("replay gives %+v, %v", report, err)
	}
	return a.End
}

func TestAForkedArchiveReplaysToItsHash(t *testing.T) {
	eachForkedCluster(t, func(t *testing.T, c *forkedCluster) {
		if end := c.wantWhole(t, c.ArchiveLocation(), nil); end != c.archived.Through {
			t.Errorf("it ends with epoch %d, and did with %d", end, c.archived.Through)
		}
	})
}

func TestAForkedArchiveIsRestored(t *testing.T) {
	eachForkedCluster(t, func(t *testing.T, c *forkedCluster) {
		end, err := restore.Node(t.Context(), restore.Options{
			From: c.ArchiveLocation(), Archive: t.TempDir(), Node: model.NodeOf(model.Journal, 1), Dir: t.TempDir(), Topology: c.Topology(),
		})
		if err != nil || end.Epoch != c.archived.Through || fmt.Sprintf("%x", end.Hash[:]) != c.archived.Hash {
			t.Errorf("the restored history ends with %+v: %v", end, err)
		}
	})
}

// The logs end with segments that the archive lacks. A recovery from them begins a lineage whose parent is the last fork.
func TestAForkedArchiveIsContinued(t *testing.T) {
	tier.RealClock(t)
	for _, lineage := range []string{archive.Root, "0123456789abcdef"} {
		t.Run(lineage, func(t *testing.T) {
			c, node := openForked(t, "recovered"), model.NodeOf(model.Journal, 1)
			dir, err := disk.OpenDir(c.DataDir(node))
			must(t, err)
			defer dir.Close()
			record, err := identity.Open(identity.Config{Self: node, Disk: dir, ID: c.ID, Founding: c.Topology(), Archive: c.Archive, Log: slog.Default()})
			must(t, err)
			log, err := wal.Open(dir, wal.Options{ReserveBytes: 1})
			must(t, err)
			defer log.Close()
			if lineage != archive.Root {
				must(t, record.Enter(lineage, descend(t, record.Name(), log), c.Topology()))
			}
			k, err := keeper.Start(keeper.Config{
				Self: node, Dir: t.TempDir(), Journal: stoppedJournal{log}, Disk: dir, Archive: c.ArchiveLocation(), Cluster: record, Term: log.Term, Snapshot: log.Snapshot,
			})
			must(t, err)
			defer k.Close()
			const more = 30
			historytest.Eventually(t, "the logs' last segments", func() bool { return min(k.Archived(0), k.Archived(1)) > c.archived.Through+more })
			if end := c.wantWhole(t, c.ArchiveLocation(), nil); end <= c.archived.Through {
				t.Errorf("it still ends with epoch %d", end)
			}
			if end := c.wantWhole(t, c.ArchiveLocation(), &historypb.Origin{Lineage: archive.Root}); lineage != archive.Root && end != c.archived.Through {
				t.Errorf("the parent has gone on to epoch %d", end)
			}
		})
	}
}

func descend(t *testing.T, parent *journalpb.ClusterName, log *wal.Log) *historypb.Origin {
	var cuts []*historypb.Position
	for _, lane := range log.Lanes() {
		cut, err := archive.CutOf(lane, log.Snapshot(lane))
		must(t, err)
		cuts = append(cuts, cut)
	}
	return archive.Descend(parent, nil, cuts)
}
