package cell

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

// Stops reports whether an input of decisions orders its cell to end.
func Stops(in *model.Input) bool {
	var all journalpb.Decisions
	return proto.Unmarshal(in.Body, &all) == nil && slices.ContainsFunc(all.Decisions, func(d *journalpb.Decision) bool {
		return d.GetStop() != 0 || d.GetFault().GetAction() == reprisev1.Action_ACTION_TERMINATE
	})
}
