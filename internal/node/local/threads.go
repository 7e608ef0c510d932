package local

import (
	"runtime"

	"github.com/reprise-grid/reprise/internal/core/model"
)

// ownThreads is read before a benchmark has left some of them to its nodes.
var ownThreads = runtime.GOMAXPROCS(0)

// threadsOf returns the share of one of so many nodes. If each took every core for its own, they would stall one another at each collection.
func threadsOf(role model.Role, cores, nodes int) int {
	share := max(2, 3*cores/2/nodes)
	switch role {
	case model.Worker:
		return share + share/2 // under heavy load, workers do two thirds of the work
	case model.Journal:
		// With two threads, a commit's steps wait behind callers' requests and the disk's syncs. And any
		// of the nodes may come to lead and to take a burst of submissions, while the others need little.
		return max(share, min(4, cores/2), min(2*share, 3*cores/8))
	}
	return share
}
