package config

import (
	"net"

	"github.com/reprise-grid/reprise/internal/journal/lane/placement"
)

const (
	// Separate machines begin with at most firstLanes, and add more as the load needs them.
	firstLanes = 8
	// From heavyBytesPerS, followers on separate machines share the sending. Alone, a leader of five replicas would soon fill a gigabit link.
	heavyBytesPerS = 12 << 20
	// On one machine there is no link. A lane is good for the work of coresPerLane, and a node leads one at most.
	coresPerLane = 24
)

// Host returns the machine that a journal node runs on.
func (j Journal) Host() string {
	host, _, _ := net.SplitHostPort(j.Mesh)
	return host
}

// OnLoopback reports whether a journal node, and so its whole cluster, runs on this machine.
func (j Journal) OnLoopback() bool {
	return j.Host() == "localhost" || net.ParseIP(j.Host()).IsLoopback()
}

// DefaultLanes returns with how many data lanes those journal nodes and that many workers begin, given the cores of this machine.
func DefaultLanes(journals []Journal, workers, cores int) int {
	machines := map[string]bool{}
	for _, j := range journals {
		if j.OnLoopback() {
			return max(1, min(cores/coresPerLane, len(journals))) // More workers add no cores.
		}
		machines[j.Host()] = true
	}
	return LanesOnMachines(len(machines), workers)
}

// LanesOnMachines is DefaultLanes for journal nodes on that many separate machines. A lane is quickest on three workers, and a
// running job cannot move, so every three get a lane. Six machines get two in any case, as a sudden load could fill one leader's link.
func LanesOnMachines(machines, workers int) int {
	return max(1, min(machines/3, 2), min(workers/placement.Copies, machines, firstLanes))
}
