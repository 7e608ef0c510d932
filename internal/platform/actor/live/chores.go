package live

import (
	"slices"
	"time"
)

// choreTime is about the longest that one goroutine keeps running other actors before it shares them out.
const choreTime = 500 * time.Microsecond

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
		e.share()
		e.runActors()
	}
	for _, p := range e.peers {
		p.writeNow()
	}
	e.peers = e.peers[:0]
}

// share keeps about a choreTime of the actors' usual work, and starts a goroutine for each further one.
func (e *chores) share() {
	var work time.Duration
	for i := len(e.actors) - 1; i > 0; i-- {
		p := e.actors[i]
		if work += time.Duration(p.usualTurn.Load()); work >= choreTime {
			others := &chores{actors: slices.Clone(e.actors[i:])}
			if p.node.launch(others.run) {
				e.actors, work = slices.Delete(e.actors, i, len(e.actors)), 0
			}
		}
	}
}

func (e *chores) runActors() {
	began := time.Now()
	for i := 0; i < len(e.actors); i++ {
		p := e.actors[i]
		e.actors[i] = nil
		switch {
		case !p.claim():
		case !p.brief.Load() || time.Since(began) > 2*choreTime || p.turn(e):
			p.handOver()
		}
	}
	e.actors = e.actors[:0]
}
