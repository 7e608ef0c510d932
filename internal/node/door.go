package node

import (
	"fmt"
	"sync"

	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/internal/api/access"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/journal/identity"
	"github.com/reprise-grid/reprise/internal/platform/actor"
	"github.com/reprise-grid/reprise/internal/platform/pki"
)

// door adds to the members' policy what follows from the cluster's identity, for nodes of earlier releases, which do not introduce themselves.
type door struct {
	*identity.Record
	members *access.Members
	// introduced has the nodes that did.
	introduced sync.Map
}

// Meet implements live.Introducer.
func (d *door) Meet(from model.NodeID, msg proto.Message) error {
	if _, ok := msg.(*journalpb.Identity); ok {
		d.introduced.Store(from, true)
	}
	return d.Record.Meet(from, msg)
}

func (d *door) allow(from pki.Identity, to actor.Port, msg proto.Message) error {
	if err := d.members.Allow(from, to, msg); err != nil {
		return err
	}
	if d.leftBehind(from.Node, msg) {
		return fmt.Errorf("%s runs an earlier release, which knows nothing of this cluster's restore; upgrade it, and start it with an empty folder", from.Node)
	}
	if topology, ok := msg.(*journalpb.Topology); ok {
		d.Overhear(from.Node, topology)
	}
	return nil
}

// leftBehind reports whether a message may speak for the history before a restore. One that names the cluster has also put
// rules in force that no earlier release can run. The rest of a worker's messages are heard, so that it gets to see that, and stops.
func (d *door) leftBehind(from model.NodeID, msg proto.Message) bool {
	if _, testifies := msg.(*meshpb.Testimony); !testifies && from.Role() != model.Journal || d.Name().GetRestore() == "" {
		return false
	}
	_, introduced := d.introduced.Load(from)
	return !introduced
}
