// Package live runs actors on goroutines, and joins nodes by mutual TLS.
//
// Each pair of nodes shares one connection. Only journal nodes listen; a node
// dials one when it first has something to send, and again after a failure. The
// sender of a message is always the node that the connection's certificate names.
//
// Nothing here blocks an actor, and all that comes from or goes to the network is
// bounded. A full send queue drops messages. A full mailbox briefly holds up the
// connection that feeds it, and then drops that actor's messages, so that a
// stalled actor cannot cut off its neighbours.
package live

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/platform/actor"
	"github.com/reprise-grid/reprise/internal/platform/actor/wire"
	"github.com/reprise-grid/reprise/internal/platform/pki"
)

// ErrClosed is the error of a Call on a node that has stopped.
var ErrClosed = errors.New("the node has stopped")

// Config describes a node.
type Config struct {
	// TLS holds the node's identity.
	TLS *pki.Credentials
	// Listen is a journal node's mesh address. Listener, if set, is used in its place.
	Listen   string
	Listener net.Listener
	// Peers holds the mesh addresses of the journal nodes known at the start.
	Peers map[model.NodeID]string
	// Pinned holds addresses that override Peers and Learn, for nodes reached through a proxy.
	Pinned map[model.NodeID]string
	// Allow, if set, sees each message from another node, and drops it by returning an error.
	Allow func(from pki.Identity, to actor.Port, msg proto.Message) error
	// AllowPrevious is the same for those from a node whose release knows only earlier semantics. They pass both.
	AllowPrevious func(from model.NodeID, semantics uint32, msg proto.Message) error
	// Introducer, if set, decides whether two nodes that trust each other's certificates may talk.
	Introducer Introducer
	// Standby has an agent's links lie beside those of another process with its certificate.
	Standby bool
	// Skew, if set, is added to the wall clock that actors see, to rehearse a wrong one.
	Skew func() time.Duration
	// Log defaults to slog.Default.
	Log *slog.Logger
}

// Introducer keeps apart the nodes of two clusters that share an authority. Its methods are called concurrently.
type Introducer interface {
	// Introduction returns what each link begins with. Once it returns another value, that is sent ahead of all else.
	Introduction() proto.Message
	// Meet sees each message for port 0, where introductions go. An error ends the link before any more is read.
	Meet(from model.NodeID, msg proto.Message) error
	// Admit sees each other message, with the last that Meet saw on its link, or nil. An error drops the message.
	Admit(from model.NodeID, introduction, msg proto.Message) error
}

// Stats counts a node's traffic with others.
type Stats struct {
	FramesSent, FramesReceived, BytesSent, BytesReceived uint64
	// Dropped counts messages that met a full queue, or had no way to their node.
	Dropped uint64
	// PacketsSent counts writes to sockets.
	PacketsSent uint64
}

// receiver is what listens at a port.
type receiver interface {
	// deliver takes a message. size is 0 for one from this node, which is never refused.
	deliver(m mail, size int, later *chores) bool
}

// Node is one process's actors and connections. It is safe for concurrent use.
type Node struct {
	config Config
	id     model.NodeID
	log    *slog.Logger
	began  time.Time
	// sleptBefore is how long the machine had been suspended by then.
	sleptBefore time.Duration
	ctx         context.Context
	stop        context.CancelCauseFunc
	ports       sync.Map // actor.Port to receiver
	peers       sync.Map // model.NodeID to *peer
	outdated    sync.Map // model.NodeID to the uptime of its last refusal
	nextPort    atomic.Uint32
	refusals    warning
	unhurried   unhurried
	hands       hands

	// launching keeps goroutines from starting once Close has begun to wait.
	launching sync.RWMutex
	running   sync.WaitGroup

	framesSent, framesReceived, bytesSent, bytesReceived, dropped, packetsSent atomic.Uint64
}

// Start runs a node without any actors.
func Start(config Config) (*Node, error) {
	if config.Listener == nil && config.Listen != "" {
		listener, err := net.Listen("tcp", config.Listen)
		if err != nil {
			return nil, fmt.Errorf("opening the mesh port of %s: %w", config.TLS.Node, err)
		}
		config.Listener = listener
	}
	n := &Node{config: config, id: config.TLS.Node, log: cmp.Or(config.Log, slog.Default()), began: time.Now(), sleptBefore: machineSlept()}
	n.unhurried.node = n
	n.ctx, n.stop = context.WithCancelCause(context.Background())
	// A late answer to the process before this one must not match a new request.
	n.nextPort.Store(rand.Uint32())
	for id, address := range config.Peers {
		n.Learn(id, address)
	}
	if config.Listener != nil {
		n.launch(n.accept)
		n.launch(func() {
			<-n.ctx.Done()
			config.Listener.Close()
		})
	}
	return n, nil
}

