package horizon_test

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/client"
	"github.com/reprise-grid/reprise/internal/api/operator"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/history/archive"
	"github.com/reprise-grid/reprise/internal/history/archive/restore"
	"github.com/reprise-grid/reprise/internal/history/historytest"
	"github.com/reprise-grid/reprise/internal/node/local"
	"github.com/reprise-grid/reprise/internal/node/nodetest"
	"github.com/reprise-grid/reprise/internal/replay"
	"github.com/reprise-grid/reprise/internal/replay/evidence"
	"github.com/reprise-grid/reprise/internal/script/record"
	"github.com/reprise-grid/reprise/test/tier"
)

// ticker has timers that leave no record.
const ticker = `
def main(args):
    for i in range(args["ticks"]):
        sleep(0.07)
        woke = now()
        sleep(0.13)
        send(pid((part() + 1) % parts(), 0), woke)
        emit("woke", recv().value)
`

type cluster struct {
	*testing.T
	*nodetest.Cluster
}

func newCluster(t *testing.T) cluster {
	tier.RealClock(t)
	return cluster{t, nodetest.New(t, local.Shape{Archive: "archive"})}
}

func (c cluster) must(err error) {
	c.Helper()
	if err != nil {
		c.Fatal(err)
	}
}

func (c cluster) tick(parts uint32, ticks int) *reprisev1.Job {
	return c.Submit(ticker, &reprisev1.JobSpec{Parts: parts, ArgsJson: fmt.Sprintf(`{"ticks": %d}`, ticks)})
}

func (c cluster) nodes(role model.Role) []model.NodeID {
	return slices.DeleteFunc(c.Nodes(), func(id model.NodeID) bool { return id.Role() != role })
}

func (c cluster) wipe(ids ...model.NodeID) {
	c.Stop(ids...)
	for _, id := range ids {
		c.must(os.RemoveAll(c.DataDir(id)))
	}
}

// move takes two checkpoints, since the segment before the horizon is kept.
func (c cluster) move(dryRun bool) *reprisev1.MoveHorizonResponse {
	c.Helper()
	_, err := operator.Checkpoint(c.Context(), c.Client)
	c.must(err)
	epoch, err := operator.Checkpoint(c.Context(), c.Client)
	c.must(err)
	request := &reprisev1.MoveHorizonRequest{To: &reprisev1.MoveHorizonRequest_Epoch{Epoch: uint64(epoch)}, DryRun: dryRun}
	moved, err := client.CallSlow(c.Context(), c.Client, time.Minute, client.API.MoveHorizon, request)
	if c.must(err); moved.Horizon.Epoch < uint64(epoch) {
		c.Fatalf("the horizon moved to epoch %d, and not to %d", moved.Horizon.Epoch, epoch)
	} else if !dryRun {
		c.awaitCollected(uint64(epoch))
	}
	return moved
}

func (c cluster) moveTo(epoch model.Epoch) {
	c.Helper()
	_, err := client.CallSlow(c.Context(), c.Client, time.Minute, client.API.MoveHorizon, &reprisev1.MoveHorizonRequest{To: &reprisev1.MoveHorizonRequest_Epoch{Epoch: uint64(epoch)}})
	c.must(err)
	c.awaitCollected(uint64(epoch))
}

func (c cluster) awaitCollected(epoch uint64) {
	c.Helper()
	defer func() {
		if c.Failed() {
			c.Log(c.problems())
		}
	}()
	historytest.Eventually(c.T, "the collector", func() bool {
		h, err := c.Client.Horizon(c.Context())
		return err == nil && h.Epoch >= epoch && !h.Collecting
	})
}

func (c cluster) problems() []string {
	status, err := client.Call(c.Context(), c.Client, client.API.GetCluster, &reprisev1.GetClusterRequest{WithNodes: true})
	c.must(err)
	return status.Problems
}

// script starts a script's job that has some files.
func (c cluster) script(contents ...string) (job *reprisev1.Job, hashes []string) {
	request, err := record.Submission(record.Manifest{Format: record.Version, Main: "main.py"}, nil)
	c.must(err)
	job, err = c.Client.Submit(c.Context(), request)
	c.must(err)
	for _, text := range contents {
		content, err := client.NewContent("data", strings.NewReader(text), int64(len(text)))
		c.must(err)
		c.must(c.Client.Upload(c.Context(), job.Id, nil, content))
		hashes = append(hashes, content.SHA256())
	}
	return job, hashes
}

