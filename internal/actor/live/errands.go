package live

import (
	"slices"
	"time"
)

// errandTime is about the longest that a goroutine keeps running other actors before it wakes their own.
const errandTime = time.Millisecond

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
const mostPeers = 8

func (e *errands) addPeer(p *peer) {
	switch {
	case e != nil && slices.Contains(e.peers, p):
	case e != nil && len(e.peers) < mostPeers:
		e.peers = append(e.peers, p)
	default:
		p.rouse()
	}
}

// run does the errands, and those that they lead to.
func (e *errands) run() {
	var began time.Time
	for len(e.peers)+len(e.actors) > 0 {
		for _, p := range e.peers {
			p.writeNow()
		}
		if e.peers = e.peers[:0]; len(e.actors) == 0 {
			return
		}
		p := e.actors[0]
		e.actors = slices.Delete(e.actors, 0, 1)
		if began.IsZero() {
			began = time.Now()
		}
		switch {
		case !p.claim():
		case time.Since(began) > errandTime || p.turn(e):
			p.handOver()
		}
	}
}
