package gateway

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/api/access"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

// promptControls of one caller at a time take their turn in the control lane. The rest of a burst yields to other callers.
const promptControls = 16

// Starting a job takes about 300 µs of the cluster's cores, so one researcher's burst could take all of a small
// cluster's. Past startsAtOnce, it goes at startsPerSecond. Both are for each data lane, which stands for the cluster's size.
const startsAtOnce, startsPerSecond, startWeight = 512, 8000, model.MaxLanes + 1

func newStartPace() *rate.Limiter {
	return rate.NewLimiter(startsPerSecond*startWeight, startsAtOnce*startWeight)
}

// awaitStart returns when the caller may start another job of a burst. Operators need not wait.
func (d *door) awaitStart(ctx context.Context, caller access.Caller, lanes int) error {
	if caller.Operator {
		return nil
	}
	d.mu.Lock()
	starts := d.allowanceOf(caller).starts
	d.mu.Unlock()
	return awaitWeight(ctx, starts, startWeight/max(lanes, 1))
}

// savingControls counts each caller's control requests that are not saved yet.
type savingControls struct {
	mu sync.Mutex
	of map[string]int
	// savedAt is when the lane last saved one.
	savedAt atomic.Pointer[time.Time]
}

// flowing reports whether the control lane has lately saved a request of this node's. It cannot for long without a majority.
func (s *savingControls) flowing() bool {
	const lately = 500 * time.Millisecond
	at := s.savedAt.Load()
	return at != nil && time.Since(*at) < lately
}

// add returns the new count.
func (s *savingControls) add(user string, change int) int {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.of == nil {
		s.of = map[string]int{}
	}
	count := s.of[user] + change
	if s.of[user] = count; count == 0 {
		delete(s.of, user)
	}
	return count
}

// control saves control inputs, in order. They have no numbers, so each must be harmless to repeat.
func (g *Gateway) control(ctx context.Context, controls ...*journalpb.Control) error {
	_, err := g.saveControls(ctx, controls...)
	return err
}

// controlAsNode is control for what this node does by itself.
func (g *Gateway) controlAsNode(ctx context.Context, controls ...*journalpb.Control) error {
	_, err := g.uplink.SaveControls(ctx, g.packControls(g.ownAuthor(), controls), false)
	return err
}

func (g *Gateway) ownAuthor() *reprisev1.Author { return &reprisev1.Author{Node: g.node.ID().String()} }

// packControls makes every control input that a gateway saves, so each names its author.
func (g *Gateway) packControls(author *reprisev1.Author, controls []*journalpb.Control) (packed []byte) {
	for _, control := range controls {
		control.Author = author
		in := model.Input{Kind: model.KindControl, Source: model.SourceOf(g.node.ID(), 0), Body: model.Marshal(control)}
		packed = in.Append(packed)
	}
	return packed
}

// saveControls is control, and returns an epoch by whose seal the inputs take effect.
func (g *Gateway) saveControls(ctx context.Context, controls ...*journalpb.Control) (model.Epoch, error) {
	user := access.CallerOf(ctx).User
	defer g.saving.add(user, -1)
	yields := g.saving.add(user, 1) > promptControls
	if yields && controls[0].GetSubmit() != nil {
		if err := g.door.awaitStart(ctx, access.CallerOf(ctx), len(g.uplink.Topology().Lanes)-1); err != nil {
			return 0, err
		}
	}
	epoch, err := g.uplink.SaveControls(ctx, g.packControls(access.AuthorOf(ctx), controls), yields)
	if err == nil {
		g.saving.savedAt.Store(new(time.Now()))
	}
	return epoch, err
}

// describeRequest returns an operator's request as the subject of an act.
func describeRequest(request fmt.Stringer) string {
	return fmt.Sprintf("%.1000s", strings.Join(strings.Fields(request.String()), " ")) // Protobuf varies its spaces.
}
