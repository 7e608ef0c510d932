package packs

import (
	"slices"
	"testing"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/core/stored"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/platform/actor"
	"github.com/reprise-grid/reprise/internal/platform/actor/actortest"
)

func is[M any](msg any) bool {
	_, ok := msg.(M)
	return ok
}

func TestAnUploadFollowsALaneThatHasMovedMeanwhile(t *testing.T) {
	journal := func(number int) model.NodeID { return model.NodeOf(model.Journal, number) }
	env := actortest.NewEnv(actor.Addr{Node: model.NodeOf(model.Worker, 1)})
	u := &upload{
		Checkpoint: Checkpoint{Lane: 1, Epoch: 1, Bytes: stored.Memory(randomBytes(1000, 1)), Period: time.Second},
		env:        env, replica: journal(1), held: map[model.NodeID]int{},
	}
	// round has the followers take all that they are offered, and then names the lane's replicas.
	round := func(followers [2]int, replicas ...model.NodeID) (ended bool) {
		env.Clock += time.Second
		u.tick()
		for _, number := range followers {
			u.Receive(u.store(journal(number)), &meshpb.HeldPacks{Count: uint32(u.shown)})
		}
		sent := actortest.Take[any](env)
		if slices.ContainsFunc(sent, is[*meshpb.GetBase]) {
			u.Receive(u.store(journal(1)), &meshpb.Base{Replicas: numbers(replicas), Leader: uint32(journal(1))})
		}
		return slices.ContainsFunc(append(sent, actortest.Take[any](env)...), is[Uploaded])
	}
	round([2]int{2, 3}, journal(1), journal(2), journal(3))
	if round([2]int{2, 3}, journal(1), journal(4), journal(5)) || u.held[journal(2)] == 0 {
		t.Fatalf("it ended with its packs on replicas that have left, or sent them none: %v", u.held)
	}
	if !round([2]int{4, 5}, journal(1), journal(4), journal(5)) {
		t.Error("it did not end once the new replicas had them")
	}
}
