package index

import (
	"testing"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/history/historytest"
	"github.com/reprise-grid/reprise/internal/journal/history"
	"github.com/reprise-grid/reprise/internal/platform/disk"
	"github.com/reprise-grid/reprise/internal/platform/stall"
)

// hungJournal reads nothing until it is freed.
type hungJournal struct {
	history.Journal
	freed chan struct{}
}

func (j hungJournal) Entries(lane model.LaneID, lo, hi uint64, maxBytes int) ([][]byte, error) {
	<-j.freed
	return j.Journal.Entries(lane, lo, hi, maxBytes)
}

func TestAnIndexThatHangsWithoutAnErrorIsAProblem(t *testing.T) {
	script, journal, freed := historytest.NewScript(1, 1, 0, lastEpoch, 40), newJournal(), make(chan struct{})
	journal.Append(1, script.Entries...)
	index, _ := run(t, 1, hungJournal{journal, freed}, disk.NewMem(1))
	goal := uint64(len(script.Entries))
	problems := func() []string {
		var board stall.Board
		board.Note(0, index.Progress(goal))
		return board.Problems(stall.Limit, index.Progress(goal))
	}
	if got := problems(); len(got) != 1 {
		t.Errorf("while it hangs, the problems are %q", got)
	}
	close(freed)
	if err := index.Reach(t.Context(), goal); err != nil || len(problems()) > 0 {
		t.Errorf("afterwards: %v, and the problems are %q", err, problems())
	}
}
