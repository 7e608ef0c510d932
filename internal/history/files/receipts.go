package files

import (
	"context"
	"time"

	"github.com/reprise-grid/reprise/internal/gen/historypb"
)

// Only a segment's receipt makes a restore miss a claim, and it names those that the nodes list for its span.

// spanAwaited is more than an idle lane takes to close its next segment.
const spanAwaited = 90 * time.Second

func (s *Store) span(_ context.Context, span *historypb.ClaimSpan) (*historypb.FileClaims, error) {
	found := new(historypb.FileClaims)
	// A claim is among the departed before it leaves the shelf.
	for _, c := range s.shelf.all() {
		if c.Lane == span.Lane && span.From <= c.latest() && c.Time <= span.Through && !s.bursts.of(c.id).isWithheld() {
			found.Claims = append(found.Claims, c.FileClaim)
			c.named.Store(true)
		}
	}
	left, err := s.shelf.departed.within(span)
	if err != nil {
		return nil, err
	}
	found.Claims = append(found.Claims, left...)
	s.lastSpan.Store(&askedSpan{span.From, time.Now()})
	return found, nil
}

type askedSpan struct {
	from int64
	at   time.Time
}

// awaitsReceipt reports whether a claim stays for its segment, whose receipt alone would make a restore miss it. That gives way to archivers which stand still.
func (s *Store) awaitsReceipt(c *claim) bool {
	last := s.lastSpan.Load()
	return last != nil && !c.named.Load() && c.Time >= last.from && time.Since(last.at) < spanAwaited
}

// latest returns the last time at which the claim may have been acknowledged, less claimLag.
func (c *claim) latest() int64 { return max(c.Time, c.askedAt.Load()) }
