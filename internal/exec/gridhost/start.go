package gridhost

import "github.com/reprise-grid/reprise/internal/journal/lane/clock"

func (h *Host) tellFirstWindow() {
	if h.subscriber.Restored() {
		h.toOwnLane(clock.FirstWindow{Epoch: h.seal.Epoch, Start: h.grid.FirstWindow()})
	}
}
