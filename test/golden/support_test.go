package golden

import (
	"context"
	"encoding/json"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/history/keeper"
	"github.com/reprise-grid/reprise/internal/history/records"
	"github.com/reprise-grid/reprise/internal/journal/history"
	"github.com/reprise-grid/reprise/internal/journal/wal"
	"github.com/reprise-grid/reprise/internal/platform/actor"
	"github.com/reprise-grid/reprise/internal/platform/disk"
)

const archiveFolder = "archive"

// released names the fixture of the first release, which the tests that need only one use.
const released = "semantics1"

// current names the fixture that -update records.
var current = fmt.Sprintf("semantics%d", model.Semantics)

// manifest is what the cluster said while it ran.
type manifest struct {
	// Through is the epoch in which the last job ended, and Hash is its hash.
	Through     model.Epoch
	Hash        string
	Checkpoints []savedHash
	Jobs        []savedJob
	Faults      []uint64
}

type savedHash struct {
	Epoch model.Epoch
	Hash  string
}

type savedJob struct {
	ID           uint64
	Name, State  string
	Parts, Lanes uint32
	Start, End   uint64
	Hash         string
}

// fixture is an unpacked golden journal.
type fixture struct {
	manifest
	folder string
	log    *wal.Log
	// source reads the log.
	source records.Source
}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// eachFixture runs a test on every golden journal.
func eachFixture(t *testing.T, test func(*testing.T, *fixture)) {
	eachVersion(t, "testdata", func(t *testing.T, name string) { test(t, open(t, name)) })
}

// eachVersion runs a test on the name of every packed file in a folder.
func eachVersion(t *testing.T, folder string, test func(t *testing.T, name string)) {
	paths, err := filepath.Glob(filepath.Join(folder, "*"+suffix))
	if err != nil || len(paths) == 0 {
		t.Fatalf("no fixtures: %v", err)
	}
	for _, path := range paths {
		name := strings.TrimSuffix(filepath.Base(path), suffix)
		t.Run(name, func(t *testing.T) { test(t, name) })
	}
}

func open(t testing.TB, name string) *fixture {
	t.Helper()
	f := &fixture{folder: t.TempDir()}
	text, err := os.ReadFile(filepath.Join("testdata", name+".json"))
	must(t, err)
	must(t, json.Unmarshal(text, &f.manifest))
	unpack(t, filepath.Join("testdata", name+suffix), f.folder)
	f.start(t, f.folder, t.TempDir())
	return f
}

// start reads the log and the packs in a node's folder. What is derived from it lies in, or goes to, the other folder.
func (f *fixture) start(t testing.TB, node, derived string) {
	t.Helper()
	dir, err := disk.OpenDir(node)
	must(t, err)
	t.Cleanup(func() { must(t, dir.Close()) })
	f.log, err = wal.Open(dir, wal.Options{ReserveBytes: 1})
	must(t, err)
	t.Cleanup(func() { must(t, f.log.Close()) })
	k, err := keeper.Start(keeper.Config{Dir: derived, Journal: stoppedJournal{f.log}, Disk: dir})
	must(t, err)
	t.Cleanup(func() { must(t, k.Close()) })
	_, err = k.Source().Await(t.Context(), f.Through)
	must(t, err)
	f.source = k.Source()
}

// archived returns the history that the fixture's archive holds by itself.
func (f *fixture) archived(t *testing.T) history.Source {
	t.Helper()
	a, err := keeper.OpenArchive(t.Context(), filepath.Join(f.folder, archiveFolder), t.TempDir())
	must(t, err)
	t.Cleanup(func() { must(t, a.Close()) })
	return a.Source()
}

// stoppedJournal is the log of a lane's only replica, in which every entry is committed.
type stoppedJournal struct{ *wal.Log }

func (j stoppedJournal) Await(ctx context.Context, lane model.LaneID, index uint64) (uint64, error) {
	if index > j.Last(lane) {
		<-ctx.Done()
	}
	return j.Last(lane), ctx.Err()
}

func (j stoppedJournal) Entries(lane model.LaneID, lo, hi uint64, maxBytes int) (inputs [][]byte, err error) {
	entries, err := j.Log.Entries(lane, lo, hi, maxBytes)
	for _, entry := range entries {
		inputs = append(inputs, entry.Data)
	}
	return inputs, err
}

// Topology names no nodes and overrides the recorded one, so nothing is dialled.
func (j stoppedJournal) Topology() *journalpb.Topology {
	topology := &journalpb.Topology{Version: math.MaxUint64}
	for range j.Lanes() {
		topology.Lanes = append(topology.Lanes, new(journalpb.LaneConfig))
	}
	return topology
}

func (stoppedJournal) Copies(model.LaneID, int) []actor.Addr { return nil }

// laneInputs returns all that a lane's machines saw, with carried bytes.
func (f *fixture) laneInputs(t testing.TB, lane model.LaneID) (inputs []model.Input) {
	t.Helper()
	must(t, f.source.Lane(t.Context(), lane, 1, f.Through, true, func(packed []byte) error {
		for in := range model.Inputs(packed) {
			inputs = append(inputs, *in)
		}
		return nil
	}))
	return inputs
}

// state returns what a shard saved live at a checkpoint.
func (f *fixture) state(t testing.TB, lane model.LaneID, shard int, epoch model.Epoch) []byte {
	t.Helper()
	at, checkpoint, err := f.source.Checkpoint(t.Context(), lane, shard, epoch)
	if err != nil || at != epoch {
		t.Fatalf("lane %d shard %d: got the checkpoint of epoch %d for epoch %d: %v", lane, shard, at, epoch, err)
	}
	return checkpoint.State
}
