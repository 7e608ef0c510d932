package copies

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/core/stored"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/journal/packs"
	"github.com/reprise-grid/reprise/internal/platform/actor"
)

const (
	// chunksInFlight are asked for at a time.
	chunksInFlight = 16
	// After staleTicks without a chunk, the checkpoint may have been archived or deleted, so the copy asks for a newer one.
	staleTicks = 20
	// After silentTicks, another replica is asked for the pack.
	silentTicks = 3
	// A copy waits up to comingWithin for a checkpoint that is on its way.
	comingWithin = 2 * time.Second
)

// Spiller is a Machine whose checkpoints need not fit in memory.
type Spiller interface {
	// Stage is asked before a checkpoint of that size is fetched, and again at each Tick until it gives no error.
	// It returns a file to fetch it into, or nil if there is room for it in memory.
	Stage(bytes int64) (stored.File, error)
	// RestoreStaged is Restore for a state that lies in that file.
	RestoreStaged(state, outbox stored.Bytes) error
	// Allowance returns how many bytes of digests may be in memory. Shelve puts the others on the disk, if it can.
	// It returns nil if there is no room for them anywhere.
	Allowance() int64
	Shelve(data []byte) stored.Bytes
}

// restore fetches a checkpoint chunk by chunk, from the lane's entries or from its packs.
type restore struct {
	ref *journalpb.CheckpointRef
	// bytes holds the first joined chunks. It is nil while the machine has no room for them.
	bytes stored.File
	// early holds the chunks that came before their turn.
	early         map[int][]byte
	asked, joined int
	idleTicks     int

	// pieces are the chunks of a checkpoint that lies in packs. Those of a pack that the feeding replica lacks come from others.
	pieces []packs.Range
	others []uint32
	turns  map[*journalpb.Pack]int
	// failed is the checkpoint that could not be had last time. If it is still the latest, an earlier one must do.
	failed *journalpb.CheckpointRef
}

func (r *restore) chunks() int {
	if r.ref.Layout != nil {
		return len(r.pieces)
	}
	return len(r.ref.Indexes)
}

func (r *restore) size() (size int64) {
	for _, piece := range r.pieces {
		size += int64(piece.Size)
	}
	return cmp.Or(size, int64(r.chunks())*chunkBytes)
}

func (f *Subscriber) askRestore() {
	r := f.restore
	if f.env.Uptime() < f.setbacks.retryAt {
		return
	}
	if r.ref == nil {
		f.env.Send(actor.Addr{Node: f.replica, Port: actor.LanePort(f.lane)},
			&meshpb.FindCheckpoint{Shard: uint32(f.shard), Session: f.session})
		return
	}
	if r.bytes == nil {
		if r.bytes = f.stage(r.size()); r.bytes == nil {
			return
		}
		r.early, r.turns, r.idleTicks = map[int][]byte{}, map[*journalpb.Pack]int{}, 0
	}
	r.asked = r.joined
	for range chunksInFlight {
		f.askChunk()
	}
}

func (f *Subscriber) stage(size int64) stored.File {
	if spiller, ok := f.machine.(Spiller); ok {
		if file, err := spiller.Stage(size); err != nil {
			return nil
		} else if file != nil {
			return file
		}
	}
	return &stored.Buffer{Memory: make([]byte, 0, size)}
}

func (f *Subscriber) retryRestore() {
	r := f.restore
	if r.idleTicks++; r.idleTicks > staleTicks {
		failed := r.failed
		if r.bytes != nil {
			failed = r.ref
		}
		*r = restore{failed: failed}
	}
	if r.bytes != nil && r.idleTicks > 1 && r.idleTicks%silentTicks == 0 && r.pieces != nil {
		r.turns[r.pieces[r.joined].Pack]++
	}
	if r.bytes == nil || r.idleTicks > 1 {
		f.askRestore()
	}
}

func (f *Subscriber) askChunk() {
	r := f.restore
	r.asked = max(r.asked, r.joined)
	for r.early[r.asked] != nil {
		r.asked++
	}
	switch {
	case r.asked >= r.chunks():
		return
	case r.pieces != nil:
		f.askPiece(r.asked)
	default:
		f.env.Send(actor.Addr{Node: f.replica, Port: actor.ReaderPort(f.lane)},
			&meshpb.GetChunk{Index: r.ref.Indexes[r.asked], Source: r.ref.Source, Seq: uint64(r.asked) + 1})
	}
	r.asked++
}

// holder returns the replica whose turn it is to be asked for a pack.
func (f *Subscriber) holder(p *journalpb.Pack) model.NodeID {
	r := f.restore
	if turn := r.turns[p] % (len(r.others) + 1); turn > 0 {
		return model.NodeID(r.others[turn-1])
	}
	return f.replica
}

func (f *Subscriber) askPiece(number int) {
	piece := f.restore.pieces[number]
	f.env.Send(actor.Addr{Node: f.holder(piece.Pack), Port: actor.PacksPort(f.lane)},
		&meshpb.GetPiece{Pack: piece.Pack, Offset: piece.Offset, Size: piece.Size, Tag: uint64(number)})
}

