package grid_test

import (
	"testing"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

func released(id uint64) *journalpb.Request {
	return &journalpb.Request{Kind: &journalpb.Request_Release{Release: &journalpb.ReservationSet{Ids: []uint64{id}}}}
}

// Ada's twenty jobs always wait for the one device. The hog never holds much, but books again whenever it is about to run out.
func TestBookingJustInTimeLeavesTheQueueHalf(t *testing.T) {
	const epochs = 20_000
	for name, c := range map[string]struct {
		length, notice model.Time
		states         bool
		// outweighed is by how much Ada's share passes the hog's.
		outweighed float64
		// friends are the others among whom her jobs are divided.
		friends model.JobID
	}{
		"ten minutes":              {length: 600 * second, notice: 30 * second},
		"under a minute":           {length: 55 * second, notice: 55 * second},
		"stated ten minutes":       {length: 600 * second, notice: 30 * second, states: true},
		"stated hours ahead":       {length: 60 * second, notice: 7200 * second, states: true},
		"a small share":            {length: 120 * second, notice: 30 * second, outweighed: 3},
		"a small share, far ahead": {length: 10 * second, notice: 3600 * second, outweighed: 3},
		"a small share, stated":    {length: 120 * second, notice: 30 * second, states: true, outweighed: 3},
		"among equals":             {length: 120 * second, notice: 30 * second, friends: 3},
		"among equals, stated":     {length: 120 * second, notice: 30 * second, states: true, friends: 3},
	} {
		t.Run(name, func(t *testing.T) {
			ada := newThrong(t, 1)
			ada.wish = func(_ model.JobID, id uint64) *journalpb.Book { return queued(id, "", 30*second, ada.now) }
			ada.uses = func(model.JobID) model.Time { return 29 * second }
			ada.admit(20, second, func(id model.JobID) string { return []string{"ada", "bob", "cy", "di"}[id%(1+c.friends)] })
			ada.apply(submit("hog", "", program, &reprisev1.JobSpec{}))
			if c.outweighed > 0 {
				ada.apply(allot(&journalpb.Allotment{Name: "ada", Share: 1 + c.outweighed}))
			}
			var end, at, got model.Time
			ada.stranger = func(w *journalpb.Granted) {
				end, got = max(end, model.Time(w.End)), got+max(min(model.Time(w.End), epochs*second)-model.Time(w.Start), 0)
			}
			for id := range uint64(epochs) {
				if end < ada.now+c.notice {
					request := book(id+1, "p/0", c.length)
					if c.states {
						at = max(at+10*second, end, ada.now+2*second)
						request.GetBook().At = int64(at)
					}
					ada.apply(requests(model.CellOf(21, 0, lanes), request))
				}
				if ada.epoch(second); id%1000 == 0 {
					ada.reload(t)
				}
			}
			if part, due := float64(got)/float64(epochs*second), 1/(2+c.outweighed+float64(c.friends)); part > 1.1*due || part < 0.6*due {
				t.Errorf("the hog got %.2f of the device", part)
			}
		})
	}
}

// The hog gives each turn back before it starts. Ada has had one turn.
func TestTurnsThatAreNeverUsedStarveNobody(t *testing.T) {
	ada := newThrong(t, 1)
	ada.wish = func(_ model.JobID, id uint64) *journalpb.Book { return queued(id, "", second, ada.now) }
	ada.uses = func(model.JobID) model.Time { return 500 * ms }
	ada.admit(1, ms, func(model.JobID) string { return "ada" })
	hog, id := model.CellOf(2, 0, lanes), uint64(0)
	ask := func() *journalpb.Request {
		id++
		return &journalpb.Request{Kind: &journalpb.Request_Book{Book: queued(id, "", 900*ms, ada.now)}}
	}
	ada.apply(submit("hog", "", program, &reprisev1.JobSpec{}), requests(hog, ask(), ask()))
	ada.stranger = func(w *journalpb.Granted) { ada.apply(requests(hog, released(w.Id), ask())) }
	for range 2000 {
		ada.epoch(10 * ms)
	}
	if ada.used[1] < 10*second {
		t.Errorf("in 20 s, ada had the device for %d ms", ada.used[1]/ms)
	}
}

// A session does this when the device will run nothing more in its window.
func TestExchangingAWindowKeepsItsTime(t *testing.T) {
	ada, bob := newThrong(t, 1), model.CellOf(1, 0, lanes)
	var got *journalpb.Granted
	ada.stranger = func(w *journalpb.Granted) { got = w }
	ada.holdBeforeBacklog("bob", 3600*second)
	end, again := got.End, book(2, "p/0", 3600*second)
	again.GetBook().AtLeast = int64(ms)
	ada.apply(requests(bob, released(1), again))
	if ada.epoch(600 * second); got.Id != 2 || got.Start > int64(ada.now+second) || got.End != end {
		t.Errorf("for a window that was open until %d, bob got %v", end, got)
	}
}

func TestAResumedWindowDoesNotGrowPastABacklog(t *testing.T) {
	for _, least := range []model.Time{0, 3600 * second} {
		ada, hog := newThrong(t, 1), model.CellOf(1, 0, lanes)
		var got *journalpb.Granted
		ada.stranger = func(w *journalpb.Granted) {
			if w.Id == 9 {
				got = w
			}
		}
		ada.holdBeforeBacklog("hog", 60*second)
		again := book(9, "p/0", 3600*second)
		again.GetBook().Resume, again.GetBook().AtLeast = &journalpb.Resume{Id: 1}, int64(least)
		ada.apply(requests(hog, again))
		if ada.epoch(10 * second); got.Start < int64(600*second) && got.End > int64(600*second) {
			t.Errorf("for a minute, the hog got %v", got)
		}
	}
}

// holdBeforeBacklog has job 1 book the device from now, and ada then queue for three hours.
func (c *throng) holdBeforeBacklog(owner string, length model.Time) {
	c.apply(submit(owner, "", program, &reprisev1.JobSpec{}), requests(model.CellOf(1, 0, lanes), book(1, "p/0", length)), submit("ada", "", program, &reprisev1.JobSpec{}))
	for id := range uint64(3) {
		c.apply(requests(model.CellOf(2, 0, lanes), &journalpb.Request{Kind: &journalpb.Request_Book{Book: queued(id+1, "", 3600*second, 0)}}))
	}
	c.epoch(second)
}
