package live

import (
	"slices"
	"time"
)

// errandTime is about the longest that one goroutine keeps running other actors before it shares them out.
const errandTime = 500 * time.Microsecond

// errands are what a goroutine's sends have made ready. It does them itself when
// its own work pauses, since waking another thread costs more time and CPU than
// most of them take. They are only reminders: any goroutine may get there first,
// so one that blocks with errands left delays nothing but its own messages.
//
// A nil *errands wakes the other goroutines instead.
type errands struct {
	actors []*process
	peers  []*peer
}

func (e *errands) addActor(p *process) {
	switch {
	case e == nil || !p.brief.Load():
		p.rouse()
	case !slices.Contains(e.actors, p):
		e.actors = append(e.actors, p)
	}
}

// mostPeers bounds both the search and how long the last peer waits for the others' writes.
const mostPeers = 16

func (e *errands) addPeer(p *peer) {
	switch {
	case e != nil && slices.Contains(e.peers, p):
	case e != nil && len(e.peers) < mostPeers:
		e.peers = append(e.peers, p)
	default:
		p.rouse()
	}
}

// run does the errands, and those that they lead to. The actors come first, so that what they send shares writes.
func (e *errands) run() {
	if len(e.actors) > 0 {
		e.share()
		e.runActors()
	}
	for _, p := range e.peers {
		p.writeNow()
	}
	e.peers = e.peers[:0]
}

// share keeps about an errandTime of the actors' usual work, and starts a goroutine for each further one.
func (e *errands) share() {
	var work time.Duration
	for i := len(e.actors) - 1; i > 0; i-- {
		p := e.actors[i]
		if work += time.Duration(p.usualTurn.Load()); work >= errandTime {
			others := &errands{actors: slices.Clone(e.actors[i:])}
			if p.node.launch(others.run) {
				e.actors, work = slices.Delete(e.actors, i, len(e.actors)), 0
			}
		}
	}
}

func (e *errands) runActors() {
	began := time.Now()
	for i := 0; i < len(e.actors); i++ {
		p := e.actors[i]
		e.actors[i] = nil
		switch {
		case !p.claim():
		case !p.brief.Load() || time.Since(began) > 2*errandTime || p.turn(e):
			p.handOver()
		}
	}
	e.actors = e.actors[:0]
}
