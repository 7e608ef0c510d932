package admission

import (
	"fmt"
	"testing"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/test/knownbug"
)

// A line that empties forgets its rank, and so always comes back ahead of one that has had a turn.
func TestAnOwnerWithSeveralRequestsGetsTurnsAmongThoseWithOne(t *testing.T) {
	knownbug.Fails(t, "ada has had . turns")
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

// No wait is reckoned for an owner who has nothing waiting yet, however many others are ahead.
func TestASingleRequestThatWillGetNoTurnIsRefusedAtOnce(t *testing.T) {
	knownbug.Fails(t, "refusals came after over a second")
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
	if 10*late > refused {
		t.Errorf("%d of %d refusals came after over a second", late, refused)
	}
}
