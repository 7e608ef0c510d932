// Package actor defines how a node's logic meets the world. An actor handles
// one message at a time and reaches clocks and networks only through its Env,
// so the same code runs on goroutines and TCP, or on one thread under a seed.
//
// Messages between actors of one node arrive once and in order. Messages
// between nodes may be lost, repeated or reordered. A message belongs to
// nobody once sent: neither side may change it.
package actor

import (
	"log/slog"
	"math/rand/v2"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
)

// Addr names an actor.
type Addr struct {
	Node model.NodeID
	Port Port
}

// Actor is a single-threaded piece of a node. It may block on its disk, but on nothing else.
type Actor interface {
	// Receive handles one message. Timers come from the actor's own address.
	Receive(from Addr, msg any)
	// Flush is called after each run of messages, when no more are waiting or
	// many have been handled. Work put off until then is batched by load alone.
	Flush()
}

// Brief is an actor that a runtime may run on the thread that brings it a message.
type Brief interface {
	Actor
	// Brief is asked after each Flush. True promises that the next turn will be quick, and wait for no disk.
	Brief() bool
}

// Closed comes to each LanePort of a node, as if from another node, once their connection has ended. The other's process has probably ended too.
type Closed struct{}

// Env is an actor's view of its node. Only that actor may use it.
type Env interface {
	Self() Addr
	// Now is the node's wall clock, which may be skewed and may step.
	Now() model.Time
	// Uptime is a monotonic clock. It keeps counting while the node is paused.
	Uptime() time.Duration
	// Slept is how long the machine has been suspended since the node started, which Uptime leaves out.
	Slept() time.Duration
	// Send never blocks. A message for another node must be a proto.Message.
	Send(to Addr, msg any)
	// SendWithin is Send for a message that no route waits for. It shares the next packet to that
	// node, or leaves at the next multiple of d in the node's uptime. It is not overtaken for that.
	SendWithin(d time.Duration, to Addr, msg any)
	// After sends msg to the actor itself, no sooner than d from now.
	After(d time.Duration, msg any)
	// Spawn starts an actor on this node, in place of any at that port. Messages
	// sent afterwards reach it; start runs on the new actor's own thread.
	Spawn(port Port, start func(Env) Actor)
	// Stop ends the actor once the current call returns.
	Stop()
	// Learn tells the node where a journal node listens.
	Learn(node model.NodeID, address string)
	// Loss is the share of the packets lately sent to a node that had to be sent again.
	Loss(node model.NodeID) float64
	// Fail stops the whole node, for a cause that it cannot safely carry on from.
	Fail(err error)
	Rand() *rand.Rand
	Log() *slog.Logger
}

// OnBeat sends msg to the actor itself at the next multiple of period in the
// node's uptime. Actors that tick this way share their wake-ups and packets.
func OnBeat(env Env, period time.Duration, msg any) { env.After(period-env.Uptime()%period, msg) }

// Lengthy marks an actor that may compute for long after it has sent something. Its
// messages leave at once, where others' may wait for the end of their turn.
type Lengthy interface{ Lengthy() }
