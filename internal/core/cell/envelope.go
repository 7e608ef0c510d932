package cell

import (
	"encoding/binary"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
)

// envelope is one message in the body of a crossing between cells. A call or
// answer holds nothing of its sender but what belongs to that link.
type envelope struct {
	kind   reprisev1.MessageKind // kindMessage, kindCall or kindAnswer
	reason reprisev1.Reason      // why an answer has no content
	// to is the receiver of a message, or the number of a call on its link.
	to               uint64
	sender           uint64
	tag, key, origin int64
	content          []byte
}

func (e *envelope) append(body []byte) []byte {
	for _, v := range [...]uint64{
		uint64(e.kind), uint64(e.reason), e.to, e.sender,
		protowire.EncodeZigZag(e.tag), protowire.EncodeZigZag(e.key), protowire.EncodeZigZag(e.origin),
	} {
		body = binary.AppendUvarint(body, v)
	}
	return protowire.AppendBytes(body, e.content)
}

// read unpacks the first envelope of body and returns its size. The content aliases body.
func (e *envelope) read(body []byte) (int, error) {
	var fields [7]uint64
	size := 0
	for i := range fields {
		v, n := protowire.ConsumeVarint(body[size:])
		if n < 0 {
			return 0, model.ErrMalformed
		}
		fields[i], size = v, size+n
	}
	content, n := protowire.ConsumeBytes(body[size:])
	*e = envelope{
		kind: reprisev1.MessageKind(fields[0]), reason: reprisev1.Reason(fields[1]), to: fields[2], sender: fields[3],
		tag: protowire.DecodeZigZag(fields[4]), key: protowire.DecodeZigZag(fields[5]), origin: protowire.DecodeZigZag(fields[6]),
		content: content,
	}
	if n < 0 || e.kind != kindMessage && e.kind != kindCall && e.kind != kindAnswer {
		return 0, model.ErrMalformed
	}
	return size + n, nil
}
