package producer

import (
	"slices"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
)

// dropResults empties the results for one cell. Each keeps its number, in an input for no job, so that the other jobs' inputs in the stream go on.
func (p *Producer) dropResults(s *stream, cell model.CellID) {
	p.rewrite(s, func(in *model.Input) bool {
		if in.Kind == model.KindResults && in.Cell == cell {
			in.Cell, in.Body = model.CellID(cell.Lane()), nil
		}
		return true
	})
}

// dropCrossings drops all that the senders of a refused offer have in the stream. A lane of an earlier release does not say which it was.
func (p *Producer) dropCrossings(s *stream, refused []byte, reply *meshpb.OfferReply) {
	var senders []uint64
	for in := range model.Inputs(refused) {
		senders = append(senders, in.Source)
	}
	if slices.Sort(senders); reply.RefusedCell != 0 {
		senders = slices.DeleteFunc(senders, func(source uint64) bool { return source != reply.RefusedCell })
	}
	p.rewrite(s, func(in *model.Input) bool { return !slices.Contains(senders, in.Source) })
	for _, source := range slices.Compact(senders) {
		p.Refused(model.CellID(source), reply.Detail)
	}
}

// rewrite passes each input that is not yet saved through keep, and has the offers sent again.
func (p *Producer) rewrite(s *stream, keep func(*model.Input) bool) {
	if len(s.open) > 0 {
		p.close(s)
	}
	for i := range s.offers {
		o := &s.offers[i]
		var kept []byte
		for in := range model.Inputs(o.msg.Inputs) {
			if keep(in) {
				kept = in.Append(kept)
			}
		}
		p.buffered += len(kept) - len(o.msg.Inputs)
		o.msg, o.over = &meshpb.Offer{Id: o.msg.Id, Inputs: kept, Yields: o.msg.Yields}, len(kept) == 0
	}
	s.refused = true
}
