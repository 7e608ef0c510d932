package uplink

import (
	"cmp"
	"context"
	"sync/atomic"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/journal/producer"
	"github.com/reprise-grid/reprise/internal/platform/actor/live"
)

// Saving is inputs on their way to a majority of each of their lanes.
type Saving struct {
	node     *live.Node
	results  chan result
	unwanted atomic.Bool
}

type result struct {
	epoch model.Epoch
	err   error
}

// Offer sends packed inputs to their lanes, behind those of every earlier call. Wait must follow.
func (u *Uplink) Offer(inputs map[model.LaneID][]byte) *Saving {
	s := &Saving{node: u.node, results: make(chan result, len(inputs))}
	wanted := func() bool { return !s.unwanted.Load() }
	done := func(epoch model.Epoch, err error) { s.results <- result{epoch, err} }
	for lane, packed := range inputs {
		u.node.Post(u.self, &producer.Request{Lane: lane, Inputs: packed, Wanted: wanted, Done: done})
	}
	return s
}

// Wait returns an epoch that no input is later than. After an error, any of them may yet
// be saved; but nothing is sent again once Wait has returned.
func (s *Saving) Wait(ctx context.Context) (latest model.Epoch, _ error) {
	defer s.unwanted.Store(true)
	for range cap(s.results) {
		select {
		case r := <-s.results:
			if r.err != nil {
				return 0, cmp.Or(ctx.Err(), r.err)
			}
			latest = max(latest, r.epoch)
		case <-ctx.Done():
			return 0, ctx.Err()
		case <-s.node.Done():
			return 0, live.ErrClosed
		}
	}
	return latest, nil
}

// Save is Offer and Wait.
func (u *Uplink) Save(ctx context.Context, inputs map[model.LaneID][]byte) (model.Epoch, error) {
	if err := ctx.Err(); err != nil {
		return 0, err
	}
	return u.Offer(inputs).Wait(ctx)
}
