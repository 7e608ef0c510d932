package uplink

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/journal/producer"
	"github.com/reprise-grid/reprise/internal/journal/replies"
	"github.com/reprise-grid/reprise/internal/platform/actor"
)

const (
	// listenerBytes bounds the replies that wait for one client.
	listenerBytes = 32 << 20
	replyOverhead = 128
	// Replies are charged for once they pass what is held by chargeStep.
	chargeStep = 4 << 10
	// relayPatience is how long a relay that is down can delay a new listener.
	relayPatience = 200 * time.Millisecond
)

// ErrOverflow is the error of a listener that fell too far behind.
var ErrOverflow = errors.New("replies came faster than they were read, and some were dropped; they are in the job's logs")

// ErrLost is the error of a listener that may have missed replies.
var ErrLost = errors.New("some replies may not have reached this node; listen again, and read those from the job's logs")

// Account bounds the memory that replies hold until they are read. It is safe for concurrent use.
type Account interface {
	Hold(bytes int) error
	Release(bytes int)
}

func sizeOf(reply *reprisev1.Reply) int {
	return replyOverhead + len(reply.Payload.GetRaw()) + len(reply.Payload.GetJson())
}

// Listener receives what cells send to one address.
type Listener struct {
	// Ready has a value whenever Take has something new.
	Ready chan struct{}

	ctx     context.Context
	address uint64
	account Account
	// unconfirmed belongs to the actor, which closes confirmed when it first empties.
	unconfirmed map[model.NodeID]bool
	confirmOnce sync.Once
	confirmed   chan struct{}
	// opened is the uptime at which the actor took it.
	opened time.Duration
	// sealed is an epoch that every lane had ended before it opened, whose replies it is not owed.
	sealed model.Epoch
	// verified is one that every lane had verified by then, so that its replies can only be repeats.
	verified model.Epoch
	// promised says that Listen has returned.
	promised atomic.Bool

	mu      sync.Mutex
	replies []*reprisev1.Reply
	// They hold bytes, of which held are charged.
	bytes, held int
	// Every reply through that epoch has been put.
	through model.Epoch
	err     error
}

// Listen returns once the relays forward an address's replies, which they do until ctx ends. It is owed those of the epochs after sealed.
func (u *Uplink) Listen(ctx context.Context, address uint64, sealed model.Epoch, account Account) *Listener {
	l := &Listener{
		Ready: make(chan struct{}, 1), ctx: ctx, address: address, account: account,
		sealed: sealed, verified: u.lanes.verifiedByAll(), confirmed: make(chan struct{}),
	}
	context.AfterFunc(ctx, func() { l.fail(ctx.Err()) }) // Its reader may be stuck in a write.
	u.node.Post(u.self, l)
	select {
	case <-l.confirmed:
	case <-time.After(relayPatience):
	case <-ctx.Done():
	}
	l.promised.Store(true)
	return l
}

// Take returns the next replies, until they pass so many bytes, and an epoch through which it has now returned all.
func (l *Listener) Take(bytes int) (taken []*reprisev1.Reply, through model.Epoch, _ error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.err != nil {
		return nil, 0, l.err
	}
	n, size := 0, 0
	for ; n < len(l.replies) && size < bytes; n++ {
		size += sizeOf(l.replies[n])
	}
	if l.bytes -= size; l.held > l.bytes {
		l.account.Release(l.held - l.bytes)
		l.held = l.bytes
	}
	if n == len(l.replies) {
		taken, l.replies = l.replies, nil
		return taken, l.through, nil
	}
	taken = slices.Clone(l.replies[:n])
	clear(l.replies[:n])
	l.replies = l.replies[n:]
	l.wake()
	// A reader that never catches up must hear of progress too.
	through = l.through
	for _, later := range l.replies {
		through = min(through, model.Epoch(later.Epoch)-1)
	}
	return taken, through, nil
}

func (l *Listener) put(reply *reprisev1.Reply) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.err != nil {
		return
	}
	l.replies, l.bytes = append(l.replies, reply), l.bytes+sizeOf(reply)
	if l.bytes > l.held+chargeStep {
		if l.bytes > listenerBytes || l.account.Hold(l.bytes-l.held) != nil {
			l.failLocked(ErrOverflow)
			return
		}
		l.held = l.bytes
	}
	l.wake()
}

func (l *Listener) reach(through model.Epoch) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.through = max(l.through, through)
}

