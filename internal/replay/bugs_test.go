package replay_test

import (
	"errors"
	"testing"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/platform/contain"
	"github.com/reprise-grid/reprise/internal/replay"
	"github.com/reprise-grid/reprise/internal/replay/journaltest"
)

func TestAPanicEndsOnlyItsReplay(t *testing.T) {
	j := journaltest.New(12, 1)
	id, err := j.Submit("ada", "def main(args):\n  emit('t', len(floats(3000000)))\n", &reprisev1.JobSpec{Parts: 3})
	must(t, err)
	j.Run(20)
	// The cells call this check on goroutines of their own.
	buggy := replay.WithRoom(t.Context(), func(allocating int64) error {
		if allocating >= 24_000_000 && allocating < 25_000_000 {
			panic("planted")
		}
		return nil
	})
	if _, err := replay.Job(buggy, j, j.Jobs[id], replay.JobOptions{Threads: replay.NewThreads(2)}); !errors.As(err, new(*contain.Bug)) {
		t.Error(err)
	}
}
