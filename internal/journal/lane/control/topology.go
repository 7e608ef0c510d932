package control

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/journal/lane/logbook"
	"github.com/reprise-grid/reprise/internal/platform/actor"
)

// tellRemovedAgents names them all, at each change and once in a term, since a recovery or a restore removes agents too.
func (c *Leader) tellRemovedAgents() {
	c.removalsTold = true
	agents := slices.DeleteFunc(slices.Clone(c.topology.Removed), func(id uint32) bool { return model.NodeID(id).Role() != model.Agent })
	if len(agents) > 0 {
		c.control(&journalpb.Control{Kind: &journalpb.Control_RemovedAgents{RemovedAgents: &journalpb.RemovedAgents{Nodes: agents}}})
	}
}

// barRunners ends the turns of the runners that a change removes or revokes. Their silence would too, but only after seconds.
func (c *Leader) barRunners(next *journalpb.Topology) {
	barred := slices.DeleteFunc(slices.Clone(next.Removed), func(id uint32) bool { return slices.Contains(c.topology.Removed, id) })
	for _, r := range next.Revoked {
		if !slices.ContainsFunc(c.topology.Revoked, func(old *journalpb.Revocation) bool { return proto.Equal(old, r) }) {
			barred = append(barred, r.Node)
		}
	}
	for _, id := range barred {
		if model.NodeID(id).Role() == model.Runner {
			// Rules that lack Barred take it for the leaving of an earlier start, which changes nothing.
			report := &journalpb.RunnerReport{Offer: &journalpb.RunnerOffer{Node: id}, Leaving: true, Barred: true}
			c.control(&journalpb.Control{Kind: &journalpb.Control_Runner{Runner: report}})
		}
	}
}

func (c *Leader) setTopology(next *journalpb.Topology) {
	c.topology, c.intake.lanes = next, len(next.Lanes)-1
	c.writer.Record(model.KindTopology, next)
}

// changeTopology answers an operator with the topology that then holds.
func (c *Leader) changeTopology(from actor.Addr, m *meshpb.SetTopology) {
	if m.Finalize || m.Topology.GetSemantics() > c.topology.Semantics {
		c.finalize(from, m)
		return
	}
	if next, err := logbook.NextTopology(c.topology, m.Topology, c.writer.Epoch); err == nil && c.writer.Admitting() {
		if m.Author != nil { // It goes first, so that no topology is committed without it.
			c.control(act(m))
		}
		c.staff.unbalanced = true
		c.barRunners(next)
		c.setTopology(next)
		c.tellRemovedAgents()
	}
	c.writer.AnswerOnCommit(from, c.topology)
}
