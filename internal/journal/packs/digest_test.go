package packs

import (
	"errors"
	"slices"
	"testing"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/core/stored"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

func agreedCheckpoint(t *testing.T, lane model.LaneID) (*journalpb.CheckpointRef, stored.Memory) {
	state := model.Marshal(&journalpb.ShardState{
		Version: 1, Epoch: 9, Programs: [][]byte{[]byte("one program"), []byte("another")},
		Cells: []*journalpb.CellState{{Id: 4, State: []byte("one state")}, {Id: 5, Program: 1, State: []byte("another")}},
	})
	body := []byte("a crossing")
	crossing := model.Input{Kind: model.KindCrossing, Cell: 7, Source: 4, Seq: 3, Prev: 2, Epoch: 8, Check: model.Checksum(body), Body: body}
	encoded, _ := stored.Read(Encode(stored.Memory(state), stored.Memory(crossing.Append(nil))))
	sums, err := sumsOf(lane, stored.Memory(encoded))
	ref := &journalpb.CheckpointRef{Shard: 2, Epoch: 9, ResumeIndex: 40, Digest: sums.Digest(2, 9, 40)}
	if err = errors.Join(err, Check(lane, ref, stored.Memory(encoded))); err != nil {
		t.Fatal(err)
	}
	return ref, encoded
}

func TestTheDigestCoversEveryBitOfACheckpoint(t *testing.T) {
	for _, lane := range []model.LaneID{model.ControlLane, 1} {
		ref, encoded := agreedCheckpoint(t, lane)
		for bit := range 8 * len(encoded) {
			flipped := slices.Clone(encoded)
			flipped[bit/8] ^= 1 << (bit % 8)
			if err := Check(lane, ref, flipped); !errors.Is(err, ErrNotAgreed) {
				t.Errorf("in lane %d, with bit %d of byte %d flipped: %v", lane, bit%8, bit/8, err)
			}
		}
		if ref.ResumeIndex ^= 1; !errors.Is(Check(lane, ref, encoded), ErrNotAgreed) {
			t.Error("a copy could go on from another entry")
		}
	}
}

func TestACheckpointThatCannotBeReadIsNotCalledWrong(t *testing.T) {
	ref, encoded := agreedCheckpoint(t, 1)
	layout := &journalpb.Layout{Packs: []*journalpb.Pack{{}}, Ranges: []uint32{0, 0, uint32(len(encoded))}}
	if err := Check(1, ref, Open(layout, func(Range) ([]byte, error) { return nil, ErrOutOfReach })); !errors.Is(err, ErrOutOfReach) {
		t.Error(err)
	}
}
