// Package simnet runs a cluster of actors on one thread, in virtual time, under a
// seed. One seed and one sequence of calls give one run, which Checksum proves.
//
//	sim := simnet.New(seed)
//	node := sim.Add(id, func(n *simnet.Node) { n.Spawn(actor.PortMain, start(n.Disk())) })
//	sim.After(time.Second, node.Crash)
//	sim.After(2*time.Second, node.Start)
//	ok := sim.RunUntil(10*time.Second, done)
//
// It keeps the live runtime's rules: messages between nodes are encoded and limited
// in size, and only journal nodes can be dialled, so a journal node reaches a worker
// or an agent only after hearing from it.
//
// A handler runs to its end at once, but its disk operations move its own clock
// ahead. It is busy until then, what it sends leaves at its own time, and a crash
// before that time undoes the later writes, syncs and sends.
package simnet

import (
	"log/slog"
	"math/rand/v2"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/platform/actor"
	"github.com/reprise-grid/reprise/internal/platform/disk"
)

// Origin is what an unskewed wall clock reads when a run begins: 1 January 2030.
const Origin = model.Time(1893456000 * time.Second)

// Sim is one run. Nothing in it is safe for concurrent use.
type Sim struct {
	// Network holds the conditions between all nodes. It may be changed at any time.
	Network Conditions
	// Filter, if set, sees each message between nodes as it is sent, and drops it by returning false.
	Filter func(from, to actor.Addr, msg any) bool
	// Observe, if set, sees each message just before an actor receives it.
	Observe func(from, to actor.Addr, msg any)
	// Log receives the logs of nodes that start afterwards. The default discards them.
	Log *slog.Logger

	now      time.Duration
	rand     *rand.Rand
	agenda   actor.Agenda[event]
	nodes    []*Node
	byID     map[model.NodeID]*Node
	routes   map[[2]model.NodeID]*route
	running  *process
	checksum uint64
	stats    Stats
	scratch  []byte
}

// Stats counts what a run has done.
type Stats struct {
	// Handled counts the messages that actors received.
	Handled uint64
	// Sent, Dropped and Bytes count messages between nodes.
	Sent, Dropped, Bytes uint64
}

// event is a call, a turn of a process, or a message on its way.
type event struct {
	call func()
	turn *process
	// receiver is set for a message within a node, and route for one between nodes.
	receiver *process
	route    *route
	port     actor.Port
	mail     mail
	sender   *boot
	size     int
	departed bool
}

// New returns an empty cluster on a healthy network.
func New(seed uint64) *Sim {
	return &Sim{
		Network: Conditions{Latency: 200 * time.Microsecond, Jitter: 300 * time.Microsecond},
		Log:     slog.New(slog.DiscardHandler),
		rand:    rand.New(rand.NewPCG(seed, 0x5eed)),
		byID:    map[model.NodeID]*Node{},
		routes:  map[[2]model.NodeID]*route{},
	}
}

// Add creates a node with an empty disk, and starts it. Each start calls setup, which
// spawns the node's actors; it must build them afresh, from the disk alone.
func (s *Sim) Add(id model.NodeID, setup func(*Node)) *Node {
	if s.byID[id] != nil {
		panic("simnet: " + id.String() + " was added twice")
	}
	n := &Node{sim: s, id: id, setup: setup}
	n.disk = n.NewDisk()
	s.nodes, s.byID[id] = append(s.nodes, n), n
	n.Start()
	return n
}

// Node returns a node, or nil if it was never added.
func (s *Sim) Node(id model.NodeID) *Node { return s.byID[id] }

// Nodes returns every node, in the order added.
func (s *Sim) Nodes() []*Node { return s.nodes }

// Now returns the virtual time since the run began.
func (s *Sim) Now() time.Duration { return s.now }

// Rand returns the run's own random stream, for choosing faults.
func (s *Sim) Rand() *rand.Rand { return s.rand }

// Stats returns the counts so far.
func (s *Sim) Stats() Stats { return s.stats }

// Checksum covers the time, sender and receiver of every delivery, and the bytes of
// every message between nodes.
func (s *Sim) Checksum() uint64 { return s.checksum }

func (s *Sim) trace(word uint64) {
	s.checksum = (s.checksum ^ word) * 0x9e3779b97f4a7c15
	s.checksum ^= s.checksum >> 32
}

// After calls f between handlers, d from now.
func (s *Sim) After(d time.Duration, f func()) { s.agenda.Add(s.now+max(d, 0), event{call: f}) }

// Run advances the virtual time by d.
func (s *Sim) Run(d time.Duration) { s.RunUntil(d, func() bool { return false }) }

// RunUntil runs until done, which it asks after every event, or for at most limit.
// It reports whether done came true.
func (s *Sim) RunUntil(limit time.Duration, done func() bool) bool {
	end := s.now + limit
	for !done() {
		at, ok := s.agenda.Next()
		if !ok || at > end {
			s.now = end
			return done()
		}
		s.now = at
		switch e := s.agenda.Pop(); {
		case e.call != nil:
			e.call()
		case e.turn != nil:
			e.turn.run()
		case e.receiver != nil:
			e.receiver.deliver(e.mail)
		case e.departed:
			s.arrive(&e)
		default:
			s.depart(s.byID[e.route.from], &e)
		}
	}
	return true
}

// Spend keeps the running actor busy for d, and returns when it is through.
func (s *Sim) Spend(d time.Duration) time.Duration { return diskClock{s}.Spend(d) }

// upTo draws a duration from 0 to limit.
func (s *Sim) upTo(limit time.Duration) time.Duration {
	return time.Duration(s.rand.Int64N(int64(limit) + 1))
}

func (s *Sim) chance(p float64) bool { return p > 0 && s.rand.Float64() < p }

// diskClock charges disk operations to the running actor. Outside one, they are free.
type diskClock struct{ sim *Sim }

var _ disk.Clock = diskClock{}

func (c diskClock) Now() time.Duration { return c.sim.now }

func (c diskClock) Spend(d time.Duration) time.Duration {
	p := c.sim.running
	if p == nil {
		return c.sim.now
	}
	p.clock += d
	return p.clock
}
