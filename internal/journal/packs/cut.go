package packs

import (
	"crypto/sha256"

	"github.com/restic/chunker"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/core/stored"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

// Chunks average 32 KiB. Readers do not depend on where they end, but other values would share none with older checkpoints.
const (
	minChunkBytes = 16 << 10
	maxChunkBytes = 128 << 10
	averageBits   = 14
	polynomial    = chunker.Pol(0x3DA3358B4DC173)
)

// Contents lists the chunks of some packs. It never changes once it is shared.
type Contents map[ID][]chunk

// place is where a chunk lies.
type place struct {
	pack   *journalpb.Pack
	offset uint32
	// nextSize is that of the chunk after it in the pack, or 0.
	nextSize uint32
}

// cutter cuts a checkpoint into chunks, a little at a time.
type cutter struct {
	bytes    stored.Bytes
	contents Contents
	places   map[model.Hash]place

	chunks  []chunk
	at      int64
	guess   uint32
	chunker *chunker.BaseChunker
	buffer  []byte
}

// newCutter looks for the chunks of those packs whose contents are known.
func newCutter(bytes stored.Bytes, base []*journalpb.Pack, contents Contents) *cutter {
	c := &cutter{bytes: bytes, contents: contents, places: map[model.Hash]place{}, chunker: new(chunker.BaseChunker)}
	c.buffer = make([]byte, min(maxChunkBytes, bytes.Size()))
	for _, p := range base {
		c.addPlaces(p, contents[IDOf(p)])
	}
	return c
}

func (c *cutter) addPlaces(p *journalpb.Pack, chunks []chunk) {
	offset := uint32(headBytes(len(chunks)))
	for i, each := range chunks {
		at := place{pack: p, offset: offset}
		if i+1 < len(chunks) {
			at.nextSize = chunks[i+1].size
		}
		c.places[each.hash], offset = at, offset+each.size
	}
}

// cut goes on for about so many bytes, and reports whether it has reached the end.
func (c *cutter) cut(bytes int64) (done bool, err error) {
	for end := min(c.at+bytes, c.bytes.Size()); c.at < end; {
		next, err := c.next()
		if err != nil {
			return false, err
		}
		c.chunks, c.at, c.guess = append(c.chunks, next), c.at+int64(next.size), c.places[next.hash].nextSize
	}
	return c.at == c.bytes.Size(), nil
}

// next first tries the size that followed last time, which spares unchanged bytes the search for an end.
func (c *cutter) next() (chunk, error) {
	if c.guess >= minChunkBytes {
		data, err := c.read(c.guess)
		guessed := chunk{sha256.Sum256(data), uint32(len(data))}
		if _, known := c.places[guessed.hash]; known || err != nil {
			return guessed, err
		}
	}
	data, err := c.read(maxChunkBytes)
	c.chunker.Reset(polynomial, chunker.WithBaseBoundaries(minChunkBytes, maxChunkBytes), chunker.WithBaseAverageBits(averageBits))
	if end := c.chunker.NextSplitPoint(data); end > 0 {
		data = data[:end]
	}
	return chunk{sha256.Sum256(data), uint32(len(data))}, err
}

func (c *cutter) read(size uint32) ([]byte, error) {
	data := c.buffer[:min(int64(size), int64(len(c.buffer)), c.bytes.Size()-c.at)]
	if n, err := c.bytes.ReadAt(data, c.at); n < len(data) {
		return nil, err
	}
	return data, nil
}

// plan is a checkpoint that has been cut and packed.
type plan struct {
	// layout lists the packs that it uses again before the new ones.
	layout   *journalpb.Layout
	fresh    map[ID]stored.Bytes
	contents Contents
}

// pack lays the chunks out. An old pack that is less than half in use is given up, so a checkpoint holds at most twice its size.
func (c *cutter) pack(shard uint32, epoch uint64, base []*journalpb.Pack) plan {
	p := plan{layout: new(journalpb.Layout), fresh: map[ID]stored.Bytes{}, contents: Contents{}}
	numbers := map[*journalpb.Pack]uint32{}
	use := func(pack *journalpb.Pack, chunks []chunk) {
		numbers[pack], p.contents[IDOf(pack)] = uint32(len(p.layout.Packs)), chunks
		p.layout.Packs = append(p.layout.Packs, pack)
		c.addPlaces(pack, chunks)
	}
	needed := map[model.Hash]bool{}
	for _, each := range c.chunks {
		needed[each.hash] = true
	}
	clear(c.places)
	for _, old := range base {
		var used uint32
		for _, each := range c.contents[IDOf(old)] {
			if _, placed := c.places[each.hash]; needed[each.hash] && !placed {
				used += each.size
			}
		}
		if 2*used >= old.Size {
			use(old, c.contents[IDOf(old)])
		}
	}

	var (
		open     []chunk
		sections = []stored.Bytes{nil}
		size, at int64
	)
	for i, each := range c.chunks {
		if _, placed := c.places[each.hash]; !placed {
			c.places[each.hash] = place{}
			open, sections, size = append(open, each), append(sections, stored.Section(c.bytes, at, int64(each.size))), size+int64(each.size)
		}
		if at += int64(each.size); size >= packBytes || size > 0 && i == len(c.chunks)-1 {
			pack, head := newPack(shard, epoch, open)
			sections[0] = stored.Memory(head)
			p.fresh[IDOf(pack)] = stored.Join(sections...)
			use(pack, open)
			open, sections, size = nil, []stored.Bytes{nil}, 0
		}
	}

	var ranges []uint32
	for _, each := range c.chunks {
		at, n := c.places[each.hash], len(ranges)
		if n > 0 && ranges[n-3] == numbers[at.pack] && ranges[n-2]+ranges[n-1] == at.offset {
			ranges[n-1] += each.size
		} else {
			ranges = append(ranges, numbers[at.pack], at.offset, each.size)
		}
	}
	p.layout.Ranges = ranges
	return p
}
