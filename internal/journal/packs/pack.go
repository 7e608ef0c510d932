package packs

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"iter"
	"slices"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

// A pack is a head and then its chunks. The head is the format, the number of chunks, the
// shard and the epoch, and then a row for each chunk: its SHA-256 and its size. Numbers are little-endian.
const (
	format      = 1
	prefixBytes = 2 + 2 + 4 + 8
	rowBytes    = sha256.Size + 4

	// packBytes of chunks close a pack.
	packBytes = 2 << 20
	// maxHeadBytes allows for a checkpoint's last chunk, which may be short.
	maxHeadBytes = prefixBytes + (packBytes/minChunkBytes+2)*rowBytes
	maxPackBytes = maxHeadBytes + packBytes + maxChunkBytes

	// PieceBytes is the most that one message carries: little enough that an input behind it barely waits.
	PieceBytes = 64 << 10
)

// ErrDamaged marks bytes that are not those of the pack that was asked for.
var ErrDamaged = errors.New("a pack of a checkpoint is damaged")

// ErrLost marks a pack that neither a replica nor the archive has.
var ErrLost = errors.New("a pack of a checkpoint is lost")

// ErrOutOfReach marks a pack that the archive and most replicas lack, while the others do not answer.
var ErrOutOfReach = errors.New("a pack of a checkpoint is on no replica that answers")

// ID names a pack within its lane.
type ID struct {
	Shard uint32
	Epoch uint64
	Hash  model.Hash
}

// IDOf returns a pack's ID.
func IDOf(p *journalpb.Pack) ID {
	id := ID{Shard: p.GetShard(), Epoch: p.GetEpoch()}
	copy(id.Hash[:], p.GetHash())
	return id
}

type chunk struct {
	hash model.Hash
	size uint32
}

// newPack returns the name and the head of a pack of those chunks.
func newPack(shard uint32, epoch uint64, chunks []chunk) (*journalpb.Pack, []byte) {
	le := binary.LittleEndian
	head := le.AppendUint64(le.AppendUint32(le.AppendUint16(le.AppendUint16(nil, format), uint16(len(chunks))), shard), epoch)
	var size uint32
	for _, c := range chunks {
		head, size = le.AppendUint32(append(head, c.hash[:]...), c.size), size+c.size
	}
	hash := sha256.Sum256(head)
	return &journalpb.Pack{Shard: shard, Epoch: epoch, Hash: hash[:], Size: uint32(len(head)) + size}, head
}

func headBytes(chunks int) int { return prefixBytes + chunks*rowBytes }

// readHead returns the chunks of a pack, given at least its head.
func readHead(p *journalpb.Pack, data []byte) ([]chunk, error) {
	if len(data) < prefixBytes {
		return nil, ErrDamaged
	}
	chunks := make([]chunk, binary.LittleEndian.Uint16(data[2:]))
	if len(data) < headBytes(len(chunks)) {
		return nil, ErrDamaged
	}
	for i := range chunks {
		row := data[headBytes(i):]
		chunks[i] = chunk{model.Hash(row), binary.LittleEndian.Uint32(row[sha256.Size:])}
	}
	if same, head := newPack(p.Shard, p.Epoch, chunks); !bytes.Equal(same.Hash, p.Hash) || same.Size != p.Size || !bytes.HasPrefix(data, head) {
		return nil, ErrDamaged
	}
	return chunks, nil
}

// Verify returns ErrDamaged unless data is the whole of that pack.
func Verify(p *journalpb.Pack, data []byte) error {
	chunks, err := readHead(p, data)
	if err != nil || len(data) != int(p.Size) {
		return ErrDamaged
	}
	data = data[headBytes(len(chunks)):]
	for _, c := range chunks {
		if int(c.size) > len(data) || sha256.Sum256(data[:c.size]) != c.hash {
			return ErrDamaged
		}
		data = data[c.size:]
	}
	return nil
}

func plausible(p *journalpb.Pack) bool {
	return len(p.GetHash()) == sha256.Size && p.Size > 0 && p.Size <= maxPackBytes
}

func within(p *journalpb.Pack, offset, size uint32) bool {
	return size > 0 && uint64(offset)+uint64(size) <= uint64(p.GetSize())
}

// WellFormed reports whether a chunk's layout, if it has one, can be followed.
func WellFormed(c *journalpb.Chunk) bool {
	l := c.Layout
	if l == nil {
		return true
	}
	ok := c.Total == 1 && len(c.Data) == 0
	for _, p := range l.Packs {
		ok = ok && plausible(p) && p.Shard == c.Shard && (p.Epoch == c.Epoch || p.Epoch <= l.BaseEpoch)
	}
	return ok && InBounds(l)
}

// InBounds reports whether the ranges of a layout, which may be nil, lie within its packs.
func InBounds(l *journalpb.Layout) bool {
	ok := len(l.GetRanges())%3 == 0
	for r := l.GetRanges(); ok && len(r) > 0; r = r[3:] {
		ok = int(r[0]) < len(l.Packs) && within(l.Packs[r[0]], r[1], r[2])
	}
	return ok
}

// Range is a run of bytes in a pack.
type Range struct {
	Pack         *journalpb.Pack
	Offset, Size uint32
}

// Pieces yields the ranges that make up a checkpoint, none longer than PieceBytes.
func Pieces(l *journalpb.Layout) iter.Seq[Range] {
	return func(yield func(Range) bool) {
		for r := l.GetRanges(); len(r) > 0; r = r[3:] {
			for at, end := r[1], r[1]+r[2]; at < end; {
				size := min(end-at, PieceBytes-at%PieceBytes)
				if !yield(Range{l.Packs[r[0]], at, size}) {
					return
				}
				at += size
			}
		}
	}
}

// Beyond returns the packs that a layout adds to those of another. Either may be nil.
func Beyond(l, other *journalpb.Layout) []*journalpb.Pack {
	shared := map[ID]bool{}
	for _, p := range other.GetPacks() {
		shared[IDOf(p)] = true
	}
	return slices.DeleteFunc(slices.Clone(l.GetPacks()), func(p *journalpb.Pack) bool { return shared[IDOf(p)] })
}
