package sim

import (
	"math"

	"github.com/reprise-grid/reprise/internal/core/grid"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

// forgedBookings returns those in wrong stamps, each with the epoch through which its cell has not made a booking of that id.
func (p *past) forgedBookings() map[commandID]model.Epoch {
	forged := map[commandID]model.Epoch{}
	for _, in := range p.wrongStamps() {
		for _, id := range bookingsIn(in) {
			forged[id] = math.MaxUint64
		}
	}
	for _, in := range p.crossings {
		for _, id := range bookingsIn(in) {
			if through, ok := forged[id]; ok {
				forged[id] = min(through, in.Epoch-1)
			}
		}
	}
	return forged
}

func bookingsIn(crossing model.Input) (ids []commandID) {
	if crossing.Cell != model.Grid {
		return nil
	}
	for _, request := range must[journalpb.Requests](crossing.Body).GetRequests() {
		for _, book := range grid.BooksOf(request) {
			ids = append(ids, commandID{cell: model.CellID(crossing.Source), reservation: book.Id})
		}
	}
	return ids
}
