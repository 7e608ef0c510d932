package keeper

import (
	"testing"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/history/historytest"
	"github.com/reprise-grid/reprise/internal/replay"
)

// BenchmarkThreeArchivedDays replays a tenth of the month that wakes each minute, on a node that has let all of it go.
func BenchmarkThreeArchivedDays(b *testing.B) {
	const unarchived = 600
	journal, job, last := idleFor(b, 72*time.Hour, time.Minute)
	config := Config{
		Self: model.NodeOf(model.Journal, 1), Dir: b.TempDir(), Journal: journal, Archive: b.TempDir(), Mesh: &stores{},
		Term: func(model.LaneID, uint64) (uint64, error) { return 1, nil },
	}
	start := func() *Keeper {
		k, err := Start(config)
		if err != nil {
			b.Fatal(err)
		}
		return k
	}
	for _, lane := range journal.Topology().Lanes {
		lane.Replicas = []uint32{uint32(config.Self)}
	}
	k, emptied := start(), &emptyJournal{topology: journal.Topology()}
	for lane := range model.LaneID(2) {
		for k.Archived(lane) < last-unarchived/2 {
			before := k.Archived(lane)
			historytest.Eventually(b, "the archive", func() bool { return k.Archived(lane) > before })
		}
		s, err := k.archive.Last(b.Context(), lane)
		if err != nil {
			b.Fatal(err)
		}
		emptied.ends = append(emptied.ends, s.End.Index)
	}
	k.Close()
	config.Dir, config.Journal, job.EndEpoch = b.TempDir(), emptied, uint64(last-unarchived)
	k = start()
	defer k.Close()
	for lane, end := range emptied.ends {
		if err := k.replica(model.LaneID(lane)).index.Reach(b.Context(), end); err != nil {
			b.Fatal(err)
		}
	}
	time.Sleep(4 * time.Second) // for the map of cells
	for b.Loop() {
		if report, err := replay.Job(b.Context(), k.Source(), job, replay.JobOptions{}); err != nil || report.Divergence != nil {
			b.Fatalf("got %+v, %v", report, err)
		}
	}
}
