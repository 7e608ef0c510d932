package replay

import (
	"slices"
	"sync"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

const pageBytes = 64 << 10

// keptBlocks are those of unverified epochs, in case one turns out to differ.
type keptBlocks struct {
	// pages are in the order in which they were filled.
	pages []*page
	bytes int
}

type page struct {
	records []byte
	blocks  []keptBlock
	// latest is the latest epoch among its blocks.
	latest model.Epoch
}

type keptBlock struct {
	epoch      model.Epoch
	cell       model.CellID
	start, end int
}

var sparePages = sync.Pool{New: func() any { return &page{records: make([]byte, 0, pageBytes)} }}

func (k *keptBlocks) add(digest model.CellDigest, records []byte) {
	if last := len(k.pages) - 1; last < 0 || len(k.pages[last].records)+len(records) > cap(k.pages[last].records) {
		k.pages = append(k.pages, sparePages.Get().(*page))
	}
	p := k.pages[len(k.pages)-1]
	p.blocks = append(p.blocks, keptBlock{digest.Epoch, digest.Cell, len(p.records), len(p.records) + len(records)})
	p.records, p.latest, k.bytes = append(p.records, records...), max(p.latest, digest.Epoch), k.bytes+len(records)
}

// release drops the pages that hold nothing after an epoch.
func (k *keptBlocks) release(verified model.Epoch) {
	k.pages = slices.DeleteFunc(k.pages, func(p *page) bool {
		if p.latest > verified {
			return false
		}
		if k.bytes -= len(p.records); cap(p.records) <= 4*pageBytes {
			*p = page{records: p.records[:0], blocks: p.blocks[:0]}
			sparePages.Put(p)
		}
		return true
	})
}

// of returns copies of one epoch's blocks.
func (k *keptBlocks) of(epoch model.Epoch) (blocks []*journalpb.ReplayBlock) {
	for _, p := range k.pages {
		for _, b := range p.blocks {
			if b.epoch == epoch {
				blocks = append(blocks, &journalpb.ReplayBlock{Cell: uint64(b.cell), Records: slices.Clone(p.records[b.start:b.end])})
			}
		}
	}
	return blocks
}
