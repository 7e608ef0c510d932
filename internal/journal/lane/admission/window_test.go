package admission

import (
	"testing"
	"time"
)

func TestANewcomerPassesAWindowThatHasJustShrunk(t *testing.T) {
	const goal = 10 * time.Millisecond
	w := window{size: 1000, least: 10}
	w.add(1, 1, false, 0)
	w.add(2, 999, false, 0)
	w.add(2, 900, true, 0)
	if w.finish(1, 0, goal, time.Second); w.size != w.least || !w.letsPass(1) {
		t.Errorf("nobody can pass %+v", w)
	}
	if w.room(3, 1) > 0 {
		t.Errorf("there is room for more turns in %+v", w)
	}
	if w.finish(2, 0, goal, 2*time.Second); w.taken+w.passing != 0 {
		t.Errorf("work is left in %+v", w)
	}
}