func (c cluster) cancel(job *reprisev1.Job) *reprisev1.Job {
	_, err := c.Client.Cancel(c.Context(), job.Id)
	c.must(err)
	job, err = c.Client.Wait(c.Context(), job.Id)
	c.must(err)
	return job
}

// sendLate returns once a job that has ended has logged the rejection of a message.
func (c cluster) sendLate(job *reprisev1.Job) {
	c.archived()
	c.rejectOne(job)
}

func (c cluster) rejectOne(job *reprisev1.Job) {
	request := &reprisev1.LogsRequest{Job: job.Id}
	before := len(c.Logs(request))
	_, err := client.Call(c.Context(), c.Client, client.API.Send, &reprisev1.SendRequest{Session: fmt.Sprint(before), Messages: []*reprisev1.ClientMessage{{Job: job.Id, Seq: 1}}})
	c.must(err)
	historytest.Eventually(c.T, "a rejection", func() bool { return len(c.Logs(request)) > before })
}

func (c cluster) wantFile(job *reprisev1.Job, hash, want string) {
	c.Helper()
	var got strings.Builder
	if err := c.Client.Download(c.Context(), job.Id, hash, &got); err != nil || got.String() != want {
		c.Fatalf("job %d has %q, want %q: %v", job.Id, &got, want, err)
	}
}

// awaitNone waits until no file under the archive or a node's folder has a name that matches.
func (c cluster) awaitNone(patterns ...string) {
	c.Helper()
	var left []string
	defer func() {
		if len(left) > 0 {
			c.Log("left:", left)
		}
	}()
	historytest.Eventually(c.T, fmt.Sprint(patterns, " to be deleted"), func() bool {
		return !slices.ContainsFunc(patterns, func(pattern string) bool {
			archived, _ := filepath.Glob(filepath.Join(c.ArchiveLocation(), "*", pattern))
			local, _ := filepath.Glob(filepath.Join(filepath.Dir(c.DataDir(c.Nodes()[0])), "*", pattern))
			left = append(archived, local...)
			return len(left) > 0
		})
	})
}

func pieceNamed(text string) string { return fmt.Sprintf("files/*/%x", client.PieceName([]byte(text))) }

// remember returns a check that a job still has the log that it has now, and replays from the cluster and from its evidence.
func (c cluster) remember(id uint64) func(cluster) {
	var before []*reprisev1.Block
	historytest.Eventually(c.T, "a log", func() bool {
		before = c.Logs(&reprisev1.LogsRequest{Job: id})
		return len(before) > 0
	})
	return func(c cluster) {
		c.Helper()
		now := c.Logs(&reprisev1.LogsRequest{Job: id})
		if len(now) < len(before) || !slices.EqualFunc(before, now[:len(before)], func(a, b *reprisev1.Block) bool { return proto.Equal(a, b) }) {
			c.Fatalf("job %d has %d blocks that do not begin with its %d earlier ones", id, len(now), len(before))
		}
		if verdict, err := c.Client.ReplayJob(c.Context(), id, nil); err != nil || len(verdict.Divergences) > 0 || verdict.EpochsVerified == 0 {
			c.Fatalf("replay of job %d: %v, %v", id, verdict, err)
		}
		_, err := c.Client.Inspect(c.Context(), &reprisev1.InspectRequest{Job: id, Epoch: before[0].Epoch + 1}, nil)
		c.must(err)
		job, err := c.Client.Job(c.Context(), id)
		c.must(err)
		var file bytes.Buffer
		key := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
		c.must(evidence.Write(c.Context(), &file, c.History(), job, key))
		verdict, err := evidence.Verify(c.Context(), bytes.NewReader(file.Bytes()), int64(file.Len()), key.Public().(ed25519.PublicKey), nil)
		if err != nil || verdict.Divergence != nil || job.Expired {
			c.Fatalf("evidence of job %v: %+v, %v", job, verdict, err)
		}
	}
}

