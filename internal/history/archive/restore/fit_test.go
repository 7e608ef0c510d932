package restore

import (
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/historypb"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/history/keeper"
	"github.com/reprise-grid/reprise/internal/journal/lane/ledger"
	"github.com/reprise-grid/reprise/internal/journal/packs"
	"github.com/reprise-grid/reprise/internal/journal/wal"
	"github.com/reprise-grid/reprise/internal/platform/disk"
	"github.com/reprise-grid/reprise/internal/replay/journaltest"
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
	cause := model.Input{Kind: model.KindClient, Cell: cellOfLane1, Source: 1, Seq: 1}
	wantKept(t, [][]model.Input{{seal(1, 0), seal(2, 0)}, {seal(1, 0), seal(2, 0), cause}, {seal(1, 0), seal(2, 0), stamp}}, []uint64{2, 2, 3}, []uint64{2, 2, 2})
}

// Part 0 passes a client's message on, to another lane. Its own lane ends with that message, or just before it.
func TestAStampOfTheLastEpochIsKeptIfItsSenderStillSendsIt(t *testing.T) {
	j := journaltest.New(1, 2)
	job, err := j.Submit("ada", "def main(args):\n    while True:\n        send(pid(1, 0), recv().value) if part() == 0 else recv()\n", &reprisev1.JobSpec{Parts: 2})
	if err != nil {
		t.Fatal(err)
	}
	j.Run(2)
	for range 2 {
		j.Send(job, 0, model.Item{Flags: model.FlagJSON, Payload: []byte("1")})
		j.Run(3)
	}
	lanes := make([][]model.Input, len(j.Lanes))
	for lane, history := range j.Lanes {
		for _, in := range slices.Concat(history.Epochs...) {
			if s, err := in.Seal(); err == nil && (in.Kind == model.KindSeal || in.Kind == model.KindMarker) {
				s.Settled, s.Chained = 0, 0
				in = s.Input(in.Kind)
			}
			lanes[lane] = append(lanes[lane], in)
		}
	}
	through := func(lane model.LaneID, kind model.Kind) (n uint64) {
		for i, in := range lanes[lane] {
			if in.Kind == kind {
				n = uint64(i + 1)
			}
		}
		return n
	}
	from, to := model.CellOf(job, 0, 2).Lane(), model.CellOf(job, 1, 2).Lane()
	left := []uint64{uint64(len(lanes[0])), uint64(len(lanes[1])), uint64(len(lanes[2]))}
	left[from] = through(from, model.KindClient)
	wantKept(t, lanes, left, left)

	left[from]--
	want := slices.Clone(left)
	want[to] = through(to, model.KindCrossing) - 1
	wantKept(t, lanes, left, want)
}

// The control lane's log was let go up to its fourth entry, which only the checkpoint in its seventh allowed.
func TestNoLaneIsCutBeforeTheCheckpointThatItStartsFrom(t *testing.T) {
	checkpoint := func(passing bool) model.Input {
		chunk := &journalpb.Chunk{Epoch: 4, Total: 1, ResumeIndex: 5, Layout: &journalpb.Layout{Passing: passing}}
		return model.Input{Kind: model.KindChunk, Source: 7, Seq: 1, Body: model.Marshal(chunk)}
	}
	agreed := func(state string) model.Input {
		chunk := &journalpb.Chunk{
			Epoch: 4, Total: 1, ResumeIndex: 5, Data: model.Marshal(&journalpb.ShardCheckpoint{State: []byte(state)}),
			Digest: packs.Sums{State: xxhash.Sum64String("right")}.Digest(0, 4, 5),
		}
		return model.Input{Kind: model.KindChunk, Source: 7, Seq: 1, Body: model.Marshal(chunk)}
	}
	lost := model.Input{Kind: model.KindCrossing, Source: cellOfLane1, Seq: 1, Epoch: 5}
	early := []model.Input{seal(1, 0), seal(2, 0), seal(3, 0), seal(4, 0)}
	for name, test := range map[string]struct {
		rest []model.Input
		want error
	}{
		"before it":                {[]model.Input{seal(5, 0), lost, checkpoint(false)}, errLetGo},
		"after it":                 {[]model.Input{seal(5, 0), checkpoint(false), lost}, nil},
		"after an agreed one":      {[]model.Input{seal(5, 0), agreed("right"), lost}, nil},
		"after only a spoiled one": {[]model.Input{seal(5, 0), agreed("wrong"), lost}, errLetGo},
		"after only a passing one": {[]model.Input{seal(5, 0), checkpoint(true), lost}, errLetGo},
	} {
		log := logOf(t, [][]model.Input{slices.Concat(early, test.rest), early}, []uint64{7, 4})
		books := ledger.New(model.ControlLane)
		for i, in := range early {
			if err := books.Apply(uint64(i+1), in.Append(nil)); err != nil {
				t.Fatal(err)
			}
		}
		if err := log.Seed(&wal.Write{Snapshot: &wal.Snapshot{Index: 4, Term: 1, Members: new(journalpb.Members), Data: books.Save()}}); err != nil || log.Last(0) != 7 {
			t.Fatalf("the log ends at %d: %v", log.Last(0), err)
		}
		topology := &journalpb.Topology{Lanes: []*journalpb.LaneConfig{{}, {AfterEpoch: 4}}}
		if _, err := fit(t.Context(), topology, 0, oneLog{log}); !errors.Is(err, test.want) {
			t.Errorf("a cut %s: got %v, want %v", name, err, test.want)
		}
	}
}

