package gateway

import (
	"sync"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/internal/core/model"
)

func TestWithoutWordOfItsLanesOnlyAJobThatIsKnownToHaveBegunIsCalledRunning(t *testing.T) {
	t.Parallel()
	c, ctx := startCluster(t), t.Context()
	begun := submit(t, c.operator, "def main(args): recv()")
	g := c.gateways[0]
	must(g.history.Await(ctx, model.Epoch(begun.StartEpoch)))
	later := proto.CloneOf(begun)
	later.StartEpoch += 1e6

	c.isolated.Store(c.topology.Lanes[0].Replicas[0])
	eventually(t, "the node to lose its leader", func() bool { return !g.wordOnLanes(ctx).answered })
	time.Sleep(laneNewsLife)
	var callers sync.WaitGroup
	for range 8 {
		callers.Go(func() {
			if jobs := g.markStarting(ctx, begun, later); jobs[0].ShownState != "" || jobs[1].ShownState != "starting" {
				t.Errorf("the states are %q and %q", jobs[0].ShownState, jobs[1].ShownState)
			}
		})
	}
	callers.Wait()
}
