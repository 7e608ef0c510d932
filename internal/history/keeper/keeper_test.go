package keeper

import (
	"context"
	"crypto/sha256"
	"errors"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/core/record"
	"github.com/reprise-grid/reprise/internal/gen/historypb"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/history/cluster"
	"github.com/reprise-grid/reprise/internal/history/historytest"
	"github.com/reprise-grid/reprise/internal/platform/actor"
)

// stores is a mesh of caches. Each is a string with a letter for each epoch from 0,
// or a dash where it has no block. It answers for two blocks at a time, or if empty, never.
type stores struct {
	caches []string
	calls  int
}

func (s *stores) Post(actor.Addr, any) {}

func (s *stores) Call(_ context.Context, to actor.Addr, request any) (any, error) {
	s.calls++
	cache := s.caches[to.Node]
	if cache == "" {
		return nil, context.DeadlineExceeded
	}
	digests, err := model.ReadDigests(request.(*meshpb.FetchBlocks).Digests)
	answer := new(meshpb.Blocks)
	for _, d := range digests[:min(len(digests), 2)] {
		answer.Blocks = append(answer.Blocks, []byte(strings.Trim(cache[d.Epoch:d.Epoch+1], "-")))
	}
	return answer, err
}

func TestBlocksComeFromWhicheverCopyHasThemRight(t *testing.T) {
	var digests []model.CellDigest
	for epoch, letter := range []byte("ab") {
		digests = append(digests, model.CellDigest{Epoch: model.Epoch(epoch), Digest: sha256.Sum256([]byte{letter})})
	}
	for _, test := range []struct {
		caches, want []string
		calls        int
	}{
		{[]string{"ab", "ab"}, []string{"a", "b"}, 1},
		{[]string{"a-", "-b"}, []string{"a", "b"}, 2},
		{[]string{"Xb", "a-"}, []string{"a", "b"}, 2},
		{[]string{"Xb", "Yb"}, []string{"", "b"}, 2},
		{[]string{"", "-b"}, []string{"", "b"}, 2},
		{[]string{"", ""}, nil, 2},
	} {
		mesh := &stores{caches: test.caches}
		c := caches{mesh: mesh, silent: map[actor.Addr]time.Time{}}
		blocks, err := c.fetch(t.Context(), []actor.Addr{{Node: 0}, {Node: 1}}, digests, 100, record.Probe{})
		var got []string
		for _, block := range blocks {
			got = append(got, string(block))
		}
		if !slices.Equal(got, test.want) || (err != nil) != (test.want == nil) || mesh.calls != test.calls {
			t.Errorf("%q: got %q, %v after %d calls", test.caches, got, err, mesh.calls)
		}
	}
}

func TestACheckpointIsNotTakenFromAReplicaThatTrailsTheHead(t *testing.T) {
	journal := historytest.NewJournal(&journalpb.Topology{Lanes: []*journalpb.LaneConfig{{}, {}}})
	data := historytest.NewScript(1, 1, 0, 70, 10)
	journal.Append(0, historytest.NewScript(1, 0, 0, 70, 10).Entries...)
	journal.Append(1, data.Entries[:len(data.Entries)/2]...)
	k, err := Start(Config{Dir: t.TempDir(), Journal: journal})
	if err != nil {
		t.Fatal(err)
	}
	defer k.Close()
	if _, err := k.Source().Await(t.Context(), 70); err != nil {
		t.Fatal(err)
	}
	time.AfterFunc(200*time.Millisecond, func() { journal.Append(1, data.Entries[len(data.Entries)/2:]...) })
	if epoch, saved, err := k.Source().Checkpoint(t.Context(), 1, 3, 60); err != nil || epoch != 50 || !slices.Equal(saved.State, data.Checkpoints[3][50]) {
		t.Fatalf("got the checkpoint of epoch %d, %v", epoch, err)
	}
}

func TestCheckpointsAreNotListedByAReplicaThatTrailsTheReader(t *testing.T) {
	journal := historytest.NewJournal(&journalpb.Topology{Lanes: []*journalpb.LaneConfig{{}}})
	entries := historytest.NewScript(1, 0, 0, 70, 10).Entries
	journal.Append(0, entries[:len(entries)/2]...)
	k, err := Start(Config{Dir: t.TempDir(), Journal: journal})
	if err != nil {
		t.Fatal(err)
	}
	defer k.Close()
	if _, err := k.Source().Await(t.Context(), 1); err != nil {
		t.Fatal(err)
	}
	ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
	defer cancel()
	request := &historypb.ReadRequest{Topic: historypb.Topic_TOPIC_CHECKPOINTS, MinIndex: uint64(len(entries))}
	if k.Read(ctx, request, func([]byte, model.Epoch) error { return nil }) == nil {
		t.Error("a replica with half of the entries answered")
	}
}

func TestBadRequestsAreRefused(t *testing.T) {
	journal := historytest.NewJournal(&journalpb.Topology{Lanes: []*journalpb.LaneConfig{{}, {}}})
	k, err := Start(Config{Dir: t.TempDir(), Journal: journal})
	if err != nil {
		t.Fatal(err)
	}
	defer k.Close()
	for _, request := range []*historypb.ReadRequest{
		{},
		{Topic: 99},
		{Topic: historypb.Topic_TOPIC_LANE, Lane: 1 << 16},
		{Topic: historypb.Topic_TOPIC_CHECKPOINT, Shard: 1},
		{Topic: historypb.Topic_TOPIC_HASHES, Lane: 1},
		{Topic: historypb.Topic_TOPIC_CATALOG, Lane: 1},
		{Topic: historypb.Topic_TOPIC_TAPE, Lane: 1, Cell: uint64(model.CellOf(1, 0, 2))},
		{Topic: historypb.Topic_TOPIC_BLOCKS, Lane: 1, Digests: []byte{1}},
	} {
		if err := k.Read(t.Context(), request, nil); !errors.Is(err, cluster.ErrBadRequest) {
			t.Errorf("%v: got %v", request, err)
		}
	}
}

// drained is a journal whose data lane can move away.
type drained struct {
	*historytest.Journal
	moved atomic.Bool
}

func (d *drained) Lanes() []model.LaneID {
	if d.moved.Load() {
		return []model.LaneID{0}
	}
	return d.Journal.Lanes()
}

func TestALaneThatLeftJustBeforeTheStopIsDeleted(t *testing.T) {
	journal, dir := &drained{Journal: historytest.NewJournal(&journalpb.Topology{Lanes: []*journalpb.LaneConfig{{}, {}}})}, t.TempDir()
	for lane := range model.LaneID(2) {
		journal.Append(lane, historytest.NewScript(1, lane, 0, 70, 10).Entries...)
	}
	k, err := Start(Config{Dir: dir, Journal: journal})
	if err != nil {
		t.Fatal(err)
	}
	_, err = k.Source().Await(t.Context(), 70)
	_, _, read := k.Source().Checkpoint(t.Context(), 1, 3, 60)
	journal.moved.Store(true)
	if err := errors.Join(err, read, k.Close()); err != nil {
		t.Fatal(err)
	}
	for lane, kept := range map[string]bool{"lane-0": true, "lane-1": false} {
		if files, _ := filepath.Glob(filepath.Join(dir, lane, "*")); len(files) > 0 != kept {
			t.Errorf("%s has %v", lane, files)
		}
	}
}
