package history

import (
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

// Derivable reports whether replay can make an input's body again. It cannot
// for a crossing that an outvoted copy may have sent: that is a recorded input.
func Derivable(in *model.Input, divergences []*journalpb.Divergence) bool {
	if in.Kind != model.KindCrossing {
		return in.Kind.Carried()
	}
	source := model.CellID(in.Source)
	for _, d := range divergences {
		if uint64(in.Epoch) >= d.FromEpoch && uint64(in.Epoch) <= d.ThroughEpoch &&
			(d.Unbalanced || model.LaneID(d.Lane) == source.Lane() && int(d.Shard) == source.Shard()) {
			return false
		}
	}
	return true
}

// AppendWithBody packs an input onto buf with another body, or with none.
func AppendWithBody(buf []byte, in *model.Input, body []byte) []byte {
	changed := *in
	changed.Body = body
	return changed.Append(buf)
}
