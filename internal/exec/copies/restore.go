package copies

import (
	"fmt"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/core/stored"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/platform/actor"
)

const (
	// chunksInFlight are asked for at a time.
	chunksInFlight = 16
	// After staleTicks without a chunk, the checkpoint may have been archived, so the copy asks for a newer one.
	staleTicks = 20
)

// Spiller is a Machine whose checkpoints need not fit in memory.
type Spiller interface {
	// Stage is asked before a checkpoint of that size is fetched, and again at each Tick until it gives no error.
	// It returns a file to fetch it into, or nil if there is room for it in memory.
	Stage(bytes int64) (stored.File, error)
	// RestoreStaged is Restore for a state that lies in that file.
	RestoreStaged(state stored.Bytes, outbox []byte) error
}

// buffer is a stored.File in memory.
type buffer struct{ stored.Memory }

func (b *buffer) Write(p []byte) (int, error) {
	b.Memory = append(b.Memory, p...)
	return len(p), nil
}

// restore fetches a checkpoint from the lane, chunk by chunk.
type restore struct {
	ref *journalpb.CheckpointRef
	// bytes holds the first joined chunks. It is nil while the machine has no room for them.
	bytes stored.File
	// early holds the chunks that came before their turn.
	early         map[int][]byte
	asked, joined int
	idleTicks     int
}

func (f *Follower) askRestore() {
	r := f.restore
	if r.ref == nil {
		f.env.Send(actor.Addr{Node: f.replica, Port: actor.LanePort(f.lane)},
			&meshpb.FindCheckpoint{Shard: uint32(f.shard), Session: f.session})
		return
	}
	if r.bytes == nil {
		if r.bytes = f.stage(int64(len(r.ref.Indexes)) * chunkBytes); r.bytes == nil {
			return
		}
		r.early, r.idleTicks = map[int][]byte{}, 0
	}
	r.asked = r.joined
	for range chunksInFlight {
		f.askChunk()
	}
}

func (f *Follower) stage(size int64) stored.File {
	if spiller, ok := f.machine.(Spiller); ok {
		if file, err := spiller.Stage(size); err != nil {
			return nil
		} else if file != nil {
			return file
		}
	}
	return &buffer{make([]byte, 0, size)}
}

func (f *Follower) retryRestore() {
	r := f.restore
	if r.idleTicks++; r.idleTicks > staleTicks {
		*r = restore{}
	}
	if r.bytes == nil || r.idleTicks > 1 {
		f.askRestore()
	}
}

func (f *Follower) askChunk() {
	r := f.restore
	r.asked = max(r.asked, r.joined)
	for r.early[r.asked] != nil {
		r.asked++
	}
	if r.asked < len(r.ref.Indexes) {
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
		return f.resume(0, 1, new(buffer))
	}
	*f.restore = restore{ref: m.Checkpoint}
	f.askRestore()
	return nil
}

func (f *Follower) gotChunk(m *meshpb.GotChunk) error {
	r := f.restore
	if r == nil || r.bytes == nil || m.Source != r.ref.Source || m.Seq-1 >= uint64(len(r.ref.Indexes)) {
		return nil
	}
	number := int(m.Seq - 1)
	if number < r.joined || r.early[number] != nil {
		return nil
	}
	r.early[number], r.idleTicks = append([]byte{}, m.Data...), 0
	for ; r.early[r.joined] != nil; r.joined++ {
		if _, err := r.bytes.Write(r.early[r.joined]); err != nil {
			f.unstage(err)
			return nil
		}
		delete(r.early, r.joined)
	}
	if r.joined < len(r.ref.Indexes) {
		f.askChunk()
		return nil
	}
	return f.resume(model.Epoch(r.ref.Epoch), r.ref.ResumeIndex, r.bytes)
}

// unstage gives up a checkpoint that the disk has failed. The next Tick begins again.
func (f *Follower) unstage(err error) {
	f.env.Log().Warn("a checkpoint that does not fit in memory cannot be kept on the disk either", "lane", f.lane, "shard", f.shard, "error", err)
	f.restore = &restore{}
}

func (f *Follower) resume(epoch model.Epoch, index uint64, saved stored.File) error {
	f.restore, f.epoch, f.next = nil, epoch, index
	f.reporter.start(epoch)
	if inMemory, ok := saved.(*buffer); ok {
		state, outbox, err := decode(inMemory.Memory)
		if err == nil {
			err = f.machine.Restore(epoch, &journalpb.ShardCheckpoint{State: state.(stored.Memory), Outbox: outbox})
		}
		if err != nil {
			return fmt.Errorf("checkpoint of epoch %d: %w", epoch, err)
		}
	} else {
		state, outbox, err := decode(saved)
		if err == nil {
			err = f.machine.(Spiller).RestoreStaged(state, outbox)
		}
		if err != nil {
			f.unstage(err)
			return nil
		}
	}
	f.rewind()
	return nil
}
