package files

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/reprise-grid/reprise/internal/gen/historypb"
)

// Only a segment's receipt makes a restore miss a claim, and it names those that the nodes list for its span.

const (
	// spanAwaited is more than an idle lane takes to close its next segment.
	spanAwaited = 90 * time.Second
	// mostDeparted bounds the claims that are remembered while a lane is not being archived.
	mostDeparted = 1 << 16
)

func (s *Store) span(_ context.Context, span *historypb.ClaimSpan) (*historypb.FileClaims, error) {
	found := new(historypb.FileClaims)
	// A claim is among the departed before it leaves the shelf.
	for _, c := range append(s.shelf.all(), s.departed.since(span)...) {
		if c.Lane == span.Lane && span.From <= c.latest() && c.Time <= span.Through {
			found.Claims = append(found.Claims, c.FileClaim)
			c.named.Store(true)
		}
	}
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

// departures are the claims that a node has left to the archive, while their segment may still lack its receipt.
type departures struct {
	mu     sync.Mutex
	claims []*claim
	// from is, by lane, where the span begins that was last asked about.
	from map[uint32]int64
}

func (d *departures) add(c *claim) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if c.latest() >= d.from[c.Lane] && len(d.claims) < mostDeparted {
		d.claims = append(d.claims, c)
	}
}

// since forgets a lane's claims from before a span, as a segment is archived only after the receipt of the one before. It returns the rest.
func (d *departures) since(span *historypb.ClaimSpan) []*claim {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.from[span.Lane] = span.From
	d.claims = slices.DeleteFunc(d.claims, func(c *claim) bool { return c.Lane == span.Lane && c.latest() < span.From })
	return slices.Clone(d.claims)
}
