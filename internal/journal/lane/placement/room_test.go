package placement

import (
	"math"
	"slices"
	"testing"

	"github.com/reprise-grid/reprise/internal/core/model"
)

func TestRoomIsWhatFitsWithTheLargestWorkerLost(t *testing.T) {
	first := []uint32{uint32(model.NodeOf(model.Worker, 1))}
	for _, c := range []struct {
		shares  []int64
		drained []uint32
		want    int64
	}{
		{nil, nil, math.MaxInt64},
		{[]int64{100}, nil, 100},
		{[]int64{100, 300}, nil, 100},
		{[]int64{100, 100, 100}, nil, 100},
		{[]int64{100, 100, 100, 100}, nil, 100},
		{[]int64{100, 200, 300}, nil, 100},
		{[]int64{100, 100, 100, 100, 100}, first, 100},
		{[]int64{900, 100, 100, 100, 100}, nil, 133},
		{[]int64{0, 100, 100}, nil, math.MaxInt64},
	} {
		var r Roster
		for i, share := range c.shares {
			w, _ := r.Enlist(model.NodeOf(model.Worker, i+1), nil)
			w.Share = share
		}
		if got := r.Usable(c.drained).Room(1); got != c.want {
			t.Errorf("workers with %v, of which %d are drained, have room for %d, want %d", c.shares, len(c.drained), got, c.want)
		}
	}
}

func TestAnOwnerWaitsOnlyIfItCrowdsHalfOfTheWorkers(t *testing.T) {
	var r Roster
	for i, owners := range [][]string{{"ada", "bob"}, {"ada"}, nil} {
		w, _ := r.Enlist(model.NodeOf(model.Worker, i+1), nil)
		w.Crowding = owners
	}
	if got := r.Usable(nil).Crowding(1); len(got) != 1 || got[0] != "ada" {
		t.Errorf("%v must wait", got)
	}
}

func TestOnAFullClusterOnlyOwnersUnderAFairShareStartMore(t *testing.T) {
	for name, c := range map[string]struct {
		// holdings are those of each worker, which has a copy of every cell. There is room for 100.
		holdings map[string]int64
		admitted []string
	}{
		"nothing is known":       {nil, nil},
		"one has filled it":      {map[string]int64{"ada": 150, "bob": 10}, []string{"bob", "cy"}},
		"a second is at half":    {map[string]int64{"ada": 150, "bob": 50}, []string{"cy"}},
		"the modest leave some":  {map[string]int64{"ada": 150, "bob": 40, "cy": 2}, []string{"bob", "cy"}},
		"all hold too much":      {map[string]int64{"ada": 40, "bob": 40, "cy": 40}, nil},
		"the owners are unknown": {map[string]int64{"": 150}, nil},
	} {
		var r Roster
		var held int64
		for i := range 2 {
			w, _ := r.Enlist(model.NodeOf(model.Worker, i+1), nil)
			w.Holdings = c.holdings
		}
		for _, bytes := range c.holdings {
			held += bytes
		}
		if got := slices.DeleteFunc([]string{"ada", "bob", "cy"}, func(owner string) bool { return !r.UnderShare(owner, held, 100) }); !slices.Equal(got, c.admitted) {
			t.Errorf("%s: %v may start more, want %v", name, got, c.admitted)
		}
	}
}
