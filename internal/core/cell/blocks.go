package cell

import (
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/core/vm"
)

const (
	// ReusedBlockBytes is the longest block whose memory is used again after Close. It is more than a core's worth of messages writes in an epoch.
	ReusedBlockBytes = 1 << 20
	// Buffers of over smallBlockBytes are kept apart, for the cells that have just needed one.
	smallBlockBytes          = 32 << 10
	smallBlocks, largeBlocks = 256, 8
	// recordsHeadroom holds what one slice usually writes: its fuel's worth, and one more payload.
	recordsHeadroom = model.MaxPayload + pooledBytes
)

// spareBlocks are empty buffers for records.
type spareBlocks struct{ small, large [][]byte }

// take returns nil if there is none.
func (s *spareBlocks) take(large bool) (block []byte) {
	list := &s.small
	if large && len(s.large) > 0 {
		list = &s.large
	}
	if last := len(*list) - 1; last >= 0 {
		block, (*list)[last], *list = (*list)[last], nil, (*list)[:last]
	}
	return block
}

func (s *spareBlocks) put(block []byte) {
	list, most := &s.small, smallBlocks
	if cap(block) > smallBlockBytes {
		list, most = &s.large, largeBlocks
	}
	if cap(block) > 0 && cap(block) <= ReusedBlockBytes && len(*list) < most {
		*list = append(*list, block[:0])
	}
}

// TakeBlocks moves the spare buffers for records, which are of use only where epochs begin and end.
func (e *Env) TakeBlocks(from *Env) { e.blocks, from.blocks = from.blocks, spareBlocks{} }

func (c *Cell) openBlock() { c.records = c.env.blocks.take(c.wroteMuch) }

func (c *Cell) closeBlock() {
	c.env.blocks.put(c.records)
	c.records, c.wroteMuch = nil, len(c.records) > smallBlockBytes/2
}

// growRecords makes room in a large block for a slice's records, so that append does not copy it again and again.
func (c *Cell) growRecords() {
	if n := len(c.records); n > ReusedBlockBytes && c.m != nil && cap(c.records)-n < min(n, recordsHeadroom) {
		c.records = vm.Grow(c.m, c.records, max(recordsHeadroom, min(3*n, maxEpochBytes+2*recordsHeadroom-n), n/4))
	}
}
