package rerun_test

import (
	"errors"
	"log/slog"
	"runtime"
	"sync/atomic"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/rules"
	"github.com/reprise-grid/reprise/internal/core/stored"
	"github.com/reprise-grid/reprise/internal/exec/worker/spill"
	"github.com/reprise-grid/reprise/internal/platform/disk"
	"github.com/reprise-grid/reprise/internal/replay"
	"github.com/reprise-grid/reprise/internal/replay/rerun"
	"github.com/reprise-grid/reprise/test/tier"
)

func liveBytes() int64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc)
}

// Twelve parts hold 4 MiB each, and there is room for half of them.
func TestAJobRerunsWhereItReplays(t *testing.T) {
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
	dir, err := disk.OpenDir(t.TempDir())
	l.must(err)
	recording.Files = spill.New(dir, 0, slog.New(slog.DiscardHandler)).Create
	program := rerun.Program{Filename: "new.star", Source: source}
	if got, err := recording.Run(cramped, program); err != nil || got.Result.GetJson() != job.Result.GetJson() {
		t.Errorf("the rerun gives %v, %v", got.Rerun, err)
	}
	full := errors.New("the disk is full")
	recording.Files = func(int64) (stored.File, error) { return nil, full }
	if _, err := recording.Run(cramped, program); !errors.Is(err, full) || !errors.As(err, new(replay.NoRoomError)) {
		t.Errorf("without a disk, the rerun ends in %v", err)
	}
}

func TestPartsOnTheDiskChangeNothing(t *testing.T) {
	tier.Long(t)
	var shelved atomic.Int64
	t.Cleanup(func() {
		if shelved.Load() == 0 {
			t.Error("no part went to the disk")
		}
	})
	compare := func(l lab, job *reprisev1.Job, source string) {
		recording, short := l.record(job), false
		recording.Files = func(int64) (stored.File, error) {
			shelved.Add(1)
			return new(stored.Buffer), nil
		}
		cramped := replay.WithRoom(l.t.Context(), func(int64) error {
			if short = !short; short {
				return errors.New("too little memory")
			}
			return nil
		})
		got, err := recording.Run(cramped, rerun.Program{Filename: "new.star", Source: source})
		l.must(err)
		want := l.rerun(job, source)
		if !proto.Equal(got.Rerun, want.Rerun) {
			l.t.Errorf("the rerun gives\n%v\nand in memory\n%v", got.Rerun, want.Rerun)
		}
		if got, want := got.Loan().Submitted, want.Loan().Submitted; !proto.Equal(got, want) {
			l.t.Errorf("the loan is\n%v\nand in memory\n%v", got, want)
		}
	}
	eachSeed(t, func(t *testing.T, seed uint64) {
		l, job := eventfulJob(t, seed, rules.Latest(), true)
		compare(l, job, eventful)
		l, job = staggeredJob(t, seed)
		compare(l, job, l.changed(staggered, "5.0", "6.0"))
	})
}
