package replica

import (
	"testing"
	"time"

	"github.com/reprise-grid/reprise/internal/platform/disk"
)

func TestALeaderTellsAHungDiskFromASlowOne(t *testing.T) {
	t.Parallel()
	c := warm(t, 1, 5, preferFirst)
	hung, slow := node(4), node(5)
	c.sim.Node(hung).Disk().SetSpeed(disk.Speed{Sync: 8 * time.Second})
	c.sim.Node(slow).Disk().SetSpeed(disk.Speed{Sync: time.Second})
	c.sim.Run(4 * time.Second)
	for _, id := range c.leader(0).Members() {
		if c.leader(0).Hung(id) != (id == hung) {
			t.Errorf("%s is misjudged", id)
		}
	}
	c.sim.Node(hung).Disk().SetSpeed(disk.Speed{Sync: ms})
	c.await(15*time.Second, "the disk to count again", func() bool { return !c.leader(0).Hung(hung) })
}
