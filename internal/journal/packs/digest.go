package packs

import (
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/cespare/xxhash/v2"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/core/shard"
	"github.com/reprise-grid/reprise/internal/core/stored"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

// ErrNotAgreed marks a checkpoint whose bytes are not those on which two copies agreed.
var ErrNotAgreed = errors.New("it does not match the digest on which two copies agreed")

// Sums stand for the bytes of a checkpoint, so that a copy can compare one that it does not keep.
type Sums struct {
	// State is a shard.State's Sum, or the XXH64 of a grid's state.
	State uint64
	// Outbox adds up the crossings' terms.
	Outbox uint64
}

// Only accidents are looked for, and the shard's cells wait, so a fast hash serves.
func hashOf(numbers ...uint64) uint64 {
	packed := make([]byte, 0, 64)
	for _, n := range numbers {
		packed = binary.LittleEndian.AppendUint64(packed, n)
	}
	return xxhash.Sum64(packed)
}

// Term is what a crossing adds to Sums.Outbox.
func Term(in *model.Input) uint64 {
	return hashOf(uint64(in.Kind), in.Mark(), in.Prev, uint64(in.Epoch))
}

// Digest is what the copies of a shard compare at a checkpoint. It is never 0.
func (s Sums) Digest(shard uint32, epoch, resumeIndex uint64) uint64 {
	return max(1, hashOf(uint64(shard), epoch, resumeIndex, s.State, s.Outbox))
}

// Check comes before any use of a checkpoint. It returns ErrNotAgreed, or the error of reading the bytes.
// A checkpoint from before semantics 4 has no digest, and passes.
func Check(lane model.LaneID, ref *journalpb.CheckpointRef, encoded stored.Bytes) error {
	if ref.GetDigest() == 0 {
		return nil
	}
	read := &watched{Bytes: encoded}
	switch sums, err := sumsOf(lane, read); {
	case read.failure != nil:
		return read.failure
	case err != nil || sums.Digest(ref.Shard, ref.Epoch, ref.ResumeIndex) != ref.Digest:
		return fmt.Errorf("%w; check the memory of %s, which stored it", ErrNotAgreed, model.SourceNode(ref.Source))
	}
	return nil
}

// watched tells bytes that cannot be read from bytes that make no sense.
type watched struct {
	stored.Bytes
	failure error
}

func (w *watched) ReadAt(p []byte, offset int64) (int, error) {
	n, err := w.Bytes.ReadAt(p, offset)
	if n < len(p) {
		w.failure = err
	}
	return n, err
}

func sumsOf(lane model.LaneID, encoded stored.Bytes) (sums Sums, err error) {
	state, outbox, err := Decode(encoded)
	if err != nil {
		return sums, err
	}
	for in, err := range Crossings(outbox) {
		if err != nil || in.Followed || in.Check != model.Checksum(in.Body) {
			return sums, model.ErrMalformed
		}
		sums.Outbox += Term(in)
	}
	if lane != model.ControlLane {
		sums.State, err = shard.SumOf(state)
		return sums, err
	}
	hash := xxhash.New()
	err = stored.Copy(hash, state)
	sums.State = hash.Sum64()
	return sums, err
}
