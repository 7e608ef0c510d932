// Package record writes and reads blocks: the records of one machine in one
// epoch, each a reprise.v1.Record preceded by its length. A block's bytes are
// hashed, so each record has one encoding: fields in order, zeros left out.
package record

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"iter"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
)

// ErrMalformed reports bytes that are not a whole number of records.
var ErrMalformed = errors.New("malformed record block")

// Kind is the number of the field that a Record has set.
type Kind protowire.Number

// The kinds of record.
const (
	KindDelivery Kind = iota + 1
	KindTelemetry
	KindRejection
	KindSent
	KindReservation
	KindEscalation
	KindProcess
	KindJob
	KindFault
	KindScope
	KindDevice
	KindSettings
	KindBorrowed
	KindAct
	KindQueue
)

// Append adds a record to a block. Its strings must be valid UTF-8.
func Append(block []byte, r *reprisev1.Record) []byte {
	var msg proto.Message = r
	// An outage writes these by the thousand, and protobuf encodes a oneof by reflection.
	switch kind := r.Kind.(type) {
	case *reprisev1.Record_Sent:
		return AppendSent(block, kind.Sent) // proto.Marshal would put its oneof last
	case *reprisev1.Record_Job:
		msg, block = kind.Job, open(block, KindJob, proto.Size(kind.Job))
	case *reprisev1.Record_Scope:
		msg, block = kind.Scope, open(block, KindScope, proto.Size(kind.Scope))
	case *reprisev1.Record_Act:
		msg, block = kind.Act, open(block, KindAct, proto.Size(kind.Act))
	default:
		block = binary.AppendUvarint(block, uint64(proto.Size(r)))
	}
	block, err := proto.MarshalOptions{Deterministic: true, UseCachedSize: true}.MarshalAppend(block, msg)
	if err != nil {
		panic(fmt.Sprintf("record: cannot encode %v: %v", r, err))
	}
	return block
}

// Digest returns the digest of a block.
func Digest(block []byte) model.Hash { return sha256.Sum256(block) }

// Packed is one encoded Record, without its length.
type Packed []byte

// All yields the records of a block without decoding them. It stops at
// malformed bytes, which a block that matches its digest does not have.
func All(block []byte) iter.Seq[Packed] {
	return func(yield func(Packed) bool) {
		for rest := block; len(rest) > 0; {
			packed, n := protowire.ConsumeBytes(rest)
			if n < 0 || !yield(packed) {
				return
			}
			rest = rest[n:]
		}
	}
}

// Kind returns what the record is, or 0 if it is empty.
func (p Packed) Kind() Kind {
	if len(p) > 0 && p[0] >= 1<<3 && p[0] < 0x80 {
		return Kind(p[0] >> 3)
	}
	number, _, _ := protowire.ConsumeTag(p)
	return Kind(number)
}

// Decode unpacks the record.
func (p Packed) Decode() (*reprisev1.Record, error) {
	r := new(reprisev1.Record)
	if err := proto.Unmarshal(p, r); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrMalformed, err)
	}
	return r, nil
}

// Decode unpacks every record of a block.
func Decode(block []byte) ([]*reprisev1.Record, error) {
	var records []*reprisev1.Record
	rest := len(block)
	for packed := range All(block) {
		r, err := packed.Decode()
		if err != nil {
			return nil, err
		}
		records = append(records, r)
		rest -= protowire.SizeBytes(len(packed))
	}
	if rest != 0 {
		return nil, ErrMalformed
	}
	return records, nil
}
