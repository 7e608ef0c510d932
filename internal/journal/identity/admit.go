package identity

import (
	"fmt"

	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
)

// Admit refuses a message that may be of a history which a restore or a recovery has given up, from a peer that Meet cannot turn away.
// The introduction is the latest on the message's link, or nil if the peer is of an earlier release.
func (r *Record) Admit(from model.NodeID, introduction, msg proto.Message) error {
	said, _ := introduction.(*journalpb.Identity)
	// A restore that names the cluster has also put rules in force that no earlier release can run.
	// The rest of such a worker's messages are heard, so that it gets to see that, and stops.
	if _, testifies := msg.(*meshpb.Testimony); said == nil && (testifies || from.Role() == model.Journal) && r.Name().GetRestore() != "" {
		return fmt.Errorf("%s runs an earlier release, which knows nothing of this cluster's restore; upgrade it, and start it with an empty folder", from)
	}
	switch msg.(type) {
	// The rest is heard, since a journal node with an empty folder knows of no recovery either, and needs its witnesses.
	case *meshpb.FoundCheckpoint, *meshpb.Feed, *meshpb.ScheduleUpdate, *meshpb.Outputs:
		if from.Role() != model.Journal {
			break
		}
		if said == nil {
			r.followEarlierRelease()
		}
		if said.GetRecovery() < r.LatestRecovery() {
			return fmt.Errorf("%s knows nothing of the cluster's last recovery; if it was lost in that, stop it, and start it with an empty folder", from)
		}
	}
	return nil
}

// followEarlierRelease notes that the node runs a history from before any recovery, unless it knows better. Word of one then has it start afresh.
func (r *Record) followEarlierRelease() {
	if r.introduction.Load().Recovery != nil {
		return
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.change(func(next *journalpb.Identity) { next.Recovery = new(next.GetRecovery()) })
}
