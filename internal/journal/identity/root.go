package identity

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/journal/wal"
)

// Earlier releases drew no lineages. What they stored is of the root lineage, whose name follows from the folder: the word
// of its restore if it had one, and the number of its last recovery if it had one. So a folder that missed either differs.

const beforeRecovery = "+"

// word returns a lineage as stored names have it, without the number of a recovery.
func word(name *journalpb.ClusterName) string {
	word, _, _ := strings.Cut(name.GetLineage(), beforeRecovery)
	return word
}

// isRestoreWord reports whether a lineage began with an earlier release's restore.
func isRestoreWord(lineage string) bool { return strings.Contains(lineage, "-") }

// Owns reports whether an archive that bears that name is that of the node's root lineage. A blank node can go only by the id.
func (r *Record) Owns(name *journalpb.ClusterName) bool {
	if r.Blank() {
		return name.GetId() == r.ID
	}
	return word(name) == word(r.Name()) && (word(name) != "" || name.GetId() == r.ID)
}

// nameEarlierRecovery completes the lineage of a folder that has been through one.
func (r *Record) nameEarlierRecovery() {
	name := r.known.Name
	if last := lastRecovery(r.topology); last != nil && !r.known.Blank && name.Lineage == word(name) {
		name.Lineage, r.known.Growth = fmt.Sprint(name.Lineage, beforeRecovery, last.Number), nil
	}
}

func lastRecovery(topology *journalpb.Topology) (last *journalpb.Kept) {
	if len(topology.GetLanes()) > 0 {
		for _, kept := range topology.Lanes[model.ControlLane].Recoveries {
			last = kept
		}
	}
	return last
}

// checkNotGivenUp refuses a log that missed such a recovery, and whose node has saved the recovery's topology all the same.
func checkNotGivenUp(log *wal.Log, topology *journalpb.Topology) error {
	last := lastRecovery(topology)
	for _, id := range log.Lanes() {
		recoveries := []*journalpb.Kept{{Term: last.GetTerm()}}
		if int(id) < len(topology.Lanes) {
			recoveries = topology.Lanes[id].Recoveries
		}
		commit := log.State(id).Commit
		term, _ := log.Term(id, commit) // 0 for an entry that it lacks
		if term > 0 && slices.ContainsFunc(recoveries, func(kept *journalpb.Kept) bool { return term < kept.Term && commit > kept.Index }) {
			return errors.New("its log has entries that a recovery gave up; keep a copy of this node's data folder, then start the node with an empty one")
		}
	}
	return nil
}
