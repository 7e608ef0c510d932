package rerun_test

import (
	"errors"
	"runtime"
	"testing"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/rules"
	"github.com/reprise-grid/reprise/internal/replay"
	"github.com/reprise-grid/reprise/internal/replay/rerun"
	"github.com/reprise-grid/reprise/test/knownbug"
)

func liveBytes() int64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc)
}

// Twelve parts hold 4 MiB each, and there is room for half of them.
func TestAJobRerunsWhereItReplays(t *testing.T) {
	knownbug.Fails(t, `the rerun is refused: too little memory`)
	const source = `
def main(args):
    held = "x" * (4 << 20)
    sleep(0.1)
    return len(held)
`
	l := newLab(t, 1, rules.Latest())
	l.CheckpointEvery = 1 << 20
	job := l.wait(l.submit(source, &reprisev1.JobSpec{Parts: 12, MemoryMib: 8}))
	l.Run(10)
	recording, most := l.record(job), liveBytes()+24<<20
	cramped := replay.WithRoom(t.Context(), func(allocating int64) error {
		if liveBytes()+allocating > most {
			return errors.New("too little memory")
		}
		return nil
	})
	if report, err := replay.Job(cramped, l, job, replay.JobOptions{}); err != nil || report.Divergence != nil || job.Result == nil {
		t.Fatalf("the replay of %v: %v, %v", job, report, err)
	}
	if _, err := recording.Run(cramped, rerun.Program{Filename: "new.star", Source: source}); err != nil {
		t.Errorf("the rerun is refused: %v", err)
	}
}
