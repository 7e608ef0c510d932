package reshape

import (
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/journal/lane/logbook"
)

func TestOnlyTheLastNoticeOfEachOtherLineageIsRepeatedAndOnlyOnce(t *testing.T) {
	worker := func(n int) uint32 { return uint32(model.NodeOf(model.Worker, n)) }
	revoked := func(ends ...int64) (all []*journalpb.Revocation) {
		for i, end := range ends {
			all = append(all, &journalpb.Revocation{Node: worker(i + 1), EndingBefore: end})
		}
		return all
	}
	current := newGrid(t, 3, 1).topology
	current.Version, current.Revoked, current.Heeded = 4, revoked(50, 5), []*journalpb.Heeded{{Lineage: "parent", Version: 3}}
	known := []*journalpb.Topology{{Lineage: "parent", Version: 3, Revoked: revoked(99)}, {Lineage: "own", Version: 100, Revoked: revoked(99)}}
	if next := Heed(current, "own", known); next != nil {
		t.Errorf("notices that it knows give %v", next)
	}
	notices := append(known,
		&journalpb.Topology{Lineage: "parent", Version: 6, Revoked: revoked(7, 7, 7), Removed: []uint32{journal(3)}},
		&journalpb.Topology{Lineage: "parent", Version: 5, Revoked: revoked(99, 99)},
		&journalpb.Topology{Lineage: "sibling", Version: 2, Removed: []uint32{worker(4)}})
	want := proto.CloneOf(current)
	want.Version, want.Revoked, want.Removed, want.Unwanted = 5, revoked(50, 7, 7), []uint32{worker(4)}, []uint32{journal(3)}
	want.Heeded = []*journalpb.Heeded{{Lineage: "parent", Version: 6}, {Lineage: "sibling", Version: 2}}
	if next := Heed(current, "own", notices); !proto.Equal(next, want) || Heed(next, "own", notices) != nil {
		t.Errorf("got %v\nwant %v", next, want)
	}
}

func TestAnUnwantedNodeIsDismissedWithoutStoppingALane(t *testing.T) {
	for name, c := range map[string]struct {
		journals         int
		unwanted, down   []uint32
		removed, revoked int
	}{
		"another can take its lanes":  {journals: 4, unwanted: []uint32{journal(3)}, removed: 1},
		"none can":                    {journals: 3, unwanted: []uint32{journal(3)}, revoked: 1},
		"its vote is needed":          {journals: 3, unwanted: []uint32{journal(3)}, down: []uint32{journal(1)}},
		"a lane's majority is so too": {journals: 3, unwanted: []uint32{journal(2), journal(3)}},
	} {
		g := newGrid(t, c.journals, 2)
		g.topology.Unwanted, g.down = c.unwanted, c.down
		for range 20 {
			if wanted := Dismiss(g.topology, g.status()); wanted != nil {
				var err error
				if g.topology, err = logbook.NextTopology(g.topology, wanted, 1); err != nil {
					t.Fatal(err)
				}
				g.settle()
			}
		}
		got := g.topology
		short := slices.ContainsFunc(got.Lanes, func(l *journalpb.LaneConfig) bool { return len(l.Replicas) != 3 })
		if short || len(got.Removed) != c.removed || len(got.Revoked) != c.revoked || len(UnwantedProblems(got)) != len(c.unwanted)-c.removed {
			t.Errorf("%s: %v", name, got)
		}
	}
}
