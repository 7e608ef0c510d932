package ceilings

import (
	"slices"
	"testing"
	"time"

	"github.com/reprise-grid/reprise/internal/core/cell"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

func asking(millicores uint32, owners ...string) *journalpb.Overload {
	return &journalpb.Overload{Ceilings: []*journalpb.Overload_Ceiling{{Cell: uint64(model.CellOf(7, 0, 1)), Millicores: millicores}}, Owners: owners}
}

// running returns copies on workers 1, 2 and so on.
func running(keepUp ...bool) func(int) []Copy {
	var copies []Copy
	for i, keepsUp := range keepUp {
		copies = append(copies, Copy{model.NodeID(i + 1), keepsUp})
	}
	return func(int) []Copy { return copies }
}

// nothing stands for no decision.
const nothing = -1

func ceilingIn(decided *journalpb.Overload) int {
	if decided == nil {
		return nothing
	}
	return int(decided.Ceilings[0].Millicores)
}

func TestACellGetsThePaceThatTwoCopiesCanKeep(t *testing.T) {
	for name, c := range map[string]struct {
		asks   []uint32
		keepUp []bool
		want   int
	}{
		"one of three asks":           {[]uint32{100}, []bool{true, true, true}, nothing},
		"two of three ask":            {[]uint32{100, 500}, []bool{false, false, true}, 500},
		"all three ask":               {[]uint32{900, 100, 500}, []bool{true, false, true}, 500},
		"one of two asks":             {[]uint32{100}, []bool{true, true}, 100},
		"both of two ask":             {[]uint32{500, 100}, []bool{true, true}, 100},
		"one asks beside a dead one":  {[]uint32{100}, []bool{true, true, false}, 100},
		"two of four ask, in a move":  {[]uint32{100, 100}, []bool{true, true, true, true}, nothing},
		"the only one that runs asks": {[]uint32{100}, []bool{true, false, false}, 100},
		"workers without a copy ask":  {[]uint32{0, 0, 100, 100}, []bool{true, true}, nothing},
	} {
		var table Table
		for i, millicores := range c.asks {
			table.Ask(model.NodeID(i+1), asking(millicores), 0)
		}
		if got := ceilingIn(table.Decide(0, running(c.keepUp...))); got != c.want {
			t.Errorf("%s: the ceiling is %d, want %d", name, got, c.want)
		}
	}
}

func TestACeilingFollowsTheCopiesAndTheirRenewals(t *testing.T) {
	var table Table
	all, oneDown := running(true, true, true), running(true, true, false)
	expect := func(when string, now time.Duration, copies func(int) []Copy, want int) {
		t.Helper()
		if got := ceilingIn(table.Decide(now, copies)); got != want {
			t.Errorf("%s: the ceiling is %d, want %d", when, got, want)
		}
	}
	table.Ask(1, asking(100), 0)
	expect("at first", 0, all, nothing)
	expect("once another copy is down", 0, oneDown, 100)
	expect("without news", 0, oneDown, nothing)
	table.Ask(1, asking(100), time.Second)
	expect("at a renewal", time.Second, oneDown, 100)
	expect("once that copy is back", time.Second, all, 0)
	expect("when it is down again", time.Second, oneDown, 100)
	expect("when the wish has lapsed", time.Second+cell.CeilingLife, oneDown, 0)
	if len(table.cells) > 0 {
		t.Error("the cell is still kept")
	}
}

func TestOneWorkerOfThreePressesNoOwner(t *testing.T) {
	var table Table
	table.Ask(1, asking(100, "ana", "bo"), 0)
	table.Ask(2, asking(200, "ana", "cy"), 0)
	if got := table.Decide(0, running(true, true, true)).GetOwners(); !slices.Equal(got, []string{"ana"}) {
		t.Errorf("the pressed owners are %v", got)
	}
}
