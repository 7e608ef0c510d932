package identity

import (
	"errors"
	"fmt"

	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

// voice is what a journal node has last said of its cluster.
type voice struct {
	said *journalpb.Identity
	// overheard says that it is of a release that does not introduce itself.
	overheard bool
}

// Introduction returns what the node begins its links with. It is the same value until there is news.
func (r *Record) Introduction() proto.Message { return r.introduction.Load() }

// Meet takes a peer's introduction, and returns an error if the two must not talk. It ignores other messages.
func (r *Record) Meet(from model.NodeID, msg proto.Message) error {
	said, ok := msg.(*journalpb.Identity)
	if !ok {
		return nil
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.settle()
	err := r.conflict(from, said)
	if err == nil {
		r.hearOfGrowth(from, said.Growth)
		err = r.hearOfRecovery(from, said)
	}
	if from.Role() != model.Journal {
		return err
	}
	if err == nil {
		r.change(func(next *journalpb.Identity) { r.learn(next, said) })
	}
	r.hear(from, voice{said: said})
	return err
}

// Overhear takes a topology that a peer has sent, which is all that a node of an earlier release says of its cluster.
func (r *Record) Overhear(from model.NodeID, topology *journalpb.Topology) {
	if from.Role() != model.Journal || topology.Version != r.Founding.Version {
		return
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if before, known := r.heard[from]; !known || before.overheard {
		r.hear(from, voice{said: &journalpb.Identity{Name: r.known.Name, Founding: topology}, overheard: true})
	}
}

func (r *Record) learn(next, said *journalpb.Identity) {
	if next.Blank && !said.Blank {
		next.Name.Restore, next.Blank = said.GetName().GetRestore(), false
	}
	if next.Founding == nil && said.Founding != nil && shape(said.Founding) == shape(r.Founding) {
		next.Founding = r.Founding
	}
	if said.Archive != "" && said.Archive == r.Archive {
		next.Archive = r.Archive
	}
}

// conflict says how a peer's cluster differs from this node's, if it does. Both come to the same verdict.
// Only journal nodes are kept apart for their configuration, since others' place no replica.
func (r *Record) conflict(from model.NodeID, said *journalpb.Identity) error {
	own, journals := r.introduction.Load(), r.isJournal() && from.Role() == model.Journal
	switch {
	case journals && said.GetName().GetId() != own.Name.Id:
		return fmt.Errorf("%s is of the cluster with the id %q, but this node's configuration says %q; give every node the same file", from, said.GetName().GetId(), own.Name.Id)
	case journals && own.Founding != nil && r.otherShape(from, said) != nil:
		return r.otherShape(from, said)
	case !own.Blank && !said.Blank && said.GetName().GetRestore() != own.Name.Restore:
		return fmt.Errorf("%s and this node are on different sides of a restore; keep a copy of the folder that was left behind, and start its node with an empty one", from)
	}
	return nil
}

func (r *Record) otherShape(from model.NodeID, said *journalpb.Identity) error {
	if said.Founding == nil || shape(said.Founding) == shape(r.Founding) {
		return nil
	}
	return fmt.Errorf("%s has a cluster founded with %s, but this node's configuration says %s; give every node the file that it was founded with",
		from, shape(said.Founding), shape(r.Founding))
}

// hear stops the node once most journal nodes are of another cluster. One or two cannot, so that a stray stops no sound node.
func (r *Record) hear(from model.NodeID, v voice) {
	r.heard[from] = v
	voices, holdsState := len(r.heard), r.holdsState()
	if r.isJournal() {
		voices++
	}
	var (
		against int
		reason  error
		theirs  *journalpb.ClusterName
	)
	for node, v := range r.heard {
		err := r.conflict(node, v.said)
		// A worker or an agent with another shape forks nothing, but would seem well and miss whole lanes.
		if err == nil && !r.isJournal() && r.unchanged {
			err = r.otherShape(node, v.said)
		}
		// Empty nodes are no evidence against one that has a history.
		if err != nil && (!v.said.Blank || !holdsState) {
			against, reason, theirs = against+1, err, v.said.GetName()
		}
	}
	if 2*against <= max(voices, len(r.Founding.Nodes)) {
		return
	}
	if r.isJournal() && holdsState || theirs.GetRestore() == r.known.Name.Restore {
		r.Stop(reason)
	} else {
		r.Stop(adrift{theirs.GetRestore()})
	}
}

// adrift stops a node that has no journal to lose, and names the restore that the journal nodes are of.
type adrift struct{ restore string }

func (adrift) Error() string {
	return "the journal nodes are of another cluster than this node knew, as after a restore"
}

// Rejoin readies the folder of a node that has stopped with that cause, for a start in the journal nodes' cluster.
// It reports false if the cause does not allow one.
func (r *Record) Rejoin(cause error) (bool, error) {
	found, ok := errors.AsType[adrift](cause)
	if !ok {
		return errors.Is(cause, errRecovered), nil
	}
	if err := forget(r.Disk); err != nil {
		return true, err
	}
	return true, write(r.Disk, &journalpb.Identity{Format: format, Name: &journalpb.ClusterName{Id: r.ID, Restore: found.restore}})
}
