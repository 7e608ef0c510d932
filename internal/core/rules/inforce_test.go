package rules

import (
	"testing"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

func TestOnlyAFullStopUpgradeSwitchesByItself(t *testing.T) {
	for left, want := range map[uint32]Set{0: Latest(), oldest - 1: Latest(), oldest: Oldest(), model.Semantics: Latest(), model.Semantics + 1: Latest()} {
		if got := Served(left); got != want {
			t.Errorf("a journal left under %d is served under %d, not %d", left, got.Version(), want.Version())
		}
	}
}

// An empty node of a cluster that was founded long ago knows only the founding topology.
func TestAStaleTopologyNeverTurnsNewRulesOn(t *testing.T) {
	for _, stale := range []*journalpb.Topology{nil, {Semantics: 1}, {Semantics: oldest - 1}, {Semantics: oldest}} {
		if got := InForce(stale); got != Oldest() {
			t.Errorf("%v puts semantics %d in force", stale, got.Version())
		}
	}
}