// launch starts a goroutine that Close waits for, and reports false if it is too late.
func (n *Node) launch(f func()) bool {
	n.launching.RLock()
	defer n.launching.RUnlock()
	if n.ctx.Err() != nil {
		return false
	}
	n.running.Go(f)
	return true
}

func (n *Node) uptime() time.Duration { return time.Since(n.began) }

// ID returns the node that the certificate names.
func (n *Node) ID() model.NodeID { return n.id }

// Credentials returns those that the node connects with.
func (n *Node) Credentials() *pki.Credentials { return n.config.TLS }

// Done is closed once the node has failed or Close has been called.
func (n *Node) Done() <-chan struct{} { return n.ctx.Done() }

// Err returns what an actor passed to Fail, if anything.
func (n *Node) Err() error {
	if err := context.Cause(n.ctx); !errors.Is(err, ErrClosed) {
		return err
	}
	return nil
}

// Close stops the node, and waits until no actor is running. Actors must not call it.
func (n *Node) Close() error {
	n.launching.Lock()
	n.stop(ErrClosed)
	n.launching.Unlock()
	n.running.Wait()
	return nil
}

// Stats returns the counts so far.
func (n *Node) Stats() Stats {
	return Stats{n.framesSent.Load(), n.framesReceived.Load(), n.bytesSent.Load(), n.bytesReceived.Load(), n.dropped.Load(), n.packetsSent.Load()}
}

// Learn says where a journal node listens.
func (n *Node) Learn(node model.NodeID, address string) {
	if node != n.id && node.Role() == model.Journal && address != "" {
		if pinned, ok := n.config.Pinned[node]; ok {
			address = pinned
		}
		n.peer(node).address.Store(&address)
	}
}

// Post sends a message from port 0, where no answer can arrive.
func (n *Node) Post(to actor.Addr, msg any) { n.send(0, to, msg, nil, 0) }

// send lets a message for another node wait until the uptime due, unless that is 0.
func (n *Node) send(from actor.Port, to actor.Addr, msg any, later *chores, due time.Duration) {
	if to.Node == n.id {
		n.dispatch(to.Port, mail{actor.Addr{Node: n.id, Port: from}, msg}, 0, later)
		return
	}
	frame := wire.NewFrame(from, to.Port, msg)
	if limit := wire.MaxBody(n.id, to.Node); frame.Size > limit {
		n.log.Error("message too large to send", "to", to.Node.String(), "type", fmt.Sprintf("%T", msg), "bytes", frame.Size, "limit", limit)
	} else if p, ok := n.peers.Load(to.Node); ok && p.(*peer).enqueue(frame, later, due) {
		return
	}
	n.dropped.Add(1)
}

func (n *Node) dispatch(to actor.Port, m mail, size int, later *chores) {
	if r, ok := n.ports.Load(to); ok && !r.(receiver).deliver(m, size, later) {
		n.dropped.Add(1)
	}
}

// Call sends a request once, from a temporary port, and returns the first answer
// from that node. Either may be lost, so the context needs a deadline.
func (n *Node) Call(ctx context.Context, to actor.Addr, request any) (any, error) {
	port := actor.Port(n.nextPort.Add(1)) | actor.PortTemporary
	c := &call{node: to.Node, reply: make(chan any, 1)}
	n.ports.Store(port, c)
	defer n.ports.Delete(port)
	n.send(port, to, request, nil, 0)
	select {
	case reply := <-c.reply:
		return reply, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	case <-n.ctx.Done():
		return nil, ErrClosed
	}
}

type call struct {
	node  model.NodeID
	reply chan any
}

func (c *call) deliver(m mail, _ int, _ *chores) bool {
	if m.from.Node == c.node {
		offer(c.reply, m.msg)
	}
	return true
}

// offer puts a value in a channel, unless it is full.
func offer[T any](c chan T, value T) {
	select {
	case c <- value:
	default:
	}
}
