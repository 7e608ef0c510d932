package gateway

import (
	"cmp"
	"container/list"
	"errors"
	"fmt"
	"math"
	"net/http"
	"sync"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"
	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/reprise-grid/reprise/api/reprisev1/reprisev1connect"
	"github.com/reprise-grid/reprise/internal/api/access"
)

// A load is something that callers hold while their requests are open.
type load int

const (
	openRequests load = iota
	requestBytes
	decodedBytes
	answerBytes
	openLogs
	openReplays
	openWatches
	openConnections
	loads
)

// ceilings bound each load on one node. An operator may hold twice a researcher's share.
var ceilings = [loads]struct {
	what             string
	researcher, node int
	// price is about how many bytes of memory one takes.
	price int
}{
	openRequests:    {"open requests", 16_384, 65_536, 16 << 10},
	requestBytes:    {"bytes of open requests", 128 << 20, 512 << 20, 2},
	decodedBytes:    {"bytes of memory for the lists in open requests", 256 << 20, 1 << 30, 1},
	answerBytes:     {"bytes of answers that have yet to be read", 128 << 20, 1 << 30, 1},
	openLogs:        {"open log streams", 128, 1024, 0},
	openReplays:     {"open replays", 16, 256, 0},
	openWatches:     {"open watches of jobs", 64, 8192, 0},
	openConnections: {"connections", 1024, 16_384, 48 << 10},
}

// holdings has an amount of each load.
type holdings [loads]int

func (h *holdings) price() (bytes int) {
	for l, n := range h {
		bytes += n * ceilings[l].price
	}
	return bytes
}

func shareOfLoad(caller access.Caller, l load) int {
	if caller.Operator {
		return 2 * ceilings[l].researcher
	}
	return ceilings[l].researcher
}

// roomOf returns what all callers together may hold on a node with that much memory. The rest is for garbage and for the journal.
func roomOf(memory int64) int { return int(cmp.Or(memory, 1<<30) * 2 / 5) }

// A flow is something that researchers spend over time.
type flow int

const (
	controls flow = iota
	cancels
	messages
	inputBytes
	flows
)

// rates bound each flow of one researcher on one node. Every burst exceeds what one request can hold.
var rates = [flows]struct {
	what             string
	perSecond, burst int
}{
	controls:   {"submissions and changes to jobs", 2_000, 30_000},
	cancels:    {"cancellations", 2_000, 60_000},
	messages:   {"messages", 250_000, 250_000},
	inputBytes: {"bytes of input", 64 << 20, 256 << 20},
}

// door refuses overload before it reaches the journal, and only to those who cause it.
type door struct {
	mu    sync.Mutex
	total holdings
	// room bounds the price of the total, and one caller may take half.
	room int
	// held has only the callers with something open.
	held       map[access.Caller]*holdings
	allowances *simplelru.LRU[string, *allowance]
	order      *streamOrder
	down       downLanes
	// strangers are the requests that have not been admitted, oldest first, and holders those that hold answers.
	strangers  list.List
	holders    map[*exchange]bool
	relievedAt time.Time
}

// allowance is what one researcher may still spend.
type allowance struct {
	buckets [flows]*rate.Limiter
	early   *rate.Limiter
	// starts is the control leader's last word on the researcher's submissions.
	starts  ruling
	pending pending
	// submitting has the turns of submissions that come alone.
	submitting *semaphore.Weighted
	// refusedUntil is when the last request of messages that passed the rate could be sent again.
	refusedUntil time.Time
	share        *share
	lookUps      *waryTurns
}

func newDoor() *door {
	allowances, _ := simplelru.NewLRU[string, *allowance](1<<14, nil) // The size is positive.
	return &door{
		room: math.MaxInt, held: map[access.Caller]*holdings{}, holders: map[*exchange]bool{},
		allowances: allowances, order: newStreamOrder(),
	}
}

// allowanceOf needs the lock.
func (d *door) allowanceOf(caller access.Caller) *allowance { return d.allowanceNamed(caller.User) }

func (d *door) allowanceNamed(user string) *allowance {
	a, ok := d.allowances.Get(user)
	if !ok {
		a = &allowance{
			early: rate.NewLimiter(earlyBytes, earlyBytes), share: newShare(), lookUps: newWaryTurns(),
			submitting: semaphore.NewWeighted(submitTurns),
		}
		for f, r := range rates {
			a.buckets[f] = rate.NewLimiter(rate.Limit(r.perSecond), r.burst)
		}
		d.allowances.Add(user, a)
	}
	return a
}

// hold adds to a caller's load, until release.
func (d *door) hold(caller access.Caller, l load, n int) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.holdLocked(caller, l, n)
}

