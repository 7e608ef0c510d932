package index

import (
	"encoding/binary"
	"fmt"
	"iter"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/core/rules"
	"github.com/reprise-grid/reprise/internal/gen/historypb"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/journal/lane/ledger"
)

// The limits of a segment are part of the format: replicas check the archive against their own segments.
const (
	segmentBytes = 128 << 20
	segmentAge   = model.Time(time.Minute)
	// A segment ends stirredAge after the first sign that some lane has had an input, which bounds what a disaster loses. A restore
	// needs that epoch in every lane, so the signs are those that all see: an epoch too short for an idle cluster, or a leap of the chain.
	stirredAge, shortEpoch = model.Time(5 * time.Second), model.Time(375 * time.Millisecond)
	leapEpochs             = 4
	// While a lane is stalled the chain stands still, and in the end every epoch is long. So a chain that is StalledEpochs behind is a sign too.
	StalledEpochs = 32
	// maxListedCheckpoints keeps a summary within its row. A segment ends at each
	// checkpoint, so it seldom completes more than one.
	maxListedCheckpoints = 8
)

// cellIndex is what a segment holds about one cell.
type cellIndex struct {
	// entries lists those with inputs for the cell, as varint steps from the segment's start.
	entries []byte
	// digests holds rows of an epoch and a hash. In place of an epoch, a word with contentsFlag gives the contents of those that follow.
	digests             []byte
	lastEntry, contents uint64
}

const contentsFlag = 1 << 63

func (c *cellIndex) addDigest(d *model.CellDigest) {
	if d.Contents != c.contents {
		c.digests, c.contents = binary.LittleEndian.AppendUint64(c.digests, d.Contents|contentsFlag), d.Contents
	}
	c.digests = append(binary.LittleEndian.AppendUint64(c.digests, uint64(d.Epoch)), d.Digest[:]...)
}

func (c cellIndex) eachDigest(id model.CellID) iter.Seq[model.CellDigest] {
	return func(yield func(model.CellDigest) bool) {
		for d, rows := (model.CellDigest{Cell: id}), c.digests; len(rows) > 0; {
			word := binary.LittleEndian.Uint64(rows)
			if rows = rows[8:]; word&contentsFlag != 0 {
				d.Contents = word &^ contentsFlag
				continue
			}
			d.Epoch, d.Digest, rows = model.Epoch(word), model.Hash(rows), rows[len(d.Digest):]
			if !yield(d) {
				return
			}
		}
	}
}

// builder is the index of the open segment. Its slices only grow, so a reader
// may keep a copy of one that it took under the lane's lock.
type builder struct {
	number uint64
	start  *historypb.Position
	// books sees only seals and bookkeeping, which spares it the work on each input.
	books     *ledger.Ledger
	unmatched []uint64

	timeline    *historypb.Timeline
	cells       map[model.CellID]*cellIndex
	checkpoints []uint64
	bytes       int
	// endsAt is the time from which a seal begins the next segment.
	endsAt model.Time
}

func newBuilder(number uint64, books *ledger.Ledger, unmatched []uint64) *builder {
	b := &builder{
		number: number, books: books, unmatched: unmatched,
		timeline: &historypb.Timeline{}, cells: map[model.CellID]*cellIndex{},
	}
	b.start = b.position()
	return b
}

func (b *builder) position() *historypb.Position {
	l := b.books
	return &historypb.Position{
		Index: l.Index, Epoch: uint64(l.Seal.Epoch), Time: int64(l.Seal.Time), VerifiedEpoch: uint64(l.Verified),
		ChainedEpoch: uint64(l.Chained), CheckpointEpoch: uint64(l.CheckpointEpoch()),
	}
}

// endsBefore reports whether the segment closes before this entry. A segment
// begins wherever a checkpoint resumes, so the log can be let go right up to one.
func (b *builder) endsBefore(entry []byte) bool {
	var in model.Input
	if _, err := in.Read(entry); err != nil || !isSeal(&in) || len(b.timeline.Seals) == 0 {
		return false
	}
	seal, err := in.Seal()
	resumes := b.books.Seal.Checkpoint
	if b.books.Lane == model.ControlLane {
		resumes = seal.Checkpoint
	}
	return err == nil && (resumes || b.bytes >= segmentBytes || seal.Time >= b.endsAt)
}

