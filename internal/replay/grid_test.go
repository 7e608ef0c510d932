package replay_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/core/record"
	"github.com/reprise-grid/reprise/internal/replay"
	"github.com/reprise-grid/reprise/internal/replay/journaltest"
)

func verify(t testing.TB, j *journaltest.Journal, options replay.Options) *replay.Report {
	t.Helper()
	report, err := replay.Grid(t.Context(), j, options)
	must(t, err)
	if report.Divergence != nil {
		t.Fatalf("from %d on %d workers: %v", options.From, options.Workers, report.Divergence)
	}
	if report.EpochsVerified != uint64(report.Through-options.From) || report.Hash != j.EpochHashes[report.Through] || report.Misled {
		t.Fatalf("from %d on %d workers: %+v", options.From, options.Workers, report)
	}
	return report
}

func TestHashesIgnoreWorkersAndCheckpoints(t *testing.T) {
	j := eventful(t, 1)
	checkpoints, err := j.Checkpoints(t.Context())
	must(t, err)
	for _, from := range append(checkpoints, 0) {
		for _, workers := range []int{0, 1, 3, 7, 400} {
			if report := verify(t, j, replay.Options{From: from, Workers: workers}); report.Through != j.Epoch() {
				t.Fatalf("stopped at %d of %d", report.Through, j.Epoch())
			}
		}
	}
}

func TestAnyLateness(t *testing.T) {
	for seed := range uint64(12) {
		j := journaltest.New(seed, 1+int(seed%4))
		j.Lateness, j.ResultsPerEpoch, j.CheckpointEvery = float64(seed%6)*0.18, 1, 7
		w := &journaltest.Workload{Slots: 12, Devices: 2, Hops: 3, Churn: 0.3}
		must(t, w.Start(j))
		must(t, w.Run(80))
		verify(t, j, replay.Options{From: model.Epoch(seed%5) * 7, Through: 70 + model.Epoch(seed), Workers: int(seed)})
	}
}

func TestWorkerProcesses(t *testing.T) {
	j := eventful(t, 2)
	for _, workers := range []int{1, 3, 7} {
		verify(t, j, replay.Options{From: 40, Workers: workers, Command: workerCommand})
	}
}

// machines returns that many, each at the end of a connection of its own.
func machines(t *testing.T, count int, open replay.Opener) []replay.Machine {
	return slices.Repeat([]replay.Machine{func(context.Context) (io.ReadWriteCloser, error) {
		near, far := net.Pipe()
		served := make(chan error)
		go func() { served <- replay.ServeWorker(far, far, open) }()
		t.Cleanup(func() { must(t, <-served) })
		return near, nil
	}}, count)
}

func TestMachines(t *testing.T) {
	j := eventful(t, 2)
	for _, count := range []int{1, 7} {
		verify(t, j, replay.Options{From: 40, Machines: machines(t, count, nil)})
	}
	epoch, cell := alterMessage(t, j)
	report, err := replay.Grid(t.Context(), j, replay.Options{Machines: machines(t, 3, nil)})
	must(t, err)
	if d := report.Divergence; d.GetEpoch() != uint64(epoch) || d.GetJob() != uint64(cell.Job()) {
		t.Errorf("got %v, want %v in epoch %d", d, cell, epoch)
	}
}

// The grid runs ahead on the carried bytes of requests. One that no cell sends must still be found out,
// although it has its stamp's checksum and leaves every hash as it was.
func TestPredictedRequestMustBeDerived(t *testing.T) {
	j := eventful(t, 2)
	epoch, request := findInput(t, j, model.ControlLane, 50, isCrossing)
	request.Body = protowire.AppendVarint(protowire.AppendTag(slices.Clip(request.Body), 99, protowire.VarintType), 1)
	request.Check = model.Checksum(request.Body)
	for _, workers := range []int{0, 7} {
		report, err := replay.Grid(t.Context(), j, replay.Options{Workers: workers})
		must(t, err)
		if d := report.Divergence; d.GetEpoch() != uint64(epoch) || !strings.Contains(d.GetRecorded(), "crossing") {
			t.Errorf("on %d workers: got %v, want the request of epoch %d", workers, d, epoch)
		}
	}
}

