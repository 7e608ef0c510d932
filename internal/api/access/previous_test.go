package access

import (
	"errors"
	"testing"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/core/rules"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/journal/upgrade"
)

func TestNoVoteOfTheLastReleaseCountsUntilItsOwnUpgradeIsKnownToBeFinalized(t *testing.T) {
	last, peer := rules.Oldest().Version(), model.NodeOf(model.Journal, 2)
	members, finalized := NewMembers(&journalpb.Topology{Version: 1, Semantics: last - 1}), &journalpb.Topology{Version: 2, Semantics: last}
	if members.Unfinalized() {
		t.Error("after a full stop, it complains of nodes that it has not met")
	}
	if err := members.AllowPrevious(peer, last, new(meshpb.ReplicaMessage)); !errors.Is(err, upgrade.ErrUnfinalized) || !members.Unfinalized() {
		t.Errorf("a replica's message gets %v", err)
	}
	if err := members.AllowPrevious(peer, last, finalized); err != nil {
		t.Fatalf("it cannot hear of the switch: %v", err)
	}
	members.Adopt(finalized)
	if err := members.AllowPrevious(peer, last, new(meshpb.ReplicaMessage)); err != nil || members.Unfinalized() {
		t.Errorf("after the switch, a replica's message gets %v", err)
	}
}
