package placement

import (
	"math"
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
		{[]int64{100, 100, 100, 100}, nil, 150},
		{[]int64{100, 100, 100, 100}, first, 100},
		{[]int64{900, 100, 100, 100, 100}, nil, 200},
		{[]int64{0, 100, 100}, nil, math.MaxInt64},
	} {
		var r Roster
		for i, share := range c.shares {
			w, _ := r.Enlist(model.NodeOf(model.Worker, i+1), nil)
			w.Share = share
		}
		if got := r.Room(c.drained); got != c.want {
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
	if got := r.Crowding(); len(got) != 1 || got[0] != "ada" {
		t.Errorf("%v must wait", got)
	}
}
