package copies

import (
	"encoding/binary"
	"errors"
	"io"
	"math"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/core/stored"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/journal/lane/ledger"
	"github.com/reprise-grid/reprise/internal/journal/packs"
	"github.com/reprise-grid/reprise/internal/platform/actor"
)

const (
	// A checkpoint of up to inlineBytes goes into the lane whole, since a file of its own would take more.
	inlineBytes = 2 << 10
	// chunkBytes is small enough that an input behind a chunk in a lane barely waits.
	chunkBytes = 64 << 10
	// Chunks go out at uploadRate bytes a second, or faster where that would take longer than uploadWithin.
	uploadRate   = 256 << 10
	uploadWithin = 15 * time.Second
	// unansweredChunks chunks may be unanswered.
	unansweredChunks = 8
	// An upload that makes no progress is resent, and in the end begun again
	// under a new source, well within the time that a lane remembers it.
	uploadResend  = time.Second
	uploadRestart = time.Minute
)

// uploads holds a copy's checkpoints until the lane has them.
type uploads struct {
	// cuts are the checkpoints that the feed has passed and the machine has not yet saved.
	cuts   []checkpoint
	saved  []checkpoint
	active *upload
	// agreed are the digests that the lane has journaled. This copy's own may be wrong.
	agreed []*journalpb.StateDigest
	// lastCut is the epoch of the latest checkpoint that the feed has passed.
	lastCut model.Epoch
	worth   worth
	// known is what the packs of this copy's last upload hold. afresh says that the upload after it failed.
	known  packs.Contents
	afresh bool
}

type checkpoint struct {
	epoch       model.Epoch
	resumeIndex uint64
	// previous is the epoch of the checkpoint before, if this copy saw it.
	previous model.Epoch
	digest   uint64
	// worth is as in packs.Checkpoint, or 0 if the rules have the bytes go into the lane.
	worth  int64
	period time.Duration
	encoding
}

type upload struct {
	checkpoint
	source             uint64
	total, sent, acked uint64
	began, progressed  time.Duration
	resendAt           time.Duration
	// packing says that the bytes are on their way to the replicas. The lane is then offered only their layout.
	packing bool
	layout  *journalpb.Layout
	holders []uint32
}

func (u *uploads) cut(epoch model.Epoch, resumeIndex uint64) {
	u.cuts = append(u.cuts, checkpoint{epoch: epoch, resumeIndex: resumeIndex, previous: u.lastCut, worth: u.worth.ofCut, period: u.worth.period})
	u.lastCut = epoch
}

// Keep returns the most bytes that are worth keeping of the checkpoint at an epoch that the feed has passed.
// A copy that does not upload would need it only if the uploader failed within seconds, and the shard
// can skip one checkpoint. After one that has not reached the lane, every copy keeps the next.
func (f *Subscriber) Keep(epoch model.Epoch, uploader bool) int {
	overdue := func(c checkpoint) bool { return c.epoch == epoch && c.previous > f.News.Checkpoint }
	switch {
	case epoch <= f.News.Checkpoint:
		return 0
	case uploader || slices.ContainsFunc(f.uploads.cuts, overdue):
		return math.MaxInt
	}
	return chunkBytes
}

// savedThrough keeps reports from passing an epoch whose checkpoint is still being saved.
func (u *uploads) savedThrough() model.Epoch {
	if len(u.cuts) == 0 {
		return math.MaxUint64
	}
	return u.cuts[0].epoch - 1
}

// Outbox is the crossings that a checkpoint holds.
type Outbox interface {
	// Save gives the hash what the copies compare. If they are wanted, it returns the packed crossings, or nil if it cannot.
	Save(hash io.Writer, wanted bool) stored.Bytes
}

// AddHashedCheckpoint takes the machine's state, and its hash, at the next epoch that asked for one.
// Without the state itself, the checkpoint is compared but never uploaded.
func (f *Subscriber) AddHashedCheckpoint(state stored.Bytes, stateHash uint64, outbox Outbox) {
	u := &f.uploads
	c := u.cuts[0]
	// Only accidents are looked for here, and the shard's cells wait, so a fast hash serves.
	digest, hash := model.CellDigest{Epoch: c.epoch, Cell: StateCell}, xxhash.NewWithSeed(stateHash)
	var crossings stored.Bytes = stored.Memory(nil)
	if outbox != nil {
		crossings = outbox.Save(hash, state != nil)
	}
	c.digest = hash.Sum64()
	binary.BigEndian.PutUint64(digest.Digest[:], c.digest)
	f.AddDigest(digest)
	if u.cuts = u.cuts[1:]; state != nil && crossings != nil {
		c.encoding = encode(state, crossings)
		u.saved = append(u.saved, c)
	}
	if len(u.saved) > ledger.HeldCheckpoints {
		u.saved = slices.Delete(u.saved, 0, 1)
	}
}

// StateOf returns what a report's digest of StateCell says about a shard.
func StateOf(shard int, d model.CellDigest) *journalpb.StateDigest {
	return &journalpb.StateDigest{Shard: uint32(shard), Epoch: uint64(d.Epoch), Digest: binary.BigEndian.Uint64(d.Digest[:])}
}

