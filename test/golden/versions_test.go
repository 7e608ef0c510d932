package golden

import (
	"context"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/internal/core/cell"
	"github.com/reprise-grid/reprise/internal/core/grid"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/core/shard"
	"github.com/reprise-grid/reprise/internal/gen/historypb"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/history/index"
	"github.com/reprise-grid/reprise/internal/journal/identity"
	"github.com/reprise-grid/reprise/internal/journal/lane/ledger"
	"github.com/reprise-grid/reprise/internal/journal/server"
	"github.com/reprise-grid/reprise/internal/journal/wal"
	"github.com/reprise-grid/reprise/internal/node"
	"github.com/reprise-grid/reprise/internal/node/local"
	"github.com/reprise-grid/reprise/internal/node/nodetest"
	"github.com/reprise-grid/reprise/internal/platform/disk"
)

const future = 99

// wantRefusal wants an error that names the version that was met, and the way out.
func wantRefusal(t *testing.T, what string, err error) {
	t.Helper()
	if err == nil {
		t.Fatalf("%s of a later version was accepted", what)
	}
	text := err.Error()
	wayOut := strings.Contains(text, "upgrade") || strings.Contains(text, "newer release") || strings.Contains(text, "a later one")
	if !strings.Contains(text, " 99") || !wayOut || strings.Contains(text, "damaged") {
		t.Errorf("%s: unclear refusal: %s", what, text)
	}
}

// runJournalNode runs a new cluster's only journal node on a prepared disk, until it stops by itself.
func runJournalNode(t *testing.T, prepare func(c *nodetest.Cluster, folder string)) error {
	c := nodetest.New(t, local.Shape{Journals: 1})
	id := c.Nodes()[0]
	// A later release's folder names its cluster. Without that, its files would be another cluster's leftovers.
	dir, err := disk.OpenDir(c.DataDir(id))
	must(t, err)
	_, err = identity.Open(identity.Config{Self: id, Disk: dir, ID: c.ID, Founding: c.Topology(), Archive: c.Archive})
	must(t, errors.Join(err, dir.Close()))
	prepare(c, c.DataDir(id))
	c.Start(c.Nodes()[1]) // a sole replica waits for a worker
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	return node.Run(ctx, node.Options{Cluster: c.Cluster, ID: id, Log: slog.New(slog.DiscardHandler)})
}

func TestANodeStopsAtLaterSemantics(t *testing.T) {
	wantRefusal(t, "a seal", runJournalNode(t, func(c *nodetest.Cluster, folder string) {
		dir, err := disk.OpenDir(folder)
		must(t, err)
		defer dir.Close()
		topology := c.Topology()
		topology.Version, topology.Semantics = 2, future
		must(t, server.SaveTopology(dir, topology))
	}))
}

func TestANodeStopsAtALaterTopology(t *testing.T) {
	wantRefusal(t, "a topology file", runJournalNode(t, func(_ *nodetest.Cluster, folder string) {
		dir, err := disk.OpenDir(folder)
		must(t, err)
		defer dir.Close()
		must(t, server.SaveTopology(dir, &journalpb.Topology{Format: future}))
	}))
}

func TestANodeStopsAtALaterLogFormat(t *testing.T) {
	segment, err := os.ReadFile(filepath.Join(open(t, released).folder, wal.Dir, "000000000001.log"))
	must(t, err)
	// The layout is in docs/specification.md.
	binary.LittleEndian.PutUint64(segment[8:], future)
	binary.LittleEndian.PutUint32(segment[32:], crc32.Update(0x9e3779b1+1, crc32.MakeTable(crc32.Castagnoli), segment[:32]))
	var path string
	wantRefusal(t, "a log", runJournalNode(t, func(_ *nodetest.Cluster, folder string) {
		path = filepath.Join(folder, wal.Dir, "000000000001.log")
		must(t, os.MkdirAll(filepath.Dir(path), 0o700))
		must(t, os.WriteFile(path, segment, 0o600))
	}))
	if after, err := os.ReadFile(path); err != nil || string(after) != string(segment) {
		t.Errorf("the node changed a log that it cannot read: %v", err)
	}
}

func TestEveryReaderRefusesLaterVersions(t *testing.T) {
	_, err := grid.Load(model.Marshal(&journalpb.GridState{Format: future}))
	wantRefusal(t, "the grid's checkpoint", err)
	marker := model.Seal{Epoch: 1, Lanes: 1, Semantics: future}.Input(model.KindMarker)
	wantRefusal(t, "a data lane's marker", ledger.New(1).Apply(1, marker.Append(nil)))
	for what, in := range map[string]model.Input{
		"an input":   {Kind: future},
		"a topology": {Kind: model.KindTopology, Body: model.Marshal(&journalpb.Topology{Format: future})},
	} {
		wantRefusal(t, what, ledger.New(0).Apply(1, in.Append(nil)))
	}
	_, err = ledger.Load(1, model.Marshal(&journalpb.LaneState{Format: future}))
	wantRefusal(t, "a lane's state", err)
	loadShard := func(state proto.Message) error {
		_, err := shard.Load(model.Marshal(state), new(cell.Programs), new(outputs))
		return err
	}
	wantRefusal(t, "a shard's checkpoint", loadShard(&journalpb.ShardState{Version: future}))
	_, err = new(cell.Programs).Decode(binary.AppendUvarint([]byte("RPSB"), future))
	wantRefusal(t, "bytecode", err)

	row := make([]byte, index.RowBytes)
	summary := model.Marshal(&historypb.Summary{Format: future, Start: new(historypb.Position), End: new(historypb.Position)})
	binary.LittleEndian.PutUint32(row[4:], uint32(copy(row[8:], summary)))
	binary.LittleEndian.PutUint32(row, index.Checksum(row[4:]))
	_, err = index.ReadSummary(row, 0, 0)
	wantRefusal(t, "an archived segment", err)
}
