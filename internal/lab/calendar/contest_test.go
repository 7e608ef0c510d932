package calendar_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/grid/spans"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/core/rules"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

// kind is who makes a request, and for what.
type kind string

const (
	// Light users run for under a minute. The other three come from a few researchers above all.
	light, medium, long, joint kind = "light", "medium", "long", "joint"
	stated                     kind = "stated"
	// These are the light runs that would take any device.
	lightAnywhere kind = "light, any"
	// Busy projects each ask at once for days of work.
	busy kind = "busy"
	// The hog queues minutes that it uses, and books minutes that it leaves empty.
	hogQueued, hogBooked kind = "hog, queued", "hog, booked"
)

const (
	minute = 60 * second
	// The first heavyUsers researchers submit no light work.
	heavyUsers = 200
	// The hog asks for this many windows on each quantum device at once.
	hogWindows = 125
	hogProgram = "def hold(n):\n  [book('quantum', 60, wait=False) for _ in range(n)]\n  [recv(kind='window') for _ in range(n)]\n" +
		"def main(args):\n  spawn(hold, args['windows'], domain='quantum', watch=True)\n  recv(kind='exit')\n  return 'done'\n"
)

var (
	busyShares = []float64{1, 2, 4}
	hogEvery   = flag.Duration("hog", 10*24*time.Hour, "how often the hog of TestFairness books")
)

// contest is a season in which unequal users compete. Its requests are the same under any rules.
type contest struct {
	*season
	// how has the options of requests without a stated time. It is empty under rules without a queue.
	how      map[string]any
	quantum  []*device
	requests map[uint64]*request
	// turns holds the time that jobs have had on each device.
	turns map[*device][]turn
	// campaigns are the busy projects' requests, for each cycle.
	campaigns [][]*request
	// In backlogs, those have more work than all quantum devices could do.
	backlogs []spans.Span
}

type request struct {
	kind      kind
	job       model.JobID
	owner     string
	submitted model.Time
	named     bool
	turns     []turn
}

type turn struct {
	spans.Span
	*request
	device *device
}

func newContest(t *testing.T, set rules.Set) *contest {
	c := &contest{season: newSeason(t, set), how: map[string]any{}, requests: map[uint64]*request{}, turns: map[*device][]turn{}}
	c.Endless, c.held = "endless", c.noteTurn
	c.quantum = slices.DeleteFunc(slices.Clone(c.devices), func(d *device) bool { return d.domain != reprisev1.Domain_DOMAIN_QUANTUM })
	if set.QueuesFairly() {
		c.how["queue"] = true
	}
	return c
}

// crowd plans everyone's requests.
func (c *contest) crowd() {
	for i, share := range busyShares {
		if c.Rules.QueuesFairly() {
			c.Control(&journalpb.Control{Kind: &journalpb.Control_Allotment{Allotment: &journalpb.Allotment{Name: busyName(i), Share: share}}})
		}
	}
	c.every(day/15/model.Time(*devices), c.submitLight)
	c.every(c.intervalFor(0.15**demand, minute, hour), func() { c.ask(medium, c.heavyUser(), c.between(minute, hour)) })
	c.every(c.intervalFor(0.2**demand, hour, longestWindow), func() { c.ask(long, c.heavyUser(), c.between(hour, longestWindow)) })
	c.every(c.intervalFor(0.025**demand, 30*minute, 4*hour), func() { c.ask(joint, c.heavyUser(), c.between(30*minute, 4*hour)) })
	c.every(c.intervalFor(0.1**demand, 10*minute, 4*hour), func() {
		c.ask(stated, fmt.Sprint("user", c.random.IntN(researchers)), c.between(10*minute, 4*hour))
	})
	cycle := model.Time(min(*days, 10)) * day
	for began := c.Now(); began+cycle <= c.end; began += cycle {
		c.at(began+cycle/10, c.hogTheQueue)
		for i := range busyShares {
			c.at(began+cycle*2/5+model.Time(i)*second, func() { c.campaign(i, cycle) })
		}
		c.backlogs = append(c.backlogs, spans.Span{Start: began + cycle*2/5, End: began + cycle*2/5 + cycle/6})
	}
	for at := c.Now() + cycle/5; at < c.end; at += model.Time(*hogEvery) {
		c.at(at, c.hogTheCalendar)
	}
}

