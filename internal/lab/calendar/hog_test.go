package calendar_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/reprise-grid/reprise/internal/core/rules"
)

// hogging is a hog and a hundred light users, half of whom come in its first 90 seconds. Nobody else leaves gaps, or holds a device for hours.
type hogging struct {
	books, queues bool
	// sessions has the light users take shorter turns too, as Python's sessions do.
	sessions bool
}

func TestLightUsersPassAHog(t *testing.T) {
	for _, h := range []hogging{{queues: true}, {books: true}, {books: true, queues: true}, {books: true, queues: true, sessions: true}} {
		t.Run(fmt.Sprintf("%+v", h), h.check)
	}
}

func (h hogging) check(t *testing.T) {
	t.Parallel()
	_, booked := h.waits(t, beforeTheQueue)
	toStart, queued := h.waits(t, present)
	t.Logf("to the result, booked: %v\nqueued: %v", booked, queued)
	within := 2 * time.Minute
	if h.books {
		within += time.Minute
	}
	if longest := toStart.quantile(1); longest > within {
		t.Errorf("a light run starts after %v", longest)
	}
	if 10*queued.quantile(0.99) > booked.quantile(0.99) {
		t.Error("the p99 is over a tenth of that under bookings")
	}
}

func (h hogging) waits(t *testing.T, set rules.Set) (toStart, toResult sample) {
	c := newContest(t, set)
	c.end = c.Now() + 6*hour
	if h.books {
		c.at(c.Now()+second, c.hogTheCalendar)
	}
	// It queues an epoch after it has booked, which is worse for the others.
	c.at(c.Now()+second, func() {
		if h.queues {
			c.hogTheQueue()
		}
		if h.sessions && set.QueuesFairly() {
			c.how["at_least"] = 2
		}
	})
	var runs []*request
	for n := range 100 {
		c.at(c.Now()+c.between(2*second, hour), func() { runs = append(runs, c.ask(lightAnywhere, fmt.Sprint("user", n), minute)) })
	}
	c.run()
	for _, r := range runs {
		toStart = append(toStart, time.Duration(r.turns[0].Start-r.submitted))
		toResult = append(toResult, time.Duration(r.turns[len(r.turns)-1].End-r.submitted))
	}
	return toStart, toResult
}
