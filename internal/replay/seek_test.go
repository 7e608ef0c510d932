package replay_test

import (
	"context"
	"fmt"
	"testing"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/replay"
	"github.com/reprise-grid/reprise/internal/replay/journaltest"
)

func TestSkippingIdleEpochsChangesNoJob(t *testing.T) {
	j := eventful(t, 11)
	for id, job := range j.Jobs {
		report, err := replay.Job(t.Context(), journaltest.Seeking{Source: j}, job, replay.JobOptions{})
		must(t, err)
		checkChain(t, j, id, report)
	}
}

// counting counts the markers that a replay is given.
type counting struct {
	journaltest.Seeking
	markers *int
}

func (c counting) Markers(ctx context.Context, lane model.LaneID, from, through model.Epoch, at model.Time) ([]byte, error) {
	found, err := c.Seeking.Markers(ctx, lane, from, through, at)
	for range model.Inputs(found) {
		*c.markers++
	}
	return found, err
}

// Timers that leave no record still change a cell, and so does fuel that comes back.
func TestTimersFireInEpochsThatWereSkipped(t *testing.T) {
	for _, step := range []string{"sleep(0.9)", "recv(timeout=0.3 + n % 3)", "sleep(0.001 if n % 4 else 2)", "[i for i in range(300000)]; sleep(1)"} {
		j := journaltest.New(12, 1)
		j.CheckpointEvery = 300
		source := fmt.Sprintf("def main(args):\n  t = 0\n  for n in range(1000):\n    %s\n    t = (t + now()) %% 1000\n    if n %% 3 == 2:\n      emit('t', t)\n", step)
		id, err := j.Submit("ada", source, &reprisev1.JobSpec{Millicores: 20})
		must(t, err)
		j.Run(2500)
		src := counting{journaltest.Seeking{Source: j}, new(int)}
		report, err := replay.Job(t.Context(), src, j.Jobs[id], replay.JobOptions{})
		must(t, err)
		if checkChain(t, j, id, report); *src.markers == 0 || *src.markers > 1250 {
			t.Errorf("%s: it read %d of 2500 markers", step, *src.markers)
		}
		want := savedDigests(j, func(d model.CellDigest) bool { return d.Cell.Job() == id && d.Epoch >= 1000 })
		cell := want[0].Cell
		must(t, replay.Derive(t.Context(), src, cell.Lane(), cell.Shard(), []model.CellID{cell}, 1000, j.Epoch(), func(d model.CellDigest, _ []byte) error {
			if len(want) == 0 || want[0] != d {
				return fmt.Errorf("%s: the block of epoch %d differs", step, d.Epoch)
			}
			want = want[1:]
			return nil
		}))
		if len(want) > 0 {
			t.Errorf("%s: %d blocks were not derived", step, len(want))
		}
	}
}
