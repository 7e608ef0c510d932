package uplink

import (
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/api/gateway/tail"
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
	// Done is closed once all have their replies, or there is no room for them.
	Done chan struct{}

	all       *awaiting
	questions []Question
	replies   []*reprisev1.Reply
	missing   int
	origin    Origin
	account   tail.Account
	// bytes of replies have come, of which held are charged. err says why no more are kept.
	bytes, held int
	err         error
}

// Origin says which replies count.
type Origin bool

// A call takes replies that are pushed or read from the log, or only the latter.
const (
	PushedOrLogged Origin = false
	Logged         Origin = true
)

// ErrTooMuch is the error of a call whose replies are too large together.
var ErrTooMuch = fmt.Errorf("the messages are saved, but their replies pass %d MiB; repeat them in smaller requests, or read the job's log", tail.ReaderBytes>>20)

type awaitedAt struct {
	*Awaited
	index int
}

// awaiting holds what every open call waits for. It is safe for concurrent use.
type awaiting struct {
	mu        sync.Mutex
	questions map[Question][]awaitedAt
	mailboxes map[uint64]*mailbox
	// gap is the latest epoch of which some lane's pushes may be missing.
	gap atomic.Uint64
}

type mailbox struct{ open, idleRenewals int }

// Await starts to listen, and comes before the Offer. A reply can still be missed. Close must follow.
func (u *Uplink) Await(questions []Question, account tail.Account, origin Origin) *Awaited {
	all, address := &u.awaiting, model.Mailbox(questions[0].Address)
	a := &Awaited{
		Done: make(chan struct{}), all: all, questions: questions, replies: make([]*reprisev1.Reply, len(questions)), missing: len(questions),
		origin: origin, account: account,
	}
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
		u.Hasten(address)
	}
	return a
}

// Close stops listening, and returns the replies in the order of their questions. One that has not come is nil.
func (a *Awaited) Close() ([]*reprisev1.Reply, error) {
	a.all.mu.Lock()
	defer a.all.mu.Unlock()
	a.all.mailboxes[model.Mailbox(a.questions[0].Address)].open--
	for _, q := range a.questions {
		others := slices.DeleteFunc(a.all.questions[q], func(at awaitedAt) bool { return at.Awaited == a })
		if a.all.questions[q] = others; len(others) == 0 {
			delete(a.all.questions, q)
		}
	}
	a.account.Release(a.held)
	return a.replies, a.err
}

// Replied passes a reply from the log to those who wait for it.
func (u *Uplink) Replied(q Question, reply *reprisev1.Reply) { u.awaiting.replied(q, reply, Logged) }

func (all *awaiting) replied(q Question, reply *reprisev1.Reply, origin Origin) {
	all.mu.Lock()
	defer all.mu.Unlock()
	others := slices.DeleteFunc(all.questions[q], func(at awaitedAt) bool {
		counts := origin == Logged || at.origin == PushedOrLogged
		if counts && at.err == nil {
			at.put(at.index, reply)
		}
		return counts
	})
	if len(others) == 0 {
		delete(all.questions, q)
	} else {
		all.questions[q] = others
	}
}

func (all *awaiting) has(q Question) bool {
	all.mu.Lock()
	defer all.mu.Unlock()
	return all.questions[q] != nil
}

// PushedAllFrom reports whether no part's pushes have skipped a reply of an epoch, or of a later one.
func (u *Uplink) PushedAllFrom(epoch model.Epoch) bool { return u.awaiting.gap.Load() < uint64(epoch) }

func (a *Awaited) put(index int, reply *reprisev1.Reply) {
	if a.bytes += tail.Size(reply); a.bytes > tail.ReaderBytes {
		a.err = ErrTooMuch
	} else if a.bytes > a.held+tail.ChargeStep {
		if a.err = a.account.Hold(a.bytes - a.held); a.err == nil {
			a.held = a.bytes
		}
	}
	if a.replies[index], a.missing = reply, a.missing-1; a.err != nil {
		a.replies = nil
	}
	if a.missing == 0 || a.err != nil {
		close(a.Done)
	}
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
