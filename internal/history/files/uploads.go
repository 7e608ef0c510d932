package files

import (
	"cmp"
	"context"
	"slices"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/gen/historypb"
)

// largeAtOnce bounds the large files of a segment or a claim that are under way, and buffersAtOnce the large pieces of all.
const largeAtOnce, buffersAtOnce = 2, 4

// upload is one file on its way to the archive. Those of a claim share a pin.
type upload struct {
	claim *historypb.FileClaim
	file  *reprisev1.FileLayout
	pin   *pin
	// place is the file's in its claim.
	place int
	// burst is set if it is archived as a part of one.
	burst *burst
}

func (u upload) key() string { return keyOf(u.claim, u.file) }

func uploadsOf(c *historypb.FileClaim) (uploads []upload) {
	shared := &pin{turn: semaphore.NewWeighted(1)}
	for i, file := range c.Files {
		uploads = append(uploads, upload{claim: c, file: file, pin: shared, place: i})
	}
	return uploads
}

// inTurn orders uploads so that each owner's first comes before anybody's second. So it is with an owner's claims, whose pins are thus made side by side.
func inTurn(uploads []upload) []upload {
	uploads = slices.SortedStableFunc(slices.Values(uploads), func(a, b upload) int { return cmp.Compare(a.place, b.place) })
	turns, had := map[upload]int{}, map[string]int{}
	for _, u := range uploads {
		turns[u] = had[u.claim.Owner]
		had[u.claim.Owner]++
	}
	return slices.SortedStableFunc(slices.Values(uploads), func(a, b upload) int { return cmp.Compare(turns[a], turns[b]) })
}

// sideBySide stops at the first error. A small file is all round trips, so as many go at once as the archive takes.
func (s *Store) sideBySide(ctx context.Context, uploads []upload, do func(context.Context, upload) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(s.config.Archive.FilesAtOnce())
	large := semaphore.NewWeighted(largeAtOnce)
	for _, u := range inTurn(uploads) {
		group.Go(func() error {
			if u.file.Size > smallPiece {
				if err := large.Acquire(ctx, 1); err != nil {
					return err
				}
				defer large.Release(1)
			}
			if ctx.Err() != nil {
				return ctx.Err()
			}
			return do(ctx, u)
		})
	}
	return group.Wait()
}
