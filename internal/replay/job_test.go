package replay_test

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"strings"
	"testing"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/core/starts"
	"github.com/reprise-grid/reprise/internal/journal/history"
	"github.com/reprise-grid/reprise/internal/replay"
	"github.com/reprise-grid/reprise/internal/replay/journaltest"
)

// oneJob holds one job's tapes and digests, and the starts that its own name. Any other call panics on the nil Source.
type oneJob struct {
	history.Source
	journal *journaltest.Journal
	job     model.JobID
}

var errNotHeld = errors.New("another job was asked for")

func (s oneJob) Tape(ctx context.Context, cell model.CellID, from, through model.Epoch, yield func([]byte) error) error {
	if cell.Job() == s.job {
		return s.journal.Tape(ctx, cell, from, through, yield)
	}
	if from != through || !s.names(ctx, cell, from) {
		return errNotHeld
	}
	return s.journal.Tape(ctx, cell, from, through, yield)
}

func (s oneJob) names(ctx context.Context, cell model.CellID, epoch model.Epoch) (named bool) {
	job := s.journal.Jobs[s.job]
	for part := range max(int(job.Spec.Parts), 1) {
		own, started := model.CellOf(s.job, part, int(job.Lanes)), model.Epoch(job.StartEpoch)
		_ = s.journal.Tape(ctx, own, started, started, func(inputs []byte) error {
			for in := range model.Inputs(inputs) {
				from := starts.Of(in).GetProgramFrom()
				named = named || from.GetCell() == uint64(cell) && from.GetEpoch() == uint64(epoch)
			}
			return nil
		})
	}
	return named
}

func (s oneJob) CellDigests(ctx context.Context, cell model.CellID, from, through model.Epoch, yield func([]model.CellDigest) error) error {
	if cell.Job() != s.job {
		return errNotHeld
	}
	return s.journal.CellDigests(ctx, cell, from, through, yield)
}

func savedDigests(j *journaltest.Journal, keep func(model.CellDigest) bool) (digests []model.CellDigest) {
	for _, lane := range j.Lanes {
		digests = append(digests, slices.Concat(lane.Digests...)...)
	}
	digests = slices.DeleteFunc(digests, func(d model.CellDigest) bool { return !keep(d) })
	slices.SortFunc(digests, model.CompareDigests)
	return digests
}

func checkChain(t *testing.T, j *journaltest.Journal, id model.JobID, report *replay.Report) {
	t.Helper()
	var chain model.Hash
	for _, d := range savedDigests(j, func(d model.CellDigest) bool { return d.Cell.Job() == id && d.Epoch <= report.Through }) {
		chain = model.JobHash(chain, d)
	}
	if report.Divergence != nil || report.Hash != chain || chain == (model.Hash{}) ||
		report.EpochsVerified != uint64(report.Through)-j.Jobs[id].StartEpoch+1 {
		t.Fatalf("job %d: %+v", id, report)
	}
}

func TestEveryJobReplaysAlone(t *testing.T) {
	j := eventful(t, 11)
	states := map[reprisev1.JobState]bool{}
	for id, job := range j.Jobs {
		var src history.Source = j
		if job.EndEpoch != 0 {
			src = oneJob{journal: j, job: id}
		}
		report, err := replay.Job(t.Context(), src, job, replay.JobOptions{})
		must(t, err)
		checkChain(t, j, id, report)
		states[job.State] = true
	}
	for state := reprisev1.JobState_JOB_STATE_SUCCEEDED; state <= reprisev1.JobState_JOB_STATE_TERMINATED; state++ {
		if !states[state] {
			t.Errorf("no job ended as %v", state)
		}
	}
}

func TestLongJobReplaysInChunks(t *testing.T) {
	j := journaltest.New(12, 1)
	id, err := j.Submit("ada", "def main(args):\n  while True:\n    sleep(0.07)\n    emit('t', now())\n", &reprisev1.JobSpec{Parts: 3})
	must(t, err)
	j.Run(4500)
	calls := 0
	report, err := replay.Job(t.Context(), j, j.Jobs[id], replay.JobOptions{Progress: func(uint64, uint64) { calls++ }})
	must(t, err)
	checkChain(t, j, id, report)
	if calls < 2 {
		t.Errorf("progress was reported %d times", calls)
	}
}

func TestAJobsReplayComparesTheRejectionsAfterItsEnd(t *testing.T) {
	j := journaltest.New(12, 1)
	id, err := j.Submit("ada", "def main(args):\n  return 1\n", new(reprisev1.JobSpec))
	must(t, err)
	j.Run(20)
	cell := model.CellOf(id, 0, 1)
	before, err := replay.Job(t.Context(), j, j.Jobs[id], replay.JobOptions{Late: true})
	must(t, err)
	j.Offer(model.Input{Kind: model.KindClient, Cell: cell, Source: 1, Body: new(model.Item).Append(nil)})
	j.Run(20)
	if after, err := replay.Job(t.Context(), j, j.Jobs[id], replay.JobOptions{Late: true}); err != nil || after.Divergence != nil ||
		after.Hash != before.Hash || after.EpochsVerified != before.EpochsVerified || after.Through != before.Through {
		t.Fatalf("the report was %+v, and is now %+v: %v", before, after, err)
	}
	late := savedDigests(j, func(d model.CellDigest) bool { return d.Cell == cell && d.Epoch > before.Through })
	if len(late) != 1 {
		t.Fatalf("the job has %d blocks after its end", len(late))
	}
	j.Lanes[cell.Lane()].Digests[late[0].Epoch][0] = model.CellDigest{Epoch: late[0].Epoch, Cell: cell}
	if report, err := replay.Job(t.Context(), j, j.Jobs[id], replay.JobOptions{Late: true}); err != nil || report.Divergence.GetEpoch() != uint64(late[0].Epoch) {
		t.Errorf("a changed rejection gives %+v: %v", report, err)
	}
}

