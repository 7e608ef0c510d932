package archive

import (
	"context"
	"encoding/binary"
	"maps"
	"slices"

	"github.com/klauspost/compress/zstd"
	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/historypb"
	"github.com/reprise-grid/reprise/internal/history/index"
)

// A stripe is a run of entries whose inputs are sorted into streams, mostly one for each cell, so that
// a job reads little but its own. historypb.Frame has the layout.
const (
	// blockBytes of streams are compressed together. A longer stream has a block to itself.
	blockBytes    = 32 << 10
	blockRowBytes = 16
	// stripesAtOnce are read side by side for one stream, since a store takes long over each request.
	stripesAtOnce = 16
)

// stream holds the inputs with one key, each after the steps to its place in the stripe and to its entry.
type stream struct {
	data         []byte
	place, entry uint64
}

// stripe gathers entries.
type stripe struct {
	streams         map[uint64]*stream
	inputs, entries uint64
	bytes           int
}

func (s *stripe) add(entry []byte) {
	for in, packed := range model.Inputs(entry) {
		key := index.StreamOf(in)
		to := s.streams[key]
		if to == nil {
			to = new(stream)
			s.streams[key] = to
		}
		to.data = protowire.AppendBytes(binary.AppendUvarint(binary.AppendUvarint(to.data, s.inputs-to.place), s.entries-to.entry), packed)
		to.place, to.entry = s.inputs, s.entries
		s.inputs++
	}
	s.entries, s.bytes = s.entries+1, s.bytes+len(entry)
}

// encode appends the stripe's blocks to data, and returns their rows too.
func (s *stripe) encode(data []byte, encoder *zstd.Encoder) (_, rows []byte) {
	var block []byte
	le := binary.LittleEndian
	endBlock := func() {
		start := len(data)
		data, block = encoder.EncodeAll(block, data), block[:0]
		rows = le.AppendUint32(le.AppendUint32(rows, uint32(len(data)-start)), index.Checksum(data[start:]))
	}
	for _, key := range slices.Sorted(maps.Keys(s.streams)) {
		if len(block) > 0 && len(block)+len(s.streams[key].data) > blockBytes {
			endBlock()
		}
		if len(block) == 0 {
			rows = le.AppendUint64(rows, key)
		}
		block = protowire.AppendBytes(binary.AppendUvarint(block, key), s.streams[key].data)
	}
	if len(block) > 0 {
		endBlock()
	}
	return data, rows
}

// placed is an input of a stripe, with its place among the inputs and that of its entry.
type placed struct {
	place, entry uint64
	packed       []byte
}

// eachInput visits the inputs of the wanted streams in some blocks. It reports whether those are well formed.
func eachInput(blocks []byte, wanted func(key uint64) bool, visit func(placed) bool) bool {
	sound := true
	number := func(from *[]byte) uint64 {
		value, size := protowire.ConsumeVarint(*from)
		sound, *from = sound && size > 0, (*from)[max(size, 0):]
		return value
	}
	run := func(from *[]byte) []byte {
		value, size := protowire.ConsumeBytes(*from)
		sound, *from = sound && size > 0, (*from)[max(size, 0):]
		return value
	}
	for sound && len(blocks) > 0 {
		key := number(&blocks)
		for data, in := run(&blocks), (placed{}); sound && len(data) > 0 && wanted(key); {
			in.place += number(&data)
			in.entry += number(&data)
			in.packed = run(&data)
			sound = sound && visit(in)
		}
	}
	return sound
}

// joinStripe puts a stripe's inputs back into their entries. It returns nil if they do not fit.
func joinStripe(blocks []byte, frame *historypb.Frame) [][]byte {
	if frame.Inputs > uint64(len(blocks)) {
		return nil
	}
	inputs := make([]placed, frame.Inputs)
	if !eachInput(blocks, func(uint64) bool { return true }, func(in placed) bool {
		fits := in.place < frame.Inputs && in.entry < frame.Entries
		if fits {
			inputs[in.place] = in
		}
		return fits
	}) {
		return nil
	}
	entries, data := make([][]byte, frame.Entries), make([]byte, 0, len(blocks))
	for _, in := range inputs {
		start := len(data) - len(entries[in.entry])
		data = append(data, in.packed...)
		entries[in.entry] = data[start:len(data):len(data)]
	}
	return entries
}

