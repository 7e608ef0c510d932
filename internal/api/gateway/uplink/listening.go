package uplink

import (
	"time"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/api/gateway/tail"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/journal/producer"
	"github.com/reprise-grid/reprise/internal/journal/replies"
	"github.com/reprise-grid/reprise/internal/platform/actor"
)

// A lane whose relay has been silent for silentAfter is asked who leads it. If it then has a leader for cutAfter, this node is cut off from that one.
// Together they leave a client time to move within the second for which one fault may stall a route.
const silentAfter, cutAfter, askEvery = 450 * time.Millisecond, 250 * time.Millisecond, 130 * time.Millisecond

// After quietAfter renewals without a session or a call, a gateway asks the relays for little, and does so at every quietEvery.
const quietAfter, quietEvery = 10, 10

// listening fills the tail, and gives calls the replies that they wait for.
type listening struct {
	env      actor.Env
	router   *producer.Router
	cursor   *replies.Cursor
	tail     *tail.Tail
	awaiting *awaiting
	// unannounced holds the addresses to send to the relays at the next flush.
	unannounced []uint64
	silences    map[model.LaneID]silence
	// unused counts the renewals in a row that have had no address.
	unused int
}

// silence began with a relay's last message. From ledFrom to ledAt, the lane's replicas have kept naming a leader all the same.
type silence struct{ since, ledFrom, ledAt time.Duration }

// announce has the actor tell the relays of some addresses.
type announce []uint64

// Hasten has the replies to some addresses sent here at once, for as long as they have a reader or a call.
func (u *Uplink) Hasten(addresses ...uint64) { u.node.Post(u.self, announce(addresses)) }

func newListening(env actor.Env, router *producer.Router, tail *tail.Tail, awaiting *awaiting) *listening {
	env.After(silentAfter, checkSilences{})
	return &listening{env: env, router: router, cursor: replies.NewCursor(env), tail: tail, awaiting: awaiting, silences: map[model.LaneID]silence{}}
}

func (l *listening) renew() {
	addresses := l.awaiting.renew(l.tail.Addresses())
	if len(addresses) > 0 {
		l.wake()
	} else {
		l.unused++
		l.tail.SetResting(l.quiet())
	}
	if !l.quiet() || (l.unused-quietAfter)%quietEvery == 0 {
		l.cursor.Listen(l.router.Topology(), &meshpb.Listen{Addresses: addresses, Quiet: l.quiet()})
	}
}

func (l *listening) quiet() bool { return l.unused >= quietAfter }

// wake begins to time the relays' silences anew, since they owed a quiet gateway no word.
func (l *listening) wake() {
	for lane := 1; l.quiet() && lane < len(l.router.Topology().Lanes); lane++ {
		l.silences[model.LaneID(lane)] = silence{since: l.env.Uptime()}
	}
	l.unused = 0
	l.tail.SetResting(false)
}

type checkSilences struct{}

func (l *listening) checkSilences() {
	wait := silentAfter
	for lane := model.LaneID(1); !l.quiet() && int(lane) < len(l.router.Topology().Lanes); lane++ {
		left := l.silences[lane].since + silentAfter - l.env.Uptime()
		if left <= 0 {
			l.router.Suspect(lane)
			left = askEvery
		}
		wait = min(wait, left)
	}
	l.env.After(wait, checkSilences{})
}

func (l *listening) flush() {
	if len(l.unannounced) > 0 {
		l.wake()
		l.cursor.Listen(l.router.Topology(), &meshpb.Listen{Addresses: l.unannounced, More: true})
		l.unannounced = nil
	}
}

// noteLeader tells a cut link, which clients escape at another node, from a lane that is down, which must end no stream.
func (l *listening) noteLeader(from actor.Addr, m *meshpb.Leader) {
	lane, _ := from.Port.Lane()
	now, s := l.env.Uptime(), l.silences[lane]
	if l.quiet() || lane == model.ControlLane || m.Node == 0 || model.NodeID(m.Node) == from.Node || now-s.since <= silentAfter {
		return
	}
	if now-s.ledAt > silentAfter {
		s.ledFrom = now
	}
	if s.ledAt = now; now-s.ledFrom >= cutAfter {
		l.tail.Interrupt()
	}
	l.silences[lane] = s
}

func (l *listening) take(from actor.Addr, m *meshpb.Replies) {
	step, inTurn := l.cursor.Take(from, m)
	if !inTurn {
		return
	}
	l.silences[model.LaneID(m.Lane)] = silence{since: l.env.Uptime()}
	l.tail.Add(m, step)
	if gap := uint64(step.Gap); gap > l.awaiting.gap.Load() {
		l.awaiting.gap.Store(gap)
	}
	for r := range replies.All(step.Packed) {
		switch q := (Question{uint64(r.Cell.Job()), r.Address}); {
		case !model.IsOwnAddress(r.Address) || !l.awaiting.has(q):
		case r.Flags&replies.Omitted != 0:
			l.awaiting.replied(q, new(reprisev1.Reply), PushedOrLogged) // It has no epoch, so its call reads the log.
		default:
			l.awaiting.replied(q, tail.Public(&r), PushedOrLogged)
		}
	}
}
