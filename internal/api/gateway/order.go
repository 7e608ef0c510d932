package gateway

import (
	"context"
	"sync"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/reprise-grid/reprise/internal/core/model"
)

// orderWait is how long a request waits for one that it may have overtaken, which may also have gone to another node.
const orderWait = 10 * time.Millisecond

// streamOrder puts back in order the requests of a client that does not wait for one before sending the
// next. That only spares it retries: the lanes refuse whatever comes out of order.
type streamOrder struct {
	mu      sync.Mutex
	offered *simplelru.LRU[streamID, uint64]
	// grown exists while somebody waits on a session, and is closed when more of it is offered.
	grown map[uint64]chan struct{}
}

type streamID struct {
	session uint64
	cell    model.CellID
}

// spans holds the numbers that a request has of each of its session's streams.
type spans struct {
	session uint64
	of      map[model.CellID]span
}

type span struct{ acknowledged, first, last uint64 }

func (s *spans) add(in *model.Input) {
	if s.of == nil {
		s.session, s.of = in.Source, map[model.CellID]span{}
	}
	numbers, seen := s.of[in.Cell]
	if !seen {
		numbers = span{acknowledged: in.Prev, first: in.Seq}
	}
	numbers.last = in.Seq
	s.of[in.Cell] = numbers
}

func newStreamOrder() *streamOrder {
	offered, _ := simplelru.NewLRU[streamID, uint64](1<<14, nil) // The size is positive.
	return &streamOrder{offered: offered, grown: map[uint64]chan struct{}{}}
}

// await returns once the messages before these have been offered, or after orderWait.
func (o *streamOrder) await(ctx context.Context, request spans) {
	var giveUp <-chan time.Time
	for grown := o.missing(request); grown != nil; grown = o.missing(request) {
		if giveUp == nil {
			giveUp = time.After(orderWait)
		}
		select {
		case <-grown:
		case <-giveUp:
			return
		case <-ctx.Done():
			return
		}
	}
}

func (o *streamOrder) missing(request spans) <-chan struct{} {
	o.mu.Lock()
	defer o.mu.Unlock()
	for cell, s := range request.of {
		if s.first == s.acknowledged+1 {
			continue
		}
		if offered, _ := o.offered.Get(streamID{request.session, cell}); offered+1 < s.first {
			if o.grown[request.session] == nil {
				o.grown[request.session] = make(chan struct{})
			}
			return o.grown[request.session]
		}
	}
	return nil
}

// note must follow every await.
func (o *streamOrder) note(request spans) {
	o.mu.Lock()
	defer o.mu.Unlock()
	for cell, s := range request.of {
		offered, _ := o.offered.Get(streamID{request.session, cell})
		o.offered.Add(streamID{request.session, cell}, max(offered, s.last))
	}
	if grown := o.grown[request.session]; grown != nil {
		close(grown)
		delete(o.grown, request.session)
	}
}
