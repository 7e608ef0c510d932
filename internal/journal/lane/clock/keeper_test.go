package clock

import (
	"slices"
	"testing"
	"time"

	"github.com/reprise-grid/reprise/internal/journal/lane/ledger"
	"github.com/reprise-grid/reprise/internal/journal/lane/logbook"
	"github.com/reprise-grid/reprise/internal/platform/actor"
	"github.com/reprise-grid/reprise/internal/platform/actor/actortest"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
)

// lagAfterStart starts a cluster whose clocks are all right. Its leader first reads samples that have waited so long, and fresh ones
// after its first seal. It returns for how long the seals were behind the clocks after that, and by how much.
func lagAfterStart(t *testing.T, waited ...time.Duration) (lasted, lag time.Duration) {
	t.Helper()
	env := actortest.NewEnv(actor.Addr{Node: model.NodeOf(model.Journal, 1)})
	first := uint32(env.Self().Node)
	replicas := []uint32{first, first + 1, first + 2}
	topology := &journalpb.Topology{Lanes: []*journalpb.LaneConfig{{Replicas: replicas}}}
	keeper := NewKeeper(&logbook.Log{Env: env, Topology: topology, Ledger: ledger.New(model.ControlLane)}, 0)
	c, last := keeper.Lead(), model.Seal{}
	env.Clock, last.Time = time.Minute, model.Time(50*time.Second)
	seal := func(ages ...time.Duration) time.Duration {
		for i, age := range ages {
			keeper.Note(model.NodeID(replicas[i+1]), &meshpb.ClockSample{Now: int64(env.Clock - age), Answers: int64(keeper.age() - age)})
		}
		wall, uptime := c.wallTime(last, topology)
		now, known := c.helm.steer(wall, last.Time, uptime)
		if !known && slices.Min(ages) > 0 {
			return 0 // it waits for a fresh one
		}
		if !known || c.helm.doubted {
			t.Fatalf("at %v, no device runs", uptime)
		}
		last.Time = now
		return time.Duration(env.Now() - now)
	}
	seal(waited...)
	for range 2 * minJumpWait / logbook.IdleEpoch {
		env.Clock += logbook.IdleEpoch
		if behind := seal(0, 0); behind > clockTolerance {
			lasted, lag = lasted+logbook.IdleEpoch, max(lag, behind)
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
	if lasted, lag := lagAfterStart(t, 890*time.Millisecond, 3*time.Second); lasted != 0 {
		t.Errorf("logical time was %v behind for %v", lag, lasted)
	}
}

func TestOnlyAPromptAnswerTellsAClock(t *testing.T) {
	const ms = time.Millisecond
	trips := roundTrips{}
	for _, step := range []struct {
		what        string
		asked, came time.Duration
		prompt      bool
	}{
		{"a quick answer", 10 * ms, 11 * ms, true},
		{"one that a pause held", 1000 * ms, 4000 * ms, false},
		{"another that the same pause held", 1001 * ms, 4000 * ms, false},
		{"the next", 4000 * ms, 4001 * ms, true},
		{"the first over a slow link", 5000 * ms, 5600 * ms, false},
		{"the second", 5600 * ms, 6200 * ms, true},
		{"one to this node's earlier run", time.Hour, 7000 * ms, false},
		{"the third over the slow link", 7000 * ms, 7600 * ms, true},
		{"one from a peer that was paused", 8000 * ms, 18000 * ms, false},
		{"the next, which a shorter pause held", 18000 * ms, 21000 * ms, false},
		{"a quick one after both", 21000 * ms, 21001 * ms, true},
	} {
		if trips.prompt(1, step.asked, step.came) != step.prompt {
			t.Errorf("%s: want prompt = %v", step.what, step.prompt)
		}
	}
}

// The heir last heard its leader a second before it took over.
func TestAFailoverNeitherLengthensNorEndsTheWaitForClocksThatAreBehind(t *testing.T) {
	const last = model.Time(time.Hour)
	behind := wallTime{known: true, own: 1, least: 1, most: 1}
	for _, failover := range []time.Duration{settingWait / 2, settingWait} {
		first, second := model.NodeOf(model.Journal, 1), model.NodeOf(model.Journal, 2)
		topology := &journalpb.Topology{Lanes: []*journalpb.LaneConfig{{Replicas: []uint32{uint32(first), uint32(second)}}}}
		keeperAt := func(node model.NodeID) *Keeper {
			env := actortest.NewEnv(actor.Addr{Node: node})
			env.Clock = failover - time.Second
			return NewKeeper(&logbook.Log{Env: env, Topology: topology, Leader: first}, 0)
		}
		leader, follower := keeperAt(first), keeperAt(second)
		leader.Lead().helm.steer(behind, last, 0)
		follower.Note(first, leader.clockSample())
		heir := follower.Lead()
		for uptime := failover; uptime < 2*settingWait; uptime += time.Second {
			if heir.helm.steer(behind, last, uptime); heir.Doubted() != (uptime < settingWait) {
				t.Fatalf("%v after the start, with a failover at %v, doubted is %t", uptime, failover, heir.Doubted())
			}
		}
	}
}
