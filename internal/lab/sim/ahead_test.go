package sim

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/platform/actor"
)

// losingEntries makes a calm run in which, twice, the entries that data lanes' leaders send to their followers stop
// arriving. Workers still get them, and run them, until other leaders are elected. It counts the copies that start again.
func losingEntries(seed uint64) (w *world, restarts *int) {
	w, restarts = newWorld(seed, nil), new(int)
	w.calm = true
	type place struct {
		worker model.NodeID
		port   actor.Port
	}
	ranAhead, cutOff := map[place]bool{}, map[actor.Addr]time.Duration{}
	w.tamper = append(w.tamper, func(from, to actor.Addr, msg any) bool {
		now := w.net.Now()
		switch m := msg.(type) {
		case *meshpb.Feed:
			if m.AheadTerm == 0 {
				break
			}
			ranAhead[place{to.Node, to.Port}] = true
			if now > time.Second && now%(1500*time.Millisecond) < 50*time.Millisecond && now < faultsFor {
				cutOff[from] = now + 700*time.Millisecond
			}
		case *meshpb.FindCheckpoint:
			if at := (place{from.Node, from.Port}); ranAhead[at] {
				*restarts++
				delete(ranAhead, at)
			}
		case *meshpb.ReplicaMessage, *meshpb.Onward:
			return now >= cutOff[from]
		}
		return true
	})
	return w, restarts
}

var losingSeeds = []uint64{1, 2, 3, 6, 7, 8}

func TestCopiesThatRanLostEntriesStartAgain(t *testing.T) {
	t.Parallel()
	for _, seed := range losingSeeds {
		for _, alone := range []bool{false, true} {
			w, restarts := losingEntries(seed)
			if alone {
				w.skipTwins()
			}
			if result := w.run(); len(result.Violations) > 0 || *restarts == 0 {
				t.Errorf("seed %d, alone %t: %d copies started again; violations: %v", seed, alone, *restarts, result.Violations)
			}
		}
	}
}

func TestEachRuleOfRunningAheadIsNeeded(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		plant func(msg any)
		found string
	}{
		"outputs leave before the commit": {func(msg any) {
			if m, ok := msg.(*meshpb.Tentative); ok && m.Outputs != nil {
				m.Index = 0
			}
		}, "sent out"},
		"a leader takes crossings that rest on another's entries": {func(msg any) {
			if m, ok := msg.(*meshpb.Tentative); ok && m.Offer != nil {
				m.Index = 0
			}
		}, "diverged"},
		"a copy takes lost entries for committed": {func(msg any) {
			if m, ok := msg.(*meshpb.Feed); ok && m.AheadTerm != 0 {
				m.Committed = m.Next - 1
			}
		}, "diverged"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for _, seed := range losingSeeds {
				w, _ := losingEntries(seed)
				w.skipTwins()
				w.tamper = append(w.tamper, func(_, _ actor.Addr, msg any) bool { c.plant(msg); return true })
				if slices.ContainsFunc(w.run().Violations, func(v Violation) bool { return strings.Contains(v.Detail, c.found) }) {
					return
				}
			}
			t.Errorf("no seed noticed")
		})
	}
}
