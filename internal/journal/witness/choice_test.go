package witness

import (
	"fmt"
	"slices"
	"testing"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/journal/zones"
)

func TestWitnessesOutlastAnyZone(t *testing.T) {
	for _, racks := range []int{3, 20} {
		for _, inARow := range []int{1, 2, 4, 20} {
			topology := new(journalpb.Topology)
			first := Of(topology, nil)
			var running []Candidate
			zoneOf := map[model.NodeID]string{}
			for i := range racks * 20 {
				c := Candidate{model.NodeOf(model.Worker, i+1), fmt.Sprint(i / inARow % racks)}
				running, zoneOf[c.Node] = append(running, c), c.Zone
			}
			all, tally := Of(topology, Recruits(topology, running, first)), zones.Tally{}
			for _, node := range all {
				tally[zoneOf[node]]++
			}
			// A disk from before the zones asks the first ones, so they must stay.
			if len(all)-tally.With("") < 3 || len(all) > 8 || !slices.Equal(all[:len(first)], first) {
				t.Errorf("%d racks, %d in a row: the witnesses are %v", racks, inARow, all)
			}
			if more := Recruits(topology, running, all); len(more) > 0 {
				t.Errorf("%d racks, %d in a row: %v are recruited beside %v", racks, inARow, more, all)
			}
		}
	}
}

func TestRecruitsMakeUpForWorkersThatDoNotRun(t *testing.T) {
	worker := func(number int) model.NodeID { return model.NodeOf(model.Worker, number) }
	var running []Candidate
	for number := 5; number < 50; number++ {
		running = append(running, Candidate{Node: worker(number)})
	}
	topology := &journalpb.Topology{Drained: []uint32{uint32(worker(6))}}
	got := Recruits(topology, running, []model.NodeID{worker(1), worker(5), worker(30)})
	if want := []model.NodeID{worker(7), worker(8), worker(9)}; !slices.Equal(got, want) {
		t.Errorf("it recruits %v, want %v", got, want)
	}
}
