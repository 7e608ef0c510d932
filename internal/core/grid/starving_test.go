package grid_test

import (
	"testing"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/test/knownbug"
)

func joins(b *journalpb.Book) *journalpb.Request {
	return &journalpb.Request{Kind: &journalpb.Request_Book{Book: b}}
}

// Ada's oldest request is for a device that Bob has at each midnight. Her later ones would spend the day's quota on another by then.
func TestALongRequestDoesNotStarveAtItsQuota(t *testing.T) {
	const minute = 60 * second
	c, served := newThrong(t, 2), false
	c.apply(quota("ada", 3*hour, 24*hour))
	c.wish = func(job model.JobID, id uint64) *journalpb.Book {
		if job == 1 {
			return queued(id, "p/0", 24*hour, c.now)
		}
		return queued(id, "p/1", 10*minute, c.now)
	}
	c.uses = func(model.JobID) model.Time { return 24 * hour }
	c.stranger = func(*journalpb.Granted) { served = true }
	c.epoch(12 * hour)
	c.admit(3, minute, func(job model.JobID) string { return []string{"bob", "ada"}[min(job-1, 1)] })
	c.epoch(minute)
	c.apply(submit("ada", "", program, &reprisev1.JobSpec{}), requests(model.CellOf(4, 0, lanes), joins(queued(1, "p/0", 2*hour, c.now))))
	for c.now < 10*24*hour {
		c.epoch(minute)
	}
	if !served {
		t.Errorf("it still waits, and her later requests have had %d hours", (c.used[2]+c.used[3])/hour)
	}
}

// The hog keeps 10 ms in every half hour of the next day, and Ada waits for an hour.
func TestTinyStatedWindowsDoNotStarveATurn(t *testing.T) {
	c, hog, start := newThrong(t, 1), model.CellOf(1, 0, lanes), model.Time(0)
	c.stranger = func(w *journalpb.Granted) {
		if model.Time(w.End-w.Start) == hour {
			start = model.Time(w.Start)
		}
	}
	c.apply(submit("hog", "", program, &reprisev1.JobSpec{}), submit("ada", "", program, &reprisev1.JobSpec{}))
	c.apply(requests(model.CellOf(2, 0, lanes), book(1, "p/0", 60*second)))
	c.epoch(second)
	for id := uint64(1); c.now < 5*24*hour; c.epoch(60 * second) {
		for ; model.Time(id)*hour/2 < c.now+24*hour; id++ {
			c.apply(requests(hog, bookAt(id, model.Time(id)*hour/2, 10*ms)))
		}
		if c.Epoch() == 5 {
			c.apply(requests(model.CellOf(2, 0, lanes), joins(queued(2, "p/0", hour, c.now))))
		}
	}
	if start == 0 || start > 25*hour+hour/2 {
		t.Errorf("the turn did not follow the windows that were held when it became overdue: it starts at %d", start)
	}
}

// Stated times leave no hour free for a day. Ada's earmark lies after them, and Cy's cell meets an outage long before.
func TestAFarEarmarkOutlastsAnOutage(t *testing.T) {
	c, bob, cy, start := newThrong(t, 1), model.CellOf(1, 0, lanes), model.CellOf(3, 0, lanes), model.Time(0)
	c.stranger = func(w *journalpb.Granted) {
		switch model.Time(w.End - w.Start) {
		case hour:
			start = model.Time(w.Start)
		case 5 * second:
			c.apply(requests(cy, &journalpb.Request{Kind: &journalpb.Request_Dodge{Dodge: &journalpb.Dodge{Ids: []uint64{w.Id}, Devices: []string{"p/0"}}}}))
		}
	}
	for _, owner := range []string{"bob", "ada", "cy"} {
		c.apply(submit(owner, "", program, &reprisev1.JobSpec{}))
	}
	for id := uint64(1); id <= 50; id++ {
		if id == 49 {
			c.apply(requests(model.CellOf(2, 0, lanes), joins(queued(1, "p/0", hour, c.now))))
		}
		if c.apply(requests(bob, bookAt(id, model.Time(id)*hour/2-second, second))); id == 49 {
			c.apply(requests(cy, joins(queued(1, "p/0", 5*second, c.now))))
		}
		c.epoch(second)
		c.epoch(second)
	}
	for c.now < 27*hour {
		c.epoch(60 * second)
	}
	if start == 0 || start > 24*hour+120*second {
		t.Errorf("the turn starts after %d minutes", start/60/second)
	}
}

// Before Ada asks for an hour, the hog has booked 10 ms in every half hour of three weeks.
func TestTinyStatedWindowsThatAreHeldAlreadyDelayNoTurnForWeeks(t *testing.T) {
	knownbug.Fails(t, "still waits")
	c, served := newThrong(t, 1), false
	c.stranger = func(w *journalpb.Granted) { served = served || model.Time(w.End-w.Start) == hour }
	c.apply(submit("hog", "", program, &reprisev1.JobSpec{}), submit("ada", "", program, &reprisev1.JobSpec{}))
	for id := uint64(1); id <= 21*48; id++ {
		c.apply(requests(model.CellOf(1, 0, lanes), bookAt(id, model.Time(id)*hour/2, 10*ms)))
	}
	c.apply(requests(model.CellOf(2, 0, lanes), joins(queued(1, "p/0", hour, c.now))))
	for c.now < 14*24*hour {
		c.epoch(hour / 6)
	}
	if !served {
		t.Error("after two weeks, it still waits")
	}
}

// Ada has used more than the hog's windows come to.
func TestTinyStatedWindowsPassNoRequestThatCameFirst(t *testing.T) {
	bookTinyWindowsLater(t, 60*second)
}

func TestTinyStatedWindowsPassNoHeavyUsersRequestForADay(t *testing.T) {
	knownbug.Fails(t, "still waits")
	bookTinyWindowsLater(t, 2*hour)
}

func bookTinyWindowsLater(t *testing.T, used model.Time) {
	c, hog, ada, served := newThrong(t, 1), model.CellOf(1, 0, lanes), model.CellOf(2, 0, lanes), false
	c.stranger = func(w *journalpb.Granted) { served = served || model.Time(w.End-w.Start) == hour }
	c.apply(submit("hog", "", program, &reprisev1.JobSpec{}), submit("ada", "", program, &reprisev1.JobSpec{}))
	c.apply(requests(ada, book(1, "p/0", used)))
	for c.epoch(70 * second); c.now < used; {
		c.epoch(70 * second)
	}
	for id := uint64(1); id <= 52; id++ {
		if c.apply(requests(hog, bookAt(id, used/hour*hour+model.Time(id)*hour/2, 10*ms))); id == 4 {
			c.apply(requests(ada, joins(queued(2, "p/0", hour, c.now))))
			c.epoch(3 * second)
		}
	}
	for c.now < 12*hour {
		c.epoch(hour / 6)
	}
	if !served {
		t.Error("after 12 hours, it still waits")
	}
}
