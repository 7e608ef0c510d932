package identity

import (
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

// A worker's folder may outlast every journal disk and the archive. It is then all that shows that the cluster has been founded.

func (r *Record) hearWorker(from model.NodeID, said *journalpb.Identity) {
	if from.Role() == model.Worker && said.GetName().GetId() == r.ID {
		r.workers[from] = said
	}
}

// Workers counts those that the node has met since it started, and reports whether any has worked for another lineage than the given one.
func (r *Record) Workers(lineage string) (met int, other bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, said := range r.workers {
		other = other || !said.Blank && said.GetName().GetLineage() != lineage
	}
	return len(r.workers), other
}
