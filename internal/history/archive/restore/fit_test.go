package restore

import (
	"context"
	"slices"
	"testing"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/historypb"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/journal/wal"
	"github.com/reprise-grid/reprise/internal/platform/disk"
	"github.com/reprise-grid/reprise/test/knownbug"
)

func seal(epoch, settled model.Epoch) model.Input {
	return model.Seal{Epoch: epoch, Time: model.Time(epoch), Lanes: 2, Semantics: 2, Settled: settled}.Input(model.KindSeal)
}

const cellOfLane1 = 1<<18 | 1

var stamp = model.Input{Kind: model.KindCrossing, Source: cellOfLane1, Seq: 1, Epoch: 2}

func TestLanesAreCutOnlyWhereTheyRestOnWhatIsLost(t *testing.T) {
	digests := func(epoch, sent uint64) model.Input {
		return model.Input{Kind: model.KindDigests, Body: model.Marshal(&journalpb.Digests{FromEpoch: epoch, ThroughEpoch: epoch, Sent: []uint64{sent}})}
	}
	hashes := model.Input{Kind: model.KindHashes, Body: model.Marshal(&journalpb.Hashes{FromEpoch: 1, Hashes: make([]byte, 32)})}
	lanes := [][]model.Input{
		{seal(1, 0), seal(2, 0), seal(3, 1), hashes, seal(4, 2), seal(5, 2)},
		{seal(1, 0), seal(2, 0), digests(1, 0), seal(3, 1), digests(2, stamp.Mark()), seal(4, 2)},
		{seal(1, 0), seal(2, 0), digests(1, 0), seal(3, 1), digests(2, 0), stamp, seal(4, 2)},
	}
	for name, test := range map[string]struct{ left, want []uint64 }{
		"nothing lost":                      {[]uint64{6, 6, 7}, []uint64{6, 6, 7}},
		"markers that the grid still holds": {[]uint64{6, 5, 6}, []uint64{6, 5, 6}},
		"a seal that lanes have marked":     {[]uint64{4, 6, 7}, []uint64{4, 5, 6}},
		"digests of a settled epoch":        {[]uint64{6, 4, 7}, []uint64{4, 4, 6}},
		"the stamp of a settled crossing":   {[]uint64{6, 6, 5}, []uint64{4, 5, 5}},
		"the epoch that sent a crossing":    {[]uint64{6, 1, 7}, []uint64{2, 1, 3}},
	} {
		t.Run(name, func(t *testing.T) {
			wantKept(t, lanes, test.left, test.want)
		})
	}
}

func TestACrossingDoesNotOutliveItsCause(t *testing.T) {
	knownbug.Fails(t, `kept \[2 2 3\], want \[2 2 2\]`)
	cause := model.Input{Kind: model.KindClient, Cell: cellOfLane1, Source: 1, Seq: 1}
	wantKept(t, [][]model.Input{{seal(1, 0), seal(2, 0)}, {seal(1, 0), seal(2, 0), cause}, {seal(1, 0), seal(2, 0), stamp}}, []uint64{2, 2, 3}, []uint64{2, 2, 2})
}

// wantKept fits lanes that have one input in each entry, and of which so many entries are left.
func wantKept(t *testing.T, lanes [][]model.Input, left, want []uint64) {
	t.Helper()
	log, err := wal.Open(disk.NewMem(1), wal.Options{})
	if err != nil {
		t.Fatal(err)
	}
	topology := new(journalpb.Topology)
	for lane, inputs := range lanes {
		write := &wal.Write{Lane: model.LaneID(lane)}
		for i, in := range inputs[:left[lane]] {
			write.Entries = append(write.Entries, wal.Entry{Index: uint64(i + 1), Term: 1, Data: in.Append(nil)})
		}
		if topology.Lanes = append(topology.Lanes, new(journalpb.LaneConfig)); log.Seed(write) != nil {
			t.Fatal("cannot write the log")
		}
	}
	ends, err := fit(t.Context(), topology, 0, func(ctx context.Context, limits *historypb.ReachRequest) (*historypb.ReachResponse, error) {
		return laneLog{log, model.LaneID(limits.Lane)}.reach(ctx, limits)
	})
	var kept []uint64
	for _, end := range ends {
		kept = append(kept, end.Last.Index)
	}
	if err != nil || !slices.Equal(kept, want) {
		t.Fatalf("kept %v, want %v: %v", kept, want, err)
	}
}
