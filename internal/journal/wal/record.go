package wal

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
	"iter"

	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

// formatVersion is stated by the first record of every segment.
const formatVersion = 1

const headerBytes = 36

type kind uint16

const (
	kindDirectory kind = iota + 1 // index is the format version
	kindEntry
	kindMembers // an entry that changes the members
	kindVote
	kindBase // the log now starts after this index and term
	kindIndex
	kindSnapshot
	kindDrop // the lane has no entries and no snapshot any more
	kindLimit
)

// record is the unit of every file in the log.
type record struct {
	kind        kind
	lane        model.LaneID
	index, term uint64
	// synced is how much of the file was durable when the record was written. It
	// tells damage to confirmed writes from a torn last batch.
	synced uint32
	body   []byte
}

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// place is where a record lies. It seeds the checksum, so that a sound record in the wrong place fails.
type place struct {
	segment uint64 // 0 in files that belong to no segment
	offset  int
}

func (p place) checksum(header []byte) uint32 {
	return crc32.Update(uint32(p.segment)*0x9e3779b1+uint32(p.offset)+1, castagnoli, header)
}

func (r record) size() int { return headerBytes + len(r.body) }

func (r record) appendTo(dst []byte, at place) []byte {
	start := len(dst)
	dst = binary.LittleEndian.AppendUint16(dst, uint16(r.kind))
	dst = binary.LittleEndian.AppendUint16(dst, uint16(r.lane))
	dst = binary.LittleEndian.AppendUint32(dst, uint32(len(r.body)))
	dst = binary.LittleEndian.AppendUint64(dst, r.index)
	dst = binary.LittleEndian.AppendUint64(dst, r.term)
	dst = binary.LittleEndian.AppendUint32(dst, r.synced)
	dst = binary.LittleEndian.AppendUint32(dst, crc32.Checksum(r.body, castagnoli))
	dst = binary.LittleEndian.AppendUint32(dst, at.checksum(dst[start:]))
	return append(dst, r.body...)
}

// decodeRecord reads the record at the start of data. If only its body is bad, size is still right.
func decodeRecord(data []byte, at place) (r record, size int, ok bool) {
	if len(data) < headerBytes {
		return record{}, 0, false
	}
	r.kind = kind(binary.LittleEndian.Uint16(data))
	if r.kind == 0 || r.kind >= kindLimit || binary.LittleEndian.Uint32(data[32:]) != at.checksum(data[:32]) {
		return record{}, 0, false
	}
	length := binary.LittleEndian.Uint32(data[4:])
	if uint64(length) > uint64(len(data)-headerBytes) {
		return record{}, 0, false
	}
	size = headerBytes + int(length)
	r.lane = model.LaneID(binary.LittleEndian.Uint16(data[2:]))
	r.index = binary.LittleEndian.Uint64(data[8:])
	r.term = binary.LittleEndian.Uint64(data[16:])
	r.synced = binary.LittleEndian.Uint32(data[24:])
	r.body = data[headerBytes:size:size]
	return r, size, binary.LittleEndian.Uint32(data[28:]) == crc32.Checksum(r.body, castagnoli)
}

// records yields a file's sound records with their offsets. It steps over a bad body, and stops at a bad header.
func records(data []byte, segment uint64) iter.Seq2[int, record] {
	return func(yield func(int, record) bool) {
		for offset := 0; ; {
			r, size, ok := decodeRecord(data[offset:], place{segment, offset})
			if size == 0 || ok && !yield(offset, r) {
				return
			}
			offset += size
		}
	}
}

// salvage yields whatever looks like a record from an offset on. An entry's data could
// imitate one, so the result is evidence of damage, never content.
func salvage(data []byte, from place) iter.Seq[record] {
	return func(yield func(record) bool) {
		for at, end := from, len(bytes.TrimRight(data, "\x00")); at.offset < end; {
			r, size, ok := decodeRecord(data[at.offset:], at)
			if ok && !yield(r) {
				return
			}
			at.offset += max(size, 1)
		}
	}
}

func entryRecord(lane model.LaneID, e Entry) record {
	r := record{kind: kindEntry, lane: lane, index: e.Index, term: e.Term, body: e.Data}
	if e.Members != nil {
		r.kind, r.body = kindMembers, model.Marshal(e.Members)
	}
	return r
}

func voteRecord(lane model.LaneID, state State) record {
	return record{kind: kindVote, lane: lane, body: model.Marshal(state.encoded())}
}

func (r record) isEntry() bool { return r.kind == kindEntry || r.kind == kindMembers }

func (r record) entry() (Entry, bool) {
	e := Entry{Index: r.index, Term: r.term}
	if r.kind == kindMembers {
		e.Members = new(journalpb.Members)
		return e, proto.Unmarshal(r.body, e.Members) == nil
	}
	if len(r.body) > 0 {
		e.Data = r.body
	}
	return e, r.kind == kindEntry
}
