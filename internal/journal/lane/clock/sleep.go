package clock

import (
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
)

// Uptime leaves out a machine's sleep, and so does logical time. The length of that sleep comes from one machine's
// clock, so it moves nothing by itself. It vouches for a majority of the wall clocks, as an operator would.

// sleep is what a control replica knows of its machine's sleeps.
type sleep struct {
	// total is how long they have lasted.
	total time.Duration
	// vouched is the logical time with them counted.
	vouched model.Time
	// waking says that it has sealed nothing since the last, or since its clock stepped ahead. Until then it tells no agent the time.
	waking bool
}

// watchForSleep comes before each use of logical time or of others' clocks.
func (k *Keeper) watchForSleep() {
	s, uptime := &k.sleep, k.env.Uptime()
	slept := k.env.Slept() - s.total
	if slept <= clockTolerance {
		k.watchForStep()
		return
	}
	s.total, k.ownOffset = s.total+slept, 0
	if k.logical.known {
		s.vouched, k.logical.doubted = max(s.vouched, k.logical.now(uptime))+model.Time(slept), true
	}
	k.listenAgain()
}

// listenAgain forgets the others' clocks, and asks for them.
func (k *Keeper) listenAgain() {
	k.sleep.waking = true
	clear(k.clocks)
	k.tell()
}
