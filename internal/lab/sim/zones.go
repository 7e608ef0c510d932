package sim

import (
	"fmt"
	"slices"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/journal/zones"
	"github.com/reprise-grid/reprise/internal/platform/actor"
	"github.com/reprise-grid/reprise/internal/platform/actor/simnet"
)

const (
	// A zoned run has so many racks, each with perRack journal nodes and as many workers, which are numbered rack by rack.
	racks, perRack = 3, 2
	// spreadWithin is how long after a rack's return the copies must be apart again.
	spreadWithin = 8 * time.Second
)

func (w *world) zoned() bool {
	return w.seed%37 == 33 && !w.reshapes() && !w.grows() && !w.cutsOneSide() && !w.calm
}

func rackOf(node model.NodeID) int { return (node.Number() - 1) / perRack }

// zoneOf returns the zone that the cluster is told of.
func (w *world) zoneOf(node model.NodeID) string {
	if !w.zoned() || slices.Contains(w.unzoned, node.Role()) {
		return ""
	}
	return fmt.Sprint("rack-", rackOf(node))
}

func (w *world) zonesOf(nodes []*journalpb.JournalNode) []*journalpb.Zone {
	topology := new(journalpb.Topology)
	for _, node := range nodes {
		zones.Assign(topology, w.zoneOf(model.NodeID(node.Id)), node.Id)
	}
	return topology.Zones
}

// loseRacks is the run's only kind of fault. One rack fails for a while, or for good. If it returns, another then fails for good.
func (w *world) loseRacks() {
	type seat struct {
		lane   actor.Port
		worker model.NodeID
	}
	assigned := map[seat][]*meshpb.Assignment{}
	w.tamper = append(w.tamper, func(from, to actor.Addr, msg any) bool {
		if m, ok := msg.(*meshpb.Assignments); ok {
			assigned[seat{from.Port, to.Node}] = m.Shards
		}
		return true
	})
	checkApart := func() {
		for lane := range w.topology.Lanes {
			var copies [model.ShardsPerLane][racks]int
			for _, worker := range w.workers {
				for _, a := range assigned[seat{actor.LanePort(model.LaneID(lane)), worker.ID()}] {
					copies[a.Shard][rackOf(worker.ID())]++
				}
			}
			for shard, inRacks := range copies {
				if lane > 0 && slices.Contains(inRacks[:], 0) {
					w.violated(Progress, "at %v, the racks have %v copies of shard %d of lane %d", w.net.Now(), inRacks, shard, lane)
				}
			}
		}
	}
	first, at, length := w.rand.IntN(racks), w.between(2*time.Second, faultsFor-time.Second), pick[time.Duration](w.rand, 0, 0, 500, 3000, 8000)*time.Millisecond
	w.net.After(at, func() {
		checkApart()
		if end := w.failRack(first); length > 0 {
			w.net.After(length, end)
			w.faultsEnd = max(w.faultsEnd, w.net.Now()+length+spreadWithin)
			w.net.After(length+spreadWithin, func() {
				checkApart()
				w.failRack((first + 1 + w.rand.IntN(racks-1)) % racks)
			})
		}
	})
}

func (w *world) failRack(rack int) (end func()) {
	nodes := slices.DeleteFunc(w.machines(), func(n *simnet.Node) bool { return n.ID().Role() == model.Agent || rackOf(n.ID()) != rack })
	kind := pick(w.rand, "loses power", "is cut off")
	w.result.Coverage.Faults++
	w.log.Info("fault", "at", w.net.Now(), "kind", "a rack "+kind, "rack", rack)
	for _, n := range nodes {
		if w.dark = append(w.dark, n.ID()); kind == "loses power" {
			n.Crash()
		}
	}
	w.net.Isolate(w.dark...)
	return func() {
		w.dark = nil
		w.net.Heal()
		for _, n := range nodes {
			n.Start()
		}
	}
}

// absent reports whether a run must finish without a node.
func (w *world) absent(node model.NodeID) bool {
	return node == w.gone || slices.Contains(w.dark, node)
}
