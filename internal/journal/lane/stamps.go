package lane

import (
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/platform/actor"
)

// askStamps is for a gate.Stall. Each tick asks another replica, since any knows what is committed, and some may be out of reach.
func (o *outlet) askStamps() {
	for waiting := o.gate.Unseconded(); len(waiting) > 0; {
		lane, question := model.LaneID(waiting[0].Channel), new(meshpb.GetStamps)
		for ; len(waiting) > 0 && waiting[0].Channel == uint32(lane); waiting = waiting[1:] {
			question.Cells = append(question.Cells, uint64(waiting[0].Cell))
		}
		if replicas := o.crossings.Replicas(lane); len(replicas) > 0 {
			o.env.Send(actor.Addr{Node: model.NodeID(replicas[o.ticks%len(replicas)]), Port: actor.LanePort(lane)}, question)
		}
	}
}

func (l *Lane) tellStamps(to actor.Addr, m *meshpb.GetStamps) {
	if to.Node.Role() != model.Journal || l.unvouched {
		return
	}
	answer := new(meshpb.Stamps)
	for _, cell := range m.Cells {
		if number := l.log.Ledger.Streams.Stamped(model.CellID(cell)); number > 0 {
			answer.Streams = append(answer.Streams, &meshpb.Stamps_Stream{Cell: cell, Number: number})
		}
	}
	l.env.Send(to, answer)
}

func (o *outlet) hearStamps(from actor.Addr, m *meshpb.Stamps) {
	if lane, ok := from.Port.Lane(); ok && from.Node.Role() == model.Journal {
		for _, s := range m.Streams {
			o.gate.StampedThrough(lane, model.CellID(s.Cell), s.Number)
		}
	}
}
