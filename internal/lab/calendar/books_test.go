package calendar_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/tidwall/btree"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/grid"
	"github.com/reprise-grid/reprise/internal/core/grid/spans"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/core/record"
	"github.com/reprise-grid/reprise/internal/replay/journaltest"
)

var domainNames = map[reprisev1.Domain]string{reprisev1.Domain_DOMAIN_QUANTUM: "quantum", reprisev1.Domain_DOMAIN_ANALOG: "analog"}

// books follows the grid's records, and looks at every device about twice a minute.
type books struct {
	t       *testing.T
	journal *journaltest.Journal
	// wake asks for an epoch at some time.
	wake func(model.Time)
	// held, if set, is told of each window that is over or given up, with the part of it that had passed.
	held    func(*window, spans.Span)
	random  *rand.Rand
	devices []*device
	byName  map[string]*device
	wishes  map[uint64]wish
	windows map[windowName]*window

	nextSample model.Time
	// own counts the jobs that wait for a device itself, and domain also those that asked for any of its domain.
	own, domain, all            tally
	windowsHit, lostBeyondReach int
	// waits are from submission to the end, for the jobs that took the next free time and did their work.
	waits    []time.Duration
	outcomes map[string]int
}

// wish is how a job books.
type wish struct{ stated, anyDevice bool }

type windowName struct{ job, id uint64 }

type window struct {
	spans.Span
	wish
	job    uint64
	device *device
}

type device struct {
	name   string
	domain reprisev1.Domain
	down   bool
	// reach is the end of its latest outage, or what was stated of that if it is later.
	reach model.Time
	// granted holds its windows by start, and queue those without a stated time.
	granted btree.Map[model.Time, *window]
	queue   []*window
}

type tally struct{ idle, of int }

func (t tally) share() float64 { return float64(t.idle) / float64(t.of) }

func (t *tally) add(counts, idle bool) {
	if counts {
		if t.of++; idle {
			t.idle++
		}
	}
}

func newBooks(t *testing.T, j *journaltest.Journal, wake func(model.Time)) *books {
	return &books{
		t: t, journal: j, wake: wake, random: rand.New(rand.NewPCG(1, 1)), nextSample: j.Now(),
		byName: map[string]*device{}, wishes: map[uint64]wish{}, windows: map[windowName]*window{}, outcomes: map[string]int{},
	}
}

func (b *books) addDevice(name string, domain reprisev1.Domain) *device {
	d := &device{name: name, domain: domain}
	b.devices, b.byName[name] = append(b.devices, d), d
	return d
}

func (*books) noteOutage(until model.Time, devices ...*device) {
	for _, d := range devices {
		d.reach = until
	}
}

func (b *books) observe(outcome *grid.Outcome) {
	records, err := record.Decode(outcome.Records)
	must(b.t, err)
	for _, r := range records {
		if e := r.GetReservation(); e != nil {
			b.follow(e)
		}
	}
	for _, job := range outcome.Jobs {
		if w, live := b.wishes[job.Id]; live && job.EndEpoch != 0 {
			delete(b.wishes, job.Id)
			b.outcomes[job.State.String()+job.Result.GetJson()]++
			if job.Result.GetJson() == `"done"` && !w.stated {
				b.waits = append(b.waits, job.EndedAt.AsTime().Sub(job.SubmittedAt.AsTime()))
			}
		}
	}
}

