package control

import (
	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/platform/actor"
)

// A switch to later semantics is two seals. The first closes the open epoch under the old rules, and the second names the new ones.
// The leader makes it when an operator finalizes an upgrade, or at once in a journal from before the last release.
// From then until it is proposed, the lane admits no input.

// finalizing is an operator's request for the switch, which waits for the next seal.
type finalizing struct {
	from    actor.Addr
	request *meshpb.SetTopology
}

// finalize begins the switch, unless it is made, or the topology has changed since the operator's survey. Nothing else of the request counts.
func (c *Leader) finalize(from actor.Addr, m *meshpb.SetTopology) {
	if c.finalizing != nil {
		c.finalizing.from = from // The sender asks again when an answer is slow.
		return
	}
	current := m.Topology.GetVersion() == c.topology.Version+1 && c.topology.Semantics < model.Semantics
	if !current || m.Topology.Semantics != model.Semantics || !c.writer.Admitting() || c.seal.Epoch == 0 {
		c.writer.AnswerOnCommit(from, c.topology)
		return
	}
	c.finalizing = &finalizing{from, m}
	c.writer.Raise(model.Semantics)
	c.writer.KeepBusy()
}

// endEarlierRules seals the open epoch, so that its inputs meet the rules under which they were acknowledged.
// No time passes. A recovery has raised the topology's version instead, since its loss is in that epoch.
func (c *Leader) endEarlierRules() {
	if c.writer.Switched() || c.topology.Semantics == c.writer.Semantics() {
		return
	}
	last := c.seal
	last.Epoch, last.Time, last.Lanes, last.Checkpoint, last.Lasting = last.Epoch+1, last.Time+1, len(c.topology.Lanes)-1, false, false
	c.proposeSeal(last)
}

// proposeSwitch is proposeSeal for the first of the new rules. The topology that says the same to those who read no seals is in
// its entry, and so is the operator's act. So none of them is committed without the others.
func (c *Leader) proposeSwitch(seal model.Seal) {
	c.env.Log().Info("switched to this release's semantics; earlier releases can no longer run the cluster", "semantics", seal.Semantics)
	c.topology = proto.CloneOf(c.topology)
	c.topology.Version, c.topology.Semantics = c.topology.Version+1, seal.Semantics
	with := []*model.Input{{Kind: model.KindTopology, Body: model.Marshal(c.topology)}}
	asked := c.finalizing
	if asked != nil && asked.request.Author != nil {
		with = append(with, gridInput(c.log, act(asked.request)))
	}
	c.proposeSeal(seal, with...)
	c.tellRemovedAgents()
	if c.finalizing = nil; asked != nil {
		c.writer.AnswerOnCommit(asked.from, c.topology)
	}
}

// act is the record of who asked for a change.
func act(m *meshpb.SetTopology) *journalpb.Control {
	return &journalpb.Control{Kind: &journalpb.Control_ChangeTopology{ChangeTopology: m.Request}, Author: m.Author}
}
