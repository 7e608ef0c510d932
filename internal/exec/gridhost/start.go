package gridhost

import "github.com/reprise-grid/reprise/internal/journal/lane"

func (h *Host) tellFirstWindow() {
	if h.subscriber.Restored() {
		h.toOwnLane(lane.FirstWindow{Epoch: h.seal.Epoch, Start: h.grid.FirstWindow()})
	}
}
