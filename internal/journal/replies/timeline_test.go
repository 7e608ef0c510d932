package replies

import (
	"testing"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
)

func TestTheMarginOutlastsADeadListenerAtAnyLengthOfEpoch(t *testing.T) {
	for _, length := range []time.Duration{time.Millisecond, 3 * time.Millisecond, 10 * time.Millisecond, 250 * time.Millisecond} {
		// A copy has every marker, and a gateway only some.
		var copied, heard Timeline
		const reply = 20_000
		// The relay lets go, and the copy hears of it, within this many epochs.
		held := model.Epoch((2*LongestTransit + time.Second) / length)
		for now := model.Epoch(1); now < 4*reply; now++ {
			at := model.Time(now) * model.Time(length)
			if copied.Note(now, at); now%7 == 0 {
				heard.Note(now, at)
			}
			if now >= reply && now <= reply+held && copied.Within(reply) < now {
				t.Fatalf("with epochs of %v, epoch %d waits for a reply of epoch %d", length, now, reply)
			}
			if passed := heard.Passed(now); passed != 0 && copied.Within(passed) >= now {
				t.Fatalf("with epochs of %v, a gateway vouches for epoch %d once %d is verified, and a copy does not", length, passed, now)
			}
		}
		if heard.Passed(4*reply) <= 2*reply {
			t.Errorf("with epochs of %v, a gateway vouches only for epoch %d", length, heard.Passed(4*reply))
		}
	}
}
