package control

import (
	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/internal/core/model"
)

// A release serves only under its own semantics. In a journal that an earlier one left, the control lane's leader
// switches with its first seal, and no lane admits an input before it has got that far.

// endEarlierRules seals the epoch that an earlier release left open, so that its inputs meet the rules under which they
// were acknowledged. No time passes. A recovery has raised the topology's version instead, since its loss is in that epoch.
func (c *Leader) endEarlierRules() {
	if c.writer.Switched() || c.topology.Semantics == c.writer.Semantics() {
		return
	}
	last := c.seal
	last.Epoch, last.Time, last.Lanes, last.Checkpoint, last.Lasting = last.Epoch+1, last.Time+1, len(c.topology.Lanes)-1, false, false
	c.proposeSeal(last)
}

// recordSwitch has the topology say what the seals do, for those who read no seals.
func (c *Leader) recordSwitch() {
	if c.topology.Semantics == c.writer.Semantics() {
		return
	}
	c.env.Log().Info("switched to this release's semantics; earlier releases can no longer run the cluster", "semantics", c.writer.Semantics())
	c.topology = proto.CloneOf(c.topology)
	c.topology.Version, c.topology.Semantics = c.topology.Version+1, c.writer.Semantics()
	c.writer.Record(model.KindTopology, c.topology)
	c.tellRemovedAgents()
}
