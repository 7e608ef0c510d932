package copies

import (
	"bytes"
	"errors"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/core/stored"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/journal/packs"
	"github.com/reprise-grid/reprise/internal/platform/actor"
	"github.com/reprise-grid/reprise/internal/platform/actor/actortest"
)

type restoredMachine struct {
	idleMachine
	checkpoint *journalpb.ShardCheckpoint
	file       stored.File
	noRoom     error
	shelved    int
}

// staged is a file that the subscriber does not take for its own buffer.
type staged struct{ stored.Buffer }

func (m *restoredMachine) Stage(int64) (stored.File, error) { return m.file, m.noRoom }

func (*restoredMachine) Allowance() int64 { return 1 << 20 }

func (m *restoredMachine) Shelve(data []byte) stored.Bytes {
	m.shelved += len(data)
	return stored.Memory(data)
}

func (m *restoredMachine) RestoreStaged(state, outbox stored.Bytes) (err error) {
	m.checkpoint = new(journalpb.ShardCheckpoint)
	if m.checkpoint.Outbox, err = stored.Read(outbox); err != nil {
		return err
	}
	m.checkpoint.State, err = stored.Read(state)
	return err
}

func (m *restoredMachine) Restore(_ model.Epoch, checkpoint *journalpb.ShardCheckpoint) error {
	m.checkpoint = checkpoint
	return nil
}

func TestACheckpointIsFetchedWhenThereIsRoomAndArrivesWhole(t *testing.T) {
	t.Run("into memory", func(t *testing.T) { fetchCheckpoint(t, nil) })
	t.Run("into a file", func(t *testing.T) { fetchCheckpoint(t, new(staged)) })
}

func fetchCheckpoint(t *testing.T, file stored.File) {
	var state []stored.Bytes
	random := rand.NewChaCha8([32]byte{})
	var pieces [][]byte
	for _, size := range []int{0, 5, chunkBytes, 0, 40 * chunkBytes, 1, 777} {
		piece := make([]byte, size)
		_, _ = random.Read(piece)
		pieces, state = append(pieces, piece), append(state, stored.Memory(piece))
	}
	saved, _ := stored.Read(packs.Encode(stored.Join(state...), stored.Memory("outbox")))
	chunks := slices.Collect(slices.Chunk(saved, chunkBytes))

	env, machine := actortest.NewEnv(actor.Addr{Node: model.NodeOf(model.Worker, 1)}), &restoredMachine{file: file, noRoom: errors.New("no room")}
	f := New(env, 1, 0, nil, replica.Node, machine, nil)
	f.Receive(replica, &meshpb.FoundCheckpoint{
		Session: f.session, Checkpoint: &journalpb.CheckpointRef{Epoch: 1, Source: 7, Indexes: make([]uint64, len(chunks))},
	})
	if f.Tick(); len(actortest.Take[*meshpb.GetChunk](env)) > 0 {
		t.Fatal("chunks are fetched without room")
	}
	machine.noRoom = nil
	f.Tick()
	for asked := actortest.Take[*meshpb.GetChunk](env); len(asked) > 0; asked = actortest.Take[*meshpb.GetChunk](env) {
		for _, get := range slices.Backward(slices.Repeat(asked, 2)) {
			f.Receive(replica, &meshpb.GotChunk{Source: 7, Seq: get.Seq, Data: chunks[get.Seq-1]})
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
		give(f, &meshpb.Feed{Entries: [][]byte{cut.Append(nil), next.Append(nil)}})
	}
	if pass(1); f.Keep(1, true) != math.MaxInt || f.Keep(1, false) != chunkBytes {
		t.Error("the first checkpoint is not for the uploader alone")
	}
	if pass(3); f.Keep(3, false) != math.MaxInt {
		t.Error("a second checkpoint could be missed")
	}
	give(f, &meshpb.Feed{News: &meshpb.LaneNews{CheckpointEpochs: []uint64{3}}})
	if pass(5); f.Keep(5, false) != chunkBytes || f.Keep(3, true) != 0 {
		t.Error("checkpoints are kept in vain")
	}
}

func TestACopyThatStandsStillStartsFromALaterCheckpoint(t *testing.T) {
	f, env := started()
	env.Clock += TickEvery
	if f.Tick(); !f.Restored() {
		t.Fatal("the run has ended, with nothing better to start from")
	}
	give(f, &meshpb.Feed{News: &meshpb.LaneNews{CheckpointEpochs: []uint64{30}}})
	if f.Tick(); f.Restored() {
		t.Error("the copy goes on from where it is")
	}
}
