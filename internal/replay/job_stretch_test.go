package replay_test

import (
	"context"
	"errors"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/journal/history"
	"github.com/reprise-grid/reprise/internal/replay"
	"github.com/reprise-grid/reprise/internal/replay/journaltest"
)

// The secret is part of the job's state, and shows in no record.
const busySource = `
def main(args):
  secret, n = args["secret"], 0
  while secret:
    recv(timeout = 0.005)
    n += 1
    emit("n", n)
`

func busyJob(t *testing.T, secret string) (*journaltest.Journal, *reprisev1.Job) {
	j := journaltest.New(13, 1)
	j.CheckpointEvery = 200
	id, err := j.Submit("ada", busySource, &reprisev1.JobSpec{Parts: 2, ArgsJson: `{"secret": ` + secret + `}`})
	must(t, err)
	for range 79 {
		j.Run(10)
		j.Send(id, 1, model.Item{Payload: []byte("hello")})
	}
	j.Run(1)
	return j, j.Jobs[id]
}

// sameInStretches returns the report of a job's replay in stretches, which must be that of an unbroken one.
func sameInStretches(t *testing.T, src history.Source, job *reprisev1.Job) *replay.Report {
	t.Helper()
	want, err := replay.Job(t.Context(), src, job, replay.JobOptions{})
	must(t, err)
	var seen []uint64
	got, err := replay.Job(t.Context(), src, job, replay.JobOptions{Threads: replay.NewThreads(8), Progress: func(verified, _ uint64) { seen = append(seen, verified) }})
	must(t, err)
	if got.Hash != want.Hash || got.EpochsVerified != want.EpochsVerified || !proto.Equal(got.Divergence, want.Divergence) ||
		want.Divergence == nil && got.LogicalTime != want.LogicalTime {
		t.Errorf("got %+v, want %+v", got, want)
	}
	if !slices.IsSorted(seen) || slices.Max(seen) > uint64(got.Through-got.From) {
		t.Errorf("progress %v", seen)
	}
	return got
}

func TestABusyJobReplaysInStretches(t *testing.T) {
	j, job := busyJob(t, "1")
	for _, src := range []history.Source{j, journaltest.Seeking{Source: j}} {
		report := sameInStretches(t, src, job)
		if checkChain(t, j, model.JobID(job.Id), report); report.Stretches != 4 {
			t.Errorf("%d stretches", report.Stretches)
		}
	}
}

func TestAJobsStretchesReportItsFirstDivergence(t *testing.T) {
	j, job := busyJob(t, "1")
	for _, after := range []model.Epoch{700, 400, 100} {
		epoch, in := findInput(t, j, 1, after, func(in *model.Input) bool { return in.Kind == model.KindClient })
		in.Body = slices.Clone(in.Body)
		in.Body[len(in.Body)-1]++
		if got := sameInStretches(t, j, job).Divergence; got.GetEpoch() != uint64(epoch) {
			t.Errorf("a message of epoch %d was changed; got %v", epoch, got)
		}
	}
}

// swapped takes the checkpoint of epoch 400 from elsewhere.
type swapped struct {
	history.Source
	instead func(ctx context.Context, lane model.LaneID, shard int, at model.Epoch) (model.Epoch, *journalpb.ShardCheckpoint, error)
}

func (s swapped) Checkpoint(ctx context.Context, lane model.LaneID, shard int, at model.Epoch) (model.Epoch, *journalpb.ShardCheckpoint, error) {
	if at == 400 {
		return s.instead(ctx, lane, shard, at)
	}
	return s.Source.Checkpoint(ctx, lane, shard, at)
}

func TestAJobsReplayPassesOverACheckpointThatItDoesNotDerive(t *testing.T) {
	j, job := busyJob(t, "1")
	other, _ := busyJob(t, "2")
	for name, src := range map[string]swapped{
		"another state": {j, other.Checkpoint},
		"an earlier one": {j, func(ctx context.Context, lane model.LaneID, shard int, at model.Epoch) (model.Epoch, *journalpb.ShardCheckpoint, error) {
			return j.Checkpoint(ctx, lane, shard, at-1)
		}},
		"unreadable": {j, func(context.Context, model.LaneID, int, model.Epoch) (model.Epoch, *journalpb.ShardCheckpoint, error) {
			return 0, nil, errors.New("lost")
		}},
	} {
		if report := sameInStretches(t, src, job); report.Stretches != 2 || report.Divergence != nil {
			t.Errorf("%s: got %+v", name, report)
		}
	}
}

func TestAPartThatHasEndedBeforeACutReplaysInStretches(t *testing.T) {
	j := journaltest.New(13, 1)
	j.CheckpointEvery = 200
	id, err := j.Submit("ada", "def main(args):\n  for n in range(250 if part() else 1000):\n    sleep(0.005)\n    emit('n', n)\n", &reprisev1.JobSpec{Parts: 2})
	must(t, err)
	for range 79 {
		j.Run(10)
		j.Send(id, 1, model.Item{Payload: []byte("hello")})
	}
	for _, src := range []history.Source{j, journaltest.Seeking{Source: j}} {
		if report := sameInStretches(t, src, j.Jobs[id]); report.Stretches != 4 || report.Divergence != nil {
			t.Errorf("got %+v", report)
		}
	}
}