func (u *uploads) isAgreed(c checkpoint) bool {
	return slices.ContainsFunc(u.agreed, func(s *journalpb.StateDigest) bool { return s.Epoch == uint64(c.epoch) && s.Digest == c.digest })
}

// Upload moves checkpoints to the lane's replicas, at a pace that spreads them out. Only
// the uploader of a shard sends, but any copy that has kept it can take over. A checkpoint
// is sent once the lane has journaled its very digest, and if its epoch is at most safe.
func (f *Subscriber) Upload(uploader bool, safe model.Epoch) {
	u := &f.uploads
	u.saved = slices.DeleteFunc(u.saved, func(c checkpoint) bool { return c.epoch <= f.News.Checkpoint })
	now := f.env.Uptime()
	if a := u.active; a != nil && (!uploader || a.epoch <= f.News.Checkpoint || now > a.progressed+uploadRestart) {
		u.active = nil
	}
	if at := slices.IndexFunc(u.saved, u.isAgreed); u.active == nil && uploader && at >= 0 && u.saved[at].epoch <= safe {
		u.active = &upload{
			checkpoint: u.saved[at], source: model.SourceOf(f.env.Self().Node, f.env.Rand().Uint32()),
			total: u.saved[at].chunks(), began: now, progressed: now,
		}
		if a := u.active; a.worth > 0 && a.Size() > inlineBytes {
			a.packing, a.total = true, 1
			packs.StartUpload(f.env, a.source, packs.Checkpoint{
				Lane: f.lane, Shard: f.shard, Epoch: a.epoch, Bytes: a.Bytes, Worth: a.worth, Period: a.period, Known: u.known, Afresh: u.afresh,
			}, f.replica)
		}
	}
	switch a := u.active; {
	case a == nil:
	case a.packing:
		a.progressed = now
		f.env.Send(actor.Addr{Node: f.env.Self().Node, Port: actor.UploadPort(f.lane, f.shard)}, packs.Wanted{Replica: f.replica})
	case a.layout.GetBaseEpoch() != 0 && f.News.Checkpoint > model.Epoch(a.layout.BaseEpoch):
		u.active = nil // Another copy's upload came between.
	default:
		f.sendChunks(a, now)
	}
}

func (f *Subscriber) uploaded(m packs.Uploaded) {
	u := &f.uploads
	switch a := u.active; {
	case a == nil || a.source != m.ID:
	case m.Err != nil:
		f.env.Log().Warn("a checkpoint could not be stored", "lane", f.lane, "shard", f.shard, "epoch", a.epoch, "error", m.Err)
		if u.active, u.afresh = nil, u.afresh || errors.Is(m.Err, packs.ErrBaseLost); !errors.Is(m.Err, packs.ErrStalled) {
			u.saved = nil
		}
	default:
		a.packing, a.layout, a.holders, u.known, u.afresh = false, m.Layout, m.Holders, m.Contents, false
		f.sendChunks(a, f.env.Uptime())
	}
}

// body returns the upload's input with that number, counting from 0.
func (a *upload) body(shard int, number uint64) (_ []byte, err error) {
	chunk := &journalpb.Chunk{Shard: uint32(shard), Epoch: uint64(a.epoch), Total: uint32(a.total), ResumeIndex: a.resumeIndex, Layout: a.layout}
	if a.layout == nil {
		chunk.Data, err = a.chunk(number)
	}
	return model.Marshal(chunk), err
}

func (f *Subscriber) sendChunks(a *upload, now time.Duration) {
	if now >= a.resendAt {
		a.sent, a.resendAt = a.acked, now+uploadResend
	}
	rate := max(uploadRate, float64(a.total*chunkBytes)/uploadWithin.Seconds())
	due := 1 + uint64((now-a.began).Seconds()*rate/chunkBytes)
	for ; a.sent < min(a.total, due, a.acked+unansweredChunks); a.sent++ {
		body, err := a.body(f.shard, a.sent)
		if err != nil {
			f.env.Log().Warn("a checkpoint cannot be read back from the disk, and is skipped", "lane", f.lane, "shard", f.shard, "error", err)
			f.uploads.saved, f.uploads.active = nil, nil
			return
		}
		in := model.Input{
			Kind: model.KindChunk, Cell: model.CellID(f.lane), Source: a.source, Seq: a.sent + 1, Prev: a.acked,
			Body: body,
		}
		f.leader(&meshpb.Offer{Id: a.source + in.Seq, Inputs: in.Append(nil), Holders: a.holders})
	}
}

func (f *Subscriber) chunkAnswered(m *meshpb.OfferReply) bool {
	a := f.uploads.active
	if a == nil || m.Id-a.source-1 >= a.total {
		return false
	}
	if m.Status == meshpb.OfferReply_STATUS_INVALID && a.layout != nil {
		f.uploads.active = nil // The lane has moved, so the packs go to its present replicas.
		return true
	}
	// Chunks are saved in order, so one answer covers those before it.
	if seq := m.Id - a.source; m.Status == meshpb.OfferReply_STATUS_SAVED && seq > a.acked {
		a.acked, a.sent, a.progressed = seq, max(a.sent, seq), f.env.Uptime()
		a.resendAt = a.progressed + uploadResend
		f.sendChunks(a, a.progressed) // or a large state would get only unansweredChunks for each tick
	}
	return true
}
