package worker

import (
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/journal/replies"
)

// maxAddressees are remembered at once. To forget them is safe, as their listeners then read the log.
const maxAddressees = 1 << 15

// addressees lets a listener tell that a gap in the numbers of its replies is others'. The zero value is ready for use.
type addressees struct {
	// before holds the number of each cell's last reply that is not known here, and latest that of its last to each address since.
	before map[uint64]uint64
	latest map[correspondents]uint64
}

// note takes every reply of the copy's cells, whether or not it is sent.
func (a *addressees) note(out *meshpb.Output) {
	if a.before == nil || len(a.before)+len(a.latest) >= maxAddressees {
		a.before, a.latest = map[uint64]uint64{}, map[correspondents]uint64{}
	}
	before, known := a.before[out.Cell]
	if !known {
		before = out.Number - 1
		a.before[out.Cell] = before
	}
	if pair := (correspondents{out.Cell, out.Address}); replies.Promised(out) {
		if previous := max(before, a.latest[pair]); previous < out.Number {
			out.OthersBefore = out.Number - 1 - previous
		}
		a.latest[pair] = out.Number
	}
}
