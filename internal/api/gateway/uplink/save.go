package uplink

import (
	"cmp"
	"context"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/journal/producer"
	"github.com/reprise-grid/reprise/internal/platform/actor/live"
)

// Save puts packed inputs on a majority of each lane, and returns an epoch that none is
// later than. After an error, any of them may yet be saved; but nothing is sent again
// once Save has returned.
func (u *Uplink) Save(ctx context.Context, inputs map[model.LaneID][]byte) (model.Epoch, error) {
	type result struct {
		epoch model.Epoch
		err   error
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	results := make(chan result, len(inputs))
	wanted := func() bool { return ctx.Err() == nil }
	done := func(epoch model.Epoch, err error) { results <- result{epoch, err} }
	for lane, packed := range inputs {
		u.node.Post(u.self, &producer.Request{Lane: lane, Inputs: packed, Wanted: wanted, Done: done})
	}
	var latest model.Epoch
	for range inputs {
		select {
		case r := <-results:
			if r.err != nil {
				return 0, cmp.Or(ctx.Err(), r.err)
			}
			latest = max(latest, r.epoch)
		case <-ctx.Done():
			return 0, ctx.Err()
		case <-u.node.Done():
			return 0, live.ErrClosed
		}
	}
	return latest, nil
}
