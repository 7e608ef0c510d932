package reshape

import (
	"slices"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/core/rules"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/journal/lane/logbook"
)

// mayGrowWith reports whether a lane may grow, if it then has that node. A replica of the last release may start
// without a node that its disk calls drained, and could then fork the lane, together with the further stale disk that growth allows.
func (p *plan) mayGrowWith(id uint32) bool {
	if p.journal(id).ResumedIn == 0 || rules.InForce(p.next).AwaitsDrainedNodes() {
		return true
	}
	p.await("%s was once drained, so no lane with that node can grow during the upgrade; end that with `reprise cluster finalize`", name(id))
	return false
}

// mayOweUnmarked suspects each node that is down and has left a data lane, for as long as its debt cannot be saved. The lane may have had no other replica.
func (p *plan) mayOweUnmarked(id uint32) bool {
	return !rules.InForce(p.next).SavesOwedFiles() && !p.node(id).GetUp() &&
		slices.ContainsFunc(p.next.Lanes[model.ControlLane+1:], func(lane *journalpb.LaneConfig) bool {
			return slices.Contains(logbook.Leavers(lane), id)
		})
}
