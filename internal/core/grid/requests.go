package grid

import (
	"iter"

	"github.com/reprise-grid/reprise/internal/core/model"
)

// RequestKey is what the grid keeps of an owner and a request id.
func RequestKey(owner, requestID string) [16]byte { return keyOf(owner, requestID) }

// SpentRequests yields the request ids of the ended jobs that the grid still knows by them, in the order of their ends.
func (g *Grid) SpentRequests() iter.Seq2[[16]byte, model.JobID] {
	return func(yield func([16]byte, model.JobID) bool) {
		for _, spent := range g.spentRequests {
			if !yield(spent.key, spent.job) {
				return
			}
		}
	}
}

// KnowsRequestsSince reports whether it is too soon for the grid to have let go the request id of any job that began after that time.
func (g *Grid) KnowsRequestsSince(t model.Time) bool { return g.now() < t+retention }

// Time returns that of the latest seal.
func (g *Grid) Time() model.Time { return g.now() }
