package leads

import (
	"sync"

	"github.com/reprise-grid/reprise/internal/core/model"
)

// weighsOne is the load that weighs as much as being a leader at all: a quarter of what a leader's link carries.
const weighsOne = 5e6

// Holdings are the leads of one node, whose lanes share it.
type Holdings struct {
	// Cores are the node's. With none, its leads are not spread.
	Cores int

	mu      sync.Mutex
	weights []float64 // by lane
}

// Weight is what leading a lane of that many bytes a second asks of a node.
func Weight(bytesPerS int) float64 { return 1 + float64(bytesPerS)/weighsOne }

// Hold notes a lane's weight, which is 0 unless the node leads it.
func (h *Holdings) Hold(lane model.LaneID, weight float64) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.weights = append(h.weights, make([]float64, max(int(lane)+1-len(h.weights), 0))...)
	h.weights[lane] = weight
}

// Besides returns the weight of the other lanes.
func (h *Holdings) Besides(lane model.LaneID) (held float64) {
	h.mu.Lock()
	defer h.mu.Unlock()
	for other, weight := range h.weights {
		if model.LaneID(other) != lane {
			held += weight
		}
	}
	return held
}
