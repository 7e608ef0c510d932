package record

import (
	"bytes"

	"github.com/cespare/xxhash/v2"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/core/rules"
)

// A block's contents are 63 bits. Bit 0 is set, bit K says that it has a record of kind K, and
// each name of its telemetry sets up to three of the bits from firstNameBit. 0 says nothing.
const (
	firstNameBit, nameBits = 16, 47
	nameField              = 2 // of Telemetry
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
	for packed := range All(block) {
		kind := packed.Kind()
		if contents |= 1 << kind; kind != KindTelemetry {
			continue
		}
		if name := packed.name(); last == nil || !bytes.Equal(name, last) {
			contents, last = contents|bitsOf(name), name
		}
	}
	return contents
}

func bitsOf(name []byte) (bits uint64) {
	for i, hash := 0, xxhash.Sum64(name); i < 3; i, hash = i+1, hash/nameBits {
		bits |= 1 << (firstNameBit + hash%nameBits)
	}
	return bits
}

// name returns that of a telemetry record.
func (p Packed) name() []byte {
	fields, _ := protowire.ConsumeBytes(p[1:])
	for len(fields) > 0 {
		number, _, size := protowire.ConsumeField(fields)
		if size < 0 || number > nameField {
			break
		}
		if number == nameField {
			name, _ := protowire.ConsumeBytes(fields[1:])
			return name
		}
		fields = fields[size:]
	}
	return nil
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
