package reshape

import (
	"fmt"
	"slices"

	"github.com/reprise-grid/reprise/api/reprisev1"
)

// CutLinks describes those between a journal node and some others. Either end may follow a leader, but they cannot choose one together.
func CutLinks(status *reprisev1.GetClusterResponse, node string, others []string) (problems []string) {
	for _, other := range findNode(status, node).GetUnheard() {
		if slices.Contains(others, other) && slices.Contains(findNode(status, other).GetUnheard(), node) {
			problems = append(problems, fmt.Sprintf("%s and %s do not hear each other; check the network between them", other, node))
		}
	}
	return problems
}

// LinkProblems describes every cut link between two replicas of a lane.
func LinkProblems(status *reprisev1.GetClusterResponse) (problems []string) {
	var earlier []string
	for _, node := range status.Nodes {
		if len(node.Unheard) > 0 {
			problems, earlier = append(problems, CutLinks(status, node.Node, earlier)...), append(earlier, node.Node)
		}
	}
	return problems
}
