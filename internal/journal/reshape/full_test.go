package reshape

import (
	"slices"
	"testing"

	"github.com/reprise-grid/reprise/internal/journal/wal"
)

func TestAFullReplicaHelpsToReplaceADeadOne(t *testing.T) {
	g := newGrid(t, 4, 1)
	status := g.status()
	findNode(status, "journal-1").Up, findNode(status, "journal-2").DiskFreeBytes = false, wal.DefaultReserveBytes-1
	findReplica(status.Lanes[0], "journal-1").Healthy, findReplica(status.Lanes[0], "journal-2").Healthy = false, false
	if next, pending, err := Step(g.topology, status, onNodes(4, 2, 3)); err != nil || next == nil || !slices.Contains(next.Lanes[0].Replicas, journal(4)) {
		t.Errorf("the lane does not move: %q, %v", pending, err)
	}
}

func TestFullReplicasCountOnlyInALaneThatIsOutOfRoom(t *testing.T) {
	for _, c := range []struct {
		full  []string
		free  uint64
		moves bool
	}{
		{[]string{"journal-1", "journal-2", "journal-3"}, wal.DefaultReserveBytes - 1, true},
		{[]string{"journal-1", "journal-2"}, wal.DefaultReserveBytes - 1, true},
		{[]string{"journal-2"}, wal.DefaultReserveBytes - 1, false},
		{[]string{"journal-1", "journal-2", "journal-3"}, 1, false},
	} {
		g := newGrid(t, 4, 1)
		status := g.status()
		for _, node := range c.full {
			findNode(status, node).DiskFreeBytes, findReplica(status.Lanes[0], node).Healthy = c.free, false
		}
		next, pending, err := Step(g.topology, status, onNodes(4, 2, 3))
		if moved := next != nil && slices.Contains(next.Lanes[0].Replicas, journal(4)); err != nil || moved != c.moves || OutOfRoom(status) != c.moves {
			t.Errorf("with %d bytes free on %v, moved: %t, out of room: %t, %q, %v", c.free, c.full, moved, OutOfRoom(status), pending, err)
		}
	}
}
