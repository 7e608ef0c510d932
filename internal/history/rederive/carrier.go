package rederive

import (
	"bytes"
	"context"
	"fmt"
	"runtime"
	"slices"
	"time"

	"github.com/reprise-grid/reprise/internal/core/grid"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/journal/history"
	"github.com/reprise-grid/reprise/internal/replay"
)

const (
	// decisionEpochs is how many epochs' decisions are derived in one run of the grid.
	decisionEpochs = 6000
	// shareFor is how long crossings are kept for the readers of a job's other parts, or a lane's other shards.
	shareFor  = time.Minute
	maxShared = 4
)

// stamp names a decision or a crossing.
type stamp struct {
	cell        model.CellID
	source, seq uint64
	epoch       model.Epoch
}

func stampOf(in *model.Input) stamp { return stamp{in.Cell, in.Source, in.Seq, in.Epoch} }

// scope is the destinations whose bodies are wanted: a job, or if that is 0, a lane.
type scope struct {
	job  model.JobID
	lane model.LaneID
}

// bodies is what was derived for a scope in a range of epochs.
type bodies struct {
	scope         scope
	from, through model.Epoch
	found         map[stamp][]byte
}

func (b *bodies) covers(epoch model.Epoch) bool {
	return b != nil && b.from <= epoch && epoch <= b.through
}

func (b *bodies) keep(in *model.Input) {
	if in.Cell.Job() == b.scope.job || (b.scope.job == 0 && in.Cell.Lane() == b.scope.lane) {
		b.found[stampOf(in)] = bytes.Clone(in.Body)
	}
}

// Carriers derives the bodies that the archive dropped. It is safe for concurrent use.
type Carriers struct {
	src history.Source
	// turn is held during a replay of the whole grid, so a node runs one at a time. It guards shared.
	turn   chan struct{}
	shared []*bodies
}

// NewCarriers returns a Carriers that replays src.
func NewCarriers(src history.Source) *Carriers {
	return &Carriers{src: src, turn: make(chan struct{}, 1)}
}

// For returns a function that gives the bodies of a cell's inputs, or with
// model.Grid, of a lane's. It is for one reader, which asks in journal order.
//
// A decision needs only the grid. A crossing needs its sender, and whatever sent
// to that, so it costs a replay of the whole grid between two checkpoints.
func (c *Carriers) For(lane model.LaneID, cell model.CellID) func(context.Context, *model.Input) ([]byte, error) {
	wanted := scope{job: cell.Job()}
	if cell == model.Grid {
		wanted.lane = lane
	}
	// A crossing can be stamped after the next checkpoint, so the range before stays too.
	var decisions, crossings, earlier *bodies
	return func(ctx context.Context, in *model.Input) (body []byte, err error) {
		switch {
		case in.Kind == model.KindDecision:
			if !decisions.covers(in.Epoch) {
				if decisions, err = c.decisions(ctx, wanted, in.Epoch); err != nil {
					return nil, err
				}
			}
			body = decisions.found[stampOf(in)]
		case earlier.covers(in.Epoch):
			body = earlier.found[stampOf(in)]
		default:
			if !crossings.covers(in.Epoch) {
				earlier = crossings
				if crossings, err = c.crossings(ctx, wanted, in.Epoch); err != nil {
					return nil, err
				}
			}
			body = crossings.found[stampOf(in)]
		}
		if len(body) == 0 || (in.Kind == model.KindCrossing && model.Checksum(body) != in.Check) {
			return nil, fmt.Errorf("replay does not derive what %s was sent in epoch %d; `reprise replay` names the first difference", in.Cell, in.Epoch)
		}
		return body, nil
	}
}

func (c *Carriers) decisions(ctx context.Context, wanted scope, from model.Epoch) (*bodies, error) {
	head, err := c.src.Head(ctx)
	if err != nil {
		return nil, err
	}
	b := &bodies{scope: wanted, from: from, through: max(from, min(from+decisionEpochs, head.Chained)), found: map[stamp][]byte{}}
	err = Grid(ctx, c.src, b.from, b.through, func(_ model.Seal, outcome *grid.Outcome) error {
		for i := range outcome.Decisions {
			b.keep(&outcome.Decisions[i])
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	return b, nil
}

// crossings derives all that was sent between the checkpoints around an epoch.
func (c *Carriers) crossings(ctx context.Context, wanted scope, epoch model.Epoch) (*bodies, error) {
	select {
	case c.turn <- struct{}{}:
		defer func() { <-c.turn }()
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	if at := slices.IndexFunc(c.shared, func(b *bodies) bool { return b.scope == wanted && b.covers(epoch) }); at >= 0 {
		return c.shared[at], nil
	}
	checkpoints, err := c.src.Checkpoints(ctx)
	if err != nil {
		return nil, err
	}
	head, err := c.src.Head(ctx)
	if err != nil {
		return nil, err
	} else if head.Horizon != 0 && epoch <= head.Horizon {
		return c.inFlight(ctx, wanted, head)
	}
	bounds := slices.Concat([]model.Epoch{0}, checkpoints, []model.Epoch{max(epoch, head.Chained)})
	next, _ := slices.BinarySearch(bounds, max(epoch, 1))
	b := &bodies{scope: wanted, from: bounds[next-1] + 1, through: bounds[next], found: map[stamp][]byte{}}
	// A divergence needs no check here: the caller checks each body against its stamp.
	_, err = replay.Grid(ctx, c.src, replay.Options{
		From: b.from - 1, Through: b.through, Workers: max(1, runtime.GOMAXPROCS(0)/4),
		Carried: func(in *model.Input) {
			if in.Kind == model.KindCrossing {
				b.keep(in)
			}
		},
	})
	if err != nil {
		return nil, err
	}
	c.share(b)
	return b, nil
}

// share is called with the turn held.
func (c *Carriers) share(b *bodies) {
	c.shared = append(slices.Delete(c.shared, 0, max(len(c.shared)+1-maxShared, 0)), b)
	from, wanted := b.from, b.scope
	time.AfterFunc(shareFor, func() {
		c.turn <- struct{}{}
		defer func() { <-c.turn }()
		c.shared = slices.DeleteFunc(c.shared, func(b *bodies) bool { return b.scope == wanted && b.from == from })
	})
}
