package lane

import (
	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

// withKnownFields returns a packed input without the fields that this release does not know. Agents and workers may be of a later
// one, but while this node leads, the rules in force ignore all that they have added. Gateways check what callers give them.
func withKnownFields(in *model.Input, packed []byte) []byte {
	if in.Kind != model.KindControl || model.SourceNode(in.Source).Role() == model.Journal {
		return packed
	}
	var control journalpb.Control
	if (proto.UnmarshalOptions{DiscardUnknown: true}).Unmarshal(in.Body, &control) != nil {
		return packed // The grid rejects it.
	}
	known := *in
	known.Body = model.Marshal(&control)
	return known.Append(nil)
}