// unreadableLater fails to read any digest after an epoch.
type unreadableLater struct {
	*journaltest.Journal
	after model.Epoch
	err   error
}

func (s unreadableLater) CellDigests(ctx context.Context, cell model.CellID, from, through model.Epoch, yield func([]model.CellDigest) error) error {
	if through > s.after {
		return s.err
	}
	return s.Journal.CellDigests(ctx, cell, from, through, yield)
}

func TestOnlyALossAfterAJobsEndIsPassedOverInItsReplay(t *testing.T) {
	j := journaltest.New(12, 1)
	id, err := j.Submit("ada", "def main(args):\n  return 1\n", new(reprisev1.JobSpec))
	must(t, err)
	j.Run(20)
	for cause, want := range map[error]error{history.ErrArchiveDown: history.ErrArchiveDown, history.ErrDamaged: nil, history.ErrExpired: nil} {
		src := unreadableLater{j, model.Epoch(j.Jobs[id].EndEpoch), cause}
		if _, err := replay.Job(t.Context(), src, j.Jobs[id], replay.JobOptions{Late: true}); !errors.Is(err, want) {
			t.Errorf("after %q, got %v, want %v", cause, err, want)
		}
	}
}

func TestJobReplayCanFail(t *testing.T) {
	j := eventful(t, 13)
	epoch, cell := alterMessage(t, j)
	report, err := replay.Job(t.Context(), j, j.Jobs[cell.Job()], replay.JobOptions{})
	must(t, err)
	checkDivergence(t, report, expect(epoch, cell, "MESSAGE_KIND_CLIENT", "MESSAGE_KIND_CLIENT"))

	// A digest with nothing behind it, after the job's end.
	var ended *reprisev1.Job
	for id := model.JobID(1); ended.GetEndEpoch() == 0; id++ {
		ended = j.Jobs[id]
	}
	cell = model.CellOf(model.JobID(ended.Id), 0, int(ended.Lanes))
	lane := j.Lanes[cell.Lane()]
	lane.Digests[j.Epoch()] = append(lane.Digests[j.Epoch()], model.CellDigest{Epoch: j.Epoch(), Cell: cell})
	report, err = replay.Job(t.Context(), j, ended, replay.JobOptions{Through: j.Epoch()})
	must(t, err)
	checkDivergence(t, report, expect(j.Epoch(), cell, "not in the cache", "no record"))

	_, in := findInput(t, j, 1, 1, isCrossing)
	in.Body = nil
	if _, err = replay.Job(t.Context(), j, j.Jobs[in.Cell.Job()], replay.JobOptions{}); err == nil || !strings.Contains(err.Error(), "missing or damaged") {
		t.Errorf("without carried bytes: %v", err)
	}
}

func TestDeriveGivesTheSavedBlocks(t *testing.T) {
	j := eventful(t, 14)
	check := func(lane model.LaneID, shard int, cells []model.CellID, from, through model.Epoch) int {
		t.Helper()
		var got []model.CellDigest
		must(t, replay.Derive(t.Context(), j, lane, shard, cells, from, through, func(d model.CellDigest, records []byte) error {
			if !bytes.Equal(records, j.Blocks[d]) {
				t.Errorf("the block of %v in epoch %d differs", d.Cell, d.Epoch)
			}
			got = append(got, d)
			return nil
		}))
		want := savedDigests(j, func(d model.CellDigest) bool {
			return d.Cell.Lane() == lane && d.Cell.Shard() == shard && from <= d.Epoch && d.Epoch <= through &&
				(cells == nil || slices.Contains(cells, d.Cell))
		})
		if !slices.Equal(got, want) {
			t.Fatalf("lane %d shard %d cells %v, epochs %d to %d: got %d blocks, want %d", lane, shard, cells, from, through, len(got), len(want))
		}
		return len(got)
	}
	service := model.CellOf(1, 0, 2)
	for _, span := range [][2]model.Epoch{{0, 30}, {40, 41}, {41, 130}, {175, j.Epoch()}} {
		blocks := 0
		for lane := range model.LaneID(len(j.Lanes)) {
			for shard := range lane.Shards() {
				blocks += check(lane, shard, nil, span[0], span[1])
			}
		}
		if blocks == 0 || check(service.Lane(), service.Shard(), []model.CellID{service}, span[0], span[1]) == 0 {
			t.Errorf("epochs %v hold nothing to compare", span)
		}
	}
}

func TestMissingProgramIsAnError(t *testing.T) {
	j := eventful(t, 1)
	_, short := findInput(t, j, 1, 0, func(in *model.Input) bool { return starts.Of(in).GetProgramFrom() != nil })
	first := model.CellID(starts.Of(short).ProgramFrom.Cell)
	_, bringer := findInput(t, j, 1, 0, func(in *model.Input) bool { return in.Cell == first && starts.Of(in) != nil })
	bringer.Body = starts.Complete(bringer, nil)
	if _, err := replay.Job(t.Context(), j, j.Jobs[short.Cell.Job()], replay.JobOptions{}); err == nil || !strings.Contains(err.Error(), "damaged") {
		t.Errorf("got %v", err)
	}
}