func (c cluster) wantExpired(id uint64) {
	c.Helper()
	if job, err := c.Client.Job(c.Context(), id); !job.GetExpired() {
		c.Fatalf("got %v, %v; want a job that has expired", job, err)
	}
	for job, err := range c.Client.Search(c.Context(), fmt.Sprint("id = ", id)) {
		if !job.GetExpired() {
			c.Fatalf("a search found %v, %v; want a job that has expired", job, err)
		}
	}
	_, replaying := c.Client.ReplayJob(c.Context(), id, nil)
	_, holding := c.Client.Hold(c.Context(), id)
	_, source := c.Client.Source(c.Context(), id)
	_, why := c.Client.Why(c.Context(), &reprisev1.WhyRequest{Job: id}, nil)
	logs := c.Client.Logs(c.Context(), &reprisev1.LogsRequest{Job: id}, func(*reprisev1.LogsResponse) error { return nil })
	for i, err := range []error{replaying, holding, source, why, logs, c.Client.Download(c.Context(), id, strings.Repeat("0", 64), new(bytes.Buffer))} {
		if connect.CodeOf(err) != connect.CodeFailedPrecondition || !strings.Contains(err.Error(), fmt.Sprintf("job %d has expired", id)) {
			c.Fatalf("call %d about job %d: %v", i, id, err)
		}
	}
}

func (c cluster) wantGridFromHorizon() {
	c.Helper()
	h, err := c.Client.Horizon(c.Context())
	c.must(err)
	report, err := replay.Grid(c.Context(), c.History(), replay.Options{Workers: 2})
	if err != nil || report.Divergence != nil || uint64(report.From) != h.Epoch || report.EpochsVerified == 0 {
		c.Fatalf("replay from the horizon %v: %+v, %v", h, report, err)
	}
	if blocks := c.Logs(&reprisev1.LogsRequest{GridOnly: true}); len(blocks) == 0 || blocks[0].Epoch <= h.Epoch {
		c.Fatalf("the grid's log after epoch %d is %v", h.Epoch, blocks)
	}
}

func TestKeptJobsOutliveTheHorizonTheirDisksAndTheirCluster(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	c.Start(c.Nodes()...)
	request := &reprisev1.SubmitRequest{RequestId: "once", Filename: "job.star", Source: ticker, Spec: &reprisev1.JobSpec{Parts: 40, ArgsJson: `{"ticks": 1}`}}
	gone, err := c.Client.Submit(t.Context(), request)
	c.must(err)
	running, held := c.tick(2, 1e9), c.Wait(c.tick(40, 3))
	goneScript, _ := c.script("shared", "private")
	script, hashes := c.script("shared")
	c.cancel(goneScript)
	c.Wait(gone)
	_, err = c.Client.Hold(t.Context(), held.Id)
	c.must(err)
	c.sendLate(held)
	wantRunning, wantHeld := c.remember(running.Id), c.remember(held.Id)

	preview := c.move(true)
	if !slices.Equal(preview.ExpiringJobs, []uint64{goneScript.Id, gone.Id}) || !slices.Equal(preview.KeptJobs, []uint64{running.Id, held.Id, script.Id}) || len(preview.Garbage) < 3 {
		t.Fatalf("the dry run says %v", preview)
	}
	c.remember(gone.Id)(c)

	c.move(false)
	c.wantGridFromHorizon()
	c.wantExpired(gone.Id)
	c.wantExpired(goneScript.Id)
	c.awaitNone("lane-*/000000000000.*", "history/lane-*/000000000000.*", pieceNamed("private"))
	later, _ := c.script("private")
	wantHeld(c)
	c.sendLate(held)
	wantHeld = c.remember(held.Id)
	c.move(false)
	wantAll := func(c cluster) {
		c.Helper()
		wantRunning(c)
		wantHeld(c)
		c.wantFile(script, hashes[0], "shared")
		c.wantFile(later, fmt.Sprintf("%x", sha256.Sum256([]byte("private"))), "private")
		c.wantGridFromHorizon()
		c.wantExpired(gone.Id)
		if again, err := c.Client.Submit(t.Context(), request); again.GetId() != gone.Id {
			t.Fatalf("a retry of job %d gave %v, %v", gone.Id, again, err)
		}
	}

	// Every disk is replaced, and with the workers' go the cached logs.
	for _, id := range slices.Concat(c.nodes(model.Journal), c.nodes(model.Worker)) {
		c.wipe(id)
		c.Start(id)
		c.awaitWhole()
	}
	wantAll(c)
	c.Stop(c.Nodes()...)

	restored := newCluster(t)
	for _, id := range restored.nodes(model.Journal) {
		_, err := restore.Node(t.Context(), restore.Options{
			From: c.ArchiveLocation(), Archive: restored.ArchiveLocation(), Setting: restored.Archive,
			Topology: restored.Topology(), Node: id, Dir: restored.DataDir(id), Cluster: restored.ID,
		})
		c.must(err)
	}
	old, _ := filepath.Glob(filepath.Join(c.ArchiveLocation(), "*", "*", "*"))
	restored.Start(restored.Nodes()...)
	wantAll(restored)
	restored.move(false)
	wantAll(restored)
	if left, _ := filepath.Glob(filepath.Join(c.ArchiveLocation(), "*", "*", "*")); !slices.Equal(old, left) {
		t.Errorf("the restored cluster has left %d of the %d objects in the old one's archive", len(left), len(old))
	}
}

