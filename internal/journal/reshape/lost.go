package reshape

import (
	"errors"
	"fmt"
	"slices"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

// Lost checks an operator's word that some journal nodes are gone for good. pending says what
// keeps the others from serving, and is empty once nothing does. status must list the nodes.
func Lost(topology *journalpb.Topology, configured []model.NodeID, status *reprisev1.GetClusterResponse, names []string) (lost []uint32, pending string, err error) {
	p := &plan{next: topology, status: status}
	if len(names) == 0 {
		return nil, "", errors.New("name the journal node that is gone")
	}
	for _, text := range names {
		id, err := model.ParseNode(text)
		if err != nil || id.Role() != model.Journal {
			return nil, "", fmt.Errorf("%q is not the name of a journal node; no lane waits for a lost worker or agent", text)
		}
		// A node whose disk is old may not know the lost one, so only a leader's topology can show a name to be wrong. Lanes also wait for one that only the configuration names.
		if p.lane(int(model.ControlLane)).GetLeader() != "" && !p.removed(text) && !slices.Contains(configured, id) {
			if _, err := p.member(text); err != nil {
				return nil, "", err
			}
		}
		if p.node(uint32(id)).GetUp() {
			return nil, "", fmt.Errorf("%s is up; name only nodes whose disks are gone for good", id)
		}
		lost = append(lost, uint32(id))
	}
	for lane, config := range topology.Lanes {
		gone := count(func(id uint32) bool { return slices.Contains(lost, id) }, config.Replicas...)
		if left := len(config.Replicas) - gone; left <= gone && status.Lanes[lane].Leader == "" {
			return nil, "", fmt.Errorf("lane %d would have %d of its %d replicas left, so acknowledged inputs may be lost; "+
				`see "A lost majority" in docs/recovery.md`, lane, left, len(config.Replicas))
		}
	}
	for _, node := range status.Nodes {
		if roleOf(node) == model.Journal && node.Up && !node.Ready && len(node.Problems) > 0 {
			p.await("%s", node.Problems[0])
		}
	}
	p.awaitLeaders()
	return lost, p.pending, nil
}

// TooFewUp says what is awaited if no majority of the control lane's replicas is up, and is otherwise empty.
func TooFewUp(topology *journalpb.Topology, status *reprisev1.GetClusterResponse) string {
	p, replicas := &plan{next: topology, status: status}, topology.Lanes[model.ControlLane].Replicas
	if up := count(func(id uint32) bool { return p.node(id).GetUp() }, replicas...); 2*up <= len(replicas) && status.Lanes[model.ControlLane].Leader == "" {
		p.await("%d of lane 0's %d replicas are up, and a majority must be; start all that are not lost", up, len(replicas))
	}
	return p.pending
}
