package gateway

import (
	"context"
	"fmt"
	"strings"
	"sync/atomic"
	"time"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/api/access"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

// savingControls knows when the control lane last saved a request of this node's.
type savingControls struct{ savedAt atomic.Pointer[time.Time] }

// flowing reports whether the control lane has lately saved a request of this node's. It cannot for long without a majority.
func (s *savingControls) flowing() bool {
	const lately = 500 * time.Millisecond
	at := s.savedAt.Load()
	return at != nil && time.Since(*at) < lately
}

// control saves control inputs, in order. They have no numbers, so each must be harmless to repeat.
func (g *Gateway) control(ctx context.Context, controls ...*journalpb.Control) error {
	_, err := g.saveControls(ctx, controls...)
	return err
}

// controlAsNode is control for what this node does by itself.
func (g *Gateway) controlAsNode(ctx context.Context, controls ...*journalpb.Control) error {
	_, err := g.uplink.SaveControls(ctx, g.packControls(g.ownAuthor(), controls))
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
	saved, err := g.uplink.SaveControls(ctx, g.packControls(access.AuthorOf(ctx), controls))
	if err == nil {
		g.saving.savedAt.Store(new(time.Now()))
	}
	return saved.Last, err
}

// describeRequest returns an operator's request as the subject of an act.
func describeRequest(request fmt.Stringer) string {
	return fmt.Sprintf("%.1000s", strings.Join(strings.Fields(request.String()), " ")) // Protobuf varies its spaces.
}
