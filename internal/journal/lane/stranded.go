package lane

import (
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/exec/copies"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
)

// Matcher does a leader's part for commands whose lane is silent, and has not compared their epochs. The zero value is ready for use.
type Matcher struct {
	claims claims
	marker copies.Marker
}

// Match takes a worker's commands, and returns those that another worker has lately sent too.
func (m *Matcher) Match(worker model.NodeID, commands []*meshpb.Output, now time.Duration) (seconded []*meshpb.Output) {
	for _, command := range commands {
		mark := copies.Dated(m.marker.Output(command), model.Epoch(command.Epoch))
		if m.claims.second(model.CellID(command.Cell).Shard(), mark, claim{node: worker}, now); m.claims.seconded(mark) {
			seconded = append(seconded, command)
		}
	}
	return seconded
}
