package files

import (
	"bytes"

	"github.com/reprise-grid/reprise/internal/gen/historypb"
	"github.com/reprise-grid/reprise/internal/script/record"
)

// listsBytes is how far the lists of what scripts have left may take a researcher beyond the quota. Without its list, a job could not
// even name the files that it has lost.
const listsBytes = 64 << 20

func isList(c *historypb.FileClaim) bool {
	return len(c.Files) == 1 && bytes.Equal(c.Files[0].Sha256, record.LeftKey[:])
}

// admitAs is admit, for what may be such a list.
func (s *Store) admitAs(mayBeList bool, researcher string, bytes, memory int64) error {
	err := s.admit(researcher, bytes, memory)
	if err != nil && mayBeList && s.shelf.used(researcher)+bytes <= s.shelf.quota+listsBytes && s.shelf.fitsIn(s.config.Memory, researcher, memory) {
		return s.shelf.checkRoom(bytes)
	}
	return err
}
