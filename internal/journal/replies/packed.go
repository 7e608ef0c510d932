package replies

import (
	"encoding/binary"
	"iter"
	"slices"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
)

// outputOverhead is about what an output holds besides its payload.
const outputOverhead = 128

// Size returns about how much memory an output holds.
func Size(output *meshpb.Output) int { return outputOverhead + sizeOf(output.Payload) }

func sizeOf(payload *reprisev1.Payload) int { return len(payload.GetRaw()) + len(payload.GetJson()) }

// Flags describe a packed reply.
type Flags uint64

// A reply has at most one of the first two.
const (
	raw Flags = 1 << iota
	json
	// Omitted says that the payload was left out, since nobody listened for it at that gateway.
	Omitted
)

// Reply is one reply of a meshpb.Replies, whose bytes it shares.
type Reply struct {
	Address uint64
	Cell    model.CellID
	Epoch   model.Epoch
	Number  uint64
	Tag     int64
	Flags   Flags
	Body    []byte
}

// Pack returns a cell's reply as its copies vouch for it, and as it travels from then on.
func Pack(out *meshpb.Output) []byte {
	r := Reply{Address: out.Address, Cell: model.CellID(out.Cell), Epoch: model.Epoch(out.Epoch), Number: out.Number, Tag: out.Tag}
	switch out.Payload.GetValue().(type) {
	case *reprisev1.Payload_Raw:
		r.Flags = raw
	case *reprisev1.Payload_Json:
		r.Flags = json
	}
	const usualHead = 32
	packed := make([]byte, 0, usualHead+sizeOf(out.Payload))
	return append(append(r.appendHead(packed, sizeOf(out.Payload)), out.Payload.GetRaw()...), out.Payload.GetJson()...)
}

// Append packs the reply again.
func (r *Reply) Append(packed []byte) []byte {
	return append(r.appendHead(packed, len(r.Body)), r.Body...)
}

func (r *Reply) appendHead(packed []byte, size int) []byte {
	for _, n := range [...]uint64{r.Address, uint64(r.Cell), uint64(r.Epoch), r.Number, uint64(r.Tag), uint64(r.Flags), uint64(size)} {
		packed = binary.AppendUvarint(packed, n)
	}
	return packed
}

// read takes the first of some packed replies, and returns its length, or 0 if there is none.
func (r *Reply) read(packed []byte) (length int) {
	var head [7]uint64
	for i := range head {
		value, n := binary.Uvarint(packed[length:])
		if n <= 0 {
			return 0
		}
		head[i], length = value, length+n
	}
	if head[6] > uint64(len(packed)-length) {
		return 0
	}
	*r = Reply{head[0], model.CellID(head[1]), model.Epoch(head[2]), head[3], int64(head[4]), Flags(head[5]), packed[length:][:head[6]]}
	return length + len(r.Body)
}

// All yields packed replies.
func All(packed []byte) iter.Seq[Reply] {
	return func(yield func(Reply) bool) {
		var r Reply
		for rest, n := packed, 0; ; rest = rest[n:] {
			if n = r.read(rest); n == 0 || !yield(r) {
				return
			}
		}
	}
}

// Payload returns a copy of the reply's value, or nil if it has none.
func (r *Reply) Payload() *reprisev1.Payload {
	switch {
	case r.Flags&raw != 0:
		return &reprisev1.Payload{Value: &reprisev1.Payload_Raw{Raw: slices.Clone(r.Body)}}
	case r.Flags&json != 0:
		return &reprisev1.Payload{Value: &reprisev1.Payload_Json{Json: string(r.Body)}}
	}
	return nil
}