func (l *Listener) fail(err error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.failLocked(err)
}

func (l *Listener) failLocked(err error) {
	l.account.Release(l.held)
	l.replies, l.bytes, l.held, l.err = nil, 0, 0, cmp.Or(l.err, err)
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
	// met is the topology whose relays every listener has awaited. At metAt, it last gained one.
	met   *journalpb.Topology
	metAt time.Duration
	// unsureAt is when some relay was last found to be in doubt.
	unsureAt time.Duration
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

// meet has the open listeners await each relay that has joined, since it may have had their replies before it was asked for them.
func (r *listening) meet() {
	now, topology := r.env.Uptime(), r.router.Topology()
	if !r.relays.Sure(now) {
		r.unsureAt = now
	}
	for _, node := range topology.Nodes {
		if slices.ContainsFunc(r.met.GetNodes(), func(known *journalpb.JournalNode) bool { return known.Id == node.Id }) {
			continue
		}
		r.metAt = now
		for _, listeners := range r.listeners {
			for _, l := range listeners {
				l.unconfirmed[model.NodeID(node.Id)] = true
				// While this node was out of touch, the relay may have let go of replies, and restarted.
				if l.opened < r.unsureAt && now-r.unsureAt < replies.LongestTransit {
					l.fail(ErrLost)
				}
			}
		}
	}
	r.met = topology
}

func (r *listening) renew() {
	r.meet()
	for address, listeners := range r.listeners {
		r.listeners[address] = slices.DeleteFunc(listeners, func(l *Listener) bool { return l.ctx.Err() != nil })
		if len(r.listeners[address]) == 0 {
			delete(r.listeners, address)
		}
	}
	r.unannounced = nil
	if addresses := r.awaiting.renew(slices.Collect(maps.Keys(r.listeners))); len(addresses) == 0 {
		r.relays.Rest()
	} else {
		r.tellLoss(r.relays.Renew(r.env, r.router.Topology(), addresses))
	}
	if replicas := r.router.Replicas(model.ControlLane); len(r.listeners) > 0 {
		replica := model.NodeID(replicas[r.env.Rand().IntN(len(replicas))])
		r.env.Send(actor.Addr{Node: replica, Port: actor.LanePort(model.ControlLane)}, &meshpb.GetDelivered{})
	}
}

// reach takes word that the relays have let go of the replies through an epoch.
func (r *listening) reach(m *meshpb.Delivered) {
	now := r.env.Uptime()
	if m.TopologyVersion > r.met.GetVersion() || !r.relays.Sure(now) {
		return
	}
	for _, listeners := range r.listeners {
		for _, l := range listeners {
			// A relay that has yet to confirm a listener may say that it has missed some.
			if len(l.unconfirmed) == 0 || now-max(l.opened, r.metAt) > replies.LongestTransit {
				l.reach(model.Epoch(m.Epoch))
			}
		}
	}
}

func (r *listening) flush() {
	if len(r.unannounced) == 0 {
		return
	}
	r.meet()
	r.relays.Announce(r.env, r.router.Topology(), r.unannounced)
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
				l.fail(ErrLost)
			}
			if delete(l.unconfirmed, relay); len(l.unconfirmed) == 0 {
				l.confirmOnce.Do(func() { close(l.confirmed) })
			}
		}
	}
}

func (r *listening) tellLoss(lost bool) {
	if lost {
		for _, listeners := range r.listeners {
			for _, l := range listeners {
				if l.opened <= r.relays.Latest.Before && l.sealed < r.relays.Latest.Through {
					l.fail(ErrLost)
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
			if q := (Question{uint64(model.CellID(out.Cell).Job()), out.Address}); out.Doubtful {
				r.awaiting.doubt(q)
			} else {
				r.awaiting.replied(q, replyOf(out), PushedOrLogged)
			}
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
			// Copies that lag send replies of earlier epochs, and one who has had some of those expects the rest.
			if epoch := model.Epoch(out.Epoch); epoch > l.verified {
				l.sealed = min(l.sealed, epoch-1)
			}
			l.put(reply)
		}
	}
}

func replyOf(out *meshpb.Output) *reprisev1.Reply {
	cell := model.CellID(out.Cell)
	return &reprisev1.Reply{
		Job: uint64(cell.Job()), Part: uint32(cell.Part()), Number: out.Number, Epoch: out.Epoch, Tag: out.Tag, Payload: out.Payload,
		OthersBefore: out.OthersBefore,
	}
}