func TestWithoutCarriedReadsNoPrediction(t *testing.T) {
	j := eventful(t, 2)
	verify(t, j, replay.Options{Workers: 3, WithoutCarried: true})
	asked := false
	spy := spying{j, func(carried bool) { asked = asked || carried }}
	if report, err := replay.Grid(t.Context(), spy, replay.Options{WithoutCarried: true}); err != nil || report.Divergence != nil || asked {
		t.Errorf("%v, %v; carried bytes were asked for: %v", report, err, asked)
	}
	if _, err := replay.Grid(t.Context(), spy, replay.Options{}); err != nil || !asked {
		t.Errorf("%v; by default, carried bytes were asked for: %v", err, asked)
	}
}

// spying tells whether each read of a lane asks for carried bytes.
type spying struct {
	*journaltest.Journal
	tell func(carried bool)
}

func (s spying) Lane(ctx context.Context, lane model.LaneID, from, through model.Epoch, carried bool, yield func([]byte) error) error {
	s.tell(carried)
	return s.Journal.Lane(ctx, lane, from, through, carried, yield)
}

func TestDeadWorkerIsAnError(t *testing.T) {
	j := eventful(t, 2)
	for want, command := range map[string][]string{"exit status 3": {os.Args[0], "dying-worker"}, "start worker process": {t.TempDir()}} {
		if _, err := replay.Grid(t.Context(), j, replay.Options{Workers: 2, Command: command}); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}

func TestWorkerRefusesOtherInput(t *testing.T) {
	for _, input := range []string{"\x00", "\x05hello"} {
		if err := replay.ServeWorker(strings.NewReader(input), new(bytes.Buffer), nil); err == nil {
			t.Errorf("%q was accepted", input)
		}
	}
}

func TestProgressAndLogicalTime(t *testing.T) {
	j := eventful(t, 3)
	var seen []uint64
	report := verify(t, j, replay.Options{From: 80, Through: 180, Workers: 3, Progress: func(verified, total uint64) {
		seen = append(seen, verified*1000/total)
	}})
	if !slices.IsSorted(seen) || len(seen) < 2 || seen[len(seen)-1] != 1000 || report.LogicalTime != 990*time.Millisecond {
		t.Fatalf("progress %v over %v", seen, report.LogicalTime)
	}
}

// lavish hands out carried bytes unasked, and wrong ones.
type lavish struct{ *journaltest.Journal }

func (s lavish) Lane(ctx context.Context, lane model.LaneID, from, through model.Epoch, _ bool, yield func([]byte) error) error {
	return s.Journal.Lane(ctx, lane, from, through, true, func(inputs []byte) error {
		var spoiled []byte
		for in := range model.Inputs(inputs) {
			if in.Kind.Carried() {
				in.Body = []byte("nonsense")
			}
			spoiled = in.Append(spoiled)
		}
		return yield(spoiled)
	})
}

func TestCarriedBytesAreDerivedNotRead(t *testing.T) {
	j := eventful(t, 4)
	derived := map[string]bool{}
	report, err := replay.Grid(t.Context(), lavish{j}, replay.Options{Workers: 3, Carried: func(in *model.Input) { derived[string(in.Append(nil))] = true }})
	if err != nil || report.Divergence != nil {
		t.Fatal(err, report)
	}
	for _, lane := range j.Lanes {
		for _, in := range slices.Concat(lane.Epochs...) {
			if in.Followed = false; in.Kind.Carried() && !derived[string(in.Append(nil))] {
				t.Fatalf("not derived: %+v", in)
			}
		}
	}
}

func TestRecordedCrossingAfterDivergence(t *testing.T) {
	j := journaltest.New(5, 2)
	j.ResultsPerEpoch = 1
	w := &journaltest.Workload{Slots: 9, Devices: 1, Hops: 1}
	must(t, w.Start(j))
	for _, toGrid := range []bool{true, false} {
		must(t, w.Run(20))
		for !j.Corrupt(func(in model.Input) []byte {
			if toGrid != (in.Cell == model.Grid) {
				return nil
			}
			return slices.Concat(in.Body, in.Body)
		}) {
			must(t, w.Run(1))
		}
	}
	must(t, w.Run(40))
	verify(t, j, replay.Options{Workers: 3})

	j.Divergences = nil
	if report, err := replay.Grid(t.Context(), j, replay.Options{Workers: 3}); err != nil || report.Divergence == nil {
		t.Fatalf("wrong crossings passed without their divergences: %v, %+v", err, report)
	}
}

// Each plant damages a sound journal, and says what the replay must report.
var plants = map[string]func(*testing.T, *journaltest.Journal) *reprisev1.Divergence{
	"altered input": func(t *testing.T, j *journaltest.Journal) *reprisev1.Divergence {
		epoch, cell := alterMessage(t, j)
		return expect(epoch, cell, "MESSAGE_KIND_CLIENT", "MESSAGE_KIND_CLIENT")
	},
	"altered input without a cache": func(t *testing.T, j *journaltest.Journal) *reprisev1.Divergence {
		clear(j.Blocks)
		epoch, cell := alterMessage(t, j)
		return expect(epoch, cell, "not in the cache", "a block with digest")
	},
	"lost fault": func(t *testing.T, j *journaltest.Journal) *reprisev1.Divergence {
		epoch, in := findInput(t, j, 0, 1, func(in *model.Input) bool {
			return in.Kind == model.KindControl && model.SourceNode(in.Source).Role() == model.Agent
		})
		in.Body = nil
		return expect(epoch, model.Grid, "b/0", "")
	},
	"lost submission whose decisions the lanes still name": func(t *testing.T, j *journaltest.Journal) *reprisev1.Divergence {
		epoch, in := findInput(t, j, 0, 100, func(in *model.Input) bool {
			return in.Kind == model.KindControl && model.SourceNode(in.Source).Role() != model.Agent
		})
		in.Body = nil
		return expect(epoch, model.Grid, "", "")
	},
	"altered hash": func(_ *testing.T, j *journaltest.Journal) *reprisev1.Divergence {
		j.EpochHashes[150][0]++
		return expect(150, model.Grid, "epoch hash", "from the same digests")
	},
	"altered stamp in a data lane":       alterStamp(1, func(in *model.Input) { in.Check++ }, "checksum"),
	"altered stamp in the control lane":  alterStamp(0, func(in *model.Input) { in.Check++ }, "checksum"),
	"invented stamp in a data lane":      alterStamp(1, func(in *model.Input) { in.Seq += 1e6 }, "no such crossing"),
	"invented stamp in the control lane": alterStamp(0, func(in *model.Input) { in.Seq += 1e6 }, "no such crossing"),
}

func expect(epoch model.Epoch, cell model.CellID, recorded, replayed string) *reprisev1.Divergence {
	return &reprisev1.Divergence{Epoch: uint64(epoch), Job: uint64(cell.Job()), Part: uint32(cell.Part()), Recorded: recorded, Replayed: replayed}
}

func alterStamp(lane model.LaneID, alter func(*model.Input), replayed string) func(*testing.T, *journaltest.Journal) *reprisev1.Divergence {
	return func(t *testing.T, j *journaltest.Journal) *reprisev1.Divergence {
		epoch, in := findInput(t, j, lane, 100, isCrossing)
		alter(in)
		return expect(epoch, model.CellID(in.Source), fmt.Sprintf("crossing %d", in.Seq), replayed)
	}
}

func checkDivergence(t *testing.T, report *replay.Report, want *reprisev1.Divergence) {
	t.Helper()
	got := report.Divergence
	if got.GetEpoch() != want.Epoch || got.Job != want.Job || got.Part != want.Part || got.Recorded == got.Replayed ||
		!strings.Contains(got.Recorded, want.Recorded) || !strings.Contains(got.Replayed, want.Replayed) {
		t.Fatalf("got %v\nwant %v", got, want)
	}
	if report.EpochsVerified != want.Epoch-1-uint64(report.From) {
		t.Fatalf("%d epochs verified after %d, with a divergence at %d", report.EpochsVerified, report.From, want.Epoch)
	}
}

func TestPlantedDivergencesAreNamed(t *testing.T) {
	for name, plant := range plants {
		t.Run(name, func(t *testing.T) {
			j := eventful(t, 6)
			want := plant(t, j)
			for _, options := range []replay.Options{
				{}, {Workers: 3}, sideBySide, {Workers: 2, Command: workerCommand}, {WithoutCarried: true}, {Workers: 7, WithoutCarried: true},
			} {
				report, err := replay.Grid(t.Context(), j, options)
				must(t, err)
				if checkDivergence(t, report, want); report.Misled {
					t.Error("the stretch was run again, which would hide a difference that does not repeat")
				}
			}
			checkDivergence(t, onConnectedMachines(t, j, 3), want)
		})
	}
}

func TestUnusableHistoryIsAnError(t *testing.T) {
	for want, spoil := range map[string]func(*journaltest.Journal, *replay.Options){
		"start at epoch 40": func(_ *journaltest.Journal, o *replay.Options) { o.From = 41 },
		"before its start":  func(_ *journaltest.Journal, o *replay.Options) { o.From, o.Through = 80, 50 },
		"up to 4096":        func(_ *journaltest.Journal, o *replay.Options) { o.Workers = -1 },
		"epoch 60 is due":   func(j *journaltest.Journal, _ *replay.Options) { j.Lanes[1].Epochs[60] = nil },
		"repeat its seal":   func(j *journaltest.Journal, _ *replay.Options) { j.Lanes[1].Epochs[60][0].Body[0]++ },
		"upgrade it": func(j *journaltest.Journal, _ *replay.Options) {
			newer := model.Seal{Epoch: 60, Lanes: 2, Semantics: model.Semantics + 1}
			j.Lanes[0].Epochs[60] = []model.Input{newer.Input(model.KindSeal)}
		},
	} {
		j, options := eventful(t, 7), replay.Options{Workers: 2}
		spoil(j, &options)
		if _, err := replay.Grid(t.Context(), j, options); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}

func TestCancelStopsTheReplay(t *testing.T) {
	j := eventful(t, 8)
	for _, options := range []replay.Options{{}, {Workers: 3}, sideBySide, {Workers: 2, Command: workerCommand}} {
		ctx, cancel := context.WithCancel(t.Context())
		options.Progress = func(uint64, uint64) { cancel() }
		if _, err := replay.Grid(ctx, j, options); !errors.Is(err, context.Canceled) {
			t.Errorf("got %v", err)
		}
	}
}

// BenchmarkGrid replays four seconds of 3,000 jobs on 90 devices, and reports the load that they make.
func BenchmarkGrid(b *testing.B) {
	j := journaltest.New(1, 4)
	j.ResultsPerEpoch, j.CheckpointEvery = 6, 20
	w := &journaltest.Workload{Slots: 3000, Devices: 30, Hops: 3, Work: 500, Churn: 0.5}
	must(b, w.Start(j))
	must(b, w.Run(19))
	j.CheckpointEvery = 0
	must(b, w.Run(400))
	b.Logf("each second: %s", describeLoad(j, 20))
	clear(j.Blocks)
	for _, options := range []replay.Options{{}, {Workers: 4}, {Workers: 16}, {Workers: 32}, {Workers: 16, Command: workerCommand}} {
		b.Run(fmt.Sprintf("workers=%d/processes=%t", options.Workers, options.Command != nil), func(b *testing.B) {
			options.From = 20
			var logical time.Duration
			for b.Loop() {
				logical += verify(b, j, options).LogicalTime
			}
			b.ReportMetric(logical.Seconds()/b.Elapsed().Seconds(), "speedup")
		})
	}
}

func describeLoad(j *journaltest.Journal, after model.Epoch) string {
	var messages, stamps int
	for digest, block := range j.Blocks {
		for r := range record.All(block) {
			if digest.Epoch > after && r.Kind() == record.KindDelivery {
				messages++
			}
		}
	}
	for _, lane := range j.Lanes {
		for _, in := range slices.Concat(lane.Epochs[after+1:]...) {
			if isCrossing(&in) {
				stamps++
			}
		}
	}
	seconds := time.Duration(model.Time(j.Epoch()-after) * journaltest.EpochLength).Seconds()
	return fmt.Sprintf("%.0f messages, %.0f stamps", float64(messages)/seconds, float64(stamps)/seconds)
}