func (d *door) holdLocked(caller access.Caller, l load, n int) error {
	held, ceiling := d.held[caller], ceilings[l]
	if held == nil {
		held = new(holdings)
	}
	share := shareOfLoad(caller, l)
	if held[l]+n > share {
		return overloaded(busyHint, fmt.Errorf("%s is at the limit of %d %s", caller.User, share, ceiling.what))
	}
	// The last quarter is kept for light users, so that a few heavy ones cannot shut them out.
	if total := d.total[l] + n; total > ceiling.node || total > ceiling.node*3/4 && held[l]+n > share/16 {
		return overloaded(busyHint, fmt.Errorf("this node has too many %s", ceiling.what))
	}
	own, all := held.price()+n*ceiling.price, d.total.price()+n*ceiling.price
	if own > d.room/2 {
		return overloaded(busyHint, fmt.Errorf("the open requests and unread answers of %s hold all that one caller may at this node, %d MiB", caller.User, d.room/2>>20))
	} else if all > d.room || all > d.room/4*3 && own > d.room/16 {
		d.relieve(caller)
		return overloaded(busyHint, errors.New("this node has no room for more open requests and unread answers"))
	}
	held[l] += n
	d.total[l] += n
	d.held[caller] = held
	return nil
}

func (d *door) release(caller access.Caller, l load, n int) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.releaseLocked(caller, l, n)
}

func (d *door) releaseLocked(caller access.Caller, l load, n int) {
	if held := d.held[caller]; held != nil {
		d.total[l] -= n
		if held[l] -= n; *held == (holdings{}) {
			delete(d.held, caller)
		}
	}
}

// spend charges a researcher for n of a flow and for its bytes, or for neither. Operators pay nothing.
func (d *door) spend(caller access.Caller, f flow, n, bytes int) error {
	if caller.Operator {
		return nil
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	a := d.allowanceOf(caller)
	buckets := &a.buckets
	var costs [flows]int
	costs[f], costs[inputBytes] = n, bytes
	now := time.Now()
	for f, cost := range costs {
		if lack := float64(cost) - buckets[f].TokensAt(now); lack > 0 {
			wait := time.Duration(lack / float64(rates[f].perSecond) * float64(time.Second))
			if flow(f) == messages {
				a.refusedUntil = now.Add(wait)
			}
			return pastRate(caller, flow(f), wait)
		}
	}
	for f, cost := range costs {
		buckets[f].AllowN(now, cost)
	}
	return nil
}

func pastRate(caller access.Caller, f flow, wait time.Duration) error {
	return overloaded(max(wait, busyHint), fmt.Errorf("%s is past the limit of %d %s a second", caller.User, rates[f].perSecond, rates[f].what))
}

// refuseUnread turns away the messages of a researcher who has just passed the rate. Decoding them only to refuse them was most of a flood's cost.
func (d *door) refuseUnread(caller access.Caller, r *http.Request) error {
	if r.URL.Path != reprisev1connect.RepriseServiceSendProcedure {
		return nil
	} else if wait := d.refusedFor(caller); wait > 0 {
		return overloaded(max(wait, busyHint), fmt.Errorf("%s sends more messages than the limit", caller.User))
	}
	return nil
}

func (d *door) refusedFor(caller access.Caller) time.Duration {
	if caller.Operator {
		return 0
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	return time.Until(d.allowanceOf(caller).refusedUntil)
}

// guard counts each request, its body as it is read, and what that decodes to.
func (d *door) guard(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		caller := access.CallerOf(r.Context())
		if !claim(w, r, &caller) {
			return
		}
		err := d.refuseUnread(caller, r)
		if err == nil {
			err = d.hold(caller, openRequests, 1)
		}
		if err != nil {
			refuseHTTP(w, r, unexamined(err))
			return
		}
		defer d.release(caller, openRequests, 1)
		body := &countedBody{body: revocableBody{r.Body, w, r}, door: d, caller: caller}
		defer func() { d.release(caller, requestBytes, body.held) }()
		var release func()
		r.Body, release = weighed(r, body)
		defer release()
		exchange := exchangeOf(r.Context())
		exchange.admit(caller)
		next.ServeHTTP(w, r)
		exchange.drain()
	})
}

type countedBody struct {
	body   revocableBody
	door   *door
	caller access.Caller
	held   int
}

func (b *countedBody) Close() error { return b.body.Close() }

func (b *countedBody) Read(p []byte) (int, error) {
	n, err := b.body.Read(p)
	// Connect discards what lies past its limit, so that is not held.
	if n > 0 && b.held <= MaxRequestBytes {
		if refusal := b.door.hold(b.caller, requestBytes, n); refusal != nil {
			return 0, unexamined(refusal)
		}
		b.held += n
	}
	return n, err
}
