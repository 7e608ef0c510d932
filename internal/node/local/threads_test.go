package local

import (
	"testing"

	"github.com/reprise-grid/reprise/internal/core/model"
)

func TestOnlyALargeMachineGivesJournalNodesThreadsToSpare(t *testing.T) {
	for _, c := range []struct{ cores, nodes, journal, worker int }{{2, 6, 2, 3}, {8, 8, 4, 3}, {32, 8, 12, 9}, {32, 2, 24, 36}, {32, 400, 4, 3}} {
		if journal, worker := threadsOf(model.Journal, c.cores, c.nodes), threadsOf(model.Worker, c.cores, c.nodes); journal != c.journal || worker != c.worker {
			t.Errorf("%+v: they get %d and %d", c, journal, worker)
		}
	}
}
