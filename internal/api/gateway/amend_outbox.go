package gateway

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/history/archive"
	"github.com/reprise-grid/reprise/internal/journal/history"
)

const (
	// A request gives up on an archive that has taken no notice for postWait.
	postWait, postPoll = 5 * time.Second, 2 * time.Millisecond
	// Notices beyond mostUnposted bytes are dropped while the archive is down. Each counts for noticeBytes more than its size.
	mostUnposted, noticeBytes = 64 << 20, 256
	// Up to mostRemembered notices are not posted again, until the outbox has been empty for rememberPosted.
	mostRemembered, rememberPosted = 1 << 17, 10 * time.Minute
)

// outbox has the notices that the archive has yet to take.
type outbox struct {
	wake chan struct{}

	mu      sync.Mutex
	waiting []*letter
	bytes   int
	// known has those that wait, and those that have left of late.
	known map[letterName]*letter
	// moved is when the archive last took one, or when the outbox ceased to be empty.
	moved time.Time
}

// A letter's notice is nil once it has been posted.
type letter struct {
	notice *archive.Amendment
	bytes  int
}

// letterName is what names a notice in the archive.
type letterName struct{ submitted, checksum uint64 }

func newOutbox() *outbox {
	return &outbox{wake: make(chan struct{}, 1), known: map[letterName]*letter{}}
}

type lettersKey struct{}

// withLetters returns a context that gathers the notices of one request, for flush.
func withLetters(ctx context.Context) context.Context {
	return context.WithValue(ctx, lettersKey{}, new([]*letter))
}

func (o *outbox) add(ctx context.Context, notice archive.Amendment) {
	change := model.Marshal(notice.Change)
	name := letterName{notice.Submitted, model.Checksum(change)}
	o.mu.Lock()
	defer o.mu.Unlock()
	if len(o.waiting) == 0 && time.Since(o.moved) > rememberPosted || len(o.known) > len(o.waiting)+mostRemembered {
		maps.DeleteFunc(o.known, func(_ letterName, l *letter) bool { return l.isPosted() })
	}
	l := o.known[name]
	if l == nil {
		if l = (&letter{&notice, noticeBytes + len(change)}); o.bytes < mostUnposted {
			if len(o.waiting) == 0 {
				o.moved = time.Now()
			}
			o.known[name], o.waiting, o.bytes = l, append(o.waiting, l), o.bytes+l.bytes
			o.rouse()
		}
	}
	if own, _ := ctx.Value(lettersKey{}).(*[]*letter); own != nil {
		*own = append(*own, l)
	}
}

func (l *letter) isPosted() bool { return l.notice == nil }

// flush follows the notices of a request for as long as the archive takes any, and reports whether one is left.
func (o *outbox) flush(ctx context.Context) (unposted bool) {
	if o == nil {
		return false
	}
	own := *ctx.Value(lettersKey{}).(*[]*letter)
	if len(own) > 0 {
		o.rouse()
	}
	for began := time.Now(); ; history.Sleep(ctx, postPoll) {
		o.mu.Lock()
		for len(own) > 0 && own[0].isPosted() {
			own = own[1:]
		}
		isStalled := time.Since(o.moved) > postWait && time.Since(began) > noticeRetry
		o.mu.Unlock()
		if len(own) == 0 || isStalled || ctx.Err() != nil {
			return len(own) > 0
		}
		endTurn(ctx)
	}
}

func (o *outbox) rouse() {
	select {
	case o.wake <- struct{}{}:
	default:
	}
}

// post sends one batch. Half of it is the newest notices, so that a small change need not wait for a large one.
func (o *outbox) post(ctx context.Context, to func(_ context.Context, _ []archive.Amendment, posted func(int)) error) error {
	const half = archive.NoticesAtOnce / 2
	o.mu.Lock()
	oldest := min(half, len(o.waiting))
	batch := slices.Concat(o.waiting[:oldest], o.waiting[max(oldest, len(o.waiting)-half):])
	notices := make([]archive.Amendment, len(batch))
	for i, l := range batch {
		notices[i] = *l.notice
	}
	o.mu.Unlock()
	if len(batch) == 0 {
		return nil
	}
	err := to(ctx, notices, func(i int) {
		o.mu.Lock()
		defer o.mu.Unlock()
		batch[i].notice, o.bytes, o.moved = nil, o.bytes-batch[i].bytes, time.Now()
	})
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.waiting = slices.DeleteFunc(o.waiting, (*letter).isPosted); err == nil && len(o.waiting) > 0 {
		o.rouse()
	}
	return err
}
