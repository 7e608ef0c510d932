package ceilings

import (
	"slices"
	"testing"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
)

func threeCopies(int) []Copy { return []Copy{{1, true}, {2, true}, {3, true}} }

func TestARationFollowsTheSecondCopyAndEndsGradually(t *testing.T) {
	var b Backlogs
	id, now := model.CellOf(1, 0, 1), time.Second
	say := func(worker model.NodeID, perS float64) {
		b.Hear(worker, &meshpb.Backlogs{Cells: []*meshpb.Backlogs_Cell{{Cell: uint64(id), PerS: perS, ShortOfCores: true, Owner: "ada"}}}, now)
	}
	// flood offers 10,000 messages in a second, and returns how many were taken.
	flood := func() (taken int) {
		for range 10 {
			b.Decide(now, threeCopies)
			now += 100 * time.Millisecond
			for n := 0; n < 1000 && (!b.Rationed(id) || b.Take(id, now)); n++ {
				taken++
			}
		}
		return taken
	}
	if say(1, 0); flood() != 10_000 || len(b.Owners)+len(b.Swamped) > 0 {
		t.Fatalf("one worker's word counts: %+v", b)
	}
	say(2, 100)
	if taken := flood(); taken != 100 || !slices.Equal(b.Owners, []string{"ada"}) || !slices.Equal(b.Swamped, []model.NodeID{1, 2}) {
		t.Fatalf("%d messages were taken: %+v", taken, b)
	}
	b.Hear(2, new(meshpb.Backlogs), now)
	if taken := flood(); taken <= 100 || taken > 400 || len(b.Owners) > 0 {
		t.Errorf("in the second after, %d messages were taken: %+v", taken, b)
	}
	for range 4 {
		flood()
	}
	if b.Rationed(id) || b.Shedding {
		t.Error("the ration has not ended")
	}
}

func TestWorkersAreSwampedOnlyIfTheirCeilingIsGranted(t *testing.T) {
	var table Table
	wish := &journalpb.Overload{Ceilings: []*journalpb.Overload_Ceiling{{Cell: uint64(model.CellOf(1, 0, 1)), Millicores: 100}}}
	for i, want := range [][]model.NodeID{nil, {1, 2}} {
		table.Ask(model.NodeID(i+1), wish, 0)
		if table.Decide(0, threeCopies); !slices.Equal(table.Swamped(), want) {
			t.Errorf("got %v, want %v", table.Swamped(), want)
		}
	}
}

func TestOnlyResultsThatKeepOutrunningACellCostItsOwnerWindows(t *testing.T) {
	for lasting, blamed := range map[time.Duration]bool{8 * time.Second: false, 12 * time.Second: true} {
		var b Backlogs
		id := model.CellOf(1, 0, 1)
		for now := time.Duration(0); now <= 20*time.Second; now += 100 * time.Millisecond {
			word := &meshpb.Backlogs{Cells: []*meshpb.Backlogs_Cell{{Cell: uint64(id), Owner: "ada", TakesPerS: 5, Behind: now < 19*time.Second}}}
			b.Hear(1, word, now)
			b.Hear(2, word, now)
			if b.Decide(now, threeCopies); now < lasting {
				b.Note(id)
			}
			if want := blamed && now >= outrunFor && now < 19*time.Second; (len(b.Owners) > 0) != want {
				t.Fatalf("%v into a burst of %v, the owners are %v", now, lasting, b.Owners)
			}
		}
	}
}
