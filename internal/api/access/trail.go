package access

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"
	"golang.org/x/time/rate"
)

const (
	// repeatAfter is how long an event stands for its repeats, and how often the events that were left out are counted up.
	repeatAfter = 10 * time.Minute
	// A read that no line has named yet waits no longer than newsAfter, since a crash would lose it.
	newsAfter = 2 * time.Second
	// Reads and refusals are paced apart, so that refusals hide no read.
	// Each user has ownLines at once, and then one every ownGap. Callers without a known token count as one user.
	ownLines, ownGap = 1000, 10 * time.Second
	// All together have allLines at once, and then one every allGap.
	allLines, allGap = 20_000, time.Second

	trailMemory = 1 << 15
	// The counts of one user name so many jobs at a time. Of further ones they give only the span.
	namedJobs, jobsInALine = 20_000, 500
)

// Event is a read of others' jobs, or a refusal.
type Event struct {
	What                     string
	User, TokenID, ActingFor string
	Method, From             string
	// Job is 0 for a read of many, and Owner is empty if they may be anyone's.
	Job   uint64
	Owner string

	cause string
}

// Trail writes events to a node's log, at a pace that no caller can raise. It is safe for concurrent use.
type Trail struct {
	log *slog.Logger

	mu      sync.Mutex
	written *simplelru.LRU[Event, time.Time]
	// own has the paces by What and User, and all by What.
	own *simplelru.LRU[[2]string, *rate.Limiter]
	all map[string]*rate.Limiter
	// omitted counts, by What, User and Owner, the events that had no line.
	omitted map[[3]string]*omissions
	// named counts the jobs in those by User.
	named map[string]int
}

type omissions struct {
	count int
	jobs  map[uint64]bool
	// unwritten has the latest of those jobs. hasNews says that a read has no trace in the log yet.
	unwritten []uint64
	hasNews   bool
	// span has the lowest and highest of the jobs that are not named.
	span []uint64
}

// NewTrail returns a trail that runs until ctx ends.
func NewTrail(ctx context.Context, log *slog.Logger) *Trail {
	t := &Trail{log: log, all: map[string]*rate.Limiter{}, omitted: map[[3]string]*omissions{}, named: map[string]int{}}
	t.written, _ = simplelru.NewLRU[Event, time.Time](trailMemory, nil) // The size is positive.
	t.own, _ = simplelru.NewLRU[[2]string, *rate.Limiter](trailMemory, nil)
	go func() {
		for news, periods := time.Tick(newsAfter), time.Tick(repeatAfter); ; {
			select {
			case <-news:
				t.countUp(false)
			case <-periods:
				t.countUp(true)
			case <-ctx.Done():
				t.countUp(true)
				return
			}
		}
	}()
	return t
}

// Note logs an event, with its cause if it is a refusal. A refusal that is repeated is counted, and a read is not.
func (t *Trail) Note(e Event, cause error) {
	if cause != nil {
		e.cause, e.Method = fmt.Sprintf("%.200s", cause), fmt.Sprintf("%.40s", e.Method)
	}
	now := time.Now()
	if !t.admit(e, now) {
		return
	}
	attrs := []slog.Attr{
		slog.String("user", e.User), slog.String("token_id", e.TokenID), slog.String("acting_for", e.ActingFor), slog.String("method", e.Method),
		slog.String("from", e.From), slog.String("owner", e.Owner), slog.String("error", e.cause),
	}
	if attrs = slices.DeleteFunc(attrs, func(a slog.Attr) bool { return a.Value.String() == "" }); e.Job != 0 {
		attrs = append(attrs, slog.Uint64("job", e.Job))
	}
	t.log.LogAttrs(context.Background(), slog.LevelInfo, "access: "+e.What, attrs...)
}

func (t *Trail) admit(e Event, now time.Time) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	at, seen := t.written.Peek(e)
	repeated := seen && now.Sub(at) < repeatAfter
	if repeated && e.cause == "" {
		return false
	}
	own, known := t.own.Get([2]string{e.What, e.User})
	if !known {
		own = rate.NewLimiter(rate.Every(ownGap), ownLines)
		t.own.Add([2]string{e.What, e.User}, own)
	}
	if t.all[e.What] == nil {
		t.all[e.What] = rate.NewLimiter(rate.Every(allGap), allLines)
	}
	if repeated || !own.AllowN(now, 1) || !t.all[e.What].AllowN(now, 1) {
		t.omit(e)
		return false
	}
	t.written.Add(e, now)
	return true
}

func (t *Trail) omit(e Event) {
	of := [3]string{e.What, e.User, e.Owner}
	o := t.omitted[of]
	if o == nil {
		o = &omissions{jobs: map[uint64]bool{}, hasNews: e.cause == ""}
		t.omitted[of] = o
	}
	switch o.count++; {
	case e.Job == 0 || e.cause != "" || o.jobs[e.Job]:
	case t.named[e.User] < namedJobs:
		o.jobs[e.Job], o.unwritten, o.hasNews = true, append(o.unwritten, e.Job), true
		t.named[e.User]++
	case o.span == nil || e.Job < o.span[0] || e.Job > o.span[1]:
		o.span, o.hasNews = append(o.span, e.Job), true
		o.span = []uint64{slices.Min(o.span), slices.Max(o.span)}
	}
}

// countUp writes the omissions that have news, or at a period's end all of them.
func (t *Trail) countUp(endsPeriod bool) {
	t.mu.Lock()
	due := map[[3]string]omissions{}
	for of, o := range t.omitted {
		if o.hasNews || endsPeriod && o.count > 0 {
			due[of] = *o
			o.count, o.unwritten, o.hasNews = 0, nil, false
		}
	}
	if endsPeriod {
		t.omitted, t.named = map[[3]string]*omissions{}, map[string]int{}
	}
	t.mu.Unlock()
	for of, o := range due {
		log := t.log.With("user", of[1], "owner", of[2])
		log.Info("access: "+of[0], "more_times", o.count)
		for jobs := range slices.Chunk(slices.Sorted(slices.Values(o.unwritten)), jobsInALine) {
			log.Info("access: "+of[0], "jobs", jobs)
		}
		if o.span != nil {
			log.Info("access: "+of[0], "more_jobs_within", o.span)
		}
	}
}
