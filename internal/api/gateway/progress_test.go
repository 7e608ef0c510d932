package gateway

import (
	"bytes"
	"slices"
	"strings"
	"sync"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/client"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/history/records"
)

const spinProgram = "def main(args):\n    while True:\n        mix(1, 1000)\n        recv(timeout = 0, kind = 'finish')\n"

func TestAJobIsReadAndReplayedWhileANeighbourHoldsUpTheChain(t *testing.T) {
	t.Parallel()
	c, ctx := startCluster(t), t.Context()
	c.errands.Lock()
	release := sync.OnceFunc(c.errands.Unlock)
	defer release()
	stuck := submit(t, c.operator, "def main(args):\n    mix(1, 2000000)\n")
	verified := func() uint64 {
		return call(t, c.operator, client.API.GetCluster, &reprisev1.GetClusterRequest{}).VerifiedEpoch
	}

	// It has a part in every shard of both lanes, so one is beside the job that is stuck.
	job := must(c.operator.Submit(ctx, &reprisev1.SubmitRequest{
		Source: "def main(args):\n    for i in range(5):\n        emit('i', i)\n        sleep(0.1)\n", Spec: &reprisev1.JobSpec{Parts: 64},
	}))
	neighbour := records.CellsOf(stuck)[0]
	if !slices.ContainsFunc(records.CellsOf(job), func(id model.CellID) bool { return id.Lane() == neighbour.Lane() && id.Shard() == neighbour.Shard() }) {
		t.Fatal("the jobs share no shard")
	}
	logs := func(follow bool) *reprisev1.LogsResponse {
		all := new(reprisev1.LogsResponse)
		err := c.operator.Logs(ctx, &reprisev1.LogsRequest{Job: job.Id, Follow: follow}, func(r *reprisev1.LogsResponse) error {
			all.Blocks = append(all.Blocks, r.Blocks...)
			return nil
		})
		if err != nil {
			t.Fatal(err)
		}
		return all
	}
	followed, early, replayed := logs(true), logs(false), must(c.operator.ReplayJob(ctx, job.Id, nil))
	if epoch := verified(); epoch >= stuck.StartEpoch {
		t.Fatalf("the chain went on to epoch %d", epoch)
	}
	eventually(t, "the status to tell of the lag", func() bool {
		return strings.Contains(must(c.operator.JobWithPace(ctx, stuck.Id)).Behind, "behind")
	})

	release()
	job = must(c.operator.Wait(ctx, job.Id))
	eventually(t, "the chain", func() bool { return verified() > job.EndEpoch })
	if late := logs(false); len(late.Blocks) < 5*64 || !proto.Equal(early, late) || !proto.Equal(followed, late) {
		t.Errorf("%d blocks were followed and %d read ahead of the chain, which differ from its %d", len(followed.Blocks), len(early.Blocks), len(late.Blocks))
	}
	if late := must(c.operator.ReplayJob(ctx, job.Id, nil)); len(replayed.Divergences) > 0 || !bytes.Equal(replayed.Hash, late.Hash) {
		t.Errorf("the replay ahead of the chain gave %v, and the later one %v", replayed, late)
	}
}

func TestStatusSaysWhenAJobNeedsMoreParts(t *testing.T) {
	t.Parallel()
	c, ctx := startCluster(t), t.Context()
	idle := submit(t, c.operator, echoProgram)
	starved := must(c.operator.Submit(ctx, &reprisev1.SubmitRequest{Source: spinProgram, Spec: &reprisev1.JobSpec{Millicores: 2}}))
	call(t, c.operator, client.API.Send, message(starved.Id, 1))
	var behind string
	eventually(t, "the job to be behind", func() bool {
		behind = must(c.operator.JobWithPace(ctx, starved.Id)).Behind
		return strings.Contains(behind, "needs more parts")
	})
	if !strings.Contains(behind, "all of its 2 millicores") || !strings.Contains(behind, "1 KiB of messages wait") {
		t.Errorf("the status says: %s", behind)
	}
	if behind := must(c.operator.JobWithPace(ctx, idle.Id)).Behind; behind != "" {
		t.Errorf("of an idle job, the status says: %s", behind)
	}
}
