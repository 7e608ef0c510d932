package sim

import (
	"slices"
	"strings"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/journal/packs"
	"github.com/reprise-grid/reprise/internal/journal/wal"
	"github.com/reprise-grid/reprise/internal/platform/actor"
	"github.com/reprise-grid/reprise/internal/platform/actor/simnet"
	"github.com/reprise-grid/reprise/internal/platform/disk"
)

// fault begins something bad, and returns what ends it.
type fault struct {
	name  string
	begin func(w *world) (node model.NodeID, end func())
}

var faults = []fault{
	{"crash", (*world).crash},
	{"kill", (*world).kill},
	{"power cut", (*world).powerCut},
	{"pause", (*world).pause},
	{"isolate", (*world).isolate},
	{"one-way cut", (*world).cutOneWay},
	{"slow sender", (*world).slowSender},
	{"slow disk", (*world).slowDisk},
	{"full disk", (*world).fullDisk},
	{"wipe", (*world).wipe},
	{"roll back", (*world).rollBack},
	{"flip a bit", (*world).flipBit},
	{"bad network", (*world).badNetwork},
	{"clock skew", (*world).skewClock},
	{"clocks jump", (*world).jumpClocks},
	{"bad memory in inputs", (*world).badMemory},
	rotting(rotInStates),
	rotting(rotInOutputs),
	rotting(rotInCheckpoints),
	{"bad memory in the grid's checkpoints", (*world).rotGridCheckpoints},
}

// scheduleFaults draws from a random subset of the kinds, so that some runs dwell on few.
func (w *world) scheduleFaults() {
	if w.calm {
		return
	}
	if w.cutsOneSide() {
		w.cutOneSideForGood()
		return
	}
	if w.zoned() {
		w.loseRacks()
		return
	}
	if w.losesAMachine() {
		w.loseAMachine()
		return
	}
	if w.hampersAWorker() {
		w.hamperAWorkerForGood()
		return
	}
	if w.losesALane() {
		w.loseALane()
		return
	}
	if w.strands() {
		w.net.After(0, w.strandAReplica)
	}
	kinds := slices.DeleteFunc(slices.Clone(faults), func(f fault) bool { return w.spared != "" && strings.HasPrefix(f.name, w.spared) })
	w.rand.Shuffle(len(kinds), func(i, j int) { kinds[i], kinds[j] = kinds[j], kinds[i] })
	kinds = kinds[:1+w.rand.IntN(len(kinds))]
	for range pick(w.rand, 1, 3, 6, 12) {
		f, length := pick(w.rand, kinds...), w.between(time.Millisecond, pick[time.Duration](w.rand, 300, 1500, 7000)*time.Millisecond)
		w.net.After(w.between(0, faultsFor), func() {
			node, end := f.begin(w)
			w.result.Coverage.Faults++
			w.log.Info("fault", "at", w.net.Now(), "kind", f.name, "node", node, "for", length)
			w.net.After(length, end)
			w.faultsEnd = max(w.faultsEnd, w.net.Now()+length)
		})
	}
}

// heal lets every fault run out.
func (w *world) heal() {
	w.net.Run(max(0, w.faultsEnd-w.net.Now()) + time.Millisecond)
	w.healed = true
	w.net.Run(w.linger)
}

func (w *world) machines() (nodes []*simnet.Node) {
	for _, m := range w.journals {
		nodes = append(nodes, m.Node)
	}
	return slices.Concat(nodes, w.workers, w.agents)
}

// victim favours journal nodes, which hold all that cannot be derived again.
func (w *world) victim() *simnet.Node {
	return pick(w.rand, pick(w.rand, w.journals...).Node, pick(w.rand, w.machines()...))
}

func (w *world) crash() (model.NodeID, func()) {
	n := w.victim()
	n.Crash()
	return n.ID(), n.Start
}

func (w *world) kill() (model.NodeID, func()) {
	n := w.victim()
	n.Kill()
	return n.ID(), n.Start
}

func (w *world) powerCut() (model.NodeID, func()) {
	for _, n := range w.machines() {
		n.Crash()
	}
	return 0, func() {
		for _, n := range w.machines() {
			w.net.After(w.between(0, 300*time.Millisecond), n.Start)
		}
	}
}

func (w *world) pause() (model.NodeID, func()) {
	n := w.victim()
	n.Pause()
	return n.ID(), n.Resume
}

