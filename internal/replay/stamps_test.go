package replay

import (
	"strings"
	"testing"

	"github.com/reprise-grid/reprise/internal/core/model"
)

// An outvoted copy had a crossing stamped that the right copies never sent. Once the lane has forgotten
// the stream, the right copies' own crossing of that number is stamped too, and replay must derive it.
func TestARecordedCrossingDoesNotSwallowALaterOneOfItsNumber(t *testing.T) {
	crossing := func(epoch model.Epoch, body string) model.Input {
		return model.Input{Kind: model.KindCrossing, Source: 7, Cell: 8, Seq: 1, Epoch: epoch, Body: []byte(body), Check: model.Checksum([]byte(body))}
	}
	for _, order := range []string{"wrong right derived", "wrong derived right", "derived wrong right"} {
		supplied := 0
		m := newMatcher(func(*model.Input) { supplied++ })
		wrong, right := crossing(100, "wrong"), crossing(1100, "right")
		stamp := right
		stamp.Body = nil
		for event := range strings.FieldsSeq(order) {
			switch event {
			case "wrong":
				m.addStamp(&wrong, 100)
			case "right":
				m.addStamp(&stamp, 1101)
			default:
				m.addDerived(right.Append(nil))
			}
		}
		if supplied != 1 || len(m.waiting()) > 0 {
			t.Errorf("%s: %d crossings were supplied, and %d stamps still wait", order, supplied, len(m.waiting()))
		}
	}
}
