package floor

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/reprise-grid/reprise/internal/lab/bench/waits"
)

// chainsPerS are begun of each shape. More would make chains wait for each other's syncs, and take those from the cluster.
const chainsPerS = 20

// Driver begins chains and times them.
type Driver struct {
	layout  Layout
	links   map[string]*link
	readies chan frame
	end     context.CancelFunc

	mu      sync.Mutex
	open    map[uint64]*chain
	lastID  uint64
	heardAt time.Time
}

type chain struct {
	began time.Time
	// at is its time in the run, or negative if it does not count.
	at     time.Duration
	paths  int
	timing *Timing
}

// Timing is the result for one shape.
type Timing struct {
	Waits waits.Timeline
	// Lost counts the chains that never ended, as when a machine died. They are not among the waits, which would raise the floor.
	Lost int
}

// Connect readies the stations of a layout. route returns what one of them, or as "" the driver, dials to reach another.
func Connect(ctx context.Context, layout Layout, dial Dial, route func(from, to string) string) (_ *Driver, err error) {
	peers := layout.peers()
	lasting, end := context.WithCancel(context.WithoutCancel(ctx))
	defer context.AfterFunc(ctx, end)()
	d := &Driver{layout: layout, readies: make(chan frame, len(peers)), end: end, open: map[uint64]*chain{}}
	defer func() {
		if err != nil {
			end()
		}
	}()
	routes := map[string]string{}
	for station := range peers {
		routes[station] = route("", station)
	}
	if d.links, err = connect(lasting, dial, routes, d.take); err != nil {
		return nil, err
	}
	for station, others := range peers {
		s := &session{Self: station, Layout: layout, Routes: map[string]string{}}
		for _, other := range others {
			s.Routes[other] = route(station, other)
		}
		d.links[station].send(frame{Kind: hello, Session: s})
	}
	for waiting := len(peers); waiting > 0; waiting-- {
		select {
		case f := <-d.readies:
			if f.Failure != "" {
				return nil, errors.New(f.Failure)
			}
		case <-ctx.Done():
			return nil, fmt.Errorf("%d of the floor's stations are not ready: %w", waiting, context.Cause(ctx))
		}
	}
	return d, nil
}

// Close hangs up.
func (d *Driver) Close() { d.end() }

// Time begins chains at random moments until to, and counts those from from on. Both are times after zero.
// It gives up on the last ones when none has ended for as long as patience.
func (d *Driver) Time(ctx context.Context, shapes []Shape, zero time.Time, from, to, patience time.Duration) ([]Timing, error) {
	random, timings := rand.New(rand.NewPCG(rand.Uint64(), 0)), make([]Timing, len(shapes))
	gap := float64(time.Second) / chainsPerS / float64(len(shapes))
	for due := time.Duration(0); due < to && ctx.Err() == nil; due += time.Duration(random.ExpFloat64() * gap) {
		time.Sleep(time.Until(zero.Add(due)))
		c, i := &chain{at: -1}, random.IntN(len(shapes))
		if c.timing = &timings[i]; due >= from {
			c.at = due
		}
		d.begin(c, shapes[i], random)
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	for d.heardAt = time.Now(); len(d.open) > 0 && time.Since(d.heardAt) < patience && ctx.Err() == nil; d.mu.Lock() {
		d.mu.Unlock()
		time.Sleep(10 * time.Millisecond)
	}
	for _, c := range d.open {
		c.timing.Lost++
	}
	clear(d.open)
	return timings, context.Cause(ctx)
}

func (d *Driver) begin(c *chain, shape Shape, random *rand.Rand) {
	client, noisy, bytes := shape.source(random)
	f := frame{Kind: input, Paths: shape.paths(random, len(d.layout.Lanes), noisy), Payload: make([]byte, bytes), SendsBytes: shape.class.MessageBytes}
	if client {
		f.Gateway = d.layout.Gateways[random.IntN(len(d.layout.Gateways))]
	}
	d.send(c, f)
}

// send starts the chain's clock. A route's starts when its input is due, so the driver's own lateness does not raise the floor.
func (d *Driver) send(c *chain, f frame) {
	first := f.Gateway
	if first == "" {
		first = d.layout.Lanes[f.Paths[0][0]].Leader
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	d.lastID++
	f.ID, c.paths, c.began = d.lastID, len(f.Paths), time.Now()
	d.open[f.ID] = c
	d.links[first].send(f)
}

func (d *Driver) take(_ *link, f frame) {
	if f.Kind == ready {
		d.readies <- f
		return
	}
	now := time.Now()
	d.mu.Lock()
	defer d.mu.Unlock()
	c := d.open[f.ID]
	if d.heardAt = now; c == nil {
		return
	}
	if c.paths -= len(f.Paths); c.paths == 0 {
		if delete(d.open, f.ID); c.at >= 0 {
			c.timing.Waits.Add(c.at, now.Sub(c.began))
		}
	}
}
