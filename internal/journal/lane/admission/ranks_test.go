package admission

import (
	"fmt"
	"testing"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
)

func TestAnOwnerWithSeveralRequestsGetsTurnsAmongThoseWithOne(t *testing.T) {
	const others, epochs = 300, 300
	r := newRig(model.ControlLane, time.Millisecond)
	submit := func(owner string) uint64 { return r.submit(1, owner, fmt.Sprint(r.lastID)) }
	var open [others]uint64
	var hers []uint64
	for epoch := range epochs {
		for i, id := range open {
			if id == 0 || r.admitted(id) || r.refusals[id] != nil {
				open[i] = submit(fmt.Sprint("student-", i))
			}
		}
		if epoch%10 == 9 {
			hers = append(hers, submit("ada"), submit("ada"))
		}
		r.seal(0)
	}
	turns := 0
	for _, id := range hers {
		if r.admitted(id) {
			turns++
		}
	}
	if each := (len(r.order) - turns) / others; 2*turns < each {
		t.Errorf("ada has had %d turns, and each of the others %d", turns, each)
	}
}

func TestASingleRequestThatWillGetNoTurnIsRefusedAtOnce(t *testing.T) {
	const owners = 4000
	r := newRig(model.ControlLane, time.Millisecond)
	var open [owners]uint64
	late, refused := 0, 0
	for range 10 * time.Second / step {
		for i, id := range open {
			if r.refusals[id] != nil && r.offered[id] > holdFor { // By then the line has proved slow.
				if refused++; r.env.Clock-r.offered[id] > time.Second {
					late++
				}
			}
			if id == 0 || r.admitted(id) || r.refusals[id] != nil {
				open[i] = r.submit(1, fmt.Sprint("student-", i), fmt.Sprint(r.lastID))
			}
		}
		r.seal(0)
	}
	if refused == 0 || 10*late > refused {
		t.Errorf("%d of %d refusals came after over a second", late, refused)
	}
}

// crowd gives turns to others who each have one offer of some work waiting, and to ada, who always has more. It returns each one's work done.
func crowd(c class, turnsGiven, work int, other func(turn int) string) map[string]int {
	t, done := &newRig(model.ControlLane, 0).turns[c], map[string]int{}
	enter := func(owner string, work int) { t.enter(&offer{turn: lineName{owner: owner}, work: work}) }
	const others = 50
	enter("ada", 1)
	for n := range others {
		enter(other(n), work)
	}
	for n := others; n < others+turnsGiven; {
		l := t.first()
		owner, weight := l.name.owner, l.offers[0].work
		if done[owner] += weight; owner == "ada" {
			enter(owner, 1)
		}
		if t.serve(l, weight, true); owner != "ada" {
			enter(other(n), work)
			n++
		}
		t.forget()
	}
	return done
}

func TestSendersOfOneLargeRequestAtATimeGetNoMoreThanOneOfManySmall(t *testing.T) {
	done := crowd(messages, 1000, 40, func(turn int) string { return fmt.Sprint("student-", turn%50) })
	if hers, theirs := done["ada"], done["student-0"]; 10*hers < 9*theirs || 10*theirs < 9*hers {
		t.Errorf("ada has had %d messages, and another %d", hers, theirs)
	}
}

func TestEndlessNewcomersHoldNoLineStill(t *testing.T) {
	if done := crowd(starts, 1000, 1, func(turn int) string { return fmt.Sprint("visitor-", turn) }); done["ada"] < 1000/50/2 {
		t.Errorf("ada has had %d turns in 20 rounds", done["ada"])
	}
}

func TestNoRankOrDueWorkOutlastsAnOverload(t *testing.T) {
	r := newRig(model.ControlLane, 10*time.Millisecond)
	for epoch := range 1000 {
		for n := 0; epoch < 100 && n < 20; n++ {
			r.flood(fmt.Sprint("student-", (20*epoch+n)%700), 1)
		}
		r.seal(0)
	}
	if s := &r.turns[starts]; len(r.refusals) == 0 || len(s.kept) > 0 || s.due != 0 {
		t.Errorf("after %d refusals, %d ranks are kept and %d starts are due", len(r.refusals), len(s.kept), s.due)
	}
}
