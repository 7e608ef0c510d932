package gateway

import (
	"context"

	"github.com/reprise-grid/reprise/internal/api/gateway/uplink"
	"github.com/reprise-grid/reprise/internal/core/model"
)

// A lane's leader serves researchers in turn, and takes each offer whole. So a large request goes in pieces, one after another.
const (
	// A message weighs 1, and 1 more for each bytesPerWeight of its payload.
	bytesPerWeight = 256
	// pieceWeight closes a piece.
	pieceWeight = 4096
)

// piece holds consecutive messages of one request, packed for their lanes.
type piece struct {
	inputs map[model.LaneID][]byte
	spans  spans
	weight int
	// found covers the messages that were taken out, as the journal has them.
	found uplink.Saved
}

type pieces []piece

func (p *pieces) add(in *model.Input) {
	if len(*p) == 0 || (*p)[len(*p)-1].weight >= pieceWeight {
		*p = append(*p, piece{inputs: map[model.LaneID][]byte{}})
	}
	last, lane := &(*p)[len(*p)-1], in.Cell.Lane()
	last.inputs[lane] = in.Append(last.inputs[lane])
	last.spans.add(in)
	last.weight += 1 + len(in.Body)/bytesPerWeight
}

func (g *Gateway) save(ctx context.Context, all pieces) (uplink.Saved, error) {
	return g.saveBut(ctx, all, new(leftovers))
}

// saveBut saves one piece after another, but for what may be left.
func (g *Gateway) saveBut(ctx context.Context, all pieces, left *leftovers) (saved uplink.Saved, err error) {
	for _, p := range all {
		if p.found.Repeated {
			saved.Add(p.found)
		}
		if len(p.inputs) == 0 {
			continue
		}
		g.door.order.await(ctx, p.spans)
		saving := g.offer(ctx, p.inputs, left)
		g.door.order.note(p.spans)
		more, err := g.saveRecalling(ctx, saving, p.inputs, left)
		if err != nil {
			return saved, refusalOfMessages(err)
		}
		saved.Add(more)
		g.begun.raise(uint64(more.Last))
	}
	return saved, nil
}
