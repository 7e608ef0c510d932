package load

import (
	"slices"
	"sync"
	"time"

	"github.com/reprise-grid/reprise/internal/bench/oracle"
	"github.com/reprise-grid/reprise/internal/bench/traffic"
)

// books is one sender's account of what it offered and what came back. Its
// methods need the lock, which a sender takes once for each batch.
type books struct {
	sync.Mutex
	*shared
	ledgers        map[uint64]*traffic.Ledger
	open           map[int64]*openInput
	waits          []Waits
	warmUp         Volume
	offered, saved uint64
	lastReply      time.Duration
}

// openInput is a scored input that is still owed replies.
type openInput struct {
	Unanswered
	// ends holds the positions that have replied, since a reply may come twice.
	ends []int
}

func newBooks(s *shared) *books {
	return &books{shared: s, ledgers: map[uint64]*traffic.Ledger{}, open: map[int64]*openInput{}, waits: make([]Waits, len(s.plan.Classes))}
}

func (b *books) ledger(job uint64) *traffic.Ledger {
	l := b.ledgers[job]
	if l == nil {
		l = new(traffic.Ledger)
		b.ledgers[job] = l
	}
	return l
}

// offer notes an input that was due at that time, in its job's ledger.
func (b *books) offer(job uint64, ledger *traffic.Ledger, in traffic.Input, due time.Duration) {
	b.offered++
	b.plan.Enter(ledger, in)
	switch {
	case in.Timeout:
	case due < b.plan.WarmUp():
		inside, atService := b.plan.Messages(in)
		b.warmUp.Add(Volume{1, inside + atService, inside * uint64(b.plan.Classes[in.Class].Telemetry)})
		if atService > 0 {
			b.warmUp.Telemetry += uint64(b.plan.Service().Telemetry)
		}
	case b.plan.WantsReply(in):
		b.open[in.Tag] = &openInput{Unanswered: Unanswered{Job: job, Input: in, Due: due, First: in.Sampled, Route: true}}
	}
}

func (b *books) reply(tag int64, now time.Duration) {
	tag, position := b.plan.Split(tag)
	in := b.open[tag]
	if in == nil {
		return
	}
	w := &b.waits[in.Input.Class]
	switch {
	case position == oracle.Entry && in.First:
		in.First = false
		w.First.Add(in.Due, now-in.Due)
	case position != oracle.Entry && in.Route && !slices.Contains(in.ends, position):
		if len(in.ends)+1 < b.plan.EndReplies(in.Input) {
			in.ends = append(in.ends, position)
			return
		}
		in.Route, b.lastReply = false, now
		w.addRoute(in.Due, now-in.Due, b.outside(in.Job))
	}
	if !in.First && !in.Route {
		delete(b.open, tag)
	}
}

// close adds the books to the outcome, whose jobs are given by id.
func (b *books) close(o *Outcome, jobs map[uint64]*Job) {
	for id, ledger := range b.ledgers {
		// Another user's job may have booked one of the devices.
		if job := jobs[id]; job != nil {
			job.Offered.Add(*ledger)
		}
	}
	for _, in := range b.open {
		if in.Outside = b.outside(in.Job); jobs[in.Job] != nil {
			o.Unanswered = append(o.Unanswered, in.Unanswered)
		}
	}
	for class := range b.waits {
		o.Waits[class].merge(&b.waits[class])
	}
	o.WarmUp.Add(b.warmUp)
	o.Unacknowledged += b.offered - b.saved
	o.Scored = max(o.Scored, b.lastReply-b.plan.WarmUp())
}
