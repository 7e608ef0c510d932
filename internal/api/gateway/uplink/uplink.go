// Package uplink is a gateway's side of the mesh. It turns messages that may be lost
// into calls that succeed or fail: it saves inputs in lanes, asks the grid and the
// lanes' leaders, follows the grid's jobs, and listens for replies to sessions.
package uplink

import (
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/journal/producer"
	"github.com/reprise-grid/reprise/internal/platform/actor"
	"github.com/reprise-grid/reprise/internal/platform/actor/live"
)

const (
	// patience is how long a call waits while its lane shows no sign of a majority.
	patience = time.Second
	// longestWait bounds a call to a lane that is slow but making progress.
	longestWait = 10 * time.Second
	// renewEvery paces subscriptions.
	renewEvery = 500 * time.Millisecond
)

// ErrNoMajority matches the error of a call whose lane did not answer.
var ErrNoMajority = errors.New("this node cannot reach a majority")

func noMajority(lane model.LaneID) error {
	return fmt.Errorf("%w of lane %d; retry the same request at another node, and see `reprise cluster`", ErrNoMajority, lane)
}

// Uplink is safe for concurrent use.
type Uplink struct {
	// Jobs follows the grid.
	Jobs *Feed

	node     *live.Node
	self     actor.Addr
	topology atomic.Pointer[journalpb.Topology]
	// host is the grid host that answered last, and answered is when, in nanoseconds since began.
	host     atomic.Uint32
	answered atomic.Int64
	began    time.Time
}

// Start spawns the actor at PortGateway. tokensChanged must not block.
func Start(node *live.Node, topology *journalpb.Topology, tokensChanged func()) *Uplink {
	u := &Uplink{node: node, self: actor.Addr{Node: node.ID(), Port: actor.PortGateway}, Jobs: newFeed(tokensChanged), began: time.Now()}
	u.topology.Store(topology)
	u.host.Store(uint32(node.ID()))
	node.Spawn(actor.PortGateway, func(env actor.Env) actor.Actor {
		router := producer.NewRouter(env, topology)
		env.After(0, renew{})
		return &carrier{uplink: u, env: env, router: router, offers: newOffers(env, router), replies: newReplies(env, router)}
	})
	return u
}

// Topology returns the newest topology seen.
func (u *Uplink) Topology() *journalpb.Topology { return u.topology.Load() }

// Learn takes a topology, if it is newer.
func (u *Uplink) Learn(topology *journalpb.Topology) {
	if u.raise(topology) {
		u.node.Post(u.self, topology)
	}
}

func (u *Uplink) raise(topology *journalpb.Topology) bool {
	for known := u.Topology(); known.Version < topology.GetVersion(); known = u.Topology() {
		if u.topology.CompareAndSwap(known, topology) {
			return true
		}
	}
	return false
}

// carrier is the actor.
type carrier struct {
	uplink   *Uplink
	env      actor.Env
	router   *producer.Router
	offers   *offers
	replies  *replies
	children []child
	// source passes on changed jobs, and sourceTime is that of the latest seal that it has told of.
	source     actor.Addr
	sourceTime model.Time
}

type renew struct{}

func (c *carrier) Receive(from actor.Addr, msg any) {
	if from.Node.Role() != model.Journal {
		return
	}
	if c.router.Receive(from, msg) {
		c.uplink.raise(c.router.Topology())
		return
	}
	switch m := msg.(type) {
	case renew:
		c.renew()
	case *offer:
		c.offers.add(m)
	case retry:
		c.offers.retry()
	case *meshpb.OfferReply:
		c.offers.answer(m)
	case *meshpb.GridUpdate:
		c.takeUpdate(from, m)
	case *meshpb.WatchGrid:
		c.adoptChild(from)
	case *Listener:
		c.replies.add(m)
	case *meshpb.Listening:
		c.replies.confirm(from.Node, m)
	case *meshpb.Outputs:
		c.replies.pass(m)
	}
}

func (c *carrier) Flush() { c.replies.flush() }

func (c *carrier) renew() {
	c.watchJobs()
	c.router.Refresh()
	c.replies.renew()
	c.env.After(renewEvery, renew{})
}
