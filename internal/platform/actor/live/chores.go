package live

import (
	"cmp"
	"runtime"
	"slices"
	"sync/atomic"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
)

// choreTime is about the longest that one goroutine keeps running other actors before it shares them out.
const choreTime = 400 * time.Microsecond

// chores are what a goroutine's sends have made ready. It does them itself when
// its own work pauses, since waking another thread costs more time and CPU than
// most of them take. They are only reminders: any goroutine may get there first,
// so one that blocks with chores left delays nothing but its own messages.
//
// A nil *chores wakes the other goroutines instead.
type chores struct {
	actors []*process
	peers  []*peer
}

func (e *chores) addActor(p *process) {
	switch {
	case e == nil || !p.brief.Load():
		p.rouse()
	case !slices.Contains(e.actors, p):
		e.actors = append(e.actors, p)
	}
}

// mostPeers bounds both the search and how long the last peer waits for the others' writes.
const mostPeers = 16

func (e *chores) addPeer(p *peer) {
	switch {
	case e != nil && slices.Contains(e.peers, p):
	case e != nil && len(e.peers) < mostPeers:
		e.peers = append(e.peers, p)
	default:
		p.rouse()
	}
}

// run does the chores, and those that they lead to. The actors come first, so that what they send shares writes.
func (e *chores) run() {
	if len(e.actors) > 0 {
		e.runActors()
	}
	e.write()
}

// ownWrites are made by a goroutine that has many to make. Each wakes a process, which takes about 50 µs on a virtual machine.
const ownWrites = 3

// write leaves all but the most urgent of many peers to another goroutine.
func (e *chores) write() {
	slices.SortStableFunc(e.peers, func(a, b *peer) int { return cmp.Compare(patience(a.id), patience(b.id)) })
	if len(e.peers) > ownWrites+1 {
		rest := slices.Clone(e.peers[ownWrites:])
		rest[0].node.lend(func(*chores) { writeEach(rest) })
		e.peers = e.peers[:ownWrites]
	}
	writeEach(e.peers)
	e.peers = e.peers[:0]
}

// patience orders writes. A route may visit the workers many times, and waits only for its last entry's commit and its reply.
func patience(id model.NodeID) int {
	switch id.Role() {
	case model.Worker:
		return 0
	case model.Journal:
		return 1
	default:
		return 2
	}
}

func writeEach(peers []*peer) {
	for _, p := range peers {
		p.writeNow()
	}
}

// share has a goroutine for each choreTime of the actors' usual work take them in turn. This one takes none, as a long turn would hold up the connection that it reads.
// It returns false, and does nothing, if one goroutine is enough.
func (e *chores) share() bool {
	var work time.Duration
	for _, p := range e.actors {
		work += time.Duration(p.usualTurn.Load())
	}
	helpers := min(int(work/choreTime), len(e.actors)-1)
	if helpers == 0 {
		return false
	}
	r := &round{actors: slices.Clone(e.actors)}
	// With the longest first, the goroutines end together.
	slices.SortFunc(r.actors, func(a, b *process) int { return cmp.Compare(b.usualTurn.Load(), a.usualTurn.Load()) })
	clear(e.actors)
	e.actors = e.actors[:0]
	r.enlist(min(helpers+1, max(2, runtime.GOMAXPROCS(0)-1)))
	return true
}

// round is some actors that several goroutines run, each taking the next that is left. A long turn then delays no other actor.
type round struct {
	actors []*process
	taken  atomic.Int32
}

func (r *round) enlist(helpers int) {
	for range min(helpers, len(r.actors)-int(r.taken.Load())) {
		r.actors[0].node.lend(r.work)
	}
}

// work takes turns until none is left, or what they have sent has waited long enough. Two other goroutines then go on.
func (r *round) work(e *chores) {
	for began := time.Now(); time.Since(began) < 2*choreTime; {
		next := int(r.taken.Add(1)) - 1
		if next >= len(r.actors) {
			return
		}
		if p := r.actors[next]; p.claim() && (!p.brief.Load() || p.turn(e)) {
			p.handOver()
		}
	}
	r.enlist(2)
}

// runActors looks for work to share before each turn, since one actor may make many ready, as a tap does its shards.
func (e *chores) runActors() {
	for began := time.Now(); len(e.actors) > 0 && !e.share(); {
		p := e.actors[0]
		e.actors = slices.Delete(e.actors, 0, 1)
		switch {
		case !p.claim():
		case !p.brief.Load() || time.Since(began) > 2*choreTime || p.turn(e):
			p.handOver()
		}
	}
}
