package record

import (
	"bytes"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/reprise-grid/reprise/internal/core/model"
)

// Probe looks for a number that a block's contents cannot list, without decoding any record. The zero value finds every block.
type Probe struct {
	Field Field
	// Value is as it is encoded.
	Value uint64
}

// Field is one that several kinds of record have. The numbers pass between nodes.
type Field uint32

const (
	byTag Field = iota + 1
	byProcess
)

// fieldNumbers holds, by Field and kind, the field's number in such a record, or 0.
var fieldNumbers = [...][firstNameBit]protowire.Number{
	byTag:     {KindDelivery: 4, KindRejection: 4, KindSent: 5},
	byProcess: {KindDelivery: 1, KindTelemetry: 1, KindRejection: 1, KindEscalation: 1, KindProcess: 2, KindBorrowed: 1},
}

// WithTag returns a probe for the records with a tag.
func WithTag(tag int64) Probe { return Probe{byTag, protowire.EncodeZigZag(tag)} }

// OfProcess returns a probe for the records about a process.
func OfProcess(pid uint64) Probe { return Probe{byProcess, pid} }

// Finds reports whether a block may hold a wanted record.
func (p Probe) Finds(block []byte) bool {
	if p.Value != 0 && !bytes.Contains(block, protowire.AppendVarint(nil, p.Value)) {
		return false
	}
	for packed := range All(block) {
		if p.Matches(packed) {
			return true
		}
	}
	return false
}

// Matches reports whether a record may be wanted.
func (p Probe) Matches(packed Packed) bool {
	kind := int(packed.Kind())
	if p.Field == 0 || int(p.Field) >= len(fieldNumbers) || kind >= firstNameBit {
		return true
	}
	wanted := fieldNumbers[p.Field][kind]
	if wanted == 0 {
		return false
	}
	// Fields are in order of number, and one that is 0 is left out.
	for fields, _ := protowire.ConsumeBytes(packed[1:]); len(fields) > 0; {
		number, wireType, size := protowire.ConsumeTag(fields)
		if size < 0 || number > wanted {
			break
		} else if number == wanted {
			value, _ := protowire.ConsumeVarint(fields[size:])
			return value == p.Value
		}
		fields = fields[size+max(protowire.ConsumeFieldValue(number, wireType, fields[size:]), 0):]
	}
	return p.Value == 0
}

// RuledOut stands for a block that matches its digest, and in which a probe finds nothing. No block has these bytes.
const RuledOut = "\xff"

// Accepts reports whether an answer to a request with the probe is the block of a digest, or rules it out.
func (p Probe) Accepts(answer []byte, d model.CellDigest) bool {
	return p.Field != 0 && string(answer) == RuledOut || Digest(answer) == d.Digest
}