// awaitWhole waits until every node has all that it should.
func (c cluster) awaitWhole() {
	c.must(operator.Cluster{API: c.Client}.AwaitHealthy(c.Context()))
}

func TestRetentionGoesOnThroughARecovery(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	c.Start(c.Nodes()...)
	running, held := c.tick(2, 1e9), c.Wait(c.Submit(ticker, &reprisev1.JobSpec{Hold: true, ArgsJson: `{"ticks": 1}`}))
	wantRunning, wantHeld := c.remember(running.Id), c.remember(held.Id)
	array, err := c.Client.Submit(t.Context(), &reprisev1.SubmitRequest{
		Filename: "job.star", Source: ticker, Spec: &reprisev1.JobSpec{Array: new(reprisev1.Array)}, ItemsJson: `[{"ticks": 1}, {"ticks": 2}]`,
	})
	c.must(err)
	_, err = c.Client.Hold(t.Context(), c.Wait(array).Id)
	c.must(err)
	c.move(false)
	c.remember(array.Id + 2)(c)
	if file, err := c.Client.Source(t.Context(), array.Id); string(file.GetSource()) != ticker {
		t.Fatalf("the array's source is %v, %v", file, err)
	}
	first := c.ArchivePrefix()

	journals := c.nodes(model.Journal)
	c.awaitWhole()
	c.Stop(journals[0])
	c.wipe(journals[1:]...)
	c.AcceptLoss = true
	c.Start(journals...)
	young := c.Wait(c.tick(1, 1))
	wantHeld(c)

	_, err = client.Call(t.Context(), c.Client, client.API.SetRetention, &reprisev1.SetRetentionRequest{Retention: durationpb.New(time.Second)})
	c.must(err)
	historytest.Eventually(t, "the first lineage's segments to go", func() bool {
		epoch, err := operator.Checkpoint(t.Context(), c.Client)
		c.must(err)
		c.awaitCollected(uint64(epoch))
		left, _ := filepath.Glob(filepath.Join(first, "lane-*", "*"))
		return len(left) == 0
	})
	_, err = client.Call(t.Context(), c.Client, client.API.SetRetention, new(reprisev1.SetRetentionRequest))
	c.must(err)
	c.awaitCollected(0)
	c.wantExpired(young.Id)
	wantHeld(c)

	_, err = c.Client.Unhold(t.Context(), held.Id)
	c.must(err)
	c.wantExpired(held.Id)
	c.awaitCollected(0)
	wantRunning(c)
	c.wantGridFromHorizon()

	_, err = c.Client.Unhold(t.Context(), array.Id)
	c.must(err)
	c.wantExpired(array.Id + 2)
	c.cancel(running)
	c.move(false)
	c.awaitNone("extracts/*")
	c.Stop(c.Nodes()...)
	kept, at, err := archive.OpenAt(t.Context(), c.ArchiveLocation(), nil)
	c.must(err)
	defer kept.Close()
	c.must(kept.Check(t.Context(), at.Extent))
}
