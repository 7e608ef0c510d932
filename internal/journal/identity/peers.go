package identity

import (
	"cmp"
	"fmt"

	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

// voice is what a journal node has last said of its cluster.
type voice struct {
	said *journalpb.Identity
	// age counts the calls of Settle since then.
	age int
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
	if r.isRemoved(uint32(from)) {
		return err // It is let in only to be told so, and nothing that it says counts.
	}
	if err == nil {
		r.hearOfGrowth(from, said.Growth)
	}
	r.hearWorker(from, said)
	if r.hearOfEnded(from, said); from.Role() != model.Journal {
		return err
	}
	if err == nil {
		r.change(func(next *journalpb.Identity) { r.learn(next, said) })
		r.learnOrigin(said)
	}
	r.heard[from] = &voice{said: said}
	r.weighConfigurations()
	r.weighLineages()
	return err
}

// Admit drops a message from a peer of another lineage, whose link began while this node was blank. In a lineage that has ended, it drops all.
func (r *Record) Admit(from model.NodeID, introduction, _ proto.Message) error {
	said, _ := introduction.(*journalpb.Identity)
	return cmp.Or(r.otherLineage(from, said), r.Ended())
}

func (r *Record) learn(next, said *journalpb.Identity) {
	if next.Blank && !said.Blank {
		next.Name.Lineage, next.Blank = said.GetName().GetLineage(), false
	}
	if next.Founding == nil && said.Founding != nil && shape(said.Founding) == shape(r.Founding) {
		next.Founding = r.Founding
	}
	// A node that runs without the setting, as in a recovery, learns it too.
	if said.Archive != "" && (said.Archive == r.Archive || next.Archive == "") {
		next.Archive = said.Archive
	}
}

// learnOrigin needs no archive, so that any node of a lineage can be the one that a later recovery goes on from.
func (r *Record) learnOrigin(said *journalpb.Identity) {
	if origin := originIn(said); origin != nil && r.origin() == nil {
		_ = r.keep(r.known.Name, origin) // The next link brings it again.
	}
}

// conflict says how a peer's cluster differs from this node's, if it does. Both come to the same verdict.
func (r *Record) conflict(from model.NodeID, said *journalpb.Identity) error {
	return cmp.Or(r.otherConfiguration(from, said), r.otherLineage(from, said))
}

// otherConfiguration keeps only journal nodes apart, since others' configurations place no replica.
func (r *Record) otherConfiguration(from model.NodeID, said *journalpb.Identity) error {
	switch own := r.introduction.Load(); {
	case !r.isJournal() || from.Role() != model.Journal:
	case said.GetName().GetId() != own.Name.Id:
		return fmt.Errorf("%s is of the cluster with the id %q, but this node's configuration says %q; give every node the same file", from, said.GetName().GetId(), own.Name.Id)
	case own.Founding != nil:
		return r.otherShape(from, said)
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

// weighConfigurations stops the node once most journal nodes have another. One or two cannot, so that a stray stops no sound node.
func (r *Record) weighConfigurations() {
	var (
		against int
		reason  error
	)
	for node, v := range r.heard {
		err := r.otherConfiguration(node, v.said)
		// A worker or an agent with another shape forks nothing, but would seem well and miss whole lanes.
		if err == nil && !r.isJournal() && r.unchanged {
			err = r.otherShape(node, v.said)
		}
		// Empty nodes and strays are no evidence against one that has a history.
		if err != nil && (r.known.Blank || !v.said.Blank && r.otherLineage(node, v.said) == nil) {
			against, reason = against+1, err
		}
	}
	if r.areMost(against, r.Founding) {
		r.Stop(reason)
	}
}

// areMost reports whether so many are most of a topology's journal nodes, and of those that have been heard.
func (r *Record) areMost(count int, topology *journalpb.Topology) bool {
	voices := len(r.heard)
	if r.isJournal() {
		voices++
	}
	return 2*count > max(voices, len(topology.GetNodes()))
}
