package copies

import (
	"bytes"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/platform/actor"
	"github.com/reprise-grid/reprise/internal/platform/actor/actortest"
)

type restoredMachine struct {
	idleMachine
	checkpoint *journalpb.ShardCheckpoint
}

func (m *restoredMachine) Restore(_ model.Epoch, checkpoint *journalpb.ShardCheckpoint) error {
	m.checkpoint = checkpoint
	return nil
}

func TestACheckpointIsFetchedWhenThereIsRoomAndArrivesWhole(t *testing.T) {
	random := rand.NewChaCha8([32]byte{})
	var pieces [][]byte
	for _, size := range []int{0, 5, chunkBytes, 0, 40 * chunkBytes, 1, 777} {
		piece := make([]byte, size)
		_, _ = random.Read(piece)
		pieces = append(pieces, piece)
	}
	saved := encode(pieces, []byte("outbox"))

	env, machine, room := actortest.NewEnv(actor.Addr{Node: model.NodeOf(model.Worker, 1)}), new(restoredMachine), false
	f := New(env, 1, 0, replica.Node, machine, nil)
	f.MayLoad = func(int64) bool { return room }
	f.Receive(replica, &meshpb.FoundCheckpoint{
		Session: f.session, Checkpoint: &journalpb.CheckpointRef{Epoch: 1, Source: 7, Indexes: make([]uint64, saved.chunks())},
	})
	if f.Tick(); len(actortest.Take[*meshpb.GetChunk](env)) > 0 {
		t.Fatal("chunks are fetched without room")
	}
	room = true
	f.Tick()
	for asked := actortest.Take[*meshpb.GetChunk](env); len(asked) > 0; asked = actortest.Take[*meshpb.GetChunk](env) {
		for _, get := range slices.Backward(slices.Repeat(asked, 2)) {
			f.Receive(replica, &meshpb.GotChunk{Source: 7, Seq: get.Seq, Data: saved.chunk(get.Seq - 1)})
		}
	}
	if got := machine.checkpoint; !bytes.Equal(got.GetState(), bytes.Join(pieces, nil)) || string(got.Outbox) != "outbox" {
		t.Error("the checkpoint is not the one that was saved")
	}
}

func TestTheOtherCopyKeepsACheckpointOnlyAfterOneWasMissed(t *testing.T) {
	f, _ := started()
	pass := func(epoch model.Epoch) {
		cut, next := model.Seal{Epoch: epoch, Lanes: 1, Checkpoint: true}.Input(model.KindMarker), model.Seal{Epoch: epoch + 1, Lanes: 1}.Input(model.KindMarker)
		give(f, &meshpb.Feed{Inputs: next.Append(cut.Append(nil)), SealIndexes: []uint64{1, 2}})
	}
	if pass(1); f.Keep(1, true) != math.MaxInt || f.Keep(1, false) != chunkBytes {
		t.Error("the first checkpoint is not for the keeper alone")
	}
	if pass(3); f.Keep(3, false) != math.MaxInt {
		t.Error("a second checkpoint could be missed")
	}
	give(f, &meshpb.Feed{CheckpointEpoch: 3})
	if pass(5); f.Keep(5, false) != chunkBytes || f.Keep(3, true) != 0 {
		t.Error("checkpoints are kept in vain")
	}
}
