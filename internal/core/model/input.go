package model

import (
	"encoding/binary"
	"errors"
	"iter"

	"github.com/cespare/xxhash/v2"
)

// Kind says what an input is, and so what its body holds.
type Kind uint8

// The kinds of input. The numbers are stored.
const (
	// KindSeal ends an epoch in the control lane. Its body is a Seal.
	KindSeal Kind = iota + 1
	// KindMarker starts an epoch in a data lane, and repeats that epoch's seal.
	KindMarker
	// KindDecision follows its marker in the same entry, unless KindPiece says otherwise. Its body is carried journalpb.Decisions.
	KindDecision
	// KindCrossing is an arrival stamp. Its body is carried: journalpb.Requests
	// for the grid, or messages for a cell.
	KindCrossing
	// KindResults holds the Items that one window produced.
	KindResults
	// KindClient holds one Item from a client.
	KindClient
	// KindControl holds a journalpb.Control.
	KindControl

	// The remaining kinds are the journal's own bookkeeping. No machine sees them.

	// KindDigests holds journalpb.Digests.
	KindDigests
	// KindHashes holds journalpb.Hashes.
	KindHashes
	// KindChunk holds a journalpb.Chunk.
	KindChunk
	// KindEviction holds a journalpb.Divergence, and stops the outvoted copy.
	KindEviction
	// KindTopology holds a journalpb.Topology.
	KindTopology
	// KindEnded holds a journalpb.JobList of jobs that have ended, whose clients the lane can forget.
	KindEnded
	// KindPiece ends each entry of an epoch whose decisions take several. The next begins with
	// the decisions for its Cell, which is 0 in the last. No other input for a machine lies between them.
	KindPiece
	// KindReceipts holds journalpb.Receipts.
	KindReceipts
	// KindAudits holds journalpb.Audits.
	KindAudits

	kindLimit
)

// ForMachines reports whether the grid or cells see inputs of this kind.
func (k Kind) ForMachines() bool { return k <= KindControl }

// Carried reports whether the body can be derived again, and so has no authority.
func (k Kind) Carried() bool { return k == KindDecision || k == KindCrossing }

// MaxBody is the largest body of one input.
const MaxBody = 16 << 20

// Input is the unit that lanes store. A lane's entry is a run of packed inputs,
// and a seal or marker is always the first of its entry.
type Input struct {
	Kind Kind
	// Followed says that the same entry has a later crossing to this cell from its own job. The lane's leader sets it.
	Followed bool
	// Cell is the destination.
	Cell CellID
	// Source is the producer: a cell for crossings, a SessionAddress for client
	// messages, and otherwise the result of SourceOf.
	Source uint64
	// Seq counts from 1 without gaps in its stream: one source and lane, or for
	// client messages, one source and cell. A control input with Seq 0 belongs to
	// no stream and must be harmless to repeat.
	Seq uint64
	// Prev lets a lane that has forgotten the stream take it up again. For a
	// crossing it is the Epoch of the one before, and otherwise the highest Seq
	// acknowledged so far.
	Prev uint64
	// Epoch is the causal epoch, before which the input is never placed. For a
	// seal, marker or decision it is the epoch itself.
	Epoch Epoch
	// Check is Checksum of a crossing's body. It stays when the body is dropped.
	Check uint64
	Body  []byte
}

// followedBit is added to the kind of a packed crossing.
const followedBit = 0x80

// BetweenParts reports whether the input is a crossing within one job.
func (in *Input) BetweenParts() bool {
	return in.Kind == KindCrossing && CellID(in.Source).Job() == in.Cell.Job()
}

// SetFollowed sets Followed in a packed crossing.
func SetFollowed(packed []byte) { packed[0] |= followedBit }

// Destination returns the Cell of a packed input, which must be well formed.
func Destination(packed []byte) CellID {
	cell, _ := binary.Uvarint(packed[1:])
	return CellID(cell)
}

// Checksum is the hash in an arrival stamp.
func Checksum(body []byte) uint64 { return xxhash.Sum64(body) }

// Mark identifies a crossing with its content. The marks of the crossings sent
// in an epoch and those of the stamps that name it have the same sum.
func (in *Input) Mark() uint64 {
	var buf [32]byte
	for i, v := range [...]uint64{in.Source, uint64(in.Cell), in.Seq, in.Check} {
		binary.LittleEndian.PutUint64(buf[8*i:], v)
	}
	return xxhash.Sum64(buf[:])
}

// Append packs the input onto buf.
func (in *Input) Append(buf []byte) []byte { return appendBytes(in.appendFields(buf), in.Body) }

// Size returns how many bytes Append adds.
func (in *Input) Size() int {
	var head [1 + 7*binary.MaxVarintLen64]byte
	return len(binary.AppendUvarint(in.appendFields(head[:0]), uint64(len(in.Body)))) + len(in.Body)
}

func (in *Input) appendFields(buf []byte) []byte {
	if buf = append(buf, byte(in.Kind)); in.Followed {
		SetFollowed(buf[len(buf)-1:])
	}
	buf = binary.AppendUvarint(buf, uint64(in.Cell))
	buf = binary.AppendUvarint(buf, in.Source)
	buf = binary.AppendUvarint(buf, in.Seq)
	buf = binary.AppendUvarint(buf, in.Prev)
	buf = binary.AppendUvarint(buf, uint64(in.Epoch))
	if in.Kind == KindCrossing {
		buf = binary.LittleEndian.AppendUint64(buf, in.Check)
	}
	return buf
}

// ErrMalformed reports packed bytes that cannot be read.
var ErrMalformed = errors.New("malformed packed data")

// Read unpacks the first input of buf and returns its packed size. The body aliases buf.
func (in *Input) Read(buf []byte) (int, error) {
	r := reader{buf: buf}
	in.Kind = Kind(r.byte())
	if in.Followed = in.Kind == KindCrossing|followedBit; in.Followed {
		in.Kind = KindCrossing
	} else if in.Kind >= kindLimit {
		return 0, Later("an input has kind", uint64(in.Kind), uint64(kindLimit-1))
	}
	var head [5]uint64
	r.uvarints(head[:])
	in.Cell, in.Source, in.Seq, in.Prev, in.Epoch = CellID(head[0]), head[1], head[2], head[3], Epoch(head[4])
	in.Check = 0
	if in.Kind == KindCrossing {
		in.Check = r.fixed64()
	}
	in.Body = r.bytes()
	if r.failed || in.Kind == 0 {
		return 0, ErrMalformed
	}
	return r.at, nil
}

// Inputs yields each input of buf with its packed bytes. The input is reused
// from one to the next. It stops at malformed bytes, so use Validate first on
// anything that did not come from a lane.
func Inputs(buf []byte) iter.Seq2[*Input, []byte] {
	return func(yield func(*Input, []byte) bool) {
		var in Input
		for rest := buf; len(rest) > 0; {
			n, err := in.Read(rest)
			if err != nil || !yield(&in, rest[:n:n]) {
				return
			}
			rest = rest[n:]
		}
	}
}

// Validate checks that buf is a whole number of packed inputs.
func Validate(buf []byte) error {
	var in Input
	for len(buf) > 0 {
		n, err := in.Read(buf)
		if err != nil {
			return err
		}
		buf = buf[n:]
	}
	return nil
}
