package client

import (
	"container/list"
	"context"
	"errors"
	"sync"
)

// A refused submission has a timer, and comes back to be refused again. Tens of thousands of those take the cores of client and gateway alike.
// So only as many of a caller's are open as the cluster takes, and the rest wait in line here, where they cost nothing.
const (
	firstOpen = 1024
	// Each refusal allows one less, and that many answers one more. So that is how many come for a refusal while an overload lasts.
	answersPerRefusal = 4
)

// lines has one for each caller with a submission under way, so that none who shares the client waits behind another.
type lines struct {
	mu sync.Mutex
	of map[caller]*line
}

type caller struct{ token, user string }

type line struct {
	all    *lines
	caller caller
	open   int
	most   float64
	// waiting has a channel for each submission, which is closed at its turn.
	waiting list.List
	// cause says why they wait.
	cause error
}

var errBehindOthers = errors.New("earlier submissions have had no answer")

// enter returns once a submission may be made, and leave must follow. If the context ends first, it returns the cause of the wait.
func (all *lines) enter(ctx context.Context, who caller) (*line, error) {
	all.mu.Lock()
	defer all.mu.Unlock()
	l := all.of[who]
	if l == nil {
		l = &line{all: all, caller: who, most: firstOpen, cause: errBehindOthers}
		all.of[who] = l
	}
	if l.hasRoom() {
		l.open++
	} else if !l.awaitTurn(ctx) {
		return nil, l.cause
	}
	return l, nil
}

func (l *line) hasRoom() bool { return l.open < int(l.most) }

// awaitTurn reports whether it came. It needs the lock, and frees it meanwhile.
func (l *line) awaitTurn(ctx context.Context) bool {
	called := make(chan struct{})
	place := l.waiting.PushBack(called)
	l.all.mu.Unlock()
	select {
	case <-called:
	case <-ctx.Done():
	}
	l.all.mu.Lock()
	l.waiting.Remove(place)
	select {
	case <-called:
		return true
	default:
		return false
	}
}

func (l *line) refused(refusal error) {
	l.all.mu.Lock()
	defer l.all.mu.Unlock()
	l.most, l.cause = max(1, min(l.most, float64(l.open))-1), refusal
}

func (l *line) leave() {
	l.all.mu.Lock()
	defer l.all.mu.Unlock()
	if l.waiting.Len() > 0 {
		l.most += 1.0 / answersPerRefusal
	}
	for l.open--; l.hasRoom() && l.waiting.Len() > 0; l.open++ {
		close(l.waiting.Remove(l.waiting.Front()).(chan struct{}))
	}
	if l.open == 0 {
		delete(l.all.of, l.caller)
	}
}
