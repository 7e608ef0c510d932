package follower

import (
	"bytes"
	"fmt"

	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/internal/actor"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/model"
)

const (
	// chunksInFlight are asked for at a time.
	chunksInFlight = 16
	// After staleTicks without a chunk, the checkpoint may have been archived, so the copy asks for a newer one.
	staleTicks = 20
)

// restore fetches a checkpoint from the lane, chunk by chunk.
type restore struct {
	ref        *journalpb.CheckpointRef
	chunks     [][]byte
	asked, got int
	idleTicks  int
}

func (f *Follower) askRestore() {
	r := f.restore
	if r.ref == nil {
		f.env.Send(actor.Addr{Node: f.replica, Port: actor.LanePort(f.lane)},
			&meshpb.FindCheckpoint{Shard: uint32(f.shard), Session: f.session})
		return
	}
	r.asked = 0
	for range chunksInFlight {
		f.askChunk()
	}
}

func (f *Follower) retryRestore() {
	r := f.restore
	if r.idleTicks++; r.idleTicks > staleTicks {
		*r = restore{}
	}
	if r.ref == nil || r.idleTicks > 1 {
		f.askRestore()
	}
}

func (f *Follower) askChunk() {
	r := f.restore
	for r.asked < len(r.chunks) && r.chunks[r.asked] != nil {
		r.asked++
	}
	if r.asked < len(r.chunks) {
		f.env.Send(actor.Addr{Node: f.replica, Port: actor.ReaderPort(f.lane)},
			&meshpb.GetChunk{Index: r.ref.Indexes[r.asked], Source: r.ref.Source, Seq: uint64(r.asked) + 1})
		r.asked++
	}
}

func (f *Follower) found(m *meshpb.FoundCheckpoint) error {
	if m.Session != f.session || f.Restored() || f.restore.ref != nil {
		return nil
	}
	verified := model.Epoch(m.VerifiedEpoch)
	f.News = News{Verified: verified, VerifiedAtStart: verified, Checkpoint: model.Epoch(m.Checkpoint.GetEpoch())}
	if m.Checkpoint == nil {
		return f.resume(0, 1, nil)
	}
	*f.restore = restore{ref: m.Checkpoint, chunks: make([][]byte, len(m.Checkpoint.Indexes))}
	f.askRestore()
	return nil
}

func (f *Follower) gotChunk(m *meshpb.GotChunk) error {
	r := f.restore
	if r == nil || m.Source != r.ref.GetSource() || m.Seq-1 >= uint64(len(r.chunks)) || r.chunks[m.Seq-1] != nil {
		return nil
	}
	r.chunks[m.Seq-1], r.idleTicks = append([]byte{}, m.Data...), 0
	if r.got++; r.got < len(r.chunks) {
		f.askChunk()
		return nil
	}
	return f.resume(model.Epoch(r.ref.Epoch), r.ref.ResumeIndex, bytes.Join(r.chunks, nil))
}

func (f *Follower) resume(epoch model.Epoch, index uint64, saved []byte) error {
	var checkpoint journalpb.ShardCheckpoint
	if err := proto.Unmarshal(saved, &checkpoint); err != nil {
		return fmt.Errorf("checkpoint of epoch %d: %w", epoch, err)
	}
	f.restore, f.epoch, f.next = nil, epoch, index
	f.reporter.start(epoch)
	if err := f.machine.Restore(epoch, &checkpoint); err != nil {
		return fmt.Errorf("checkpoint of epoch %d: %w", epoch, err)
	}
	f.rewind()
	return nil
}
