package main

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/core/shard"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
)

const sliceFuel = 500_000

// node is a worker with one core. It is the Sink of its cells.
type node struct {
	*cluster
	number int
	cells  *shard.Set
	luck   *rand.Rand

	inbox []model.Input
	// held holds lockstep's crossings, by the epoch at whose marker they are due.
	held map[model.Epoch][]model.Input
	// epoch is the last marker pushed, and announced the last epoch that the others were told is finished.
	epoch, announced model.Epoch
	awake            bool
	// frames have been received and not yet paid for.
	frames             int
	delay, pause, busy time.Duration

	crossings []model.Input
	replies   []int64
}

func (n *node) Output(out *meshpb.Output)           { n.replies = append(n.replies, out.Tag) }
func (n *node) Block(model.CellDigest, []byte)      {}
func (n *node) Checkpoint(model.Epoch, shard.State) {}

func (n *node) Crossing(in *model.Input, _ bool) {
	sent := *in
	sent.Body = slices.Clone(in.Body)
	n.crossings = append(n.crossings, sent)
}

func (n *node) receive(in model.Input) {
	n.inbox = append(n.inbox, in)
	n.wake()
}

func (n *node) wake() {
	if !n.awake {
		n.awake = true
		n.at(n.now, n.turn)
	}
}

// turn takes what has arrived, runs one slice, and sends what came of it when the slice's time has passed.
func (n *node) turn() {
	fuel := n.cells.Fuel()
	if n.take() {
		n.frames++ // the feed is one connection, so what came together was one frame
	}
	more := n.cells.Run(sliceFuel)
	deliver := n.stamp
	if n.design.lag > 0 {
		deliver = n.announce
	}
	replies := n.replies
	n.replies, n.frames = nil, n.frames+min(len(replies), 1)
	send := deliver()

	spent := time.Duration(n.cells.Fuel()-fuel) + time.Duration(n.frames)*frameCost
	if warmUp <= n.now && n.now < warmUp+n.length {
		n.busy += spent
	}
	done := n.now + spent + n.pause
	n.frames, n.pause = 0, 0
	n.at(done+n.delay, send)
	n.at(done+n.delay+2*hop, func() { // by way of a journal node
		for _, tag := range replies {
			n.reply(tag)
		}
	})
	n.at(done, func() {
		if n.awake = false; more || len(n.inbox) > 0 && !n.barred(&n.inbox[0]) {
			n.wake()
		}
	})
}

// barred reports whether an input is a marker that must wait for some node to finish an earlier epoch.
func (n *node) barred(in *model.Input) bool {
	lag := n.design.lag
	return lag > 0 && in.Kind == model.KindMarker && in.Epoch > lag && n.finished[in.Epoch-lag] < n.nodes
}

func (n *node) take() (took bool) {
	for ; len(n.inbox) > 0; n.inbox, took = n.inbox[1:], true {
		in := &n.inbox[0]
		if n.barred(in) {
			n.cells.End()
			break
		}
		n.push(in)
		if in.Kind == model.KindMarker {
			n.epoch = in.Epoch
			due := n.held[in.Epoch]
			delete(n.held, in.Epoch)
			// With no stamps, the order must not depend on arrival.
			slices.SortFunc(due, func(a, b model.Input) int { return cmp.Or(cmp.Compare(a.Source, b.Source), cmp.Compare(a.Seq, b.Seq)) })
			for i := range due {
				n.push(&due[i])
			}
		}
	}
	return took
}

func (n *node) push(in *model.Input) { n.err = cmp.Or(n.err, n.cells.Push(in)) }

// stamp sends the crossings through their destinations' lanes at once.
func (n *node) stamp() (send func()) {
	crossings, lanes := n.crossings, map[int]bool{}
	n.crossings = nil
	for _, in := range crossings {
		lanes[n.home(in.Cell).number/nodesPerLane] = true
		n.carriedBytes += len(in.Body)
		in.Body = nil
		n.stampBytes += len(in.Append(nil))
	}
	n.frames += len(lanes)
	return func() {
		n.at(n.now+throughLane, func() {
			for _, in := range crossings {
				n.home(in.Cell).receive(in)
			}
		})
	}
}

// announce sends the crossings of each finished epoch straight to their nodes, with word that it is finished.
func (n *node) announce() (send func()) {
	after, through := n.announced, n.cells.Complete()
	n.announced = through
	var crossings []model.Input
	peers := map[*node]bool{}
	n.crossings = slices.DeleteFunc(n.crossings, func(in model.Input) bool {
		if in.Epoch <= through {
			crossings, peers[n.home(in.Cell)] = append(crossings, in), true
		}
		return in.Epoch <= through
	})
	travel := 2 * hop
	if !n.design.relayed && through > after {
		travel = hop
		for _, peer := range n.members {
			peers[peer] = true
		}
	} else if through > after {
		n.frames += 2 // to the coordinator, and its answer
	}
	delete(peers, n)
	n.frames += len(peers)
	return func() {
		n.at(n.now+travel, func() {
			for peer := range peers {
				peer.frames++
			}
			for _, in := range crossings {
				to, due := n.home(in.Cell), in.Epoch+n.design.lag
				to.held[due] = append(to.held[due], in)
			}
			for epoch := after + 1; epoch <= through; epoch++ {
				if n.finished[epoch]++; n.finished[epoch] == n.nodes {
					for _, peer := range n.members {
						peer.wake()
					}
				}
			}
		})
	}
}
