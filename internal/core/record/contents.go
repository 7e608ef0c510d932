package record

import (
	"encoding/binary"

	"github.com/cespare/xxhash/v2"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/core/rules"
)

// A block's contents are 63 bits. Bit 0 is set, bit K says that it has a record of kind K, and
// each name of its telemetry sets up to three of the bits from firstNameBit. 0 says nothing.
const (
	firstNameBit, nameBits  = 16, 47
	processField, nameField = 1, 2 // of Telemetry
)

// Describe returns the digest of a cell's block under the rules of its epoch.
func Describe(epoch model.Epoch, cell model.CellID, block []byte, inForce rules.Set) model.CellDigest {
	d := model.CellDigest{Epoch: epoch, Cell: cell, Digest: Digest(block)}
	if inForce.ListsContents() {
		d.Contents = Contents(block)
	}
	return d
}

// Contents returns what lets a search pass over a block without reading it.
func Contents(block []byte) uint64 {
	contents := uint64(1)
	var last []byte
	for rest := block; len(rest) > 0; {
		var packed Packed
		if packed, rest = cutBytes(rest); len(packed) == 0 {
			continue
		}
		kind := packed.Kind()
		if contents |= 1 << kind; kind != KindTelemetry {
			continue
		}
		if name := packed.name(); last == nil || string(name) != string(last) {
			contents, last = contents|bitsOf(name), name
		}
	}
	return contents
}

// cutBytes splits off bytes that follow their length. Both results are nil if b is malformed.
func cutBytes(b []byte) (value, rest []byte) {
	if len(b) > 0 && b[0] < 0x80 && int(b[0]) < len(b) {
		return b[1 : 1+b[0]], b[1+b[0]:]
	}
	value, n := protowire.ConsumeBytes(b)
	if n < 0 {
		return nil, nil
	}
	return value, b[n:]
}

func bitsOf(name []byte) (bits uint64) {
	for i, hash := 0, xxhash.Sum64(name); i < 3; i, hash = i+1, hash/nameBits {
		bits |= 1 << (firstNameBit + hash%nameBits)
	}
	return bits
}

// name returns that of a telemetry record.
func (p Packed) name() []byte {
	fields, _ := cutBytes(p[1:])
	if len(fields) > 0 && fields[0] == tag(processField, protowire.VarintType) {
		_, size := binary.Uvarint(fields[1:])
		fields = fields[1+max(size, 0):]
	}
	if len(fields) == 0 || fields[0] != tag(nameField, protowire.BytesType) {
		return nil
	}
	name, _ := cutBytes(fields[1:])
	return name
}

// Filter describes wanted records. The zero value wants all.
type Filter struct{ kinds, name uint64 }

// OfKinds returns a filter for records of any of those kinds.
func OfKinds(kinds ...Kind) (f Filter) {
	for _, kind := range kinds {
		f.kinds |= 1 << kind
	}
	return f
}

// Named returns a filter for the telemetry of one name.
func Named(name string) Filter { return Filter{1 << KindTelemetry, bitsOf([]byte(name))} }

// WantsKind reports whether a record of that kind can be wanted.
func (f Filter) WantsKind(kind Kind) bool { return f.kinds == 0 || f.kinds>>kind&1 == 1 }

// Excludes reports whether a block with those contents is sure to hold no wanted record.
func (f Filter) Excludes(contents uint64) bool {
	return contents != 0 && (f.kinds != 0 && f.kinds&contents == 0 || contents&f.name != f.name)
}
