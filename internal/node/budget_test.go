package node

import (
	"testing"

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
		if got := defaultBudget(&config.Cluster{Journals: []config.Journal{{Mesh: c.mesh}}, Workers: 3}, c.total); got != c.want {
			t.Errorf("%+v: got %d", c, got)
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
