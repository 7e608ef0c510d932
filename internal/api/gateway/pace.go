package gateway

import (
	"context"

	"golang.org/x/time/rate"

	"github.com/reprise-grid/reprise/internal/api/access"
	"github.com/reprise-grid/reprise/internal/api/gateway/uplink"
	"github.com/reprise-grid/reprise/internal/core/model"
)

// A lane takes its inputs in order, so all that a researcher may send in one burst would lie ahead of
// everyone else's next input. A large request therefore goes in pieces, and a researcher's pieces at a pace.
const (
	// A message weighs 1, and 1 more for each bytesPerWeight of its payload.
	bytesPerWeight = 256
	// pieceWeight closes a piece, which is about 2 ms of a lane's work.
	pieceWeight = 4096
	// paceWeight a second is more than a researcher's rates of messages and bytes together, so only bursts wait.
	paceWeight = 520_000
)

func newPace() *rate.Limiter { return rate.NewLimiter(paceWeight, 2*pieceWeight) }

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
		if err := g.door.awaitTurn(ctx, access.CallerOf(ctx), p.weight); err != nil {
			return saved, err
		}
		g.door.order.await(ctx, p.spans)
		saving := g.offer(access.CallerOf(ctx).User, p.inputs, left)
		g.door.order.note(p.spans)
		more, err := g.saveRecalling(ctx, saving, p.inputs, left)
		if err != nil {
			return saved, err
		}
		saved.Add(more)
		g.begun.raise(uint64(more.Last))
	}
	return saved, nil
}

// awaitTurn returns when the caller's pace allows that weight. Operators have none.
func (d *door) awaitTurn(ctx context.Context, caller access.Caller, weight int) error {
	if caller.Operator {
		return nil
	}
	d.mu.Lock()
	pace := d.allowanceOf(caller).pace
	d.mu.Unlock()
	return awaitWeight(ctx, pace, weight)
}

func awaitWeight(ctx context.Context, pace *rate.Limiter, weight int) (err error) {
	for ; weight > 0 && err == nil; weight -= pace.Burst() {
		err = pace.WaitN(ctx, min(weight, pace.Burst()))
	}
	return err
}
