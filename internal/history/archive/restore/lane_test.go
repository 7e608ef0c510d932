package restore

import (
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

// An agreed checkpoint after the cut would let copies start beyond an epoch that then is never verified.
// The marks of crossings that were sent after it would never be balanced, which is logged as a divergence.
func TestDigestsThatSpanTheCutKeepNothingOfLaterEpochs(t *testing.T) {
	through := func(last uint64) *journalpb.Digests {
		d := &journalpb.Digests{FromEpoch: 5, ThroughEpoch: last, DeliveredEpoch: last}
		for epoch := d.FromEpoch; epoch <= last; epoch++ {
			d.Cells = model.AppendDigests(d.Cells, model.CellDigest{Epoch: model.Epoch(epoch), Cell: model.CellOf(1, 0, 1)})
			d.Sent, d.States = append(d.Sent, epoch), append(d.States, &journalpb.StateDigest{Epoch: epoch})
		}
		return d
	}
	saved := through(8)
	for i, fields := 0, saved.ProtoReflect().Descriptor().Fields(); i < fields.Len(); i++ {
		if !saved.ProtoReflect().Has(fields.Get(i)) {
			t.Fatalf("this test does not know how %s is cut", fields.Get(i).Name())
		}
	}
	for end := uint64(4); end <= 9; end++ {
		body, keep, err := vouchingPart(&model.Input{Kind: model.KindDigests, Body: model.Marshal(saved)}, model.Epoch(end))
		got := new(journalpb.Digests)
		if err != nil || keep != (end >= 5) || keep && (proto.Unmarshal(body, got) != nil || !proto.Equal(got, through(min(end, 8)))) {
			t.Errorf("through epoch %d: kept %t, %v, %v", end, keep, got, err)
		}
	}
}
