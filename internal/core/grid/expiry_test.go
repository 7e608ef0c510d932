package grid_test

import (
	"bytes"
	"testing"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

// The windows pass between two seals, so each is missed. A grid that was loaded knows nothing of the earlier ones that were released.
func TestWindowsThatEndInOneEpochAreToldInOneOrder(t *testing.T) {
	play := func(reloads bool) []byte {
		d := newDriver()
		d.apply(agentStart(agentSource(1, 0), "p", 8), submit("ada", "", program, nil))
		d.seal(ms)
		for i, name := range deviceNames("p", 8) {
			early, late := book(100, name, minute-model.Time(i)*second), book(uint64(i+1), name, second)
			late.GetBook().At = int64(hour)
			d.apply(requests(cellOf(1, 0), early, late, &journalpb.Request{Kind: &journalpb.Request_Release{Release: &journalpb.ReservationSet{Ids: []uint64{100}}}}))
		}
		if d.seal(ms); reloads {
			d.reload(t)
		}
		return d.seal(2 * hour).Decisions[0].Body
	}
	if !bytes.Equal(play(false), play(true)) {
		t.Error("a checkpoint changes the decisions")
	}
}
