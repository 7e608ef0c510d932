package copies

import (
	"encoding/binary"

	"github.com/cespare/xxhash/v2"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/core/record"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
)

// Dated is a record.SendMark that also tells epochs apart.
func Dated(mark uint64, epoch model.Epoch) uint64 { return mark + uint64(epoch) }

// DigestMark is a block's share in the sum by which a copy's epoch is held against the journal's.
func DigestMark(d model.CellDigest) uint64 {
	return binary.LittleEndian.Uint64(d.Digest[:]) * (2*uint64(d.Cell) + 1)
}

// Marker finds the record.SendMark of what a copy has sent. It keeps a buffer between calls.
type Marker struct{ block []byte }

// keptBlockBytes bounds that buffer.
const keptBlockBytes = 64 << 10

// Output returns that of a command or reply.
func (m *Marker) Output(out *meshpb.Output) uint64 {
	sent := reprisev1.Sent{Number: out.Number, Tag: out.Tag}
	if out.Reservation != 0 {
		sent.To, sent.Fingerprint = &reprisev1.Sent_Reservation{Reservation: out.Reservation}, xxhash.Sum64String(out.Payload.GetJson())
	} else {
		sent.To, sent.Payload = &reprisev1.Sent_Address{Address: out.Address}, out.Payload
	}
	return m.mark(model.CellID(out.Cell), &sent)
}

// Crossing returns that of a crossing, or of its stamp.
func (m *Marker) Crossing(in *model.Input) uint64 {
	return m.mark(model.CellID(in.Source), &reprisev1.Sent{To: &reprisev1.Sent_Cell{Cell: uint64(in.Cell)}, Number: in.Seq, Fingerprint: in.Check})
}

func (m *Marker) mark(cell model.CellID, sent *reprisev1.Sent) uint64 {
	block := record.AppendSent(m.block[:0], sent)
	if cap(block) <= keptBlockBytes {
		m.block = block
	}
	_, length := binary.Uvarint(block)
	return record.SendMark(cell, block[length:])
}

// Shard returns the number of the copy's shard in its lane.
func (f *Subscriber) Shard() int { return f.shard }
