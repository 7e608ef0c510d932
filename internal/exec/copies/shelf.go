package copies

import (
	"errors"
	"slices"
	"unsafe"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/core/stored"
)

// blockDigests go to the disk together.
const blockDigests = 8192

// shelf holds, in order, a copy's digests that are too far beyond what is verified to be reported yet. While
// verification stands still, that bounds what the copy has in memory, and what the lane's leader has of it.
type shelf struct {
	blocks []digestBlock
	// tail follows the blocks.
	tail []model.CellDigest
}

type digestBlock struct {
	through model.Epoch
	// packed is nil if there was no room for it. The copy derives those digests again once they are due.
	packed stored.Bytes
}

// restock moves digests from the shelf to those that can be reported, and from its tail to the disk.
func (f *Subscriber) restock() error {
	r, s := &f.reporter, &f.reporter.shelf
	spiller, spills := f.machine.(Spiller)
	for r.near < r.through && (!spills || int64(len(r.digests))*int64(unsafe.Sizeof(model.CellDigest{})) <= spiller.Allowance()) {
		if len(s.blocks) == 0 {
			r.digests, r.near, s.tail = append(r.digests, s.tail...), r.through, s.tail[:0]
			break
		}
		if s.blocks[0].packed == nil {
			return errors.New("neither the disk nor the memory had room for them")
		}
		packed, err := stored.Read(s.blocks[0].packed)
		if err != nil {
			return err
		}
		digests, err := model.ReadDigests(packed)
		if err != nil {
			return err
		}
		r.digests, r.near = append(r.digests, digests...), s.blocks[0].through
		s.blocks = slices.Delete(s.blocks, 0, 1)
	}
	if len(s.tail) >= blockDigests {
		s.blocks, s.tail = append(s.blocks, digestBlock{r.through, spiller.Shelve(model.AppendDigests(nil, s.tail...))}), nil
	}
	return nil
}
