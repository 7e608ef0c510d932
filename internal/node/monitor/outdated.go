package monitor

import (
	"fmt"
	"strings"

	"github.com/reprise-grid/reprise/internal/core/model"
)

// mostOutdated are named at a time.
const mostOutdated = 10

func outdatedProblems(self string, peers []model.NodeID) (problems []string) {
	for _, peer := range peers[:min(len(peers), mostOutdated)] {
		problems = append(problems, self+refusal(peer))
	}
	return problems
}

func refusal(peer model.NodeID) string {
	return fmt.Sprintf(": it refuses %s, which runs an earlier release; stop %[1]s, and start it with this release", peer)
}

// NamesOutdated reports whether a problem says that a node runs an earlier release.
func NamesOutdated(problem string, peer model.NodeID) bool {
	return strings.HasSuffix(problem, refusal(peer))
}
