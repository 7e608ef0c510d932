package worker

import (
	"encoding/binary"
	"maps"
	"slices"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/core/stored"
)

// The sums of blockEpochs go to the disk together. Each takes sumBytes with its epoch.
const blockEpochs, sumBytes = 2048, 16

// forgotten stands for the crossings that an outbox has let go early. It has the sum of their terms
// for each epoch, by which the copy can still compare a checkpoint, whichever epochs that holds.
type forgotten struct {
	sums   map[model.Epoch]uint64
	blocks []sumBlock
	// last is the latest epoch that it has had.
	last model.Epoch
}

type sumBlock struct {
	last   model.Epoch
	packed stored.Bytes
}

func (f *forgotten) add(epoch model.Epoch, term uint64) {
	if f.sums == nil {
		f.sums = map[model.Epoch]uint64{}
	}
	f.sums[epoch], f.last = f.sums[epoch]+term, max(f.last, epoch)
}

// trim drops the epochs through floor, as far as that is cheap, and shelves the others if they are many.
func (f *forgotten) trim(floor model.Epoch, shelve func([]byte) stored.Bytes) {
	maps.DeleteFunc(f.sums, func(epoch model.Epoch, _ uint64) bool { return epoch <= floor })
	f.blocks = slices.DeleteFunc(f.blocks, func(b sumBlock) bool { return b.last <= floor })
	if len(f.sums) < blockEpochs {
		return
	}
	packed := make([]byte, 0, sumBytes*len(f.sums))
	for _, epoch := range slices.Sorted(maps.Keys(f.sums)) {
		packed = binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(packed, uint64(epoch)), f.sums[epoch])
	}
	block := sumBlock{f.last, shelve(packed)}
	if block.packed == nil {
		block.packed = stored.Memory(packed)
	}
	f.blocks, f.sums = append(f.blocks, block), nil
}

// between adds up the epochs after one and through another, and reports whether there are any.
func (f *forgotten) between(after, through model.Epoch) (sum uint64, any bool, _ error) {
	count := func(epoch model.Epoch, terms uint64) {
		if after < epoch && epoch <= through {
			sum, any = sum+terms, true
		}
	}
	for epoch, terms := range f.sums {
		count(epoch, terms)
	}
	for _, b := range f.blocks {
		packed, err := stored.Read(b.packed)
		if err != nil {
			return 0, true, err
		}
		for pair := range slices.Chunk(packed, sumBytes) {
			count(model.Epoch(binary.LittleEndian.Uint64(pair)), binary.LittleEndian.Uint64(pair[sumBytes/2:]))
		}
	}
	return sum, any, nil
}
