package uplink

import (
	"cmp"
	"context"
	"sync/atomic"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/journal/producer"
	"github.com/reprise-grid/reprise/internal/platform/actor/live"
)

// Saving is inputs on their way to a majority of each of their lanes.
type Saving struct {
	node     *live.Node
	results  chan result
	unwanted atomic.Bool
	judge    func(model.LaneID, error) error
}

// Terms are what a caller may choose about an offer.
type Terms struct {
	// Sender and Longest are as in a producer.Request.
	Sender  string
	Longest time.Duration
	// Judge, if set, is given each lane's outcome within Wait, which goes on if it returns nil.
	Judge func(model.LaneID, error) error
}

type result struct {
	lane  model.LaneID
	saved Saved
	err   error
}

// Saved says where inputs lie.
type Saved struct {
	// None lies after Last. Unless Repeated says that some had been saved before, none lies before First.
	First, Last model.Epoch
	Repeated    bool
}

// Add covers more inputs.
func (s *Saved) Add(more Saved) {
	*s = Saved{min(cmp.Or(s.First, more.First), more.First), max(s.Last, more.Last), s.Repeated || more.Repeated}
}

// Offer sends packed inputs to their lanes, behind those of every earlier call. Wait must follow, with the same context.
// A request's context ends with its caller's access, so nothing is sent, or sent again, once it has.
func (u *Uplink) Offer(ctx context.Context, inputs map[model.LaneID][]byte) *Saving {
	return u.OfferOn(ctx, Terms{}, inputs)
}

// OfferOn is Offer on other terms.
func (u *Uplink) OfferOn(ctx context.Context, terms Terms, inputs map[model.LaneID][]byte) *Saving {
	s := &Saving{node: u.node, results: make(chan result, len(inputs)), judge: terms.Judge}
	if ctx.Err() != nil {
		return s
	}
	wanted := func() bool { return !s.unwanted.Load() && ctx.Err() == nil }
	for lane, packed := range inputs {
		request := &producer.Request{Lane: lane, Inputs: packed, Wanted: wanted, Sender: terms.Sender, Longest: terms.Longest}
		request.Done = func(epoch model.Epoch, err error) {
			if lane != model.ControlLane {
				u.departures.ended()
			}
			s.results <- result{lane, Saved{epoch, epoch, request.Repeated}, err}
		}
		if lane == model.ControlLane {
			u.node.Post(u.self, request) // These wait long for their seal, and would make a crowd that holds up messages.
		} else {
			u.departures.add(request)
		}
	}
	return s
}

// Wait returns once all are saved. After an error, any of them may yet
// be saved; but nothing is sent again once Wait has returned.
func (s *Saving) Wait(ctx context.Context) (all Saved, _ error) {
	defer s.unwanted.Store(true)
	for range cap(s.results) {
		select {
		case r := <-s.results:
			if s.judge != nil {
				r.err = s.judge(r.lane, r.err)
			}
			if r.err != nil {
				return all, cmp.Or(ctx.Err(), r.err)
			} else if r.saved != (Saved{}) {
				all.Add(r.saved)
			}
		case <-ctx.Done():
			return all, ctx.Err()
		case <-s.node.Done():
			return all, live.ErrClosed
		}
	}
	return all, nil
}

// SaveControls is Offer and Wait for the control lane.
func (u *Uplink) SaveControls(ctx context.Context, packed []byte) (Saved, error) {
	return u.Offer(ctx, map[model.LaneID][]byte{model.ControlLane: packed}).Wait(ctx)
}
