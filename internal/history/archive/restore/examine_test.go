package restore_test

import (
	"cmp"
	"context"
	"fmt"
	"strconv"
	"testing"
	"time"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/client"
	"github.com/reprise-grid/reprise/internal/api/operator"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/historypb"
	"github.com/reprise-grid/reprise/internal/history/archive/restore"
	"github.com/reprise-grid/reprise/internal/history/historytest"
	"github.com/reprise-grid/reprise/internal/journal/packs"
	"github.com/reprise-grid/reprise/internal/journal/wal"
	"github.com/reprise-grid/reprise/internal/node/local"
	"github.com/reprise-grid/reprise/internal/node/nodetest"
	"github.com/reprise-grid/reprise/internal/platform/disk"
)

// rally has each part answer the other's message at once, for as many exchanges as a client asks of part 0.
const rally = `
def main(args):
    ballast = [str(random.word()) for _ in range(args["ballast"])]
    while True:
        left = recv().value
        if part() == 1:
            send(pid(0, 0), left - len(ballast))
        elif left > 0:
            send(pid(1, 0), left - 1 + len(ballast))
`

func TestSendersAreRunAgainFromTheirCheckpoints(t *testing.T) {
	t.Parallel()
	// A checkpoint holds the messages that are not yet settled, so only a short rally is sure to leave it small.
	t.Run("in the log", func(t *testing.T) { examineRally(t, 0, 8) })
	t.Run("in packs", func(t *testing.T) { examineRally(t, 20_000, 1<<30) })
}

func examineRally(t *testing.T, ballast, exchanges int) {
	t.Parallel()
	c := newCluster(t, local.Shape{Journals: 1, Replicas: 1, Workers: 2})
	c.Start(c.Nodes()...)
	sender := model.CellOf(model.JobID(c.Submit(rally, &reprisev1.JobSpec{Parts: 2, ArgsJson: fmt.Sprintf(`{"ballast": %d}`, ballast)}).Id), 1, 2)
	awaitRally(t, c, sender.Job(), exchanges)
	// A shard that is behind may skip the checkpoint that was asked for, and this asks again.
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	if _, err := operator.Checkpoint(ctx, c.Client); err != nil {
		t.Fatal(err)
	}
	awaitRally(t, c, sender.Job(), exchanges)
	c.Stop(c.Nodes()...)

	files, err := disk.OpenDir(c.DataDir(nodesOf(c, model.Journal)[0]))
	if err != nil {
		t.Fatal(err)
	}
	defer files.Close()
	log, err := wal.Open(files, wal.Options{})
	if err != nil {
		t.Fatal(err)
	}
	defer log.Close()
	// The sender's n-th message to the other part answers the n-th that it got.
	answer, _ := lastStamp(t, log, model.CellOf(sender.Job(), 0, 2), 0)
	_, cause := lastStamp(t, log, sender, answer.Seq)
	books, err := packs.Named(log, sender.Lane(), cause-1, nil)
	if err != nil {
		t.Fatal(err)
	}
	if ref := books.Checkpoints[sender.Shard()]; ref == nil || (ref.Layout != nil) != (ballast > 0) {
		t.Fatalf("the checkpoint before entry %d is %v", cause, ref)
	}
	// The stamps of a stalled lane's tail may be from before its latest checkpoint.
	first, _ := lastStamp(t, log, answer.Cell, 1)
	both := &historypb.ExamineRequest{Lane: uint32(sender.Lane()), Last: log.Last(sender.Lane()), Stamps: answer.Append(first.Append(nil))}
	if got, err := restore.Examine(t.Context(), log, files, both); err != nil || got.Trouble != "" || len(got.Orphans) > 0 {
		t.Errorf("with the first stamp too: %v, %v", got, err)
	}
	// A lane that is remade without an input may send the same crossing in another epoch than its stamp names.
	early := answer
	early.Epoch--
	both.Stamps = early.Append(first.Append(nil))
	if got, err := restore.Examine(t.Context(), log, files, both); err != nil || len(got.Orphans) != 1 {
		t.Errorf("with a stamp of another epoch: %v, %v", got, err)
	}
	for last, orphans := range map[uint64]int{cause - 1: 1, endOf(t, log, sender.Lane(), answer.Epoch): 0} {
		request := &historypb.ExamineRequest{Lane: uint32(sender.Lane()), Last: last, Stamps: answer.Append(nil)}
		if got, err := restore.Examine(t.Context(), log, files, request); err != nil || got.Trouble != "" || len(got.Orphans) != orphans {
			t.Errorf("with the cause in entry %d and the log through %d: %v, %v", cause, last, got, err)
		}
	}
}

// awaitRally asks for exchanges, and waits until both parts have sent several messages from now on.
func awaitRally(t *testing.T, c *nodetest.Cluster, job model.JobID, exchanges int) {
	seen := func() (values int) {
		for _, block := range c.Logs(&reprisev1.LogsRequest{Job: uint64(job)}) {
			values += len(block.Records)
		}
		return values
	}
	awaitHashed(t, c, c.Wait(c.Submit(relay, relayOf(1))).EndEpoch)
	before := seen()
	session, err := c.Client.OpenSession(t.Context(), nil)
	if err != nil {
		t.Fatal(err)
	}
	defer session.Close()
	serve := &reprisev1.Payload{Value: &reprisev1.Payload_Json{Json: strconv.Itoa(exchanges)}}
	if err := session.Send(t.Context(), client.Message{Job: uint64(job), Payload: serve}); err != nil {
		t.Fatal(err)
	}
	historytest.Eventually(t, "the rally", func() bool { return seen() > before+20 })
}

// lastStamp returns that of a cell's last crossing, or of the one with a number, and its entry.
func lastStamp(t *testing.T, log *wal.Log, to model.CellID, seq uint64) (stamp model.Input, index uint64) {
	return lastInput(t, log, to.Lane(), func(in *model.Input) bool {
		return in.Kind == model.KindCrossing && in.Cell == to && (seq == 0 || in.Seq == seq)
	})
}

// endOf returns the last entry of an epoch.
func endOf(t *testing.T, log *wal.Log, lane model.LaneID, epoch model.Epoch) uint64 {
	_, next := lastInput(t, log, lane, func(in *model.Input) bool { return in.Kind == model.KindMarker && in.Epoch == epoch+1 })
	return cmp.Or(next, log.Last(lane)+1) - 1
}

func lastInput(t *testing.T, log *wal.Log, lane model.LaneID, wanted func(*model.Input) bool) (last model.Input, index uint64) {
	for entry, err := range log.Range(lane, 1, log.Last(lane)+1) {
		if err != nil {
			t.Fatal(err)
		}
		for in := range model.Inputs(entry.Data) {
			if wanted(in) {
				last, index = *in, entry.Index
			}
		}
	}
	return last, index
}