func (w *world) isolate() (model.NodeID, func()) {
	n := w.victim()
	w.net.Isolate(pick(w.rand, []model.NodeID{n.ID()}, []model.NodeID{n.ID(), w.victim().ID()})...)
	return n.ID(), w.net.Heal
}

func (w *world) cutOneWay() (model.NodeID, func()) {
	n, outgoing := w.victim().ID(), w.rand.IntN(2) == 0
	for _, other := range w.machines() {
		switch {
		case other.ID() == n || w.rand.IntN(4) == 0:
		case outgoing:
			w.net.Cut(n, other.ID())
		default:
			w.net.Cut(other.ID(), n)
		}
	}
	return n, w.net.Heal
}

func (w *world) slowSender() (model.NodeID, func()) {
	n := w.victim()
	n.SendDelay = w.between(20*time.Millisecond, 400*time.Millisecond)
	return n.ID(), func() { n.SendDelay = 0 }
}

func (w *world) slowDisk() (model.NodeID, func()) {
	n := w.victim()
	n.Disk().SetSpeed(disk.Speed{Access: 50 * time.Millisecond, Sync: 50 * time.Millisecond})
	return n.ID(), func() { n.Disk().SetSpeed(simnet.HealthyDisk) }
}

func (w *world) fullDisk() (model.NodeID, func()) {
	nodes := pick(w.rand, []*simnet.Node{w.victim()}, w.machines())
	for _, n := range nodes {
		n.Disk().SetCapacity(n.Disk().Used() + w.rand.Int64N(2*reserveBytes))
	}
	return nodes[0].ID(), func() {
		for _, n := range nodes {
			n.Disk().SetCapacity(1 << 40)
		}
	}
}

// forgetfulVictim is a node whose disk the promises allow to fail.
func (w *world) forgetfulVictim() *simnet.Node {
	if w.grows() {
		return pick(w.rand, w.workers...)
	}
	return pick(w.rand, pick(w.rand, w.forgetful...).Node, pick(w.rand, w.forgetful...).Node, pick(w.rand, w.workers...))
}

func (w *world) wipe() (model.NodeID, func()) {
	n := w.forgetfulVictim()
	n.Crash()
	n.Disk().Wipe()
	return n.ID(), n.Start
}

func (w *world) rollBack() (model.NodeID, func()) {
	n := w.forgetfulVictim()
	backup := n.Disk().Clone()
	return n.ID(), func() {
		n.Crash()
		n.Disk().Restore(backup)
		n.Start()
	}
}

func (w *world) flipBit() (model.NodeID, func()) {
	n := w.forgetfulVictim()
	n.Disk().FlipBit(pick(w.rand, "", wal.Dir, packs.Folder))
	return n.ID(), pick(w.rand, func() {}, func() {
		n.Kill()
		n.Start()
	})
}

func (w *world) badNetwork() (model.NodeID, func()) {
	c := &w.net.Network
	c.Loss, c.Duplicate, c.Reorder = w.rand.Float64()*0.2, w.rand.Float64()*0.2, w.rand.Float64()*0.2
	c.Straggle = pick[time.Duration](w.rand, 5, 50, 1000) * time.Millisecond
	return 0, func() { c.Loss, c.Duplicate, c.Reorder = 0, 0, 0 }
}

// skewClock moves one clock of the forgetful minority by up to an hour, or any other by a little.
func (w *world) skewClock() (model.NodeID, func()) {
	n, most := w.victim(), 20*time.Millisecond
	if w.rand.IntN(2) == 0 {
		n, most = w.forgetfulVictim(), pick(w.rand, time.Second, time.Hour)
	}
	n.Skew = w.between(-most, most)
	return n.ID(), func() { n.Skew = 0 }
}

// badMemory changes one message on its way into one copy of a cell.
func (w *world) badMemory() (model.NodeID, func()) {
	n, armed := w.workers[0].ID(), true
	w.tamper = append(w.tamper, func(_, to actor.Addr, msg any) bool {
		if feed, ok := msg.(*meshpb.Feed); ok && armed && to.Node == n {
			armed = !w.corrupt(n, feed)
		}
		return true
	})
	return n, func() { armed = false }
}

// corrupt flips a bit in the payload of each client message in a feed, and reports whether there was one.
func (w *world) corrupt(node model.NodeID, feed *meshpb.Feed) (found bool) {
	for in := range inputsOf(feed) {
		if in.Kind == model.KindClient {
			in.Body[len(in.Body)-1] ^= 1
			found, w.corrupted[node] = true, true
		}
	}
	return found
}
