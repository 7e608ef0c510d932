package load

import (
	"context"
	"fmt"
	"math/rand/v2"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/client"
	"github.com/reprise-grid/reprise/internal/lab/bench/traffic"
)

// sendingResearchers is how many researchers send the client messages. With a session for every owner, nearly
// each message would be a request of its own, which is more than one machine can make at large scales.
const sendingResearchers = 8

// senderOf returns the researcher who sends to an owner's jobs.
func senderOf(owner int) int { return owner % sendingResearchers }

// clients sends every class's client messages.
type clients struct {
	*books
	// These have one for each sending researcher.
	sessions []*client.Session
	own      []*client.Client
	outboxes []*outbox
	senders  []*sender
	stopped  bool
}

// sender is the clients of one class.
type sender struct {
	*arrivals
	class   int
	slots   []*slot
	targets ranks
	random  *rand.Rand
	// latest holds the job that each slot's last message went to.
	latest  []*tracked
	scratch []byte
}

func newClients(s *shared, slots [][]*slot) *clients {
	c := &clients{books: newBooks(s)}
	for class, settings := range s.plan.Classes {
		c.senders = append(c.senders, &sender{
			arrivals: newArrivals(s.plan.Workload, s.plan.ClientSource(class), settings.ClientPerS),
			class:    class, slots: slots[class], latest: make([]*tracked, settings.Jobs),
			targets: newRanks(settings.Jobs, s.plan.Skew), random: draws(s.plan.Workload, drawTargets, class),
		})
	}
	return c
}

// open gives each sending researcher a session, with its own connections and choice of gateway.
func (c *clients) open(ctx context.Context) error {
	for _, researcher := range c.researchers[:min(sendingResearchers, len(c.researchers))] {
		own, err := client.New(researcher.Config())
		if err != nil {
			return err
		}
		c.own = append(c.own, own)
		session, err := own.RetryingFor(retryFor).OpenSession(ctx, c.receive)
		if err != nil {
			return err
		}
		c.sessions, c.outboxes = append(c.sessions, session), append(c.outboxes, &outbox{session: session})
	}
	return nil
}

func (c *clients) hangUp() {
	for _, session := range c.sessions {
		session.Close()
	}
	for _, own := range c.own {
		own.Close()
	}
}

func (c *clients) receive(reply *reprisev1.Reply) {
	now := c.clock.now()
	c.Lock()
	defer c.Unlock()
	c.reply(reply.Tag, now)
}

// run offers each message when it is due, until the end of the run.
func (c *clients) run(ctx context.Context) error {
	for {
		now, next := c.clock.now(), never
		for _, s := range c.senders {
			for ; s.next <= now; s.advance() {
				c.address(s)
			}
			next = min(next, s.next)
		}
		for _, box := range c.outboxes {
			if err := box.flush(c.write, c.acknowledge); err != nil {
				return fmt.Errorf("sending a client message: %w", err)
			}
			if len(box.waiting) > 0 {
				next = now
			}
		}
		if next == never || !c.clock.until(ctx, nextTick(now, next)) {
			c.Lock()
			defer c.Unlock()
			c.stopped = true
			return nil
		}
	}
}

// address chooses the job of the message that is due, and enters it in the books.
func (c *clients) address(s *sender) {
	queue := func(job *tracked, ordinal uint64) {
		box := c.outboxes[senderOf(job.Owner)]
		box.waiting = append(box.waiting, letter{job.ID, s.class, ordinal})
	}
	target := s.targets.draw(s.random)
	job := s.slots[target].current.Load()
	if old := s.latest[target]; old != nil && old != job {
		queue(old, 0)
	}
	s.latest[target] = job
	queue(job, s.ordinal)
	var in traffic.Input
	in, s.scratch = c.plan.Make(c.plan.ClientSource(s.class), s.ordinal, s.scratch[:0])
	c.Lock()
	defer c.Unlock()
	c.offer(job.ID, c.totals(job.ID), in, s.next)
}

func (c *clients) write(l letter) client.Message {
	in, payload := c.plan.Make(c.plan.ClientSource(l.class), l.ordinal, nil)
	part, key := c.plan.ClientKey(in)
	return client.Message{
		Job: l.job, Part: part, Key: key, Tag: in.Tag, WantReply: c.plan.WantsReply(in),
		Payload: &reprisev1.Payload{Value: &reprisev1.Payload_Raw{Raw: payload}},
	}
}

func (c *clients) acknowledge(err error) {
	if err != nil {
		c.fail(fmt.Errorf("a client message was not saved: %w", err))
		return
	}
	c.Lock()
	defer c.Unlock()
	c.saved++
}

func (c *clients) progress() Progress {
	c.Lock()
	defer c.Unlock()
	return c.progressIf(c.stopped)
}
