package lane

import (
	"cmp"

	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/internal/core/model"
)

// A release serves only under its own semantics. In a journal that an earlier one left, the control lane's leader
// switches with its first seal, and no lane admits an input before it has got that far.

func (s Settings) semantics() uint32 { return cmp.Or(s.Earlier, model.Semantics) }

// switched reports whether the lane has left all earlier semantics behind.
func (l *leader) switched() bool { return !l.streams.SealedBefore(l.semantics()) }

// admitting reports whether an input may follow what the lane has proposed.
func (l *leader) admitting() bool { return l.switched() && !l.deciding() }

// endEarlierRules seals the epoch that an earlier release left open, so that its inputs meet the rules under which they
// were acknowledged. No time passes. A recovery has raised the topology's version instead, since its loss is in that epoch.
func (c *controlDuties) endEarlierRules() {
	if c.switched() || c.topology.Semantics == c.semantics() {
		return
	}
	last := c.seal
	last.Epoch, last.Time, last.Lanes, last.Checkpoint, last.Lasting = last.Epoch+1, last.Time+1, len(c.topology.Lanes)-1, false, false
	c.proposeSeal(last)
}

// recordSwitch has the topology say what the seals do, for those who read no seals.
func (c *controlDuties) recordSwitch() {
	if c.topology.Semantics == c.semantics() {
		return
	}
	c.env.Log().Info("switched to this release's semantics; earlier releases can no longer run the cluster", "semantics", c.semantics())
	c.topology = proto.CloneOf(c.topology)
	c.topology.Version, c.topology.Semantics = c.topology.Version+1, c.semantics()
	c.record(model.KindTopology, c.topology)
	c.tellRemovedAgents()
}
