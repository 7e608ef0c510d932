package control

import (
	"fmt"
	"net"
	"net/netip"
	"slices"

	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/journal/lane/balance"
	"github.com/reprise-grid/reprise/internal/journal/lane/placement"
)

// nearlyFull is the share of a lane's limits from which another lane is advised, since only new jobs can go there.
const nearlyFull = 0.75

func (c *Leader) laneAdvice() string {
	lanes := len(c.topology.Lanes) - 1
	survey, _ := c.standby.meter.Survey(c.env.Uptime(), lanes) // One that is not known is empty.
	return adviseLanes(c.topology, len(c.staff.roster.Usable(c.topology.Drained)), survey.Loads, c.settings.Limits.OrDefaults())
}

func (c *Leader) neededLanes() int {
	survey, _ := c.standby.meter.Survey(c.env.Uptime(), len(c.topology.Lanes)-1)
	return neededLanes(c.topology, len(c.staff.roster.Usable(c.topology.Drained)), survey, c.settings.Limits.OrDefaults())
}

// neededLanes returns how many the load needs, as far as more would help.
func neededLanes(topology *journalpb.Topology, workers int, survey balance.Survey, limits balance.Limits) int {
	if onLoopback(topology) {
		return 0 // More lanes add no cores there.
	}
	needed := min(survey.Needed(limits), placement.MostLanes(machines(topology), workers))
	for _, load := range survey.Loads {
		if load.Workers > placement.Copies+1 { // Lanes share the workers evenly, and its running jobs could not do with fewer.
			needed = min(needed, workers/int(load.Workers))
		}
	}
	return needed
}

// adviseLanes says why more lanes would help, or returns "".
func adviseLanes(topology *journalpb.Topology, workers int, loads []balance.Load, limits balance.Limits) string {
	lanes := len(topology.Lanes) - 1
	crowded := slices.ContainsFunc(loads, func(l balance.Load) bool { return l.Workers >= nearlyFull*placement.MostWorkers })
	if more := placement.LanesFor(workers) - lanes; more > 0 && crowded && !onLoopback(topology) {
		return fmt.Sprintf("%d of %d workers can get no work, since a lane uses at most %d; run `reprise cluster add-lane %d`",
			workers-lanes*placement.MostWorkers, workers, placement.MostWorkers, more)
	}
	allUse := func(share func(balance.Load) float64) bool {
		return len(loads) > 0 && !slices.ContainsFunc(loads, func(l balance.Load) bool { return share(l) < nearlyFull })
	}
	const cure = "; `reprise cluster add-lane` makes room for new jobs"
	switch {
	case allUse(func(l balance.Load) float64 { return l.Millicores / limits.Millicores }):
		return fmt.Sprintf("the jobs of each lane use over %.0f cores, so they wait for its shards' threads", nearlyFull*limits.Millicores/1000) + cure
	case machines(topology) > lanes && allUse(func(l balance.Load) float64 { return l.BytesPerS / limits.BytesPerS }):
		return fmt.Sprintf("each lane takes over %.0f MB/s, which its leader must send to every replica and worker", nearlyFull*limits.BytesPerS/1e6) + cure
	}
	return ""
}

// machines counts those that could lead a lane over a link of their own.
func machines(topology *journalpb.Topology) int {
	hosts := map[string]bool{}
	for _, node := range topology.Nodes {
		host, _, _ := net.SplitHostPort(node.MeshAddress)
		hosts[host] = true
	}
	return len(hosts)
}

// onLoopback reports whether all nodes share one machine, where more workers add no cores.
func onLoopback(topology *journalpb.Topology) bool {
	return slices.ContainsFunc(topology.Nodes, func(node *journalpb.JournalNode) bool {
		address, _ := netip.ParseAddrPort(node.MeshAddress)
		return address.Addr().IsLoopback()
	})
}
