// Package uplink is a gateway's side of the mesh. It turns messages that may be lost
// into calls that succeed or fail: it saves inputs in lanes, asks the grid and the
// lanes' leaders, follows the grid's jobs, and listens for replies to sessions.
package uplink

import (
	"sync/atomic"
	"time"

	"github.com/reprise-grid/reprise/internal/api/gateway/tail"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/journal/producer"
	"github.com/reprise-grid/reprise/internal/platform/actor"
	"github.com/reprise-grid/reprise/internal/platform/actor/live"
)

// renewEvery paces subscriptions.
const renewEvery = 500 * time.Millisecond

// Uplink is safe for concurrent use.
type Uplink struct {
	// Searched says how far logs have been read for the replies to repeated questions.
	Searched Bookmarks

	// Jobs follows the grid.
	Jobs *Feed
	// Replies has the latest replies to all sessions.
	Replies tail.Tail
	// Losses has operators' words that nodes are gone. One that finds it full is dropped, as the command repeats it.
	Losses chan *meshpb.NodesLost

	node     *live.Node
	self     actor.Addr
	topology atomic.Pointer[journalpb.Topology]
	// host is the grid host that answered last, and answered is when, in nanoseconds since began.
	host     atomic.Uint32
	answered atomic.Int64
	began    time.Time
	awaiting awaiting

	departures departures
}

// Start spawns the actor at PortGateway. tokensChanged must not block.
func Start(node *live.Node, topology *journalpb.Topology, tokensChanged func()) *Uplink {
	u := &Uplink{node: node, self: actor.Addr{Node: node.ID(), Port: actor.PortGateway}, Jobs: newFeed(tokensChanged), began: time.Now()}
	u.Losses = make(chan *meshpb.NodesLost, 16)
	u.departures.rouse = func() { node.Post(u.self, depart{}) }
	u.topology.Store(topology)
	u.host.Store(uint32(node.ID()))
	node.Spawn(actor.PortGateway, func(env actor.Env) actor.Actor {
		offers := producer.New(env, topology)
		env.After(0, renew{})
		return &carrier{uplink: u, env: env, router: offers.Router, offers: offers, replies: newListening(env, offers.Router, &u.Replies, &u.awaiting)}
	})
	return u
}

// Topology returns the newest topology seen.
func (u *Uplink) Topology() *journalpb.Topology { return u.topology.Load() }

// Uptime returns how long the uplink has run.
func (u *Uplink) Uptime() time.Duration { return time.Since(u.began) }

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
	offers   *producer.Producer
	replies  *listening
	children []child
	// source passes on changed jobs, and sourceTime is that of the latest seal that it has told of.
	source     actor.Addr
	sourceTime model.Time
	// sourceAt is the uptime at which it did.
	sourceAt time.Duration
	// standIn counts the gateways that have been asked in its place, and standInAt is when one last brought news.
	standIn   int
	standInAt time.Duration
}

type renew struct{}

func (c *carrier) Receive(from actor.Addr, msg any) {
	if from.Node.Role() != model.Journal {
		return
	}
	if leader, ok := msg.(*meshpb.Leader); ok {
		c.replies.noteLeader(from, leader)
	}
	if c.offers.Receive(from, msg) {
		c.uplink.raise(c.router.Topology())
		return
	}
	switch m := msg.(type) {
	case renew:
		c.renew()
	case checkSilences:
		c.replies.checkSilences()
	case *producer.Request:
		c.offers.Offer(m)
	case *meshpb.GridUpdate:
		c.takeUpdate(from, m)
	case *meshpb.WatchGrid:
		c.adoptChild(from, m)
	case catchUp:
		c.sendMissed(actor.Addr(m))
	case announce:
		c.replies.unannounced = append(c.replies.unannounced, m...)
	case *meshpb.Replies:
		c.replies.take(from, m)
	case *meshpb.NodesLost:
		select {
		case c.uplink.Losses <- m:
		default:
		}
	}
}

func (c *carrier) Flush() {
	c.replies.flush()
	for _, request := range c.uplink.departures.take() {
		c.offers.Offer(request)
	}
	c.offers.Flush()
}

func (c *carrier) renew() {
	c.watchJobs()
	c.router.Refresh()
	c.replies.renew()
	c.env.After(renewEvery, renew{})
}
