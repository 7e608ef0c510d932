package identity

import (
	"cmp"
	"fmt"
	"maps"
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

func union[T cmp.Ordered](a, b []T) []T {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(a, b))))
}

func hasEnded(known *journalpb.Identity, lineage string) bool {
	return len(known.Ended) > 0 && slices.Contains(known.Ended, endedAs(lineage))
}

// NoteEnded takes the lineages that the origins in the cluster's archive name as ended. If it could not be read whole, now or before, the workers' word must do.
func (r *Record) NoteEnded(ended []string, whole bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.change(func(next *journalpb.Identity) {
		for _, lineage := range ended {
			noteEnded(next, lineage, nil)
		}
	})
	if r.archiveRead = r.archiveRead || whole; r.archiveRead || r.archiveSilent {
		return
	}
	r.archiveSilent = true
	for _, worker := range slices.Sorted(maps.Keys(r.workers)) {
		if !r.isRemoved(uint32(worker)) {
			r.hearOfEnded(worker, r.workers[worker])
		}
	}
}

// noteEnded adds a lineage on the word of some journal nodes, or with none, on word that no removal makes void.
func noteEnded(known *journalpb.Identity, lineage string, tellers []uint32) {
	before := known.Tellers[lineage].GetNodes()
	if len(tellers) == 0 || len(before) == 0 && slices.Contains(known.Ended, lineage) {
		delete(known.Tellers, lineage)
	} else if told := (&journalpb.Tellers{Nodes: union(before, tellers)}); known.Tellers == nil {
		known.Tellers = map[string]*journalpb.Tellers{lineage: told}
	} else {
		known.Tellers[lineage] = told
	}
	known.Ended = union(known.Ended, []string{lineage})
}

// hearOfEnded takes no agent's word, since a provider must not be able to stop a cluster, nor a removed node's, whoever passes that on.
func (r *Record) hearOfEnded(from model.NodeID, said *journalpb.Identity) {
	if from.Role() == model.Agent || from.Role() == model.Runner || said.GetName().GetId() != r.ID {
		return
	}
	own := originIn(said).GetEnded()
	r.change(func(next *journalpb.Identity) {
		for _, lineage := range said.Ended {
			tellers := said.Tellers[lineage].GetNodes()
			if from.Role() == model.Journal && slices.Contains(own, lineage) {
				tellers = union(tellers, []uint32{uint32(from)})
			}
			members := slices.DeleteFunc(slices.Clone(tellers), r.isRemoved)
			if len(tellers) > 0 && len(members) == 0 || from.Role() == model.Worker && r.leavesToArchive(lineage) {
				continue
			}
			noteEnded(next, lineage, members)
		}
	})
}

// leavesToArchive reports whether a worker's word may be about another cluster, and the archive can tell. All that have no id began with the same lineage.
func (r *Record) leavesToArchive(lineage string) bool {
	return r.ID == "" && lineage == endedAs("") && r.Archive != "" && (r.archiveRead || !r.archiveSilent)
}

func (r *Record) isRemoved(node uint32) bool { return slices.Contains(r.topology.GetRemoved(), node) }

// Ended returns an error, for good, once the node knows that a recovery has ended its lineage.
func (r *Record) Ended() error {
	own := r.introduction.Load()
	if own.Blank || !hasEnded(own, own.Name.Lineage) {
		return nil
	}
	return fmt.Errorf("%s is of lineage %s, which a recovery has replaced; put back the later folders, or restart every journal node with --accept-loss",
		r.Self, Shown(own.Name.Lineage))
}
