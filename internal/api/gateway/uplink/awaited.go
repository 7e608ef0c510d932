package uplink

import (
	"slices"
	"sync"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
)

// mailboxLife is how many renewals a mailbox is listened for after its last use.
const mailboxLife = 20

// Question names the reply to one message: its job, any part of which may reply, and its model.OwnAddress.
type Question struct {
	Job     uint64
	Address uint64
}

// Awaited collects the first reply to each of some questions of one session.
type Awaited struct {
	// Done is closed once all have their replies.
	Done chan struct{}

	all       *awaiting
	questions []Question
	replies   []*reprisev1.Reply
	missing   int
}

type awaitedAt struct {
	*Awaited
	index int
}

// awaiting holds what every open call waits for. It is safe for concurrent use.
type awaiting struct {
	mu        sync.Mutex
	questions map[Question][]awaitedAt
	mailboxes map[uint64]*mailbox
}

type mailbox struct{ open, idleRenewals int }

// newMailbox has the actor tell the relays of one.
type newMailbox uint64

// Await starts to listen, and comes before the Offer. A reply can still be missed. Close must follow.
func (u *Uplink) Await(questions []Question) *Awaited {
	all, address := &u.awaiting, model.Mailbox(questions[0].Address)
	a := &Awaited{Done: make(chan struct{}), all: all, questions: questions, replies: make([]*reprisev1.Reply, len(questions)), missing: len(questions)}
	all.mu.Lock()
	if all.questions == nil {
		all.questions, all.mailboxes = map[Question][]awaitedAt{}, map[uint64]*mailbox{}
	}
	for i, q := range questions {
		all.questions[q] = append(all.questions[q], awaitedAt{a, i})
	}
	box, known := all.mailboxes[address]
	if !known {
		box = new(mailbox)
		all.mailboxes[address] = box
	}
	box.open, box.idleRenewals = box.open+1, 0
	all.mu.Unlock()
	if !known {
		u.node.Post(u.self, newMailbox(address))
	}
	return a
}

// Close stops listening, and returns the replies in the order of their questions. One that has not come is nil.
func (a *Awaited) Close() []*reprisev1.Reply {
	a.all.mu.Lock()
	defer a.all.mu.Unlock()
	a.all.mailboxes[model.Mailbox(a.questions[0].Address)].open--
	for _, q := range a.questions {
		others := slices.DeleteFunc(a.all.questions[q], func(at awaitedAt) bool { return at.Awaited == a })
		if a.all.questions[q] = others; len(others) == 0 {
			delete(a.all.questions, q)
		}
	}
	return a.replies
}

// Replied passes a reply to those who wait for it.
func (u *Uplink) Replied(q Question, reply *reprisev1.Reply) { u.awaiting.replied(q, reply) }

func (all *awaiting) replied(q Question, reply *reprisev1.Reply) {
	all.mu.Lock()
	defer all.mu.Unlock()
	for _, at := range all.questions[q] {
		at.replies[at.index] = reply
		if at.missing--; at.missing == 0 {
			close(at.Done)
		}
	}
	delete(all.questions, q)
}

// renew appends the mailboxes that are still worth listening for.
func (all *awaiting) renew(addresses []uint64) []uint64 {
	all.mu.Lock()
	defer all.mu.Unlock()
	for address, box := range all.mailboxes {
		if box.idleRenewals++; box.open == 0 && box.idleRenewals > mailboxLife {
			delete(all.mailboxes, address)
		} else {
			addresses = append(addresses, address)
		}
	}
	return addresses
}
