package control

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
)

// Passing a lane over skips job numbers, and the manual calls a new cluster's first job 1.
func TestALaneThatIsLateToBeFoundedIsNotPassedOver(t *testing.T) {
	c, env := smallLeader()
	c.topology.Lanes, env.Clock = make([]*journalpb.LaneConfig, 3), time.Minute
	c.standby.noteLoad(&meshpb.LaneReport{Lane: 2})
	if passes := c.aroundSilentLanes(); passes != nil {
		t.Errorf("before lane 1 has begun, the passes are %v", passes)
	}
	c.seal.Settled = 1
	if passes := c.aroundSilentLanes(); !slices.Equal(passes, []uint32{math.MaxUint32, 0}) {
		t.Errorf("after lane 1 has fallen silent, the passes are %v", passes)
	}
}
