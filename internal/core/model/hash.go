package model

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"sort"
)

// Hash is a SHA-256 sum.
type Hash = [sha256.Size]byte

// CellDigest is the SHA-256 of the records that one machine produced in one
// epoch. A machine that produced none has no digest for that epoch.
type CellDigest struct {
	Epoch  Epoch
	Cell   CellID
	Digest Hash
	// Contents is record.Contents of the block, or 0 if the rules do not list them.
	Contents uint64
}

// CompareDigests orders digests by epoch and then by cell, as hashes take them.
func CompareDigests(a, b CellDigest) int {
	return cmp.Or(cmp.Compare(a.Epoch, b.Epoch), cmp.Compare(a.Cell, b.Cell))
}

// usualDigestBytes is room for a packed digest, unless its epoch or job is past 2^28.
const usualDigestBytes = 9 + 4 + 7 + sha256.Size

// AppendDigests packs digests onto buf.
func AppendDigests(buf []byte, digests ...CellDigest) []byte {
	buf = slices.Grow(buf, len(digests)*usualDigestBytes)
	for i := range digests {
		d := &digests[i]
		// No block has epoch 0, which leaves that byte to announce contents.
		if d.Contents != 0 || d.Epoch == 0 {
			buf = binary.LittleEndian.AppendUint64(append(buf, 0), d.Contents)
		}
		buf = binary.AppendUvarint(buf, uint64(d.Epoch))
		buf = binary.AppendUvarint(buf, uint64(d.Cell))
		buf = append(buf, d.Digest[:]...)
	}
	return buf
}

// ReadDigests unpacks what AppendDigests packed.
func ReadDigests(buf []byte) ([]CellDigest, error) { return new(DigestReader).Read(buf) }

// DigestReader unpacks digests into the same memory each time.
type DigestReader struct{ room []CellDigest }

// Read is ReadDigests, but its result lasts only until the next call.
func (dr *DigestReader) Read(buf []byte) ([]CellDigest, error) {
	dr.room = slices.Grow(dr.room, len(buf)/(sha256.Size+2))
	digests := dr.room
	for r := (reader{buf: buf}); r.at < len(buf); {
		var d CellDigest
		if buf[r.at] == 0 {
			r.byte()
			d.Contents = r.fixed64()
		}
		d.Epoch, d.Cell = Epoch(r.uvarint()), CellID(r.uvarint())
		copy(d.Digest[:], r.take(sha256.Size))
		if r.failed {
			return nil, ErrMalformed
		}
		digests = append(digests, d)
	}
	return digests, nil
}

// LaneDigest hashes the digests of one lane in one epoch, given in order.
func LaneDigest(digests []CellDigest) Hash {
	const atOnce = 32
	var room [atOnce * usualDigestBytes]byte
	sum := sha256.New()
	for some := range slices.Chunk(digests, atOnce) {
		sum.Write(AppendDigests(room[:0], some...))
	}
	return Hash(sum.Sum(room[:0]))
}

// EpochHash chains an epoch onto the hash of the one before; that of epoch 0 is
// all zeros. lanes holds the LaneDigest of the control lane and of each data lane.
func EpochHash(previous Hash, epoch Epoch, lanes []Hash) Hash {
	buf := binary.LittleEndian.AppendUint64(previous[:], uint64(epoch))
	for i := range lanes {
		buf = append(buf, lanes[i][:]...)
	}
	return sha256.Sum256(buf)
}

// JobHash extends a job's own chain, which starts at all zeros, by the next digest of its cells.
func JobHash(previous Hash, d CellDigest) Hash {
	return sha256.Sum256(AppendDigests(previous[:], d))
}

// JoinHashes packs hashes end to end.
func JoinHashes(hashes []Hash) []byte {
	buf := make([]byte, 0, len(hashes)*sha256.Size)
	for i := range hashes {
		buf = append(buf, hashes[i][:]...)
	}
	return buf
}

// SplitHashes unpacks the whole hashes that JoinHashes packed.
func SplitHashes(buf []byte) []Hash {
	hashes := make([]Hash, len(buf)/sha256.Size)
	for i := range hashes {
		hashes[i] = Hash(buf[i*sha256.Size:])
	}
	return hashes
}

// DigestsThrough returns how many of the ordered digests belong to that epoch or an earlier one.
func DigestsThrough(digests []CellDigest, epoch Epoch) int {
	return sort.Search(len(digests), func(i int) bool { return digests[i].Epoch > epoch })
}