// Lane 2 has stalled and returned. The archive has its digests through epoch 2, whose hash was saved with that of epoch 3.
func TestLanesThatFitOnlyWithoutTheLastHashAreVerifiedThroughAnEarlierEpoch(t *testing.T) {
	digests := func(through uint64) model.Input {
		return model.Input{Kind: model.KindDigests, Body: model.Marshal(&journalpb.Digests{FromEpoch: 1, ThroughEpoch: through})}
	}
	hashes := func(from uint64, count int) model.Input {
		return model.Input{Kind: model.KindHashes, Body: model.Marshal(&journalpb.Hashes{FromEpoch: from, Hashes: make([]byte, 32*count)})}
	}
	for stall, want := range map[time.Duration]bool{time.Minute: true, time.Millisecond: false} {
		late := model.Seal{Epoch: 4, Time: model.Time(stall), Lanes: 2, Semantics: 2}.Input(model.KindSeal)
		log := logOf(t, [][]model.Input{
			{seal(1, 0), seal(2, 0), hashes(1, 1), seal(3, 0), late, hashes(2, 2)},
			{seal(1, 0), seal(2, 0), seal(3, 0), late, digests(3)},
			{seal(1, 0), seal(2, 0), seal(3, 0), digests(2)},
		}, []uint64{6, 5, 4})
		topology := &journalpb.Topology{Lanes: []*journalpb.LaneConfig{{}, {}, {}}}
		ends, err := fit(t.Context(), topology, 0, oneLog{log})
		check(t, err)
		tried := &trial{log: log, source: &source{Archived: &keeper.Archived{End: 2}, lanes: []lanePlan{{id: 0}, {id: 1}, {id: 2}}}}
		if err := tried.checkEnd(ends); !errors.Is(err, endsEarlier(1)) {
			t.Errorf("after a stall of %v: %v", stall, err)
		}
		var overhangs []*historypb.Overhang
		for _, end := range ends {
			overhangs = append(overhangs, &historypb.Overhang{Last: &historypb.Position{Time: end.Times[len(end.Times)-1]}})
		}
		if got := gains(topology, model.Seal{Epoch: 3, Time: 3}, overhangs); got != want {
			t.Errorf("after a stall of %v, going on unverified is worth it: %v", stall, got)
		}
		if tried.End = 1; tried.checkEnd(ends) != nil {
			t.Errorf("through epoch 1: %v", tried.checkEnd(ends))
		}
	}
}

// oneLog is a node that has the best log of every lane, and no packs.
type oneLog struct{ *wal.Log }

func (l oneLog) reach(ctx context.Context, limits *historypb.ReachRequest) (*historypb.ReachResponse, error) {
	return laneLog{l.Log, model.LaneID(limits.Lane)}.reach(ctx, limits)
}

func (l oneLog) examine(ctx context.Context, request *historypb.ExamineRequest) (*historypb.ExamineResponse, error) {
	return Examine(ctx, l.Log, disk.NewMem(1), request)
}

// logOf has lanes with one input in each entry, and of which so many entries are left.
func logOf(t *testing.T, lanes [][]model.Input, left []uint64) *wal.Log {
	t.Helper()
	log, err := wal.Open(disk.NewMem(1), wal.Options{})
	if err != nil {
		t.Fatal(err)
	}
	for lane, inputs := range lanes {
		write := &wal.Write{Lane: model.LaneID(lane)}
		for i, in := range inputs[:left[lane]] {
			write.Entries = append(write.Entries, wal.Entry{Index: uint64(i + 1), Term: 1, Data: in.Append(nil)})
		}
		if log.Seed(write) != nil {
			t.Fatal("cannot write the log")
		}
	}
	return log
}

func wantKept(t *testing.T, lanes [][]model.Input, left, want []uint64) {
	t.Helper()
	topology := new(journalpb.Topology)
	for range lanes {
		topology.Lanes = append(topology.Lanes, new(journalpb.LaneConfig))
	}
	ends, err := fit(t.Context(), topology, 0, oneLog{logOf(t, lanes, left)})
	var kept []uint64
	for _, end := range ends {
		kept = append(kept, end.Last.Index)
	}
	if err != nil || !slices.Equal(kept, want) {
		t.Fatalf("kept %v, want %v: %v", kept, want, err)
	}
}
