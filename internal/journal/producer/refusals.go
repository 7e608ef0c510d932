package producer

import (
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
)

// dropResults empties the results for one cell. Each keeps its number, in an input for no job, so that the other jobs' inputs in the stream go on.
func (p *Producer) dropResults(s *stream, cell model.CellID) {
	if len(s.open) > 0 {
		p.close(s)
	}
	for i := range s.offers {
		o := &s.offers[i]
		var kept []byte
		for in := range model.Inputs(o.msg.Inputs) {
			if in.Kind == model.KindResults && in.Cell == cell {
				in.Cell, in.Body = model.CellID(cell.Lane()), nil
			}
			kept = in.Append(kept)
		}
		p.buffered += len(kept) - len(o.msg.Inputs)
		o.msg, o.over = &meshpb.Offer{Id: o.msg.Id, Inputs: kept, Sender: o.msg.Sender}, len(kept) == 0
	}
	s.refused = true
}