// readStripe returns a stripe's entries. Given all its blocks at once, the decoder would copy the earlier ones anew for each.
func (a *Archive) readStripe(ctx context.Context, object string, frame *historypb.Frame) ([][]byte, error) {
	compressed, err := a.readSection(ctx, object, frame.Section)
	if err != nil {
		return nil, err
	}
	var block []byte
	blocks := make([]byte, 0, len(compressed))
	for row := range slices.Chunk(frame.Blocks, blockRowBytes) {
		size := min(int(binary.LittleEndian.Uint32(row[8:])), len(compressed))
		if block, err = zstd.DecodeTo(block[:0], compressed[:size]); err != nil {
			return nil, damaged(object)
		}
		blocks, compressed = append(blocks, block...), compressed[size:]
	}
	entries := joinStripe(blocks, frame)
	if entries == nil || len(compressed) > 0 {
		return nil, damaged(object)
	}
	return entries, nil
}

// blockOf returns the block of a stripe that a stream would be in. It may be empty.
func blockOf(frame *historypb.Frame, key uint64) *historypb.Section {
	le, section := binary.LittleEndian, &historypb.Section{Offset: frame.Section.GetOffset()}
	for row := range slices.Chunk(frame.Blocks, blockRowBytes) {
		if le.Uint64(row) > key {
			break
		}
		section.Offset, section.Size, section.Checksum = section.Offset+section.Size, uint64(le.Uint32(row[8:])), le.Uint32(row[12:])
	}
	return section
}

// readStream returns the inputs of a stripe that have a key.
func (a *Archive) readStream(ctx context.Context, object string, frame *historypb.Frame, key uint64) (inputs []placed, _ error) {
	section := blockOf(frame, key)
	if section.Size == 0 {
		return nil, nil
	}
	block, err := a.readCompressed(ctx, object, section)
	if err == nil && !eachInput(block, func(other uint64) bool { return other == key }, func(in placed) bool {
		inputs = append(inputs, in)
		return true
	}) {
		err = damaged(object)
	}
	return inputs, err
}

// ReadParts implements index.Archive.
func (a *Archive) ReadParts(ctx context.Context, lane model.LaneID, segment, key uint64, wanted []uint64, visit func(index uint64, part []byte) error) error {
	receipt, holder, err := a.receipt(ctx, segmentID{lane, segment})
	if err != nil {
		return err
	}
	if len(receipt.Stripes) == 0 {
		return a.readWhole(ctx, lane, segment, wanted, visit)
	}
	frames := slices.DeleteFunc(slices.Clone(receipt.Stripes), func(f *historypb.Frame) bool {
		at, _ := slices.BinarySearch(wanted, f.FirstIndex)
		return at == len(wanted) || wanted[at] >= f.FirstIndex+f.Entries
	})
	for batch := range slices.Chunk(frames, stripesAtOnce) {
		var reading errgroup.Group
		streams := make([][]placed, len(batch))
		for i, frame := range batch {
			reading.Go(func() (err error) {
				streams[i], err = holder.readStream(ctx, receipt.Object, frame, key)
				return err
			})
		}
		if err := reading.Wait(); err != nil {
			return err
		}
		for i, inputs := range streams {
			for _, in := range inputs {
				index := batch[i].FirstIndex + in.entry
				for len(wanted) > 0 && wanted[0] < index {
					wanted = wanted[1:]
				}
				if len(wanted) > 0 && wanted[0] == index {
					if err := visit(index, in.packed); err != nil {
						return err
					}
				}
			}
		}
	}
	return nil
}

// readWhole is ReadParts for a segment that was archived entry by entry.
func (a *Archive) readWhole(ctx context.Context, lane model.LaneID, segment uint64, wanted []uint64, visit func(index uint64, entry []byte) error) error {
	for _, index := range wanted {
		entries, err := a.ReadEntries(ctx, lane, segment, index, index+1)
		if err == nil {
			err = visit(index, entries[0])
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// framesOf returns a segment's frames or its stripes, whichever it has.
func framesOf(receipt *historypb.Receipt) []*historypb.Frame {
	if len(receipt.Stripes) > 0 {
		return receipt.Stripes
	}
	return receipt.Frames
}
