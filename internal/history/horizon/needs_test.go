package horizon_test

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"connectrpc.com/connect"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/client"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/history/historytest"
	"github.com/reprise-grid/reprise/internal/script/record"
)

func TestAnExpiredScriptIsKeptWhileALiveOneContinuesIt(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	c.Start(c.Nodes()...)
	old, hashes := c.script("data")
	c.cancel(old)
	blocks := len(c.Logs(&reprisev1.LogsRequest{Job: old.Id}))
	c.archived()
	horizon := c.archived()
	request, err := record.Submission(record.Manifest{Format: record.Version, Main: "main.py", Continues: old.Id}, nil)
	c.must(err)
	continuation, err := c.Client.Submit(t.Context(), request)
	c.must(err)
	if preview := c.move(true); !slices.Equal(preview.ExpiringJobs, []uint64{old.Id}) || !slices.Equal(preview.KeptJobs, []uint64{continuation.Id}) {
		t.Errorf("the dry run says %v", preview)
	}
	c.moveTo(horizon)
	c.wantFile(old, hashes[0], "data")
	if now := len(c.Logs(&reprisev1.LogsRequest{Job: old.Id})); now != blocks || now == 0 {
		t.Errorf("its log has %d blocks, and had %d", now, blocks)
	}
	if all, err := c.Client.Metric(t.Context(), "x", old.Id, continuation.Id); err != nil || !all[old.Id].Expired || all[continuation.Id].Expired {
		t.Errorf("a metric of both is %v, %v", all, err)
	}
	c.cancel(continuation)
	c.wantExpired(old.Id)
	c.move(false)
	c.awaitNone(pieceNamed("data"), "extracts/*")
}

func TestARewindBringsBackNoJobWithoutItsHistory(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	c.Start(c.Nodes()...)
	plain, held := c.Wait(c.tick(1, 1)), c.Wait(c.Submit(ticker, &reprisev1.JobSpec{Hold: true, ArgsJson: `{"ticks": 1}`}))
	heldLater := c.Wait(c.tick(1, 1))
	wantWhole := c.remember(heldLater.Id)
	c.archived()
	horizon, journals, copies := c.archived(), c.nodes(model.Journal), t.TempDir()
	c.archived()
	c.Stop(c.Nodes()...)
	for _, id := range journals {
		c.must(os.CopyFS(filepath.Join(copies, id.String()), os.DirFS(c.DataDir(id))))
	}
	c.Start(c.Nodes()...)
	_, err := c.Client.Unhold(t.Context(), held.Id)
	c.must(err)
	_, err = c.Client.Hold(t.Context(), heldLater.Id)
	c.must(err)
	c.moveTo(horizon)
	c.wipe(c.Nodes()...)
	for _, id := range journals {
		c.must(os.Rename(filepath.Join(copies, id.String()), c.DataDir(id)))
	}
	c.AcceptLoss, c.Rewind = true, true
	c.Start(journals...)
	c.AcceptLoss, c.Rewind = false, false
	c.Start(c.nodes(model.Worker)...)
	if _, err := c.Client.Hold(t.Context(), plain.Id); connect.CodeOf(err) != connect.CodeFailedPrecondition {
		t.Errorf("a hold on a job whose history is deleted: %v", err)
	}
	c.awaitCollected(uint64(horizon))
	c.wantExpired(plain.Id)
	c.wantExpired(held.Id)
	wantWhole(c)
}

func TestAFileThatALogNamesReadsAsLostAndNotAsUnknown(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	c.Start(c.Nodes()...)
	job, _ := c.script()
	named, other := strings.Repeat("1", 64), strings.Repeat("2", 64)
	for i, text := range []string{`{"begin": true}`, `{"log": [["` + record.EntryName + `", {"op": "save", "file": {"sha256": "` + named + `"}}]]}`} {
		message := &reprisev1.ClientMessage{Job: job.Id, Seq: uint64(i + 1), Key: uint64(i + 1), Payload: &reprisev1.Payload{Value: &reprisev1.Payload_Json{Json: text}}}
		_, err := client.Call(t.Context(), c.Client, client.API.Send, &reprisev1.SendRequest{Session: "s", Messages: []*reprisev1.ClientMessage{message}})
		c.must(err)
	}
	historytest.Eventually(t, "the entry", func() bool { return strings.Contains(fmt.Sprint(c.Logs(&reprisev1.LogsRequest{Job: job.Id})), named) })
	for hash, want := range map[string]connect.Code{named: connect.CodeDataLoss, other: connect.CodeNotFound} {
		if err := c.Client.Download(t.Context(), job.Id, hash, new(bytes.Buffer)); connect.CodeOf(err) != want {
			t.Errorf("got %v, want %v", err, want)
		}
	}
}
