package gridhost

import (
	"testing"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/journal/history"
	"github.com/reprise-grid/reprise/internal/platform/actor"
	"github.com/reprise-grid/reprise/internal/platform/actor/actortest"
)

// busyEnv never gets round to its timers.
type busyEnv struct {
	*actortest.Env
	saves []*save
}

func (e *busyEnv) After(_ time.Duration, msg any) {
	if s, ok := msg.(*save); ok {
		e.saves = append(e.saves, s)
	}
}

func TestAHostThatCatchesUpKeepsNoCheckpointInItsTimers(t *testing.T) {
	const checkpoints = 20
	replica := actor.Addr{Node: model.NodeOf(model.Journal, 1), Port: actor.LanePort(model.ControlLane)}
	env := &busyEnv{Env: actortest.NewEnv(actor.Addr{Node: replica.Node, Port: actor.PortGrid})}
	h := New(env, nil, new(history.Changes), false)
	h.Receive(replica, &meshpb.FoundCheckpoint{Session: h.subscriber.Session()})
	h.Flush()
	feed := &meshpb.Feed{Session: h.subscriber.Session(), Attempt: last[*meshpb.Subscribe](t, env.Env).Attempt, First: 1}
	for epoch := range model.Epoch(checkpoints) {
		seal := model.Seal{Epoch: epoch + 1, Time: model.Time(epoch+1) * 1e7, Lanes: 1, Semantics: model.Semantics, Checkpoint: true}.Input(model.KindSeal)
		feed.Entries = append(feed.Entries, seal.Append(nil))
	}
	if h.Receive(replica, feed); len(env.saves) != checkpoints {
		t.Fatalf("it has begun %d checkpoints", len(env.saves))
	}
	for i, s := range env.saves[:checkpoints-1] {
		if s.pieces != nil || s.Saving != nil {
			t.Fatalf("the timer of checkpoint %d still holds it", i+1)
		}
	}
}

// slowEnv takes a millisecond between two readings of its clock.
type slowEnv struct {
	*actortest.Env
	rest time.Duration
}

func (e *slowEnv) Uptime() time.Duration {
	e.Clock += time.Millisecond
	return e.Clock
}

func (e *slowEnv) After(rest time.Duration, _ any) { e.rest = rest }

func TestAHostRestsBetweenTheStepsOfACheckpointButNotForLong(t *testing.T) {
	replica := actor.Addr{Node: model.NodeOf(model.Journal, 1), Port: actor.LanePort(model.ControlLane)}
	for age, want := range map[time.Duration]time.Duration{0: restsPerStep * time.Millisecond, restsFor: 0} {
		env := &slowEnv{Env: actortest.NewEnv(actor.Addr{Node: replica.Node, Port: actor.PortGrid})}
		h := New(env, nil, new(history.Changes), false)
		h.Receive(replica, &meshpb.FoundCheckpoint{Session: h.subscriber.Session()})
		h.beginSave()
		env.Clock, env.rest = env.Clock+age, -1
		if h.continueSave(h.save); env.rest != want {
			t.Errorf("%v into a checkpoint, it rests for %v", age, env.rest)
		}
	}
}
