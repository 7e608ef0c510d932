package index

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/historypb"
	"github.com/reprise-grid/reprise/internal/history/catalog/runs"
	"github.com/reprise-grid/reprise/internal/history/historytest"
	"github.com/reprise-grid/reprise/internal/journal/history"
	"github.com/reprise-grid/reprise/internal/platform/disk"
)

func TestAnActiveLaneIsCutWithinSecondsAndAnIdleOneEachMinute(t *testing.T) {
	for _, c := range []struct {
		name      string
		semantics uint32
		// The cluster is busy from its 20th second for so long, and hashes nothing from then until caughtUp.
		busy, caughtUp time.Duration
		ends           []int
	}{
		{"idle", 4, 0, 0, []int{60, 120}},
		{"one input", 4, time.Second, 0, []int{25, 85}},
		{"busy", 4, 18 * time.Second, 0, []int{25, 30, 35, 40, 100}},
		{"hashed late", 4, time.Second, 40 * time.Second, []int{25, 44, 104}},
		{"an earlier release", 3, 18 * time.Second, 0, []int{60, 120}},
	} {
		journal, seal := newJournal(), model.Seal{Lanes: 1, Semantics: c.semantics}
		for now := time.Duration(0); now < 125*time.Second; {
			if now >= 20*time.Second && now < 20*time.Second+c.busy {
				now += 10 * time.Millisecond
			} else {
				now += 500 * time.Millisecond
			}
			if now <= 20*time.Second || now >= c.caughtUp {
				seal.Chained = seal.Epoch
			}
			seal.Epoch, seal.Time = seal.Epoch+1, model.Time(now)
			journal.Append(1, new(seal.Input(model.KindMarker)).Append(nil))
		}
		lane := New(Config{Lane: 1, Journal: journal, FS: disk.NewMem(1)})
		err := lane.CatchUp(t.Context(), uint64(seal.Epoch))
		var ends []int
		_, unread := lane.scanRows(0, lane.Closed(), func(s *historypb.Summary) { ends = append(ends, int(s.End.Time/1e9)) })
		if err != nil || unread != nil || !slices.Equal(ends, c.ends) {
			t.Errorf("%s: segments end in the seconds %v, and not %v: %v, %v", c.name, ends, c.ends, err, unread)
		}
	}
}

func TestSummariesHideNoCheckpoint(t *testing.T) {
	script := historytest.NewScriptUnder(4, 1, 1, lastEpoch, 40)
	lane, _, _ := indexed(t, script, disk.NewMem(1))
	for shard, saved := range script.Checkpoints {
		var want model.Epoch
		for at := range model.Epoch(lastEpoch) {
			if saved[at] != nil {
				want = at
			}
			if ref, err := lane.FindCheckpoint(t.Context(), shard, at); err != nil || ref.GetEpoch() != uint64(want) {
				t.Fatalf("shard %d at epoch %d: got %v, %v", shard, at, ref, err)
			}
		}
	}
}

// wantGone asks in each way that may pass over segments.
func wantGone(t *testing.T, lane *Lane, cell model.CellID, from uint64, cause error) {
	t.Helper()
	for _, topic := range []historypb.Topic{historypb.Topic_TOPIC_LANE, historypb.Topic_TOPIC_TAPE, historypb.Topic_TOPIC_CELL_DIGESTS} {
		request := &historypb.ReadRequest{Topic: topic, Lane: 1, Cell: uint64(cell), Sparse: true, FromEpoch: from, ThroughEpoch: lastEpoch}
		if err := lane.Stream(t.Context(), request, func([]byte, model.Epoch) error { return nil }); !errors.Is(err, cause) {
			t.Errorf("%v: got %v", request, err)
		}
	}
}

func TestNoAnswerPassesOverAHole(t *testing.T) {
	script, files := historytest.NewScript(1, 1, 0, lastEpoch, 40), disk.NewMem(1)
	lane, _, stop := indexed(t, script, files)
	table, err := runs.Open(files, lane.presenceFolder())
	if err != nil {
		t.Fatal(err)
	}
	err = lane.changeHoles(func(Holes) Holes { return Holes{{Lane: 1, From: 5, To: 7}} })
	if err := errors.Join(err, lane.Expire(2), lane.mapMore(t.Context(), table)); err != nil {
		t.Fatal(err)
	}
	for range 2 {
		lane.presence.use(table, func(error) {})
		wantGone(t, lane, script.Cell(20), 1, history.ErrExpired)
		wantGone(t, lane, script.Cell(80), 60, history.ErrDamaged)
		wantGone(t, lane, script.Cell(66), 60, history.ErrDamaged)
		script.Check(t, lane, 52, 110, script.Cell(30))
		script.Check(t, lane, 177, lastEpoch, script.Cell(100))
		if epochs, err := lane.Checkpoints(); err != nil || !slices.Equal(epochs, []uint64{50, 100, 175, 200, 250, 275}) {
			t.Errorf("checkpoints %v, %v", epochs, err)
		}
		stop()
		lane, _, stop = indexed(t, script, files)
	}
}
