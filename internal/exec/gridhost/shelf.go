package gridhost

import (
	"slices"
	"sort"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/core/stored"
)

// While a lane is down, no epoch is chained. All but the last few then wait for it on the disk.
const (
	// The lanes that are up seldom ask for more than the last nearEpochs.
	nearEpochs = 32
	// A block is closed by blockEpochs, or by blockBytes.
	blockEpochs, blockBytes = 512, 1 << 20
)

// block is some epochs on the disk: each one's marker, and then its decisions.
type block struct {
	first, last model.Epoch
	packed      stored.Bytes
	// bytes is what they took in memory.
	bytes int
}

// loaded is the block that a watcher has come to.
type loaded struct {
	first  model.Epoch
	epochs []decided
}

// shelve moves whole blocks to the disk, as far as that has room.
func (m *markers) shelve(create func(bytes int64) (stored.File, error)) {
	for {
		n, bytes := 0, 0
		for ; n < blockEpochs && bytes < blockBytes; n++ {
			if n >= len(m.epochs)-nearEpochs {
				return
			}
			bytes += m.epochs[n].bytes
		}
		file, err := create(int64(min(bytes, blockBytes))) // so that blocks share their files
		if err == nil {
			_, err = file.Write(pack(m.epochs[:n]))
		}
		if m.unshelved = err != nil; m.unshelved {
			return
		}
		m.blocks = append(m.blocks, block{m.first, m.first + model.Epoch(n) - 1, file, bytes})
		m.shelvedBytes += bytes
		m.pass(n)
	}
}

func pack(epochs []decided) (packed []byte) {
	for _, d := range epochs {
		packed = append(packed, d.marker...)
		for i := range d.decisions {
			packed = d.decisions[i].Append(packed)
		}
	}
	return packed
}

func (m *markers) dropBlocks(chained model.Epoch) {
	for len(m.blocks) > 0 && m.blocks[0].last <= chained {
		m.shelvedBytes -= m.blocks[0].bytes
		m.blocks = slices.Delete(m.blocks, 0, 1)
	}
}

// oldest returns the first epoch that is held anywhere.
func (m *markers) oldest() model.Epoch {
	if len(m.blocks) > 0 {
		return m.blocks[0].first
	}
	return m.first
}

// next returns the epoch after those that a watcher has been sent, which must be held.
func (m *markers) next(w *markerWatcher) (*decided, error) {
	epoch := w.sent + 1
	if epoch >= m.first {
		w.loaded = loaded{}
		return &m.epochs[epoch-m.first], nil
	}
	if epoch-w.loaded.first >= model.Epoch(len(w.loaded.epochs)) {
		b := m.blocks[sort.Search(len(m.blocks), func(i int) bool { return m.blocks[i].last >= epoch })]
		packed, err := stored.Read(b.packed)
		if err != nil {
			return nil, err
		}
		w.loaded = loaded{b.first, unpack(packed)}
	}
	return &w.loaded.epochs[epoch-w.loaded.first], nil
}

func unpack(packed []byte) (epochs []decided) {
	for in, raw := range model.Inputs(packed) {
		if in.Kind == model.KindMarker {
			epochs = append(epochs, decided{marker: raw, bytes: heldOverhead})
			continue
		}
		d := &epochs[len(epochs)-1]
		d.decisions, d.bytes = append(d.decisions, *in), d.bytes+heldOverhead+len(in.Body)
	}
	return epochs
}