func (b *books) follow(e *reprisev1.ReservationEvent) {
	name, span := windowName{e.Job, e.Id}, spans.Span{Start: model.Time(e.Start), End: model.Time(e.End)}
	w := b.windows[name]
	if e.Kind == reprisev1.ReservationEvent_KIND_OFFERED || w == nil && e.Kind != reprisev1.ReservationEvent_KIND_GRANTED {
		return
	}
	if w != nil {
		delete(b.windows, name)
		b.close(w)
		w.device.granted.Delete(w.Start)
		w.device.queue = slices.DeleteFunc(w.device.queue, func(other *window) bool { return other == w })
	}
	switch d := b.byName[e.Device]; e.Kind {
	case reprisev1.ReservationEvent_KIND_REVOKED:
		// The grid hears of a return up to an idle epoch late.
		if b.windowsHit++; span.Start > d.reach+idleEpoch+grid.Near {
			b.lostBeyondReach++
		}
	case reprisev1.ReservationEvent_KIND_RELEASED, reprisev1.ReservationEvent_KIND_FORFEITED:
		// These agents confirm nothing, so time that was given up with a command open stays closed for as long as it can.
		b.wake(b.journal.Now() + model.Lease + model.RunOn)
	case reprisev1.ReservationEvent_KIND_GRANTED, reprisev1.ReservationEvent_KIND_MOVED:
		if before, after := d.around(span.Start); before != nil && before.End > span.Start || after != nil && after.Start < span.End {
			b.t.Fatalf("%v overlaps %v or %v", e, before, after)
		}
		w = &window{Span: span, wish: b.wishes[e.Job], job: e.Job, device: d}
		b.windows[name] = w
		if d.granted.Set(w.Start, w); !w.stated {
			d.queue = append(d.queue, w)
		}
		for _, at := range []model.Time{w.Start - grid.Near + 1, w.Start, w.End - second, w.End} {
			b.wake(at)
		}
	}
}

func (b *books) close(w *window) {
	if passed := (spans.Span{Start: w.Start, End: min(w.End, b.journal.Now())}); b.held != nil && passed.Length() > 0 {
		b.held(w, passed)
	}
}

// around returns the last window that has started at some time, and the next.
func (d *device) around(t model.Time) (before, after *window) {
	d.granted.Descend(t, func(_ model.Time, w *window) bool { before = w; return false })
	d.granted.Ascend(t+1, func(_ model.Time, w *window) bool { after = w; return false })
	return before, after
}

func (b *books) sampleUntil(t model.Time) {
	for ; b.nextSample < t; b.nextSample += model.Time(b.random.Int64N(int64(60 * second))) {
		b.sample(b.nextSample)
	}
}

// sample counts a device as wasted if it works, no window is open, and a waiting job's window could start at once.
func (b *books) sample(now model.Time) {
	const nobody = model.Time(math.MaxInt64)
	shortest, shortestAnywhere := make([]model.Time, len(b.devices)), [...]model.Time{nobody, nobody, nobody}
	for i, d := range b.devices {
		shortest[i] = nobody
		for _, w := range d.queue {
			if w.Start <= now {
				continue
			}
			if shortest[i] = min(shortest[i], w.Length()); w.anyDevice {
				shortestAnywhere[d.domain] = min(shortestAnywhere[d.domain], w.Length())
			}
		}
	}
	for i, d := range b.devices {
		if d.down {
			continue
		}
		before, next := d.around(now)
		idle, room := before == nil || before.End <= now, nobody-1
		if next != nil {
			room = next.Start - now
		}
		usable := shortest[i] <= room || next != nil && !next.stated
		b.all.add(true, idle)
		b.own.add(shortest[i] != nobody, idle && usable)
		b.domain.add(min(shortest[i], shortestAnywhere[d.domain]) != nobody, idle && (usable || shortestAnywhere[d.domain] <= room))
	}
}

func (b *books) report() string {
	slices.Sort(b.waits)
	quantile := func(q float64) time.Duration { return b.waits[int(q*float64(len(b.waits)))].Round(time.Second) }
	return fmt.Sprintf("idle while a job in its queue could start: %.3f%%\nidle while that or a job for its domain could: %.3f%%\nidle at all: %.1f%%\n"+
		"windows revoked: %d, of them beyond the fault's reach: %d\nsubmission to result, for the next free time: median %v, p90 %v, p99 %v\n%v",
		100*b.own.share(), 100*b.domain.share(), 100*b.all.share(), b.windowsHit, b.lostBeyondReach, quantile(0.5), quantile(0.9), quantile(0.99), b.outcomes)
}
