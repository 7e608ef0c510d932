package sim

import (
	"maps"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/journal/lane"
	"github.com/reprise-grid/reprise/internal/journal/lane/feed"
	"github.com/reprise-grid/reprise/internal/platform/actor"
)

// feeding is a run on three workers in which every busy lane counts as heavy.
type feeding struct {
	*world
	leader model.NodeID
	// fedBy has the replica of lane 1 that last fed each worker an uncommitted entry, and byFollowers counts the followers' entries.
	fedBy       map[model.NodeID]model.NodeID
	byFollowers int
}

func withFeeders(seed uint64) *feeding {
	f := &feeding{world: newWorld(seed, nil), fedBy: map[model.NodeID]model.NodeID{}}
	f.crew, f.tune = 3, func(s *lane.Settings) { s.HeavyBytesPerS = 1 }
	f.tamper = append(f.tamper, func(from, to actor.Addr, msg any) bool {
		if m, ok := msg.(*meshpb.Feed); ok && to.Port == actor.TapPort(1) && len(m.Checks) > 0 {
			if f.fedBy[to.Node] = from.Node; from.Node != f.leader {
				f.byFollowers += len(m.Checks)
			}
		} else if is[*meshpb.Assignments](msg) && from.Port == actor.LanePort(1) {
			f.leader = from.Node
		}
		return true
	})
	return f
}

func (f *feeding) followers() (nodes []model.NodeID) {
	for _, worker := range f.workers {
		if node := f.fedBy[worker.ID()]; node != f.leader && !slices.Contains(nodes, node) {
			nodes = append(nodes, node)
		}
	}
	return nodes
}

func TestFollowersFeedAheadOfTheCommitThroughFaults(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		f := withFeeders(seed)
		if mustKeepPromises(t, f.world); f.byFollowers == 0 {
			t.Errorf("seed %d: no follower fed an uncommitted entry", seed)
		}
	}
}

func TestAFeederThatFallsSilentDelaysNoRouteAndIsReplaced(t *testing.T) {
	t.Parallel()
	const silentFrom = 5 * time.Second
	f := withFeeders(1)
	var silent model.NodeID
	f.net.After(silentFrom, func() {
		if len(f.followers()) < 2 {
			t.Fatalf("%v leads, and the workers are fed by %v", f.leader, f.fedBy)
		}
		silent = f.followers()[0]
	})
	f.drop(func(from, to actor.Addr, msg any) bool {
		return is[*meshpb.Feed](msg) && from.Node == silent && to.Port == actor.TapPort(1)
	})
	f.net.After(silentFrom+1500*time.Millisecond, func() {
		if slices.Contains(f.followers(), silent) {
			t.Errorf("%v still feeds a worker", silent)
		}
	})
	mustDelayNoRoute(t, f.world)
}

// Twelve workers say that they are busy, so lane 1 takes some that only ever have a few of its shards.
func TestWorkersWithFewShardsRunAhead(t *testing.T) {
	t.Parallel()
	for _, heavy := range []int{0, 1} {
		f := withFeeders(1)
		f.calm, f.crew, f.tune = true, 12, func(s *lane.Settings) { s.HeavyBytesPerS = heavy }
		most := map[model.NodeID]int{}
		f.tamper = append(f.tamper, func(from, to actor.Addr, msg any) bool {
			switch m := msg.(type) {
			case *meshpb.Hello:
				m.Millicores = 1000
			case *meshpb.Report:
				m.Millicores = 110
			case *meshpb.Assignments:
				if from.Port == actor.LanePort(1) && len(m.Shards) > 0 {
					most[to.Node] = max(most[to.Node], len(m.Shards))
				}
			}
			return true
		})
		mustKeepPromises(t, f.world)
		maps.DeleteFunc(most, func(_ model.NodeID, shards int) bool { return feed.Whole(shards) })
		for worker, shards := range most {
			if f.fedBy[worker] == 0 {
				t.Errorf("%v has had %d shards, and has not run ahead", worker, shards)
			}
		}
		if len(most) == 0 || heavy > 0 && f.byFollowers == 0 {
			t.Errorf("heavy=%d: %d workers have had few shards, and followers have fed %d entries", heavy, len(most), f.byFollowers)
		}
	}
}

// busyParts sends 40 MB a second for a second, which no gigabit link could carry to followers and workers too.
const busyParts = `
def main(args):
    for _ in range(50):
        if part():
            recv()
        else:
            send(pid(1, 0), words(100000))
            sleep(0.02)
`

func TestOnOneMachineTheLeaderFeedsABusyLanesWorkers(t *testing.T) {
	t.Parallel()
	f := withFeeders(1)
	f.calm, f.tune = true, func(s *lane.Settings) { s.HeavyBytesPerS = 0 }
	fedBytes, byFollowers := 0, 0
	f.tamper = append(f.tamper, func(_, _ actor.Addr, msg any) bool {
		switch m := msg.(type) {
		case *meshpb.Feed:
			fedBytes += proto.Size(m)
		case *meshpb.Assignments:
			if m.Feeder != 0 {
				byFollowers++
			}
		}
		return true
	})
	program := compiled("parts.star", []byte(busyParts))()
	f.net.After(2*time.Second, func() {
		f.client.submitProgram(program, &reprisev1.JobSpec{Parts: 2})
		f.client.spared = append(f.client.spared, f.client.jobs[len(f.client.jobs)-1])
	})
	if mustKeepPromises(t, f.world); fedBytes < 100e6 || byFollowers > 0 {
		t.Errorf("workers were fed %d bytes, and sent to a follower %d times", fedBytes, byFollowers)
	}
}
