package reshape

import (
	"testing"

	"github.com/reprise-grid/reprise/api/reprisev1"
)

func TestARestartedWorkerIsAwaitedUntilItsCopiesHaveCaughtUp(t *testing.T) {
	all := []string{"worker-1", "worker-2", "worker-3"}
	for name, c := range map[string]struct {
		up, placed, catchingUp, slow []string
		want                         int
	}{
		"it has no copy yet":  {up: all, placed: all[:2], want: 1},
		"its copy is behind":  {up: all, placed: all, catchingUp: all[2:], want: 1},
		"its copy keeps up":   {up: all, placed: all},
		"it is known as slow": {up: all, placed: all, catchingUp: all[2:], slow: all[2:]},
		"there are only two":  {up: all[:2], placed: all[:2]},
	} {
		shard := &reprisev1.ShardStatus{Workers: c.placed, CatchingUp: c.catchingUp}
		status := &reprisev1.GetClusterResponse{Lanes: []*reprisev1.LaneStatus{{Lane: 1, SlowWorkers: c.slow, Shards: []*reprisev1.ShardStatus{shard}}}}
		for _, node := range c.up {
			status.Nodes = append(status.Nodes, &reprisev1.NodeStatus{Node: node, Up: true})
		}
		staffing := Staffing{}
		if got := staffing.Pending(status); len(got) != c.want {
			t.Errorf("%s: %q", name, got)
		}
		if shard.CatchingUp = c.placed; len(staffing.Pending(status)) != c.want {
			t.Errorf("%s: a later lag changed the answer", name)
		}
	}
}
