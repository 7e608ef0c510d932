package client

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/time/rate"

	"github.com/reprise-grid/reprise/internal/platform/backoff"
)

// A slow call is mostly in a queue, which a repeat would lengthen. So repeats of such calls come out of one budget for each
// node, and serve to find out whether the client's own node is at fault. If it is, the client moves, and the waiting calls follow.
const (
	repeatBurst, repeatsPerSecond = 16, 30
	// A call is slow after three times the usual latency, within these bounds.
	minHedge, maxHedge = 30 * time.Millisecond, time.Second
	// One call in probeOneIn does not go by the usual latency, which a slow node's own answers raise.
	probeOneIn = 16
	// A call is repeated for being slow at most quickRepeats times, as that passes any zone of five nodes, and then once in rareRepeat.
	quickRepeats, rareRepeat = 2, 2 * time.Second
	// A refused call stays with its node, but for each time in refusalsToLeave: that one alone may lack room.
	refusalsToLeave = 4
	// The client leaves a node that still answers once repeats have beaten so many calls in a row there.
	losingStreak = 8
	// followAfter lets a node that has only shared a stall with the others show that it works.
	followAfter = 5 * time.Millisecond
)

// standing is what a client knows of one node.
type standing struct {
	// heardAt is when it last showed that it works, as the time since started.
	heardAt atomic.Int64
	losses  atomic.Int32
	repeats *rate.Limiter
}

var started = time.Now()

func newStandings(nodes int) []standing {
	all := make([]standing, nodes)
	for i := range all {
		all[i].repeats = rate.NewLimiter(repeatsPerSecond, repeatBurst)
	}
	return all
}

func (s *standing) hear() { s.heardAt.Store(int64(time.Since(started))) }

func (s *standing) silentSince(at time.Time) bool {
	heard := s.heardAt.Load()
	return heard == 0 || heard < int64(at.Sub(started))
}

// works reports whether an attempt's outcome shows that its node does.
func works(err error) bool {
	return err == nil || connect.IsWireError(err) && connect.CodeOf(err) != connect.CodeUnavailable
}

// course chooses the node and the time of each attempt at one call.
type course struct {
	*cluster
	nodes    []standing
	expected time.Duration
	// open says which nodes have an attempt.
	open []bool
	// The call went to home, which the client preferred, at that time.
	home    int32
	homedAt time.Time
	// turn is the node from which the search for the next begins.
	turn int
	// due says that the next attempt is the first, or replaces one that has failed. It is not made before restsUntil.
	due        bool
	restsUntil time.Time
	// patience is how long after expected the call is next looked at.
	patience                 time.Duration
	attempts, slow, refusals int
	attemptedAt              time.Time
}

func (c *cluster) newCourse(nodes []standing, expected time.Duration) *course {
	home, patience := c.preferred.Load(), min(max(3*time.Duration(c.latency.Load()), minHedge), maxHedge)
	if rand.N(probeOneIn) == 0 {
		patience = minHedge
	}
	return &course{
		cluster: c, nodes: nodes, expected: expected, open: make([]bool, len(nodes)),
		home: home, homedAt: time.Now(), turn: int(home), due: true, patience: patience,
	}
}

func (c *course) homeNode() *standing { return &c.nodes[int(c.home)%len(c.nodes)] }

// mayFollow is told that the client has moved.
func (c *course) mayFollow() bool {
	c.patience = minHedge
	return !c.due && time.Now().After(c.restsUntil)
}

// telling is how long a node must have been silent for its calls to leave. In an overload, short silences are common, and each would repeat every open call.
func (c *course) telling() time.Duration {
	return min(max(time.Duration(c.latency.Load()), minHedge), maxHedge)
}

// next returns the node for an attempt now, or -1, and when to ask again.
func (c *course) next() (endpoint int, wait time.Duration) {
	now, preferred := time.Now(), c.preferred.Load()
	if preferred != c.home && (c.due || c.homeNode().silentSince(now.Add(-c.telling()))) {
		c.home, c.homedAt, c.turn, c.due = preferred, now, int(preferred), !c.open[int(preferred)%len(c.open)]
	}
	wait, c.patience = c.patience, backoff.Waits[time.Duration]{First: minHedge, Most: maxHedge}.After(c.patience)
	if !c.due && (now.Sub(c.attemptedAt) < c.expected || c.slow >= min(quickRepeats, len(c.open)/2) && now.Sub(c.attemptedAt) < c.expected+rareRepeat) {
		return -1, wait
	}
	for i := range c.open {
		if endpoint = (c.turn + i) % len(c.open); c.open[endpoint] || !c.due && !c.nodes[endpoint].repeats.AllowN(now, 1) {
			continue
		}
		if c.attempts++; c.attempts > 1 {
			c.counters.repeats.Add(1)
		}
		if !c.due {
			c.slow++
		}
		c.open[endpoint], c.turn, c.due, c.attemptedAt = true, endpoint+1, false, now
		return endpoint, c.expected + wait
	}
	return -1, wait
}

// ended learns from an attempt. One answer from another node moves the client only if its own has been silent meanwhile.
func (c *course) ended(endpoint int, took time.Duration, err error) {
	_, refused := retryHint(err)
	if c.open[endpoint], c.due = false, true; refused {
		c.counters.refusals.Add(1)
		if c.refusals++; c.refusals%refusalsToLeave != 0 {
			c.turn = endpoint
		}
		c.due = !slices.Contains(c.open, true)
	}
	if err == nil && c.expected <= minHedge {
		c.latency.Add((int64(took) - c.latency.Load()) / 16)
	}
	if !works(err) {
		return
	}
	node, home := &c.nodes[endpoint], c.homeNode()
	switch node.hear(); {
	case node == home && err == nil && c.attempts > 1:
		home.losses.Store(0)
	case node == home:
	case (err == nil || refused) && home.silentSince(c.homedAt), err == nil && home.losses.Add(1) >= losingStreak:
		home.losses.Store(0)
		c.move(c.home, endpoint)
	}
}

// rest returns how long it is until the next attempt, after a failure that calls for a pause.
func (c *course) rest(pause time.Duration) time.Duration {
	if until := time.Now().Add(pause); until.After(c.restsUntil) {
		c.restsUntil = until
	}
	return time.Until(c.restsUntil)
}

// preference ends when the client comes to prefer another node.
type preference struct {
	context.Context
	end context.CancelFunc
	// signals end with it. Every open call waits for that, and they would all contend for the lock of one channel.
	signals [64]chan struct{}
}

func (p *preference) ended() <-chan struct{} { return p.signals[rand.N(len(p.signals))] }

// move has the client prefer another node, unless it has moved already.
func (c *cluster) move(from int32, to int) {
	if from != int32(to) && c.preferred.CompareAndSwap(from, int32(to)) {
		c.announcePreference()
	}
}

func (c *cluster) announcePreference() {
	next := new(preference)
	next.Context, next.end = context.WithCancel(context.Background())
	for i := range next.signals {
		next.signals[i] = make(chan struct{})
	}
	if last := c.preference.Swap(next); last != nil {
		last.end()
		for _, signal := range last.signals {
			close(signal)
		}
	}
}