func busyName(i int) string { return fmt.Sprint("busy", i) }

// heavyUser draws a researcher by Zipf's law: the first asks for a twentieth of all, and the first hundred for two thirds.
func (c *contest) heavyUser() string {
	return fmt.Sprint("user", rand.NewZipf(c.random, 1.2, 5, researchers-1).Uint64())
}

func (c *contest) submitLight() {
	c.ask(light, fmt.Sprint("user", heavyUsers+c.random.IntN(researchers-heavyUsers)), minute)
}

func (c *contest) hogTheQueue() {
	for range hogWindows * len(c.quantum) {
		c.ask(hogQueued, "hog", minute)
	}
}

func (c *contest) hogTheCalendar() {
	c.note(hogBooked, "hog", c.start("hog", hogProgram, map[string]any{"windows": hogWindows * len(c.quantum)}, new(reprisev1.JobSpec), wish{anyDevice: true}))
}

// campaign has a busy project ask for its part of a quarter of the cycle's quantum time.
func (c *contest) campaign(project int, cycle model.Time) {
	if project == 0 {
		c.campaigns = append(c.campaigns, nil)
	}
	requests := &c.campaigns[len(c.campaigns)-1]
	for left := model.Time(float64(cycle/4) * float64(len(c.quantum)) * busyShares[project] / sum(busyShares)); left > 0; {
		length := c.between(cycle/2880, cycle/720)
		*requests, left = append(*requests, c.ask(busy, busyName(project), length)), left-length
	}
}

// ask submits a job that wants a window. A fifth of the light ones name their device, and half of the other researchers'.
func (c *contest) ask(k kind, owner string, length model.Time) *request {
	d, seconds, named := c.devices[c.random.IntN(len(c.devices))], time.Duration(length).Seconds(), c.random.IntN(2) == 0
	work := seconds * (0.6 + 0.37*c.random.Float64())
	switch k {
	case light:
		work, named = time.Duration(c.between(second, 50*second)).Seconds(), c.random.IntN(5) == 0
	case lightAnywhere:
		work, d, named = 1, c.quantum[0], false
	case busy, hogQueued, joint:
		d, named = c.quantum[0], false
	}
	args := map[string]any{"device": d.name, "domain": domainNames[d.domain], "seconds": seconds, "bug": "", "work": work, "command": c.Endless}
	if k == joint {
		args["device"] = []string{"quantum", "quantum"}
	} else if !named {
		args["device"] = args["domain"]
	}
	if k == stated {
		args["at"] = time.Duration(c.Now() + minute + model.Time(c.random.Int64N(int64(min(30*day, model.Time(*days)*day/3))))).Seconds()
	} else {
		args["how"] = c.how
	}
	r := c.note(k, owner, c.start(owner, seasonProgram, args, new(reprisev1.JobSpec), wish{stated: k == stated, anyDevice: !named && k != joint}))
	r.named = named
	return r
}

func (c *contest) note(k kind, owner string, job model.JobID) *request {
	c.requests[uint64(job)] = &request{kind: k, job: job, owner: owner, submitted: c.Now()}
	return c.requests[uint64(job)]
}

func (c *contest) noteTurn(w *window, passed spans.Span) {
	r := c.requests[w.job]
	r.turns, c.turns[w.device] = append(r.turns, turn{passed, r, w.device}), append(c.turns[w.device], turn{passed, r, w.device})
}

func sum(values []float64) (total float64) {
	for _, v := range values {
		total += v
	}
	return total
}