func (f *Subscriber) gotPiece(from model.NodeID, m *meshpb.GotPiece) {
	r, number := f.restore, m.Asked.GetTag()
	if r == nil || r.bytes == nil || number >= uint64(len(r.pieces)) {
		return
	}
	piece := r.pieces[number]
	switch {
	case packs.IDOf(m.Asked.GetPack()) != packs.IDOf(piece.Pack) || m.Asked.Offset != piece.Offset || m.Asked.Size != piece.Size:
	case len(m.Data) > 0:
		f.take(int(number), m.Data)
	default:
		if f.Troubles.noteLack(from, m.Others); from == f.replica {
			r.others = m.Others
		}
		if from == f.holder(piece.Pack) {
			r.turns[piece.Pack]++
		}
		// Once all have been asked, the next round waits for a tick.
		if f.holder(piece.Pack) != f.replica {
			f.askPiece(int(number))
		}
	}
}

func (f *Subscriber) found(from actor.Addr, m *meshpb.FoundCheckpoint) {
	store := actor.Addr{Node: from.Node, Port: actor.PacksPort(f.lane)}
	if m.Session != f.session || f.Restored() || f.restore.ref != nil || !packs.InBounds(m.Checkpoint.GetLayout()) {
		return
	}
	if f.Coming && f.env.Uptime() < f.beganAt+comingWithin {
		return // The next Tick asks again.
	}
	f.setbacks.tried = max(f.setbacks.tried, model.Epoch(m.Checkpoint.GetEpoch()))
	if f.setbacks.rejects(m.Checkpoint) {
		if from != store {
			f.env.Send(store, &meshpb.FindCheckpoint{Shard: uint32(f.shard), Session: f.session, Before: uint64(f.setbacks.earliest)})
		}
		return
	}
	if failed := f.restore.failed; failed.GetLayout() != nil && failed.Epoch == m.Checkpoint.GetEpoch() && from != store {
		f.env.Log().Warn("no replica supplies the latest checkpoint; asking for an earlier one", "lane", f.lane, "shard", f.shard)
		f.env.Send(store, &meshpb.FindCheckpoint{Shard: uint32(f.shard), Session: f.session})
		return
	}
	verified, epoch := model.Epoch(m.VerifiedEpoch), model.Epoch(m.Checkpoint.GetEpoch())
	f.News = News{Verified: verified, VerifiedAtStart: verified, Delivered: model.Epoch(m.DeliveredEpoch), Checkpoint: epoch, Origin: epoch}
	if m.Checkpoint == nil {
		f.resume(nil, new(stored.Buffer))
		return
	}
	*f.restore = restore{ref: m.Checkpoint, pieces: slices.Collect(packs.Pieces(m.Checkpoint.Layout))}
	f.askRestore()
}

func (f *Subscriber) gotChunk(m *meshpb.GotChunk) {
	r := f.restore
	if r == nil || r.bytes == nil || r.pieces != nil || m.Source != r.ref.Source || m.Seq-1 >= uint64(r.chunks()) {
		return
	}
	f.take(int(m.Seq-1), m.Data)
}

func (f *Subscriber) take(number int, data []byte) {
	r := f.restore
	if number < r.joined || r.early[number] != nil {
		return
	}
	r.early[number], r.idleTicks = append([]byte{}, data...), 0
	for ; r.early[r.joined] != nil; r.joined++ {
		if _, err := r.bytes.Write(r.early[r.joined]); err != nil {
			f.unstage(err)
			return
		}
		delete(r.early, r.joined)
		f.Troubles.lacking, f.Troubles.denied = nil, false
	}
	if r.joined < r.chunks() {
		f.askChunk()
		return
	}
	f.resume(r.ref, r.bytes)
}

// unstage gives up a checkpoint that the disk has failed. The next Tick begins again.
func (f *Subscriber) unstage(err error) {
	f.env.Log().Warn("a checkpoint that does not fit in memory cannot be kept on the disk either", "lane", f.lane, "shard", f.shard, "error", err)
	f.restore = &restore{}
}

func (f *Subscriber) resume(ref *journalpb.CheckpointRef, saved stored.File) {
	epoch, index := model.Epoch(ref.GetEpoch()), max(1, ref.GetResumeIndex())
	f.restore, f.epoch, f.next, f.setbacks.from = nil, epoch, index, epoch
	f.reporter.start(epoch)
	switch err := f.load(ref, saved); {
	case errors.Is(err, stored.ErrDamaged):
		f.unstage(err)
	case err != nil:
		f.Reject(err)
	default:
		f.restoredAt = f.env.Uptime()
		f.Troubles.loads, f.Troubles.furthest = f.Troubles.loads+1, 0
		f.look()
	}
}

func (f *Subscriber) load(ref *journalpb.CheckpointRef, saved stored.Bytes) error {
	buffer, inMemory := saved.(*stored.Buffer)
	if inMemory {
		saved = buffer.Memory
	}
	if err := packs.Check(f.lane, ref, saved); err != nil {
		return err
	}
	state, outbox, err := packs.Decode(saved)
	switch {
	case err != nil:
		return err
	case inMemory:
		return f.machine.Restore(model.Epoch(ref.GetEpoch()), &journalpb.ShardCheckpoint{State: state.(stored.Memory), Outbox: outbox.(stored.Memory)})
	}
	return f.machine.(Spiller).RestoreStaged(state, outbox)
}
