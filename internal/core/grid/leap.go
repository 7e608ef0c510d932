package grid

import "github.com/reprise-grid/reprise/internal/core/model"

// Nobody knows how many ids a lost stretch gave out, nor how many other histories go on from the same point.
// So a leap is longer than any such stretch, and random. These are part of the semantics.
const (
	shortestLeap = 1_000_000_000
	longestLeap  = 100_000_000_000
	// A leap takes at most one in leapShare of the ids that are left, so leaps never use them up.
	leapShare = 256
)

// leap skips ids of jobs and faults for each loss of the epoch. It comes before all admissions, since
// the lost stretch may have numbered the waiting submissions differently.
func (g *Grid) leap() {
	if !g.Rules().LeapsIDs() {
		return
	}
	for i := range g.inputs {
		in := &g.inputs[i]
		in.decodeKept(g.Rules())
		if loss := in.control.GetLoss(); loss != nil && model.SourceNode(in.source).Role() == model.Journal {
			length := shortestLeap + model.JobID(loss.Draw%(longestLeap-shortestLeap))
			length %= (model.MaxJob-g.lastJob)/leapShare + 1
			g.lastJob, g.lastInput = g.lastJob+length, g.lastInput+uint64(length)
		}
	}
}
