package grid_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/grid"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

const (
	holders = 100
	second  = 1000 * ms
)

// fullCalendar has windows of 10 s at stated times on p/0, with a second between them. Its cells
// answer as real ones do whose programs book again, in the next epoch.
type fullCalendar struct {
	*driver
	t       testing.TB
	lastID  map[model.CellID]uint64
	answers []model.Input
	// slowest is the longest that an epoch has taken, and most the most decisions in one.
	slowest time.Duration
	most    int
}

func newFullCalendar(t testing.TB, windows int) *fullCalendar {
	c := &fullCalendar{driver: newDriver(), t: t, lastID: map[model.CellID]uint64{}}
	c.apply(agentStart(agentSource(1, 0), "p", 2), allot(&journalpb.Allotment{Name: "ada", Stated: int64(grid.Horizon)}))
	for i := range holders + 1 {
		c.apply(submit("ada", fmt.Sprint(i), program, &reprisev1.JobSpec{}))
	}
	for i := range windows {
		cell := model.CellOf(model.JobID(1+i%holders), 0, lanes)
		c.apply(requests(cell, c.book(cell, &journalpb.Book{At: int64(100*second + model.Time(i)*11*second)})))
		if i%4096 == 0 {
			c.seal(ms)
		}
	}
	c.seal(ms)
	return c
}

func (c *fullCalendar) book(cell model.CellID, b *journalpb.Book) *journalpb.Request {
	c.lastID[cell]++
	b.Id, b.Device, b.Duration = c.lastID[cell], "p/0", int64(10*second)
	return &journalpb.Request{Kind: &journalpb.Request_Book{Book: b}}
}

// settle runs epochs until one decides nothing.
func (c *fullCalendar) settle(inputs ...model.Input) {
	c.answers = inputs
	for decided := 1; decided > 0; {
		began := time.Now()
		c.apply(c.answers...)
		outcome := c.seal(10 * ms)
		c.slowest, c.answers, decided = max(c.slowest, time.Since(began)), nil, 0
		for _, in := range outcome.Decisions {
			var list []*journalpb.Request
			for _, decision := range decisionsOf(c.t, in) {
				decided += max(len(decision.GetFault().GetRevoked()), 1)
				list = append(list, c.answer(in.Cell, decision)...)
			}
			c.answers = append(c.answers, requests(in.Cell, list...))
		}
		c.most = max(c.most, decided)
	}
}

func (c *fullCalendar) answer(cell model.CellID, decision *journalpb.Decision) (list []*journalpb.Request) {
	switch fault := decision.GetFault(); {
	case decision.GetReturned() != 0:
		return append(list, c.book(cell, &journalpb.Book{Resume: &journalpb.Resume{Id: decision.GetReturned(), RestOnly: true}}))
	case decision.GetRefused() != nil:
		return append(list, c.book(cell, &journalpb.Book{Resume: &journalpb.Resume{Id: decision.GetRefused().Id}}))
	case len(fault.GetKept()) > 0:
		list = append(list, &journalpb.Request{Kind: &journalpb.Request_Keep{Keep: &journalpb.ReservationSet{Ids: fault.Kept}}})
	case fault != nil:
		list = append(list, &journalpb.Request{Kind: &journalpb.Request_Forfeit{Forfeit: &journalpb.ReservationSet{Ids: fault.Revoked}}})
		for range fault.Revoked {
			list = append(list, c.book(cell, &journalpb.Book{}))
		}
	}
	return list
}

func (c *fullCalendar) outage(down *journalpb.DevicesDown) {
	down.Devices = []string{"p/0"}
	c.settle(control(agentSource(1, 0), &journalpb.Control{Kind: &journalpb.Control_DevicesDown{DevicesDown: down}}))
}

func (c *fullCalendar) count(state string) (n int) {
	query := &reprisev1.ListReservationsRequest{Limit: 100_000}
	for _, r := range c.Query(&journalpb.Query{Kind: &journalpb.Query_Reservations{Reservations: query}}).Reservations {
		if r.State == state {
			n++
		}
	}
	return n
}

var outages = map[string]*journalpb.DevicesDown{"stated": {Until: int64(grid.Horizon)}, "for good": {ForGood: true}}

func TestALongQueueIsRevokedAndGivenBackInSteps(t *testing.T) {
	const windows, mostInAnEpoch = 20_000, 5000
	for name, down := range outages {
		c := newFullCalendar(t, windows)
		if c.outage(down); c.count("granted") > 0 {
			t.Errorf("%s: %d windows outlasted the outage", name, c.count("granted"))
		}
		if c.settle(devicesUp(agentSource(1, 0), "p/0")); c.count("granted") != windows || c.most > mostInAnEpoch {
			t.Errorf("%s: %d windows are granted again, with up to %d decisions in an epoch", name, c.count("granted"), c.most)
		}
	}
}

func TestJobsThatEndWithVeryManyWindowsGiveThemUpInSteps(t *testing.T) {
	const windows, mostInAnEpoch = 20_000, 10_000
	c := newFullCalendar(t, windows)
	for job := range model.JobID(holders) {
		c.apply(requests(model.CellOf(1+job, 0, lanes), ended(reprisev1.JobState_JOB_STATE_FAILED, nil)))
	}
	c.overlap = t
	freed, failed := 0, 0
	for range 20 {
		outcome := c.seal(10 * ms)
		step := countOf(t, []*grid.Outcome{outcome}, reprisev1.ReservationEvent_KIND_FORFEITED)
		if freed, failed = freed+step, failed+len(outcome.Jobs); step > mostInAnEpoch {
			t.Fatalf("%d windows were given up in one epoch", step)
		}
		c.reload(t)
	}
	if freed != windows || failed != holders || c.count("freed") != windows {
		t.Errorf("%d windows were given up, %d are free, and %d jobs have ended", freed, c.count("freed"), failed)
	}
}

func TestAgentsHearOfWindowsAsTheyComeNear(t *testing.T) {
	c, node := newFullCalendar(t, 1000), model.NodeOf(model.Agent, 1)
	heard := c.Schedule(node).Added
	if len(heard) > 0 {
		t.Fatalf("the agent knows %d windows", len(heard))
	}
	for i := range 1000 {
		// Seals come just before each window is a lease away, and just after.
		start := 100*second + model.Time(i)*11*second
		if early := c.seal(start - model.Lease - c.now).Schedules; len(early) > 0 {
			t.Fatalf("at %d the agent heard %v", c.now, early)
		}
		for _, change := range c.seal(100 * ms).Schedules {
			if heard = append(heard, change.Added...); model.Time(change.Added[0].Start) != start {
				t.Fatalf("at %d the agent heard %v", c.now, change)
			}
		}
		if i%5 == 0 {
			c.reload(t)
		}
	}
	if len(heard) != 1000 {
		t.Errorf("the agent heard of %d windows", len(heard))
	}
}

// BenchmarkMillionWindows reports the slowest epoch, for which every other job waits, from an outage through its end.
func BenchmarkMillionWindows(b *testing.B) {
	for name, down := range outages {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				c := newFullCalendar(b, 1_000_000)
				c.outage(down)
				c.settle(devicesUp(agentSource(1, 0), "p/0"))
				b.ReportMetric(c.slowest.Seconds()*1000, "slowest-epoch-ms")
				began := time.Now()
				askEverything(c.Grid)
				c.Schedule(model.NodeOf(model.Agent, 1))
				b.ReportMetric(time.Since(began).Seconds()*1000, "queries-ms")
				reportSave(b, c.Grid)
			}
		})
	}
}