func isStirred(previous, seal model.Seal) bool {
	inForce := rules.Of(seal)
	return inForce.ArchivesSoon() && (seal.Time-previous.Time < shortEpoch || seal.Chained > previous.Chained+leapEpochs) ||
		inForce.ArchivesUnverified() && seal.Epoch > seal.Chained+StalledEpochs
}

func isSeal(in *model.Input) bool { return in.Kind == model.KindSeal || in.Kind == model.KindMarker }

// add indexes the next entry.
func (b *builder) add(entry []byte) error {
	b.books.Index++
	b.bytes += len(entry)
	index, previous := b.books.Index, model.Grid
	var in model.Input
	for len(entry) > 0 {
		size, err := in.Read(entry)
		switch {
		case err != nil:
			return fmt.Errorf("entry %d: %w", index, err)
		case isSeal(&in) || !in.Kind.ForMachines():
			if err := b.addBookkeeping(&in, entry[:size]); err != nil {
				return err
			}
		case in.Cell != previous:
			previous = in.Cell
			if c := b.cell(in.Cell); c.lastEntry != index {
				c.entries, c.lastEntry = binary.AppendUvarint(c.entries, index-c.lastEntry), index
			}
		}
		entry = entry[size:]
	}
	return nil
}

func (b *builder) cell(id model.CellID) *cellIndex {
	c := b.cells[id]
	if c == nil {
		c = &cellIndex{lastEntry: b.start.Index}
		b.cells[id] = c
	}
	return c
}

func (b *builder) addBookkeeping(in *model.Input, packed []byte) error {
	var before [model.ShardsPerLane]*journalpb.CheckpointRef
	copy(before[:], b.books.Lasting)
	previous := b.books.Seal
	if err := b.books.Apply(b.books.Index, packed); err != nil {
		return err
	}
	t := b.timeline
	switch in.Kind {
	case model.KindSeal, model.KindMarker:
		seal := b.books.Seal
		if len(t.Seals) == 0 {
			b.endsAt = seal.Time + segmentAge
		}
		if isStirred(previous, seal) {
			b.endsAt = min(b.endsAt, seal.Time+stirredAge)
		}
		t.Seals, t.SealEntries = append(t.Seals, slices.Clone(packed)), append(t.SealEntries, b.books.Index)
	case model.KindDigests:
		b.addDigests(b.books.LastDigests())
	case model.KindHashes:
		var hashes journalpb.Hashes
		if err := proto.Unmarshal(in.Body, &hashes); err != nil {
			return err
		}
		t.Hashes = append(t.Hashes, hashes.Hashes...)
	case model.KindChunk:
		for shard, ref := range b.books.Lasting {
			if ref != before[shard] {
				b.addCheckpoint(ref)
			}
		}
	}
	return nil
}

func (b *builder) addDigests(digests []model.CellDigest) {
	for i := range digests {
		b.cell(digests[i].Cell).addDigest(&digests[i])
	}
	if t := b.timeline; len(digests) > 0 {
		t.DigestEntries = append(t.DigestEntries, b.books.Index)
		t.DigestEpochs = append(t.DigestEpochs, uint64(b.books.Verified))
	}
}

// addCheckpoint notes one shard's checkpoint, and the lane's once every shard has one at that epoch.
func (b *builder) addCheckpoint(ref *journalpb.CheckpointRef) {
	b.timeline.Checkpoints = append(b.timeline.Checkpoints, ref)
	b.unmatched = append(b.unmatched, ref.Epoch)
	shards := 0
	for _, epoch := range b.unmatched {
		if epoch == ref.Epoch {
			shards++
		}
	}
	if shards == b.books.Lane.Shards() {
		b.checkpoints = append(b.checkpoints[max(len(b.checkpoints)+1-maxListedCheckpoints, 0):], ref.Epoch)
	}
	passed := uint64(b.books.CheckpointEpoch())
	b.unmatched = slices.DeleteFunc(b.unmatched, func(epoch uint64) bool { return epoch <= passed })
}
