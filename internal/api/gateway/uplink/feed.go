package uplink

import (
	"slices"
	"sort"
	"sync"
	"time"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/grid"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/journal/producer"
)

const (
	// The feed keeps updates for keptTime, but no more than keptBytes of them.
	keptTime  = 30 * time.Second
	keptBytes = 48 << 20
	// gapPatience is how long a renewal has to bring the updates that were missed.
	gapPatience = 3 * renewEvery
	// stallAfter is well beyond the epochs of an idle cluster.
	stallAfter = 3 * time.Second
)

// JobKey names a job by its id, or by its owner and request id.
type JobKey struct {
	ID             uint64
	Owner, Request string
}

// State is a job as an epoch left it.
type State struct {
	Job   *reprisev1.Job
	Epoch model.Epoch
}

// Feed is the stream of changed jobs. It is safe for concurrent use.
type Feed struct {
	tokensChanged func()

	mu sync.Mutex
	// updates holds every change after floor, through epoch.
	updates      []update
	bytes        int
	floor, epoch uint64
	// changed is the epoch of the latest change.
	changed  uint64
	advanced time.Time
	gapSince time.Time
	// sealed is the time of the latest epoch.
	sealed time.Time
	// grown is closed and replaced whenever there is news for After.
	grown   chan struct{}
	waiters map[JobKey][]chan State
}

type update struct {
	msg  *meshpb.GridUpdate
	at   time.Time
	size int
}

func newFeed(tokensChanged func()) *Feed {
	return &Feed{tokensChanged: tokensChanged, advanced: time.Now(), sealed: time.Now(), grown: make(chan struct{}), waiters: map[JobKey][]chan State{}}
}

// Epoch returns the latest epoch heard of. It trails the grid's by up to half a second.
func (f *Feed) Epoch() uint64 {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.epoch
}

// Seal returns Epoch, and the time at which it was sealed.
func (f *Feed) Seal() (uint64, model.Time) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.epoch == 0 {
		return 0, 0
	}
	return f.epoch, model.Time(f.sealed.UnixNano())
}

// Now returns logical time, in which windows are stated. This node's clock may be far from it.
func (f *Feed) Now() time.Time {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.sealed.Add(time.Since(f.advanced))
}

// Awaits reports whether the feed is on its way to an epoch: it has yet to reach it, and has moved within that time.
func (f *Feed) Awaits(epoch model.Epoch, within time.Duration) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.epoch < uint64(epoch) && time.Since(f.advanced) < within
}

// Stalled returns an error if epochs have stopped coming, so that streams can move to another node.
func (f *Feed) Stalled() error {
	f.mu.Lock()
	defer f.mu.Unlock()
	if time.Since(f.advanced) > stallAfter {
		return producer.NoMajority(model.ControlLane)
	}
	return nil
}

// missing reports whether the feed has missed an update, or has heard nothing yet.
func (f *Feed) missing() bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.epoch == 0 || !f.gapSince.IsZero()
}

// latest returns an update that tells only how far the feed has come.
func (f *Feed) latest() *meshpb.GridUpdate {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.epoch == 0 {
		return new(meshpb.GridUpdate)
	}
	return &meshpb.GridUpdate{Since: f.changed, Epoch: f.epoch, Time: f.sealed.UnixNano()}
}

// add reports whether the update was taken.
func (f *Feed) add(msg *meshpb.GridUpdate) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	if msg.Epoch <= f.epoch {
		return false
	}
	now, gap := time.Now(), msg.Since > f.epoch
	if gap && f.gapSince.IsZero() {
		f.gapSince = now
	}
	if gap || msg.TokensChanged {
		f.tokensChanged()
	}
	if gap && f.epoch != 0 && now.Sub(f.gapSince) < gapPatience {
		return false
	}
	if gap {
		f.updates, f.bytes, f.floor = nil, 0, msg.Since
	}
	f.epoch, f.advanced, f.gapSince = msg.Epoch, now, time.Time{}
	f.sealed = time.Unix(0, msg.Time)
	for len(f.updates) > 0 && (f.bytes > keptBytes || now.Sub(f.updates[0].at) > keptTime) {
		f.floor, f.bytes = f.updates[0].msg.Epoch, f.bytes-f.updates[0].size
		f.updates[0] = update{}
		f.updates = f.updates[1:]
	}
	if f.changed = max(f.changed, msg.Since); len(msg.Jobs)+len(msg.Amended) > 0 || msg.TokensChanged {
		f.changed = msg.Epoch
	} else if !gap {
		return true
	}
	size := 8 * len(msg.Amended)
	for _, job := range msg.Jobs {
		size += grid.StateBytes(job)
	}
	f.updates, f.bytes = append(f.updates, update{msg, now, size}), f.bytes+size
	close(f.grown)
	f.grown = make(chan struct{})
	for _, job := range msg.Jobs {
		if len(f.waiters) == 0 {
			break
		}
		f.notify(JobKey{ID: job.Id}, State{job, model.Epoch(msg.Epoch)})
		f.notify(JobKey{Owner: job.Owner, Request: job.RequestId}, State{job, model.Epoch(msg.Epoch)})
	}
	return true
}

// notify replaces any state that a waiter has yet to take.
func (f *Feed) notify(key JobKey, state State) {
	for _, waiter := range f.waiters[key] {
		select {
		case <-waiter:
		default:
		}
		waiter <- state
	}
}

// Await passes on a job's latest state as it changes, until stop is called. A change can be missed.
func (f *Feed) Await(key JobKey) (states <-chan State, stop func()) {
	waiter := make(chan State, 1)
	f.mu.Lock()
	defer f.mu.Unlock()
	f.waiters[key] = append(f.waiters[key], waiter)
	return waiter, func() {
		f.mu.Lock()
		defer f.mu.Unlock()
		f.waiters[key] = slices.DeleteFunc(f.waiters[key], func(w chan State) bool { return w == waiter })
		if len(f.waiters[key]) == 0 {
			delete(f.waiters, key)
		}
	}
}

// After returns the updates after an epoch, and a channel that is closed when there are
// more. whole is false if the feed does not reach that far back.
func (f *Feed) After(epoch uint64) (updates []*meshpb.GridUpdate, whole bool, more <-chan struct{}) {
	f.mu.Lock()
	defer f.mu.Unlock()
	first := sort.Search(len(f.updates), func(i int) bool { return f.updates[i].msg.Epoch > epoch })
	for _, u := range f.updates[first:] {
		updates = append(updates, u.msg)
	}
	return updates, epoch >= f.floor, f.grown
}
