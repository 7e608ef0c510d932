package slack

import (
	"container/list"
	"context"
	"sync"
	"time"
)

const (
	// LinePeriod is how often a Line's rate is judged.
	LinePeriod = 20 * time.Millisecond
	// Those who wait are let in at each lineStep.
	lineStep = 4 * time.Millisecond
	// Of a burst, firstCalls enter at once, and the rest begin at firstRate a second.
	firstCalls, firstRate = 1024, 6000
	// In each period the rate is multiplied by one of these. It rises by firstRise until it first has to fall.
	lineFall, lineRise, firstRise = 0.75, 1.07, 1.2
	// However late the foreground is, the rate is leastRate, and enough for all who wait to enter within longestLine.
	leastRate, longestLine = 2000, 2 * time.Second
)

// Line spreads a burst of calls over as much time as the cluster needs to do them beside its foreground. Owners take turns.
// It is safe for concurrent use. journal/jobs-give-way.md has the reasons.
type Line struct {
	late func() bool

	mu sync.Mutex
	// credit is how many may enter, as of filledAt.
	rate, credit float64
	filledAt     time.Time
	rise         float64
	// So many have entered since the rate was judged.
	entered  int
	judgedAt time.Time
	// owners has the *owner of each who waits, in the order of their turns.
	owners  list.List
	named   map[string]*owner
	waiting int
}

type owner struct {
	name string
	// calls has a channel for each, which is closed at its turn.
	calls []chan struct{}
}

// NewLine returns a line that asks late about the foreground.
func NewLine(late func() bool) *Line { return &Line{late: late, named: map[string]*owner{}} }

// Enter returns at a call's turn, or with the context's error.
func (l *Line) Enter(ctx context.Context, name string) error {
	turn := l.join(name)
	if turn == nil {
		return nil
	}
	select {
	case <-turn:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// join returns nil if the call need not wait.
func (l *Line) join(name string) chan struct{} {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.waiting == 0 {
		if l.fill(); l.take() {
			return nil
		}
		time.AfterFunc(lineStep, l.step)
	}
	o := l.named[name]
	if o == nil {
		o = &owner{name: name}
		l.named[name] = o
		l.owners.PushBack(o)
	}
	turn := make(chan struct{})
	o.calls, l.waiting = append(o.calls, turn), l.waiting+1
	return turn
}

func (l *Line) step() {
	l.mu.Lock()
	defer l.mu.Unlock()
	for l.fill(); l.waiting > 0 && l.take(); l.waiting-- {
		first := l.owners.Front()
		o := first.Value.(*owner)
		close(o.calls[0])
		if o.calls = o.calls[1:]; len(o.calls) > 0 {
			l.owners.MoveToBack(first)
		} else {
			l.owners.Remove(first)
			delete(l.named, o.name)
		}
	}
	if l.waiting > 0 {
		time.AfterFunc(lineStep, l.step)
	}
}

// take needs the lock, like the methods after it.
func (l *Line) take() bool {
	if l.credit < 1 {
		return false
	}
	l.credit, l.entered = l.credit-1, l.entered+1
	return true
}

func (l *Line) fill() {
	now := time.Now()
	if passed := now.Sub(l.judgedAt); passed >= LinePeriod {
		l.judge(float64(l.entered) / passed.Seconds())
		l.entered, l.judgedAt = 0, now
	}
	l.credit = max(l.credit, min(l.credit+l.rate*now.Sub(l.filledAt).Seconds(), l.rate*LinePeriod.Seconds()))
	l.filledAt = now
}

// judge takes the rate at which calls have entered.
func (l *Line) judge(used float64) {
	switch late := l.late(); {
	case l.waiting == 0 && used < leastRate: // A trickle makes nothing late.
		l.rate, l.credit, l.rise = firstRate, firstCalls, firstRise
	case late:
		l.rate, l.credit, l.rise = lineFall*min(l.rate, used), 0, lineRise
	case l.rate < 2*used: // A rate that is not in use proves nothing.
		l.rate *= l.rise
	}
	l.rate = max(l.rate, leastRate, float64(l.waiting)/longestLine.Seconds())
}
