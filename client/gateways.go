package client

import (
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/reprise-grid/reprise/api/reprisev1"
)

// A second attempt rescues a call from a node that is dead or very slow. One that is a few milliseconds
// slow answers before that, so a busy client also times its node against another, with calls that do no work.

const (
	// Comparisons are at least compareEvery and compareCalls apart.
	compareEvery = 150 * time.Millisecond
	compareCalls = 8
	// The client moves if its node is slower, by noticeable and by a third, in each of that many rounds.
	noticeable    = 3 * time.Millisecond
	compareRounds = 6
	roundGap      = 25 * time.Millisecond
	pingTimeout   = time.Second
)

type comparison struct {
	// calls starts again from 0 once the next comparison may run.
	calls atomic.Int64
	// rival is how many places after the preferred node the other one is, or 0.
	rival int
}

// watchGateways is called for each request to the preferred node.
func (c *Client) watchGateways(apis []API) {
	if len(apis) < 2 || c.comparison.calls.Add(1) != compareCalls {
		return
	}
	go func() {
		c.compareGateways(apis)
		time.AfterFunc(compareEvery, func() { c.comparison.calls.Store(0) })
	}()
}

func (c *Client) compareGateways(apis []API) {
	preferred := c.preferred.Load()
	own := apis[int(preferred)%len(apis)]
	if c.ping(own) <= noticeable {
		return
	}
	if c.comparison.rival%len(apis) == 0 {
		c.comparison.rival = 1 + rand.N(len(apis)-1)
	}
	rival := (int(preferred) + c.comparison.rival) % len(apis)
	c.ping(apis[rival]) // it may have to connect first
	for range compareRounds {
		var rivalTook time.Duration
		var both sync.WaitGroup
		both.Go(func() { rivalTook = c.ping(apis[rival]) })
		took := c.ping(own)
		if both.Wait(); slower(rivalTook, took) || rivalTook == pingTimeout {
			c.comparison.rival = 0
		}
		if !slower(took, rivalTook) {
			return
		}
		time.Sleep(roundGap)
	}
	c.move(preferred, rival)
}

func slower(took, than time.Duration) bool { return took-than > max(noticeable, than/3) }

func (c *Client) ping(api API) time.Duration {
	ctx, cancel := context.WithTimeout(context.Background(), pingTimeout)
	defer cancel()
	began := time.Now()
	if _, err := api.WhoAmI(ctx, request(c, &reprisev1.WhoAmIRequest{})); err != nil {
		return pingTimeout
	}
	return time.Since(began)
}
