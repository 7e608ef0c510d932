package lane

import (
	"testing"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/test/knownbug"
)

// lagAfterStart starts a cluster whose clocks are all right. Its leader first reads samples that have waited so long, and fresh ones
// after its first seal. It returns for how long the seals were behind the clocks after that, and by how much.
func lagAfterStart(t *testing.T, waited ...time.Duration) (lasted, lag time.Duration) {
	t.Helper()
	c, env := smallLeader()
	c.clocks, c.helm = wallClocks{}, helm{logicalClock: &c.logical}
	first := uint32(env.Self().Node)
	replicas := []uint32{first, first + 1, first + 2}
	c.topology.Lanes[model.ControlLane] = &journalpb.LaneConfig{Replicas: replicas}
	env.Clock, c.seal.Time = time.Minute, model.Time(50*time.Second)
	seal := func(ages ...time.Duration) time.Duration {
		for i, age := range ages {
			c.noteClock(model.NodeID(replicas[i+1]), &meshpb.ClockSample{Now: int64(env.Clock - age)})
		}
		wall, uptime := c.wallTime()
		now, known := c.helm.steer(wall, c.seal.Time, uptime)
		if !known || c.helm.doubted {
			t.Fatalf("at %v, no device runs", uptime)
		}
		c.seal.Time = now
		return time.Duration(env.Now() - now)
	}
	seal(waited...)
	for range 2 * minJumpWait / idleEpoch {
		env.Clock += idleEpoch
		if behind := seal(0, 0); behind > clockTolerance {
			lasted, lag = lasted+idleEpoch, max(lag, behind)
		}
	}
	return lasted, lag
}

func TestOneStaleSampleLeavesNoLag(t *testing.T) {
	for _, waited := range [][]time.Duration{{0, 0}, {0, 3 * time.Second}} {
		if lasted, lag := lagAfterStart(t, waited...); lasted != 0 {
			t.Errorf("after samples that waited %v, logical time was %v behind for %v", waited, lag, lasted)
		}
	}
}

// The samples lay in the leader's sockets while its process was paused.
func TestFreshSamplesEndTheLagOfAPausedStart(t *testing.T) {
	knownbug.Fails(t, `logical time was 890ms behind for 30s`)
	if lasted, lag := lagAfterStart(t, 890*time.Millisecond, 3*time.Second); lasted != 0 {
		t.Errorf("logical time was %v behind for %v", lag, lasted)
	}
}
