package reshape

import (
	"fmt"
	"slices"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

// LastNames returns the highest name of each role that the topology or the status has, or that is among the others.
func LastNames(topology *journalpb.Topology, status *reprisev1.GetClusterResponse, others ...model.NodeID) map[model.Role]model.NodeID {
	last := map[model.Role]model.NodeID{}
	note := func(id model.NodeID) { last[id.Role()] = max(last[id.Role()], id) }
	for _, id := range others {
		note(id)
	}
	for _, id := range slices.Concat(topology.GetRemoved(), topology.GetDrained()) {
		note(model.NodeID(id))
	}
	for _, node := range topology.GetNodes() {
		note(model.NodeID(node.Id))
	}
	for _, joined := range topology.GetJoined() {
		note(model.NodeID(joined.Node))
	}
	for _, claim := range topology.GetClaims() {
		note(model.NodeID(claim.Node))
	}
	names := slices.Clone(status.GetNames().GetLast())
	for _, node := range status.GetNodes() {
		names = append(names, node.Node)
	}
	for _, text := range names {
		if id, err := model.ParseNode(text); err == nil {
			note(id)
		}
	}
	return last
}

// maxClaim is far more nodes than a cluster has.
const maxClaim = 10_000

// claim keeps only the latest of each role, since names are given out in order.
func (p *plan) claim(request *reprisev1.ClaimNames) error {
	first, _ := model.ParseNode(request.GetFirst()) // A bad name has no role.
	id, err := model.ParseNode(request.GetLast())
	if err != nil || first.Role() != id.Role() || first > id {
		return fmt.Errorf("%q to %q are not names of one role, in order", request.GetFirst(), request.GetLast())
	}
	if slices.ContainsFunc(p.next.Claims, func(c *journalpb.NameClaim) bool { return c.Node == uint32(id) && c.Ticket == request.Ticket }) {
		return nil
	}
	if last := LastNames(p.next, p.status)[id.Role()]; first <= last {
		return fmt.Errorf("names through %s have been given out meanwhile; try again", last)
	} else if id.Number()-last.Number() > maxClaim {
		return fmt.Errorf("%s is over %d names past the last in use, and later nodes would have too few left", id, maxClaim)
	}
	others := slices.DeleteFunc(p.next.Claims, func(c *journalpb.NameClaim) bool { return model.NodeID(c.Node).Role() == id.Role() })
	p.next.Claims = append(others, &journalpb.NameClaim{Node: uint32(id), Ticket: request.Ticket})
	return nil
}
