package simnet

import (
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/platform/actor"
	"github.com/reprise-grid/reprise/internal/platform/disk"
)

// HealthyDisk is the speed that a node's disks start with.
var HealthyDisk = disk.Speed{Access: 10 * time.Microsecond, Sync: 500 * time.Microsecond}

// Node is one machine. Its disks and faults outlive its restarts.
type Node struct {
	// Skew is how far the wall clock is ahead. Changing it steps the clock.
	Skew time.Duration
	// SendDelay is added to everything that the node sends to others.
	SendDelay time.Duration
	// PacketLoss is the share of what it sends that has to be sent again, which takes a round trip more.
	PacketLoss float64
	// Work is how long each message keeps an actor busy.
	Work time.Duration

	sim   *Sim
	id    model.NodeID
	setup func(*Node)
	disk  *disk.Mem
	disks []*disk.Mem
	// boot is nil while the node is down.
	boot *boot
	err  error
}

// boot is one life of a node's process.
type boot struct {
	began  time.Duration
	slept  time.Duration
	actors map[actor.Port]*process
	// dialled holds the workers and agents that have connected.
	dialled map[model.NodeID]*boot
	paused  bool
	// held lists the actors whose turn came during the pause.
	held []*process
	// unhurried holds the messages that wait for company, by the node that they are for.
	unhurried map[model.NodeID][]waiting
	nextPort  actor.Port
	log       *slog.Logger
}

// ID returns the node's id.
func (n *Node) ID() model.NodeID { return n.id }

// Disk returns the node's data folder, through which disk faults are injected.
func (n *Node) Disk() *disk.Mem { return n.disk }

// NewDisk gives the node a further disk, which crashes with it but can fail alone.
func (n *Node) NewDisk() *disk.Mem {
	d := disk.NewMem(n.sim.rand.Uint64())
	d.SetClock(diskClock{n.sim})
	d.SetSpeed(HealthyDisk)
	n.disks = append(n.disks, d)
	return d
}

// Up reports whether the node has been started and not stopped since.
func (n *Node) Up() bool { return n.boot != nil }

// Paused reports whether the node is up but frozen.
func (n *Node) Paused() bool { return n.boot != nil && n.boot.paused }

// Err returns what an actor passed to Fail since the latest start, if anything.
func (n *Node) Err() error { return n.err }

// Start boots the node, unless it is up.
func (n *Node) Start() {
	if n.boot != nil {
		return
	}
	n.err = nil
	n.boot = &boot{
		began:  n.sim.now,
		actors: map[actor.Port]*process{}, dialled: map[model.NodeID]*boot{},
		nextPort: actor.Port(n.sim.rand.Uint32()), log: n.sim.Log.With("node", n.id.String()),
	}
	n.setup(n)
}

// Crash cuts the node's power, so that its disks lose or tear unsynced writes.
func (n *Node) Crash() { n.halt((*disk.Mem).Crash) }

// Kill ends the node's process, and closes its connections. Its disks keep unsynced writes, until a Crash.
func (n *Node) Kill() {
	if n.Up() {
		n.hangUp()
	}
	n.halt((*disk.Mem).Kill)
}

func (n *Node) halt(stopDisk func(*disk.Mem)) {
	n.boot = nil
	for _, d := range n.disks {
		stopDisk(d)
	}
}

// Pause freezes the node's actors. Their messages and timers wait for Resume.
func (n *Node) Pause() {
	if n.boot != nil {
		n.boot.paused = true
	}
}

// Sleep has the machine wake from a suspension that took no virtual time, and that its uptime leaves out.
func (n *Node) Sleep(d time.Duration) {
	if n.Skew += d; n.boot != nil {
		n.boot.slept += d
	}
}

// Resume ends a Pause.
func (n *Node) Resume() {
	if !n.Paused() {
		return
	}
	held := n.boot.held
	n.boot.paused, n.boot.held = false, nil
	for _, p := range held {
		p.scheduled = false
		p.schedule()
	}
}

// Spawn starts an actor, in place of any at that port. It does nothing while the node is down.
func (n *Node) Spawn(port actor.Port, start func(actor.Env) actor.Actor) {
	n.spawn(port, start, n.sim.now)
}

func (n *Node) spawn(port actor.Port, start func(actor.Env) actor.Actor, at time.Duration) {
	if n.boot == nil {
		return
	}
	if old := n.boot.actors[port]; old != nil {
		old.stopped = true
		at = max(at, old.clock)
	}
	p := &process{
		node: n, boot: n.boot, self: actor.Addr{Node: n.id, Port: port}, start: start, clock: at,
		rand: rand.New(rand.NewPCG(n.sim.rand.Uint64(), uint64(port))),
	}
	n.boot.actors[port] = p
	p.schedule()
}

// Actor returns the one at a port, or nil. It is for faults of memory, between the actor's turns.
func (n *Node) Actor(port actor.Port) actor.Actor {
	if n.boot == nil || n.boot.actors[port] == nil {
		return nil
	}
	return n.boot.actors[port].actor
}

// Post sends a message from port 0 of the node, where no answer can arrive.
func (n *Node) Post(to actor.Addr, msg any) {
	if n.boot != nil {
		n.send(0, to, msg, n.sim.now)
	}
}

// Call sends a request from a temporary port, and runs the cluster until the answer
// comes. It returns nil if none came within limit. Handlers must not call it.
func (n *Node) Call(to actor.Addr, request any, limit time.Duration) (reply any) {
	if n.boot == nil {
		return nil
	}
	n.boot.nextPort++
	n.Spawn(n.boot.nextPort|actor.PortTemporary, func(env actor.Env) actor.Actor {
		env.Send(to, request)
		env.After(limit, nil)
		return Func(func(_ actor.Addr, msg any) {
			reply = msg
			env.Stop()
		})
	})
	n.sim.RunUntil(limit, func() bool { return reply != nil })
	return reply
}

// Func is an actor with nothing to flush.
type Func func(from actor.Addr, msg any)

// Receive calls f.
func (f Func) Receive(from actor.Addr, msg any) { f(from, msg) }

// Flush does nothing.
func (Func) Flush() {}

// Ports lists those of the actors of a node that is up, in order.
func (n *Node) Ports() []actor.Port { return slices.Sorted(maps.Keys(n.boot.actors)) }
