package cache

import "github.com/reprise-grid/reprise/internal/core/model"

const (
	// MaxFetchBlocks is the most blocks that one answer holds.
	MaxFetchBlocks = 4096
	// maxFetchBytes caps the size that a request may ask for.
	maxFetchBytes = 4 << 20
)

// place is where a block was found. Blocks are never empty, so size 0 means nowhere.
type place struct{ page, offset, size int }

// search finds a list of blocks in the directories that it is shown.
type search struct {
	wanted            map[key]int
	epochs            epochs
	lowCell, highCell model.CellID
	places            []place
	maxBytes          int
	// The first leading places are all found, and hold leadingBytes.
	leading, leadingBytes int
}

func newSearch(digests []model.CellDigest, maxBytes int) *search {
	s := &search{
		wanted: make(map[key]int, len(digests)), places: make([]place, len(digests)),
		maxBytes: maxBytes, lowCell: ^model.CellID(0),
	}
	for i, d := range digests {
		s.wanted[keyOf(d)] = i
		s.epochs.include(d.Epoch)
		s.lowCell, s.highCell = min(s.lowCell, d.Cell), max(s.highCell, d.Cell)
	}
	return s
}

// scan looks through the directory of a page that holds dataBytes.
func (s *search) scan(page int, rows directory, dataBytes int) {
	for i := range rows.count() {
		k, offset, size := rows.row(i)
		if k.cell < s.lowCell || k.cell > s.highCell || !s.epochs.overlaps(epochs{k.epoch, k.epoch}) {
			continue
		}
		if at, ok := s.wanted[k]; ok && offset+size <= dataBytes {
			s.places[at] = place{page: page, offset: offset, size: size}
		}
	}
	for !s.done() && s.places[s.leading].size > 0 {
		s.leadingBytes += s.places[s.leading].size
		s.leading++
	}
}

// done reports whether enough has been found for a full answer.
func (s *search) done() bool { return s.leading == len(s.places) || s.leadingBytes >= s.maxBytes }

// collect reads the first count places, or as many as fill an answer.
func (s *search) collect(count int, read func(int, place) []byte) [][]byte {
	var blocks [][]byte
	for total := 0; len(blocks) < count && total < s.maxBytes; {
		var block []byte
		at := s.places[len(blocks)]
		if at.size > 0 {
			block = read(len(blocks), at)
		}
		blocks, total = append(blocks, block), total+at.size
	}
	return blocks
}
