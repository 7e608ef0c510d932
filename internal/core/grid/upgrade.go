package grid

import (
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/core/rules"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

// adopt brings state that earlier rules made under those of the present seal.
func (g *Grid) adopt(before rules.Set) {
	if g.Rules().LeasesWindows() && !before.LeasesWindows() {
		g.beginLeases()
	}
	if g.Rules().ClosesProviders() && !before.ClosesProviders() {
		g.beginClosures()
	}
	if g.Rules().LoadsExactly() && !before.LoadsExactly() {
		g.remindElders()
	}
	if g.Rules().ListsServices() && !before.ListsServices() {
		for _, j := range g.jobs.Values() {
			if len(j.links) > 0 {
				g.preserveJob(j)
				g.listServices(j)
				g.touchJob(j)
			}
		}
	}
	if g.Rules().FollowsOutages() && !before.FollowsOutages() {
		for _, d := range g.devices.Values() {
			for _, id := range d.down { // each has revoked all that it could
				g.addOutage(d, &outage{fault: id, until: never, reached: never, extent: never})
			}
		}
	}
	if !g.Rules().SharesFreedTime() || before.SharesFreedTime() {
		return
	}
	for _, d := range g.devices.Values() {
		d.deriveFreeTime(g.now())
		d.lookAt = 0
	}
	// Jobs may be waiting behind time that was stranded, and their cells have had no way to say so.
	g.jobs.Scan(func(_ model.JobID, j *job) bool {
		for _, p := range j.parts {
			if p.held.Len() > 0 {
				g.tell(&journalpb.Decision{Kind: &journalpb.Decision_Survey{Survey: true}}, p)
			}
		}
		return true
	})
}
