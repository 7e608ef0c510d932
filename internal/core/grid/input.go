package grid

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/core/rules"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

// input waits for its seal. Once it is decoded, it is malformed if it holds no message.
type input struct {
	kind        model.Kind
	source, seq uint64
	// kept says that the body is still to be decoded.
	kept      bool
	body      []byte
	control   *journalpb.Control
	requests  *journalpb.Requests
	unstamped bool
	// ordinal is the input's place in the lane, and the id of the fault that it may raise.
	ordinal uint64
}

// receive decodes an input at once, unless its seal may bring other rules, which know other fields.
func (g *Grid) receive(in *model.Input) input {
	received := input{kind: in.Kind, source: in.Source, seq: in.Seq}
	if g.Rules() == rules.Latest() {
		received.decode(rules.Latest(), in.Body)
	} else {
		received.kept, received.body = true, slices.Clone(in.Body)
	}
	return received
}

func (in *input) decodeKept(set rules.Set) {
	if in.kept {
		in.kept = false
		in.decode(set, in.body)
	}
}

func (in *input) decode(set rules.Set, body []byte) {
	if in.kind != model.KindControl {
		in.requests = decodeUnder[journalpb.Requests](set, body)
		return
	}
	in.control = decodeUnder[journalpb.Control](set, body)
	// The second release logged a rejection for each kind that it had added, if a journal node sent it under the first rules.
	if set == (rules.Set{}) && in.control != nil && in.control.Kind == nil && model.SourceNode(in.source).Role() == model.Journal {
		in.control = decodeUnder[journalpb.Control](rules.All()[1], body)
	}
}

// decodeUnder returns nil for malformed bytes.
func decodeUnder[M any, P interface {
	*M
	proto.Message
}](set rules.Set, body []byte) P {
	message := P(new(M))
	if (proto.UnmarshalOptions{DiscardUnknown: true}).Unmarshal(set.KnownFields(string(proto.MessageName(message)), body), message) != nil {
		return nil
	}
	return message
}
