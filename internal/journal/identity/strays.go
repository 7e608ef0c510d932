package identity

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

// Lineages have no order, so no node can tell which of two is the right one. A journal node that holds entries therefore
// keeps its own, whoever it meets, and the operator is told. A node with nothing to lose follows the journal nodes that can serve.

// strayLasts is how many calls of Settle a stray is remembered for. One that runs keeps dialling.
const strayLasts = 10

func (r *Record) otherLineage(from model.NodeID, said *journalpb.Identity) error {
	own := r.introduction.Load()
	if said == nil || own.Blank || said.Blank || said.GetName().GetLineage() == own.Name.Lineage {
		return nil
	}
	return fmt.Errorf("%s is of lineage %s, and %s of lineage %s", from, Shown(said.GetName().GetLineage()), r.Self, Shown(own.Name.Lineage))
}

// Shown returns a lineage as an operator reads and names it.
func Shown(lineage string) string { return cmp.Or(lineage, "root") }

func (r *Record) ageStrays() {
	for node, v := range r.heard {
		if v.age++; v.age > strayLasts && r.otherLineage(node, v.said) != nil {
			delete(r.heard, node)
		}
	}
	r.outnumbered.Store(r.areMost(len(r.strays()), r.topology))
}

// strays lists the journal nodes that hold entries of another lineage.
func (r *Record) strays() []model.NodeID {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(r.heard)), func(node model.NodeID) bool {
		said := r.heard[node].said
		return len(said.Control) == 0 || r.otherLineage(node, said) == nil
	})
}

// holders lists the journal nodes that hold entries of a lineage.
func (r *Record) holders(lineage string) (nodes []uint32) {
	for node, v := range r.heard {
		if len(v.said.Control) > 0 && v.said.GetName().GetLineage() == lineage {
			nodes = append(nodes, uint32(node))
		}
	}
	return nodes
}

// weighLineages has a node without entries follow a lineage that has most of its control lane, and more journal nodes than the node's own.
// It never goes back to one that a recovery has ended.
func (r *Record) weighLineages() {
	strays := r.strays()
	if r.outnumbered.Store(r.areMost(len(strays), r.topology)); len(strays) == 0 || r.holdsEntries() {
		return
	}
	for _, node := range strays {
		said := r.heard[node].said
		theirs, lead := r.holders(said.GetName().GetLineage()), 0
		for _, replica := range said.Control {
			if slices.Contains(theirs, replica) {
				lead++
			} else if replica != uint32(r.Self) {
				lead--
			}
		}
		if lead > 0 && len(theirs) > len(r.holders(r.known.Name.Lineage)) && !hasEnded(r.known, said.GetName().GetLineage()) {
			r.Stop(adrift{said.GetName().GetLineage()})
			return
		}
	}
}

const strayAdvice = "keep a copy of each folder that a recovery or a restore has left behind, and start its node with an empty one"

// Problems names the journal nodes of other lineages that are running, and says if the node's own has ended.
func (r *Record) Problems() (problems []string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, node := range r.strays() {
		problems = append(problems, fmt.Sprintf("%v, so they do not talk; %s", r.otherLineage(node, r.heard[node].said), strayAdvice))
	}
	if err := r.Ended(); err != nil {
		problems = append(problems, err.Error())
	}
	return problems
}

// Outnumbered returns an error while most journal nodes are of another lineage. The node's word would then mislead a client.
func (r *Record) Outnumbered() error {
	if !r.outnumbered.Load() {
		return nil
	}
	return fmt.Errorf("%s is of lineage %s, and most journal nodes are of another; %s", r.Self, Shown(r.Lineage()), strayAdvice)
}

// adrift stops a node that has no journal to lose, and names the lineage that it is to follow.
type adrift struct{ lineage string }

func (adrift) Error() string {
	return "the journal nodes are of another lineage than this node knew, as after a recovery or a restore"
}

// Rejoin readies the folder of a node that has stopped with that cause, for a start in the journal nodes' lineage.
// It reports false if the cause does not allow another start.
func (r *Record) Rejoin(cause error) (bool, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	found, ok := errors.AsType[adrift](cause)
	if !ok || r.holdsEntries() { // Some may have come while it stopped.
		return ok, nil
	}
	if err := keepAddresses(r.Disk); err != nil {
		r.Log.Warn("cannot keep the journal nodes' addresses", "error", err)
	}
	if err := forgetLineage(r.Disk); err != nil {
		return true, err
	}
	return true, write(r.Disk, &journalpb.Identity{Format: format, Name: &journalpb.ClusterName{Id: r.ID, Lineage: found.lineage}, Ended: r.known.Ended, Tellers: r.known.Tellers})
}
