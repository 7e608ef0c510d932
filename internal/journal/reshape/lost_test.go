package reshape

import (
	"strings"
	"testing"

	"github.com/reprise-grid/reprise/internal/core/model"
)

func TestOnlyASilentMinorityCanBeDeclaredLost(t *testing.T) {
	g := newGrid(t, 3, 1)
	status := g.status()
	for _, lane := range status.Lanes {
		lane.Leader = ""
	}
	findNode(status, "journal-2").Up, findNode(status, "journal-3").Up = false, false
	for names, want := range map[string]string{
		"":                    "name the journal node",
		"worker-1":            "not the name of a journal node",
		"journal-1":           "journal-1 is up",
		"journal-2 journal-3": "lane 0 would have 1 of its 3 replicas left",
	} {
		if _, _, err := Lost(g.topology, nil, status, strings.Fields(names)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q gave %v, want %q", names, err, want)
		}
	}
	if lost, pending, err := Lost(g.topology, nil, status, []string{"journal-3"}); err != nil || len(lost) != 1 || pending != "lane 0 has no leader" {
		t.Errorf("got %v, %q, %v", lost, pending, err)
	}
}

func TestANodeThatOnlyTheConfigurationNamesCanBeDeclaredLost(t *testing.T) {
	g, configured := newGrid(t, 3, 1), []model.NodeID{model.NodeID(journal(4))}
	for name, known := range map[string]bool{"journal-4": true, "journal-5": false} {
		if _, _, err := Lost(g.topology, configured, g.status(), []string{name}); (err == nil) != known {
			t.Errorf("%s gave %v", name, err)
		}
	}
}
