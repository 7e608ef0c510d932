package files

import (
	"context"
	"errors"
	"fmt"
	"path"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/gen/historypb"
	"github.com/reprise-grid/reprise/internal/history/archive"
)

// Expire has the node delete the files that one of its lineage's records does not need. The record may be nil.
func (s *Store) Expire(record *historypb.Horizon) {
	if s.config.Archive.Wrote(record) {
		s.horizon.Store(record)
	}
}

func (s *Store) hasExpired(c *historypb.FileClaim) bool {
	return archive.ClaimExpired(s.horizon.Load(), c)
}

func (s *Store) dropExpired() (err error) {
	for _, c := range s.shelf.all() {
		if !s.hasExpired(c.FileClaim) {
			continue
		}
		s.shelf.changing.Lock()
		err = errors.Join(err, s.shelf.drop(c, true))
		s.shelf.changing.Unlock()
		for _, file := range c.Files {
			s.lost.Delete(keyOf(c.FileClaim, file))
		}
	}
	return err
}

// pin says in which generation the archive keeps a claim's pieces.
type pin struct {
	claim      *historypb.FileClaim
	generation uint64
}

// generationFor returns one in which no sweep deletes the pieces of a file while its job is kept.
func (s *Store) generationFor(ctx context.Context, c *historypb.FileClaim, file *reprisev1.FileLayout) (uint64, error) {
	if archived, err := s.config.Archive.OwnClaim(ctx, keyOf(c, file)); !errors.Is(err, archive.ErrMissing) {
		return archived.GetGeneration(), err
	} else if last := s.pinned.Load(); last != nil && last.claim == c {
		return last.generation, nil
	}
	generation, err := s.config.Archive.PinPieces(ctx, fmt.Sprintf("%s/%x", path.Dir(keyOf(c, file)), idOf(c)), c)
	if err == nil {
		s.pinned.Store(&pin{c, generation})
	}
	return generation, err
}
