package copies

import (
	"encoding/binary"
	"errors"
	"math"
	"slices"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/core/stored"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/journal/lane/agreement"
	"github.com/reprise-grid/reprise/internal/journal/lane/ledger"
	"github.com/reprise-grid/reprise/internal/journal/packs"
	"github.com/reprise-grid/reprise/internal/platform/actor"
)

const (
	// A checkpoint of up to inlineBytes goes into the lane whole, since a file of its own would take more.
	inlineBytes = 2 << 10
	// chunkBytes is the most that one input holds of a checkpoint from semantics 1. Every copy keeps a checkpoint of up to that size.
	chunkBytes = 64 << 10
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
	// agreed are the digests that the lane has journaled, for this shard and others. This copy's own may be wrong.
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
	// worth is as in packs.Checkpoint.
	worth  int64
	period time.Duration
	stored.Bytes
}

type upload struct {
	checkpoint
	source               uint64
	progressed, resendAt time.Duration
	// saved says that the lane has taken the offer.
	saved bool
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
	// Save returns the sum of their packs.Term. If they are wanted, it also packs them, or returns nil if it cannot.
	Save(wanted bool) (sum uint64, packed stored.Bytes)
}

// AddHashedCheckpoint takes the machine's state, and its hash, at the next epoch that asked for one.
// Without the state itself, the checkpoint is compared but never uploaded.
func (f *Subscriber) AddHashedCheckpoint(state stored.Bytes, stateHash uint64, outbox Outbox) {
	u := &f.uploads
	c := u.cuts[0]
	digest, sums := model.CellDigest{Epoch: c.epoch, Cell: agreement.StateCell}, packs.Sums{State: stateHash}
	var crossings stored.Bytes = stored.Memory(nil)
	if outbox != nil {
		sums.Outbox, crossings = outbox.Save(state != nil)
	}
	c.digest = sums.Digest(uint32(f.shard), uint64(c.epoch), c.resumeIndex)
	binary.BigEndian.PutUint64(digest.Digest[:], c.digest)
	f.AddDigest(digest)
	if u.cuts = u.cuts[1:]; state != nil && crossings != nil {
		c.Bytes = packs.Encode(state, crossings)
		u.saved = append(u.saved, c)
	}
	if len(u.saved) > ledger.HeldCheckpoints {
		u.saved = slices.Delete(u.saved, 0, 1)
	}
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
	if a := u.active; a != nil && (!uploader || a.epoch <= f.News.Checkpoint || !u.isAgreed(a.checkpoint) || now > a.progressed+uploadRestart) {
		u.active = nil
	}
	if at := slices.IndexFunc(u.saved, u.isAgreed); u.active == nil && uploader && at >= 0 && u.saved[at].epoch <= safe {
		u.active = &upload{checkpoint: u.saved[at], source: model.SourceOf(f.env.Self().Node, f.env.Rand().Uint32()), progressed: now}
		if a := u.active; a.Size() > inlineBytes {
			a.packing = true
			packs.StartUpload(f.env, a.source, packs.Checkpoint{
				Lane: f.lane, Shard: f.shard, Epoch: a.epoch, Bytes: a.Bytes, Worth: a.worth, Period: a.period, Known: u.known, Afresh: u.afresh,
			}, f.replica)
		}
	}
	switch a := u.active; {
	case a == nil:
	case a.packing:
		a.progressed = now
		f.env.Send(actor.Addr{Node: f.env.Self().Node, Port: actor.UploadPort(f.lane, f.shard)}, packs.Wanted{Replica: f.replica, Hurried: f.Hurried})
	case a.layout.GetBaseEpoch() != 0 && f.News.Checkpoint > model.Epoch(a.layout.BaseEpoch):
		u.active = nil // Another copy's upload came between.
	default:
		f.offer(a, now)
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
		f.offer(a, f.env.Uptime())
	}
}

// offer gives the lane the one input that names the checkpoint, and again after uploadResend.
func (f *Subscriber) offer(a *upload, now time.Duration) {
	if a.saved || now < a.resendAt {
		return
	}
	a.resendAt = now + uploadResend
	chunk := &journalpb.Chunk{Shard: uint32(f.shard), Epoch: uint64(a.epoch), Total: 1, ResumeIndex: a.resumeIndex, Layout: a.layout, Digest: a.digest}
	if a.layout == nil {
		var err error
		if chunk.Data, err = stored.Read(a.Bytes); err != nil {
			f.env.Log().Warn("a checkpoint cannot be read back from the disk, and is skipped", "lane", f.lane, "shard", f.shard, "error", err)
			f.uploads.saved, f.uploads.active = nil, nil
			return
		}
	}
	in := model.Input{Kind: model.KindChunk, Cell: model.CellID(f.lane), Source: a.source, Seq: 1, Body: model.Marshal(chunk)}
	f.leader(&meshpb.Offer{Id: a.source, Inputs: in.Append(nil), Holders: a.holders})
}

func (f *Subscriber) chunkAnswered(m *meshpb.OfferReply) bool {
	a := f.uploads.active
	if a == nil || m.Id != a.source {
		return false
	}
	if m.Status == meshpb.OfferReply_STATUS_INVALID && a.layout != nil {
		f.uploads.active = nil // The lane has moved, so the packs go to its present replicas.
	}
	a.saved = a.saved || m.Status == meshpb.OfferReply_STATUS_SAVED
	return true
}
