package replay

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"strings"

	"google.golang.org/protobuf/encoding/prototext"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/core/record"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

// mismatch is a block on which the two runs disagree. A run that has no such block has nil.
type mismatch struct {
	saved   *model.CellDigest
	derived *block
}

func (m *mismatch) at() model.CellDigest {
	if m.saved != nil {
		return *m.saved
	}
	return m.derived.digest
}

// firstMismatch compares two sorted lists. Unless the derived one is whole, it may lack blocks.
func firstMismatch(saved []model.CellDigest, derived []block, whole bool) *mismatch {
	for len(saved) > 0 || len(derived) > 0 {
		switch {
		case len(derived) == 0 || len(saved) > 0 && model.CompareDigests(saved[0], derived[0].digest) < 0:
			if whole {
				return &mismatch{saved: &saved[0]}
			}
			saved = saved[1:]
		case len(saved) == 0 || model.CompareDigests(saved[0], derived[0].digest) > 0:
			return &mismatch{derived: &derived[0]}
		case saved[0] != derived[0].digest:
			return &mismatch{&saved[0], &derived[0]}
		default:
			saved, derived = saved[1:], derived[1:]
		}
	}
	return nil
}

func divergenceAt(epoch model.Epoch, id model.CellID) *reprisev1.Divergence {
	return &reprisev1.Divergence{Epoch: uint64(epoch), Job: uint64(id.Job()), Part: uint32(id.Part())}
}

// explain finds the first record that differs. If the cache has lost the
// recorded block, only its digest can be named.
func (m *mismatch) explain(ctx context.Context, src JobSource) *reprisev1.Divergence {
	d := divergenceAt(m.at().Epoch, m.at().Cell)
	if m.saved != nil && m.derived != nil && m.saved.Digest == m.derived.digest.Digest {
		const text = "the same records, with their contents listed as %#x"
		d.Recorded, d.Replayed = fmt.Sprintf(text, m.saved.Contents), fmt.Sprintf(text, m.derived.digest.Contents)
		return d
	}
	var recorded, replayed []record.Packed
	if m.derived != nil {
		replayed = slices.Collect(record.All(m.derived.records))
	}
	if m.saved != nil {
		// The verdict stands without the cache, so a failure to read it is not an error.
		cached, err := src.Cached(ctx, []model.CellDigest{*m.saved})
		if err != nil || len(cached) != 1 || cached[0] == nil {
			d.Recorded = fmt.Sprintf("a block with digest %x, whose records are not in the cache", m.saved.Digest)
			d.Replayed = describeRecord(replayed, 0)
			if m.derived != nil {
				d.Replayed = fmt.Sprintf("a block with digest %x, which begins %s", m.derived.digest.Digest, d.Replayed)
			}
			return d
		}
		recorded = slices.Collect(record.All(cached[0]))
	}
	i := 0
	for i < len(recorded) && i < len(replayed) && bytes.Equal(recorded[i], replayed[i]) {
		i++
	}
	d.Index, d.Recorded, d.Replayed = uint32(i), describeRecord(recorded, i), describeRecord(replayed, i)
	return d
}

func describeRecord(records []record.Packed, i int) string {
	const maxText = 2000
	if i >= len(records) {
		return "no record"
	}
	r, err := records[i].Decode()
	if err != nil {
		return err.Error()
	}
	text := prototext.MarshalOptions{}.Format(r)
	if len(text) > maxText {
		return strings.ToValidUTF8(text[:maxText], "") + "..."
	}
	return text
}

// explainStalls blames the sender of a crossing that was stamped in an epoch and could not be derived.
func explainStalls(epoch model.Epoch, stalls []*journalpb.ReplayStall) (*reprisev1.Divergence, error) {
	if len(stalls) == 0 {
		return nil, fmt.Errorf("the history is damaged: epoch %d stamps one crossing twice", epoch)
	}
	s := rootStall(stalls)
	describe := func(epoch, check uint64) string {
		return fmt.Sprintf("crossing %d to %v, sent in epoch %d with checksum %016x", s.Seq, model.CellID(s.Cell), epoch, check)
	}
	d := divergenceAt(epoch, model.CellID(s.Source))
	d.Recorded, d.Replayed = describe(s.SentEpoch, s.Check), "no such crossing"
	if s.Sent {
		d.Replayed = describe(s.DerivedEpoch, s.DerivedCheck)
	}
	return d, nil
}
