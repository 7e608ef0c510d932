package uplink

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/journal/producer"
	"github.com/reprise-grid/reprise/internal/journal/replies"
	"github.com/reprise-grid/reprise/internal/platform/actor"
)

const (
	// listenerBytes bounds the replies that wait for one client.
	listenerBytes = 32 << 20
	replyOverhead = 128
	// relayPatience is how long a relay that is down can delay a new listener.
	relayPatience = 200 * time.Millisecond
)

// ErrOverflow is the error of a listener that fell too far behind.
var ErrOverflow = errors.New("replies came faster than they were read, and some were dropped; they are in the job's logs")

// ErrLost is the error of a listener that may have missed replies.
var ErrLost = errors.New("some replies may not have reached this node; listen again, and read those from the job's logs")

// Listener receives what cells send to one address.
type Listener struct {
	// Ready has a value whenever Take has something new.
	Ready chan struct{}

	ctx     context.Context
	address uint64
	// unconfirmed belongs to the actor, which closes confirmed when it empties.
	unconfirmed map[model.NodeID]bool
	confirmed   chan struct{}
	// opened is the uptime at which the actor took it.
	opened time.Duration
	// promised says that Listen has returned.
	promised atomic.Bool

	mu      sync.Mutex
	replies []*reprisev1.Reply
	bytes   int
	err     error
}

// Listen returns once the relays forward an address's replies, which they do until ctx ends.
func (u *Uplink) Listen(ctx context.Context, address uint64) *Listener {
	l := &Listener{Ready: make(chan struct{}, 1), ctx: ctx, address: address, confirmed: make(chan struct{})}
	u.node.Post(u.self, l)
	select {
	case <-l.confirmed:
	case <-time.After(relayPatience):
	case <-ctx.Done():
	}
	l.promised.Store(true)
	return l
}

// Take returns the replies that have come since the last call.
func (l *Listener) Take() ([]*reprisev1.Reply, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.err != nil {
		return nil, l.err
	}
	taken := l.replies
	l.replies, l.bytes = nil, 0
	return taken, nil
}

func (l *Listener) put(reply *reprisev1.Reply) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.bytes += replyOverhead + len(reply.Payload.GetRaw()) + len(reply.Payload.GetJson()); l.bytes > listenerBytes {
		l.replies, l.err = nil, ErrOverflow
	} else {
		l.replies = append(l.replies, reply)
	}
	l.wake()
}

func (l *Listener) lose() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.err = ErrLost
	l.wake()
}

func (l *Listener) wake() {
	select {
	case l.Ready <- struct{}{}:
	default:
	}
}

type listening struct {
	env       actor.Env
	router    *producer.Router
	relays    replies.Relays
	awaiting  *awaiting
	listeners map[uint64][]*Listener
	// unannounced holds the addresses to send to the relays at the next flush.
	unannounced []uint64
	seen        *Recent[uint64, *seenReplies]
}

func newListening(env actor.Env, router *producer.Router, awaiting *awaiting) *listening {
	return &listening{
		env: env, router: router, awaiting: awaiting, listeners: map[uint64][]*Listener{}, seen: NewRecent[uint64, *seenReplies](seenCells),
	}
}

func (r *listening) add(l *Listener) {
	l.unconfirmed, l.opened = map[model.NodeID]bool{}, r.env.Uptime()
	for _, node := range r.router.Topology().Nodes {
		l.unconfirmed[model.NodeID(node.Id)] = true
	}
	r.listeners[l.address], r.unannounced = append(r.listeners[l.address], l), append(r.unannounced, l.address)
}

func (r *listening) renew() {
	for address, listeners := range r.listeners {
		r.listeners[address] = slices.DeleteFunc(listeners, func(l *Listener) bool { return l.ctx.Err() != nil })
		if len(r.listeners[address]) == 0 {
			delete(r.listeners, address)
		}
	}
	r.unannounced = nil
	if addresses := r.awaiting.renew(slices.Collect(maps.Keys(r.listeners))); len(addresses) == 0 {
		r.relays = replies.Relays{} // They will forget this node, and nobody misses what they drop.
	} else {
		r.tellLoss(r.relays.Renew(r.env, r.router.Topology(), addresses))
	}
}

func (r *listening) flush() {
	if len(r.unannounced) == 0 {
		return
	}
	replies.Announce(r.env, r.router.Topology(), r.unannounced)
	r.unannounced = nil
}

func (r *listening) confirm(relay model.NodeID, msg *meshpb.Listening) {
	r.tellLoss(r.relays.Answered(r.env, relay, msg))
	for _, address := range msg.Addresses {
		for _, l := range r.listeners[address] {
			if !l.unconfirmed[relay] {
				continue
			}
			if l.promised.Load() && slices.Contains(msg.Missed, address) {
				l.lose()
			}
			if delete(l.unconfirmed, relay); len(l.unconfirmed) == 0 {
				close(l.confirmed)
			}
		}
	}
}

func (r *listening) tellLoss(lost bool) {
	if lost {
		for _, listeners := range r.listeners {
			for _, l := range listeners {
				if l.opened <= r.relays.LostBefore {
					l.lose()
				}
			}
		}
	}
}

func (r *listening) pass(relay model.NodeID, msg *meshpb.Outputs) {
	outputs, lost := r.relays.Take(r.env, relay, msg)
	r.tellLoss(lost)
	for _, out := range outputs {
		if model.IsOwnAddress(out.Address) {
			reply := replyOf(out)
			r.awaiting.replied(Question{reply.Job, out.Address}, reply)
			continue
		}
		listeners := r.listeners[out.Address]
		if len(listeners) == 0 || out.Reservation != 0 {
			continue
		}
		seen, known := r.seen.Get(out.Cell)
		if !known {
			seen = new(seenReplies)
			r.seen.Put(out.Cell, seen)
		}
		if seen.repeated(out.Number) {
			continue
		}
		reply := replyOf(out)
		for _, l := range listeners {
			l.put(reply)
		}
	}
}

func replyOf(out *meshpb.Output) *reprisev1.Reply {
	cell := model.CellID(out.Cell)
	return &reprisev1.Reply{Job: uint64(cell.Job()), Part: uint32(cell.Part()), Number: out.Number, Epoch: out.Epoch, Tag: out.Tag, Payload: out.Payload}
}
