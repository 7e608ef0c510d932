package files

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/gen/historypb"
)

const (
	// largeAtOnce bounds the uploads that hold large buffers.
	largeAtOnce = 2
	// An archive is behind if it takes segments that closed over lateAfter ago. Whoever has a second's worth
	// of files in the last of them is then slowed: each further one counts as lateCost.
	lateAfter, lateCost = 10 * time.Second, 20
)

// upload is one file on its way to the archive. Those of a claim share a pin.
type upload struct {
	claim *historypb.FileClaim
	file  *reprisev1.FileLayout
	pin   *pin
	// place is the file's in its claim.
	place int
}

func (u upload) key() string { return keyOf(u.claim, u.file) }

func uploadsOf(c *historypb.FileClaim) (uploads []upload) {
	shared := &pin{turn: semaphore.NewWeighted(1)}
	for i, file := range c.Files {
		uploads = append(uploads, upload{c, file, shared, i})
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

// backlog tells from the archivers' questions whether a lane's archive keeps up.
type backlog struct {
	mu    sync.Mutex
	lanes map[uint32]headway
}

// headway is the last span that a lane's archivers have gone on to, and when. That time is zero for the first that a node hears of.
type headway struct {
	span *historypb.ClaimSpan
	at   time.Time
	// files counts those of each owner in it.
	files map[string]int
}

func (b *backlog) note(span *historypb.ClaimSpan, claims []*historypb.FileClaim) {
	files := map[string]int{}
	for _, c := range claims {
		files[c.Owner] += len(c.Files)
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	if last, known := b.lanes[span.Lane]; !known {
		b.lanes[span.Lane] = headway{span: span}
	} else if span.From > last.span.From {
		b.lanes[span.Lane] = headway{span, time.Now(), files}
	}
}

// cost returns how many files a new claim counts for. An archive that stands still slows nobody, since a cluster works while that is down.
func (b *backlog) cost(c *historypb.FileClaim) int {
	b.mu.Lock()
	defer b.mu.Unlock()
	last := b.lanes[c.Lane]
	if since := time.Since(last.at); last.files[c.Owner] >= filesPerSecond && since < spanAwaited && time.Duration(c.Time-last.span.Through)-since > lateAfter {
		return min(lateCost*len(c.Files), maxListed)
	}
	return len(c.Files)
}
