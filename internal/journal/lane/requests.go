package lane

import "github.com/reprise-grid/reprise/internal/core/model"

const (
	// SteadyRequests from gateways are admitted in any epoch. They are about what the grid can execute in one, with the bookings that follow.
	SteadyRequests = 256
	// burstRequests are admitted once the grid has worked through the last such epoch. So a grid with time to spare
	// takes a burst quickly, and markers are late by one burst at most, which is about 15 ms of its work.
	burstRequests = 1024
)

// requestBudget bounds the control inputs that gateways have admitted in an epoch.
type requestBudget struct {
	taken int
	// burst is the seal at which the latest epoch with more than SteadyRequests takes effect.
	burst model.Epoch
	// behind says that the grid had not executed that seal when this epoch began.
	behind bool
}

func (b *requestBudget) spent() bool {
	return b.taken >= burstRequests || b.behind && b.taken >= SteadyRequests
}

// beginEpoch follows each seal.
func (b *requestBudget) beginEpoch(seal, gridAt model.Epoch) {
	if b.taken > SteadyRequests {
		b.burst = seal
	}
	b.taken, b.behind = 0, gridAt < b.burst
}
