package identity

import (
	"fmt"
	"slices"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

// A recovery ends the lineage that it goes on from. A restore ends nothing, since it may be a drill.
//
// Each folder keeps the set of the lineages that it knows to have ended. Origins and peers add to it, and nothing takes from it.
// No node follows a lineage in its set, or works for one.

// Ending returns a set of ended lineages with one more. All recoveries that an earlier release made of a lineage end with it.
func Ending(ended []string, lineage string) []string { return union(ended, []string{endedAs(lineage)}) }

func endedAs(lineage string) string { return Shown(word(&journalpb.ClusterName{Lineage: lineage})) }

func union(a, b []string) []string {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(a, b))))
}

func hasEnded(known *journalpb.Identity, lineage string) bool {
	return len(known.Ended) > 0 && slices.Contains(known.Ended, endedAs(lineage))
}

// NoteEnded takes the lineages that the origins in the cluster's archive name as ended.
func (r *Record) NoteEnded(ended []string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.noteEnded(ended)
}

func (r *Record) noteEnded(ended []string) {
	r.change(func(next *journalpb.Identity) { next.Ended = union(next.Ended, ended) })
}

// hearOfEnded takes no agent's word, since a provider must not be able to stop a cluster.
func (r *Record) hearOfEnded(from model.NodeID, said *journalpb.Identity) {
	if from.Role() != model.Agent && from.Role() != model.Runner && said.GetName().GetId() == r.ID {
		r.noteEnded(said.Ended)
	}
}

// Ended returns an error, for good, once the node knows that a recovery has ended its lineage.
func (r *Record) Ended() error {
	own := r.introduction.Load()
	if own.Blank || !hasEnded(own, own.Name.Lineage) {
		return nil
	}
	return fmt.Errorf("%s is of lineage %s, which a recovery has replaced; put back the later folders, or restart every journal node with --accept-loss",
		r.Self, Shown(own.Name.Lineage))
}
