package load

import (
	"slices"
	"sync"
	"time"

	"github.com/reprise-grid/reprise/internal/lab/bench/oracle"
	"github.com/reprise-grid/reprise/internal/lab/bench/traffic"
	"github.com/reprise-grid/reprise/internal/lab/bench/waits"
)

// books is one sender's account of what it offered and what came back. Its
// methods need the lock, which a sender takes once for each batch.
type books struct {
	sync.Mutex
	*shared
	byJob                    map[uint64]*traffic.Totals
	open                     map[int64]*openInput
	waits                    []Waits
	warmUp                   Volume
	finished                 waits.Counts
	offered, saved, answered uint64
	// owed counts the open inputs of each job.
	owed      map[uint64]uint64
	lastReply time.Duration
}

// openInput is a scored input that is still owed replies.
type openInput struct {
	Unanswered
	// ends holds the positions that have replied, since a reply may come twice.
	ends []int
}

func newBooks(s *shared) *books {
	return &books{shared: s, byJob: map[uint64]*traffic.Totals{}, open: map[int64]*openInput{}, owed: map[uint64]uint64{}, waits: make([]Waits, len(s.plan.Classes))}
}

func (b *books) totals(job uint64) *traffic.Totals {
	l := b.byJob[job]
	if l == nil {
		l = new(traffic.Totals)
		b.byJob[job] = l
	}
	return l
}

// offer notes an input that was due at that time, in its job's totals.
func (b *books) offer(job uint64, totals *traffic.Totals, in traffic.Input, due time.Duration) {
	b.offered++
	b.plan.Enter(totals, in)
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
		b.owed[job]++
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
		w.addRoute(in.Input, in.Due, now-in.Due, b.outside(in.Job))
		if in.Input.Sampled {
			inside, atService := b.plan.Messages(in.Input)
			b.finished.Add(now, (inside+atService)*traffic.SampleEvery)
		}
	}
	if !in.First && !in.Route {
		delete(b.open, tag)
		b.answered++
		if b.owed[in.Job]--; b.owed[in.Job] == 0 {
			delete(b.owed, in.Job)
		}
	}
}

// progressIf returns the books' progress, given whether all has been offered.
func (b *books) progressIf(stopped bool) Progress {
	p := Progress{Saved: b.saved, Done: stopped && b.saved == b.offered, Answered: b.answered}
	for job, open := range b.owed {
		if b.outside(job) {
			p.Owed += open
		}
	}
	return p
}

// Account is what one sender offered and saw, once its books are closed.
type Account struct {
	Totals         map[uint64]*traffic.Totals
	Unanswered     []Unanswered
	Waits          []Waits
	WarmUp         Volume
	Finished       waits.Counts
	Unacknowledged uint64
	LastReply      time.Duration
	// The rest is a provider's, and is as in an Outcome.
	Downs         [][]int
	Results, Idle uint64
	Turns         []Turn
}

// close hands over the books' content. A reply that comes later only takes its input off the next account.
func (b *books) close() Account {
	b.Lock()
	defer b.Unlock()
	a := Account{Totals: b.byJob, Waits: b.waits, WarmUp: b.warmUp, Finished: b.finished, Unacknowledged: b.offered - b.saved, LastReply: b.lastReply}
	for _, in := range b.open {
		in.Outside = b.outside(in.Job)
		a.Unanswered = append(a.Unanswered, in.Unanswered)
	}
	b.byJob, b.waits, b.finished = map[uint64]*traffic.Totals{}, make([]Waits, len(b.waits)), nil
	return a
}

// addTo adds the account to the outcome, whose jobs are given by id.
func (a *Account) addTo(o *Outcome, jobs map[uint64]*Job, warmUp time.Duration) {
	for id, totals := range a.Totals {
		// Another user's job may have booked one of the devices.
		if job := jobs[id]; job != nil {
			job.Offered.Add(*totals)
		}
	}
	for _, in := range a.Unanswered {
		if jobs[in.Job] != nil {
			o.Unanswered = append(o.Unanswered, in)
		}
	}
	for class := range a.Waits {
		o.Waits[class].merge(&a.Waits[class])
	}
	o.WarmUp.Add(a.WarmUp)
	o.Rates.Messages.Merge(a.Finished)
	o.Unacknowledged += a.Unacknowledged
	o.Scored = max(o.Scored, a.LastReply-warmUp)
	o.Downs, o.Results, o.Idle = append(o.Downs, a.Downs...), o.Results+a.Results, o.Idle+a.Idle
	o.Turns = append(o.Turns, a.Turns...)
}
