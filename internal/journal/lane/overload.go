package lane

import (
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/journal/lane/ceilings"
)

// decideCeilings sends the control lane what the workers' wishes come to. If that is lost, their next renewal puts it right.
func (d *dataDuties) decideCeilings() {
	if d.ticks <= adoptTicks {
		return
	}
	if decided := d.ceilings.Decide(d.env.Uptime(), d.copiesOf); decided != nil {
		d.outlet.crossings.Send(model.ControlLane, decided)
	}
}

func (d *dataDuties) copiesOf(shard int) (copies []ceilings.Copy) {
	have := func(node model.NodeID) model.Epoch {
		if run := d.verifier.shards[shard].Find(node); run != nil && run.Reported {
			return min(run.Have, d.epoch)
		}
		return 0
	}
	var furthest model.Epoch
	for _, node := range d.placement.Workers[shard] {
		furthest = max(furthest, have(node))
	}
	for _, node := range d.placement.Workers[shard] {
		copies = append(copies, ceilings.Copy{Worker: node, KeepsUp: have(node)+caughtUpEpochs >= furthest})
	}
	return copies
}

// journalCeilings takes those of a data lane's leader. They pass the offers that wait, since each moment adds fuel that must be run.
func (c *controlDuties) journalCeilings(from model.NodeID, decided *journalpb.Overload) {
	if c.admitting() && c.raft.Writable() && c.raft.PendingBytes() <= maxPendingBytes {
		control := &journalpb.Control{Kind: &journalpb.Control_Overload{Overload: decided}}
		c.add(&model.Input{Kind: model.KindControl, Source: model.SourceOf(from, 0), Body: model.Marshal(control)})
	}
}
