package identity

import (
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/historypb"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

// A recovery ends the lineage that it goes on from, and every node of the heir keeps its origin, which says so.
// A restore ends nothing, since it may be a drill.

// hasEnded reports whether recoveries lead from a lineage to the one with an origin.
func hasEnded(origin *historypb.Origin, lineage string) bool {
	if isRestoreWord(lineage) || strings.Contains(lineage, beforeRecovery) {
		lineage = ""
	}
	for ; origin != nil && origin.Archive == ""; origin = origin.Before {
		if origin.Lineage == Shown(lineage) {
			return true
		}
	}
	return false
}

func originIn(said *journalpb.Identity) *historypb.Origin {
	origin := new(historypb.Origin)
	if len(said.Origin) == 0 || proto.Unmarshal(said.Origin, origin) != nil {
		return nil
	}
	return origin
}

// hearOfHeir takes no agent's word, since a provider must not be able to keep a cluster from starting.
func (r *Record) hearOfHeir(from model.NodeID, said *journalpb.Identity) {
	if from.Role() != model.Agent && r.otherLineage(from, said) != nil && hasEnded(originIn(said), r.known.Name.Lineage) {
		r.heir.Store(said.GetName().GetLineage())
	}
}

// Heir returns a lineage that has replaced the node's by a recovery, if a peer has shown one since the node started.
func (r *Record) Heir() string {
	heir, _ := r.heir.Load().(string)
	return heir
}
