package keeper

import (
	"context"
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/cell"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/core/shard"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/history/historytest"
	"github.com/reprise-grid/reprise/internal/history/records"
	"github.com/reprise-grid/reprise/internal/replay"
	"github.com/reprise-grid/reprise/internal/replay/journaltest"
)

// digests is a shard.Sink that keeps only those.
type digests []model.CellDigest

func (d *digests) Block(digest model.CellDigest, _ []byte) { *d = append(*d, digest) }
func (*digests) Crossing(*model.Input, bool)               {}
func (*digests) Output(*meshpb.Output)                     {}
func (*digests) Checkpoint(model.Epoch, shard.State)       {}

// idleFor returns the journal of a cluster that seals twice a second, with one job that wakes now and then.
// Its neighbours have something in every segment, so no summary rules the job out.
func idleFor(b *testing.B, length, wakeEvery time.Duration) (*historytest.Journal, *reprisev1.Job, model.Epoch) {
	const epochLength, savedEvery = 500 * time.Millisecond, 20
	j := journaltest.New(1, 1)
	source := fmt.Sprintf("def main(args):\n  while True:\n    emit('t', now())\n    sleep(%d)\n", int(wakeEvery.Seconds()))
	if _, err := j.Submit("ada", "def main(args): pass", nil); err != nil {
		b.Fatal(err)
	}
	id, err := j.Submit("ada", source, nil)
	if j.Run(1); err != nil {
		b.Fatal(err)
	}
	own, first := model.CellOf(id, 0, 1), j.Lanes[1].Epochs[1]
	seal, _ := first[0].Seal()
	journal := historytest.NewJournal(&journalpb.Topology{Semantics: model.Semantics, Lanes: []*journalpb.LaneConfig{{}, {}}})
	var saved digests
	set := shard.New(new(cell.Programs), &saved)
	set.Keep(own)
	last := model.Epoch(length / epochLength)
	for ; seal.Epoch <= last+1; seal.Epoch, seal.Time = seal.Epoch+1, seal.Time+model.Time(epochLength) {
		inputs, control := []model.Input{seal.Input(model.KindMarker)}, new(seal.Input(model.KindSeal)).Append(nil)
		if seal.Epoch == 1 {
			inputs = first
		}
		var data []byte
		for _, in := range inputs {
			if data = in.Append(data); set.Push(&in) != nil {
				b.Fatal("the cell refuses an input")
			}
		}
		for set.End(); set.Run(math.MaxInt32); {
		}
		if seal.Epoch%savedEvery == 0 {
			for _, neighbour := range []model.JobID{id - 1, id + 1} {
				saved = append(saved, model.CellDigest{Epoch: seal.Epoch, Cell: model.CellOf(neighbour, 0, 1)})
			}
			slices.SortFunc(saved, model.CompareDigests)
			vouching := &journalpb.Digests{FromEpoch: uint64(seal.Epoch - savedEvery + 1), ThroughEpoch: uint64(seal.Epoch), Cells: model.AppendDigests(nil, saved...)}
			hashes := &journalpb.Hashes{FromEpoch: vouching.FromEpoch, Hashes: make([]byte, savedEvery*len(model.Hash{}))}
			data, saved = (&model.Input{Kind: model.KindDigests, Body: model.Marshal(vouching)}).Append(data), nil
			control = (&model.Input{Kind: model.KindHashes, Body: model.Marshal(hashes)}).Append(control)
		}
		journal.Append(0, control)
		journal.Append(1, data)
		seal.Chained = seal.Epoch / savedEvery * savedEvery
	}
	return journal, j.Jobs[id], last
}

// BenchmarkAMonthOfIdling replays and lists a job of 5.2 million epochs in 43,200 segments, none of whose records are cached.
func BenchmarkAMonthOfIdling(b *testing.B) {
	for _, wakeEvery := range []time.Duration{time.Hour, time.Minute} {
		const month = 30 * 24 * time.Hour
		journal, job, last := idleFor(b, month, wakeEvery)
		k, err := Start(Config{Dir: b.TempDir(), Journal: journal})
		if err != nil {
			b.Fatal(err)
		}
		for lane := range model.LaneID(2) {
			if err := k.replica(lane).index.Reach(b.Context(), uint64(last)+1); err != nil {
				b.Fatal(err)
			}
		}
		time.Sleep(3 * time.Second) // for the map of cells
		for name, read := range map[string]func(context.Context) (blocks int, _ error){
			"replay": func(ctx context.Context) (blocks int, _ error) {
				report, err := replay.Job(ctx, k.Source(), job, replay.JobOptions{Block: func(model.CellDigest, []byte) { blocks++ }})
				if err == nil && (report.Divergence != nil || report.Through != last) {
					err = fmt.Errorf("got %+v", report)
				}
				return blocks, err
			},
			"logs": func(ctx context.Context) (blocks int, err error) {
				err = records.New(k.Source()).Stream(ctx, records.Query{Job: job}, func(response *reprisev1.LogsResponse) error {
					blocks += len(response.Blocks)
					return nil
				})
				return blocks, err
			},
		} {
			b.Run(fmt.Sprint(name, " waking every ", wakeEvery), func(b *testing.B) {
				for b.Loop() {
					if blocks, err := read(b.Context()); err != nil || blocks != int(month/wakeEvery) {
						b.Fatalf("%d blocks, %v", blocks, err)
					}
				}
			})
		}
		k.Close()
	}
}
