package files

import (
	"context"
	"errors"
	"fmt"
	"path"

	"golang.org/x/sync/semaphore"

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
	turn       *semaphore.Weighted
	made       bool
	generation uint64
}

// generationFor returns one in which no sweep deletes the pieces of a file while its job is kept.
func (s *Store) generationFor(ctx context.Context, u upload) (_ uint64, err error) {
	if archived, err := s.config.Archive.OwnClaim(ctx, u.key()); !errors.Is(err, archive.ErrMissing) {
		return archived.GetGeneration(), err
	}
	if err := u.pin.turn.Acquire(ctx, 1); err != nil {
		return 0, err
	}
	defer u.pin.turn.Release(1)
	if !u.pin.made {
		u.pin.generation, err = s.config.Archive.PinPieces(ctx, fmt.Sprintf("%s/%x", path.Dir(u.key()), idOf(u.claim)), u.claim)
		u.pin.made = err == nil
	}
	return u.pin.generation, err
}
