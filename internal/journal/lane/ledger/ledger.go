// Package ledger folds a lane's entries into what its replicas must remember:
// how far producers, verification and checkpoints have come. Equal entries give
// an equal ledger, so a saved one can stand in for a prefix of the log.
package ledger

import (
	"crypto/sha256"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

const (
	// HeldCheckpoints bounds those of a shard that wait to be uploaded.
	HeldCheckpoints = 2
	// heldDigests bounds a shard's whole digests. An upload is taken only while its own is held, and may outlast many later checkpoints.
	heldDigests = 64
)

// Ledger is the state of one lane after some entry. Only Apply may change it.
type Ledger struct {
	Lane  model.LaneID
	Index uint64
	// Seal is the latest seal or marker.
	Seal model.Seal
	// Undecided is the first cell whose decisions of that epoch are yet to come, or 0.
	Undecided model.CellID
	Streams   Streams
	// Verified is the epoch through which the lane's digests are saved.
	Verified model.Epoch
	// Delivered is the epoch, no later than Verified, through which no copy need answer for replies. See package gate.
	Delivered model.Epoch
	// Unchained holds the lane digests of the last epochs through Verified.
	Unchained []model.Hash
	// balances are for the epochs after BalancesAfter. Those through shedThrough have been left out.
	balances    []uint64
	shedThrough model.Epoch
	// Checkpoints holds each shard's latest complete checkpoint, or nil.
	Checkpoints []*journalpb.CheckpointRef
	// Lasting holds each shard's latest checkpoint that is not a passing one, or nil.
	Lasting []*journalpb.CheckpointRef
	uploads []*journalpb.CheckpointRef
	// States holds the digests of each shard's later checkpoints that are agreed. A list is never changed in place.
	States [][]*journalpb.StateDigest
	// Divergences are a data lane's own, until the control lane has them. That keeps all, as every replay of their epochs needs them.
	Divergences []*journalpb.Divergence

	Inputs, Crossings, Bytes, CarriedBytes uint64

	// The rest is for the control lane alone.
	Topology       *journalpb.Topology
	Chained        model.Epoch
	Hash           model.Hash
	CheckpointTime model.Time
	// Reshaped says that a topology follows the latest seal, as after a recovery or a restore. It is not saved.
	Reshaped bool

	audits      audits
	digests     model.DigestReader
	lastDigests []model.CellDigest
}

// New returns the ledger of an empty lane.
func New(lane model.LaneID) *Ledger {
	return &Ledger{
		Lane:        lane,
		Streams:     loadStreams(nil, model.Seal{}),
		Checkpoints: make([]*journalpb.CheckpointRef, lane.Shards()),
		Lasting:     make([]*journalpb.CheckpointRef, lane.Shards()),
		States:      make([][]*journalpb.StateDigest, lane.Shards()),
	}
}

// Apply folds in the next entry. An error means that this release cannot read the lane.
func (l *Ledger) Apply(index uint64, entry []byte) error {
	l.Index = index
	l.Bytes += uint64(len(entry))
	var in model.Input
	for len(entry) > 0 {
		n, err := in.Read(entry)
		if err == nil {
			err = l.apply(&in)
		}
		if err != nil {
			return fmt.Errorf("lane %d, entry %d: %w", l.Lane, index, err)
		}
		entry = entry[n:]
	}
	return nil
}

func (l *Ledger) apply(in *model.Input) error {
	if l.Undecided != 0 && in.Kind.ForMachines() && in.Kind != model.KindDecision {
		return fmt.Errorf("an input of kind %d lies among the decisions of epoch %d", in.Kind, l.Seal.Epoch)
	}
	l.Streams.Note(in)
	if in.Kind.Carried() {
		l.CarriedBytes += uint64(len(in.Body))
	}
	switch in.Kind {
	case model.KindSeal, model.KindMarker:
		return l.applySeal(in)
	case model.KindCrossing:
		if in.Epoch > l.Seal.Epoch {
			return fmt.Errorf("a crossing of epoch %d is stamped in epoch %d", in.Epoch, l.Seal.Epoch)
		}
		l.Crossings++
		l.addBalance(in.Epoch, -in.Mark())
	case model.KindResults, model.KindClient, model.KindControl:
		l.Inputs++
	case model.KindDigests:
		return l.applyDigests(in.Body)
	case model.KindHashes:
		return decoded(in, l.applyHashes)
	case model.KindChunk:
		chunk, err := ReadChunk(in.Body)
		if err != nil {
			return err
		}
		return l.applyChunk(in, chunk)
	case model.KindEviction:
		return decoded(in, func(d *journalpb.Divergence) error {
			l.Divergences = append(l.Divergences, d)
			return nil
		})
	case model.KindTopology:
		return decoded(in, func(t *journalpb.Topology) error {
			l.Topology, l.Reshaped = t, true
			return CheckTopology(t)
		})
	case model.KindEnded:
		return decoded(in, func(ended *journalpb.JobList) error {
			l.Streams.ForgetEnded(ended.Jobs)
			return nil
		})
	case model.KindReceipts:
		l.audits.noteReceipts(l.Index)
	case model.KindAudits:
		return decoded(in, l.audits.apply)
	case model.KindPiece:
		l.Undecided = in.Cell
	case model.KindDecision:
	}
	return nil
}

func decoded[M any, P interface {
	*M
	proto.Message
}](in *model.Input, use func(P) error) error {
	msg := P(new(M))
	if err := proto.Unmarshal(in.Body, msg); err != nil {
		return err
	}
	return use(msg)
}

func (l *Ledger) applySeal(in *model.Input) error {
	seal, err := in.Seal()
	if err != nil {
		return err
	}
	if err := seal.Supported(); err != nil {
		return err
	}
	if l.Seal.Epoch == 0 {
		l.Verified = seal.Epoch - 1
	} else if seal.Epoch != l.Seal.Epoch+1 {
		return fmt.Errorf("epoch %d follows epoch %d", seal.Epoch, l.Seal.Epoch)
	}
	if seal.Chained < l.Seal.Chained || seal.Chained > seal.Epoch {
		return fmt.Errorf("epoch %d says that hashes reach epoch %d, after they reached %d", seal.Epoch, seal.Chained, l.Seal.Chained)
	}
	if seal.Checkpoint || l.Seal.Epoch == 0 {
		l.CheckpointTime = seal.Time
	}
	l.balances = l.balances[min(max(seal.Chained, l.shedThrough)-l.BalancesAfter(), model.Epoch(len(l.balances))):]
	l.Seal, l.Reshaped = seal, false
	l.Streams.Advance(seal)
	l.dropChained(seal.Chained)
	if in.Kind == model.KindMarker {
		l.forgetDivergences(seal.Chained)
	}
	return nil
}

// forgetDivergences drops those that the control lane has recorded. A report names every divergence
// along with the digests of later epochs, so that has happened once one of those is chained.
func (l *Ledger) forgetDivergences(chained model.Epoch) {
	recorded := func(d *journalpb.Divergence) bool { return model.Epoch(d.ThroughEpoch) < chained }
	if slices.ContainsFunc(l.Divergences, recorded) {
		l.Divergences = slices.DeleteFunc(slices.Clone(l.Divergences), recorded) // reports may hold the list
	}
}

// Balance returns the marks of the crossings sent from the lane in an unchained
// epoch, less those stamped in it. It is final once the epoch is settled, and
// then sums to zero over all lanes unless a copy sent something wrong.
func (l *Ledger) Balance(epoch model.Epoch) uint64 {
	if at := epoch - l.BalancesAfter() - 1; at < model.Epoch(len(l.balances)) {
		return l.balances[at]
	}
	return 0
}

// BalancesAfter returns the last epoch whose Balance is not known. That is Seal.Chained, unless the ledger has been Shed.
func (l *Ledger) BalancesAfter() model.Epoch { return max(l.Seal.Chained, l.shedThrough) }

func (l *Ledger) addBalance(epoch model.Epoch, marks uint64) {
	if epoch <= l.BalancesAfter() || marks == 0 {
		return
	}
	at := int(epoch - l.BalancesAfter() - 1)
	l.balances = append(l.balances, make([]uint64, max(0, at+1-len(l.balances)))...)
	l.balances[at] += marks
}

// FirstUnchained returns the epoch of Unchained[0].
func (l *Ledger) FirstUnchained() model.Epoch { return l.Verified + 1 - model.Epoch(len(l.Unchained)) }

func (l *Ledger) dropChained(chained model.Epoch) {
	if first := l.FirstUnchained(); chained >= first {
		l.Unchained = l.Unchained[min(chained-first+1, model.Epoch(len(l.Unchained))):]
	}
}

// ReadDigests decodes the body of an input of model.KindDigests. The cells' are unpacked by reader, straight from the body.
func ReadDigests(body []byte, reader *model.DigestReader) (*journalpb.Digests, []model.CellDigest, error) {
	const cellsField = 3
	d := new(journalpb.Digests)
	packed, err := model.UnmarshalAround(body, cellsField, d)
	if err != nil || len(packed) == 0 {
		return d, nil, err
	}
	cells, err := reader.Read(packed[len(packed)-1])
	return d, cells, err
}

// LastDigests returns the cells' digests in the latest input of that kind. They are valid until the next.
func (l *Ledger) LastDigests() []model.CellDigest { return l.lastDigests }

func (l *Ledger) applyDigests(body []byte) error {
	d, cells, err := ReadDigests(body, &l.digests)
	if l.lastDigests = cells; err != nil {
		return err
	}
	if model.Epoch(d.FromEpoch) != l.Verified+1 {
		return fmt.Errorf("digests from epoch %d follow those through %d", d.FromEpoch, l.Verified)
	}
	if d.FromEpoch > d.ThroughEpoch || model.Epoch(d.ThroughEpoch) > l.Seal.Epoch {
		return fmt.Errorf("digests of epochs %d to %d are saved in epoch %d", d.FromEpoch, d.ThroughEpoch, l.Seal.Epoch)
	}
	if err := l.addStates(d.States); err != nil {
		return err
	}
	// A restore may have cut the epochs short.
	l.Delivered = max(l.Delivered, model.Epoch(min(d.DeliveredEpoch, d.ThroughEpoch)))
	l.addSent(d)
	for l.Verified < model.Epoch(d.ThroughEpoch) {
		l.Verified++
		n := 0
		for n < len(cells) && cells[n].Epoch == l.Verified {
			n++
		}
		l.Unchained, cells = append(l.Unchained, model.LaneDigest(cells[:n])), cells[n:]
	}
	return nil
}

func (l *Ledger) addSent(d *journalpb.Digests) {
	for i, marks := range d.Sent {
		l.addBalance(model.Epoch(d.FromEpoch)+model.Epoch(i), marks)
	}
}

func (l *Ledger) addStates(states []*journalpb.StateDigest) error {
	for _, s := range states {
		if int(s.Shard) >= len(l.States) {
			return fmt.Errorf("digest of shard %d, which does not exist", s.Shard)
		}
		held, most := l.States[s.Shard], HeldCheckpoints
		if s.Whole {
			most = heldDigests
		}
		l.States[s.Shard] = append(slices.Clip(held[max(0, len(held)+1-most):]), s)
	}
	return nil
}

func (l *Ledger) applyHashes(h *journalpb.Hashes) error {
	if model.Epoch(h.FromEpoch) != l.Chained+1 || len(h.Hashes) == 0 || len(h.Hashes)%sha256.Size != 0 {
		return fmt.Errorf("hashes from epoch %d do not follow those through %d", h.FromEpoch, l.Chained)
	}
	l.Chained += model.Epoch(len(h.Hashes) / sha256.Size)
	l.Hash = model.Hash(h.Hashes[len(h.Hashes)-sha256.Size:])
	l.dropChained(l.Chained)
	return nil
}

// ReadChunk decodes a chunk. Its data aliases the body, which spares every replica two copies of each checkpoint.
func ReadChunk(body []byte) (*journalpb.Chunk, error) {
	const dataField = 5
	chunk := new(journalpb.Chunk)
	data, err := model.UnmarshalAround(body, dataField, chunk)
	if len(data) > 0 {
		chunk.Data = data[len(data)-1]
	}
	return chunk, err
}

// applyChunk tracks uploads. One that completes ends every other of its shard that is no newer.
func (l *Ledger) applyChunk(in *model.Input, c *journalpb.Chunk) error {
	if int(c.Shard) >= len(l.Checkpoints) {
		return fmt.Errorf("chunk of shard %d, which does not exist", c.Shard)
	}
	// The packs of any other base than the latest may have been deleted.
	if latest, base := l.Checkpoints[c.Shard].GetEpoch(), c.Layout.GetBaseEpoch(); c.Epoch <= latest || base != 0 && base != latest {
		return nil
	}
	at := slices.IndexFunc(l.uploads, func(u *journalpb.CheckpointRef) bool { return u.Source == in.Source })
	if at < 0 && in.Seq == 1 {
		at = len(l.uploads)
		l.uploads = append(l.uploads, &journalpb.CheckpointRef{
			Shard: c.Shard, Epoch: c.Epoch, Source: in.Source, Total: c.Total, ResumeIndex: c.ResumeIndex, Layout: c.Layout, Digest: c.Digest,
		})
	}
	if at < 0 || in.Seq != uint64(len(l.uploads[at].Indexes))+1 {
		return nil
	}
	upload := l.uploads[at]
	upload.Indexes = append(upload.Indexes, l.Index)
	if len(upload.Indexes) == int(upload.Total) {
		l.setCheckpoint(upload)
		l.States[upload.Shard] = slices.DeleteFunc(slices.Clone(l.States[upload.Shard]), func(s *journalpb.StateDigest) bool {
			return s.Epoch <= upload.Epoch
		})
		l.uploads = slices.DeleteFunc(l.uploads, func(u *journalpb.CheckpointRef) bool {
			return u.Shard == upload.Shard && u.Epoch <= upload.Epoch
		})
	}
	return nil
}

func (l *Ledger) setCheckpoint(ref *journalpb.CheckpointRef) {
	if l.Checkpoints[ref.Shard] = ref; !ref.Layout.GetPassing() {
		l.Lasting[ref.Shard] = ref
	}
}

// CheckpointEpoch returns the oldest of the shards' latest checkpoints.
func (l *Ledger) CheckpointEpoch() model.Epoch {
	oldest := l.Checkpoints[0].GetEpoch()
	for _, c := range l.Checkpoints {
		oldest = min(oldest, c.GetEpoch())
	}
	return model.Epoch(oldest)
}
