package grid

import (
	"slices"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

// An elder caller has a lower id than its service, since it waited to start. Release 6b0dee3a forgot them whenever it
// loaded a checkpoint. This file serves the journals that it then wrote.

func (g *Grid) elderCallers(yield func(caller *job, service model.JobID) bool) {
	for _, j := range g.jobs.Values() {
		for _, id := range j.links {
			if id > j.id && !yield(j, id) {
				return
			}
		}
	}
}

// ElderStarts returns the epochs in which the elder callers started, in order.
func (g *Grid) ElderStarts() (epochs []model.Epoch) {
	for caller := range g.elderCallers {
		epochs = append(epochs, model.Epoch(caller.info.StartEpoch))
	}
	slices.Sort(epochs)
	return slices.Compact(epochs)
}

// ForgetElders makes the grid what it would be if 6b0dee3a had loaded it in some epoch. It is only for replays.
func (g *Grid) ForgetElders(loaded model.Epoch) {
	for caller, id := range g.elderCallers {
		if service := g.job(id); service != nil && model.Epoch(caller.info.StartEpoch) <= loaded {
			service.callers.Delete(caller.id)
		}
	}
}

// remindElders tells them of the services that have ended, for which they may be waiting still.
func (g *Grid) remindElders() {
	for caller, id := range g.elderCallers {
		if service := g.job(id); service == nil || !service.live() {
			g.tell(&journalpb.Decision{Kind: &journalpb.Decision_LinkDown{LinkDown: uint64(id)}}, caller.parts...)
		}
		g.link(caller) // The switch came with a restart.
	}
}
