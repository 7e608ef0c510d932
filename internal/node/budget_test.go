package node

import (
	"slices"
	"testing"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/exec/worker/budget"
	"github.com/reprise-grid/reprise/internal/node/config"
)

func TestTheDefaultBudgetIsDividedOnlyOnLoopback(t *testing.T) {
	for _, c := range []struct {
		mesh        string
		total, want int64
	}{
		{"10.0.0.1:7400", 64 << 30, 48 << 30},
		{"127.0.0.1:7400", 64 << 30, 12 << 30},
		{"127.0.0.1:7400", 8 << 30, leastLocalBudget},
		{"localhost:7400", 2 << 30, 3 << 29},
	} {
		if got := defaultBudget(&config.Cluster{Journals: []config.Journal{{Mesh: c.mesh}}, Workers: 3}, model.Journal, c.total); got != c.want {
			t.Errorf("%+v: got %d", c, got)
		}
	}
}

func TestLocalWorkersGetMostOfTheMachineAndAllNodesFitIt(t *testing.T) {
	const machine, state = 125e9, 2.4e9
	for _, journals := range []int{1, 3, 5} {
		cluster := &config.Cluster{Journals: slices.Repeat([]config.Journal{{Mesh: "127.0.0.1:1"}}, journals), Workers: 3}
		journal, worker := defaultBudget(cluster, model.Journal, machine), defaultBudget(cluster, model.Worker, machine)
		if all := int64(journals)*journal + 3*worker; all > machine {
			t.Errorf("with %d journal nodes, the budgets add up to %d MB", journals, all/1e6)
		}
		pool := budget.New(worker, nil)
		if pool.Open(1, nil).Note(state); pool.Short() {
			t.Errorf("with %d journal nodes, jobs' share of %d MB is short", journals, pool.Share()/1e6)
		}
	}
}

func TestReplaysGetHalfOfTheBudget(t *testing.T) {
	room := replayRoom(1 << 40)
	if room(1<<38) != nil || room(1<<39) == nil {
		t.Errorf("a quarter: %v; a half: %v", room(1<<38), room(1<<39))
	}
}

func TestBusyJobsLeaveSomeCoresForRoutes(t *testing.T) {
	for _, c := range []struct {
		host                   string
		machine, process, want int
	}{{"127.0.0.1", 32, 12, 8}, {"127.0.0.1", 64, 3, 2}, {"127.0.0.1", 2, 3, 1}, {"a.example", 8, 8, 7}, {"a.example", 1, 1, 1}} {
		cluster := &config.Cluster{Journals: []config.Journal{{Mesh: c.host + ":1"}}, Workers: 3}
		if got := busyCores(cluster, c.machine, c.process); got != c.want {
			t.Errorf("%+v: got %d", c, got)
		}
	}
}
