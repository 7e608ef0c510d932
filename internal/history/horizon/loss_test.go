package horizon_test

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/reprise-grid/reprise/internal/api/operator"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/historypb"
	"github.com/reprise-grid/reprise/internal/history/archive"
	"github.com/reprise-grid/reprise/internal/history/archive/restore"
	"github.com/reprise-grid/reprise/internal/history/historytest"
	"github.com/reprise-grid/reprise/internal/history/horizon"
	"github.com/reprise-grid/reprise/internal/history/index"
	"github.com/reprise-grid/reprise/internal/node"
)

// archived returns a new checkpoint, once a restore would reach it.
func (c cluster) archived() model.Epoch {
	c.Helper()
	return c.archivedIn("")
}

func originOf(lineage string) *historypb.Origin { return &historypb.Origin{Lineage: lineage} }

func (c cluster) archivedIn(lineage string) model.Epoch {
	c.Helper()
	epoch, err := operator.Checkpoint(c.Context(), c.Client)
	c.must(err)
	_, err = c.History().Await(c.Context(), epoch+1)
	c.must(err)
	_, err = operator.Checkpoint(c.Context(), c.Client) // It closes the segments.
	c.must(err)
	said := ""
	historytest.Eventually(c.T, "the archive", func() bool {
		time.Sleep(50 * time.Millisecond)
		kept, at, err := archive.OpenAt(c.Context(), c.ArchiveLocation(), originOf(lineage))
		if err != nil && err.Error() != said {
			said = err.Error()
			c.Log(said)
		}
		return err == nil && kept.Close() == nil && at.Epoch >= uint64(epoch)
	})
	return epoch
}

func (c cluster) restoreFrom(location string, partial bool) (end restore.End, err error) {
	for _, id := range c.nodes(model.Journal) {
		o := restore.Options{From: location, Archive: c.ArchiveLocation(), Setting: c.Archive, Topology: c.Topology(), Node: id, Dir: c.DataDir(id), Cluster: c.ID, Partial: partial}
		if end, err = restore.Node(c.Context(), o); err != nil {
			break
		}
	}
	return end, err
}

// wantIndexRebuilt cuts a replica's indexes back to a segment that has expired, and takes their word of that.
func (c cluster) wantIndexRebuilt() {
	c.awaitNone("history/lane-*/000000000000.*")
	id := c.nodes(model.Journal)[2]
	c.Stop(id)
	lanes, _ := filepath.Glob(filepath.Join(c.DataDir(id), "history", "lane-*"))
	for _, lane := range lanes {
		c.must(errors.Join(os.Truncate(filepath.Join(lane, "segments"), index.RowBytes), os.RemoveAll(filepath.Join(lane, "holes"))))
	}
	c.Start(id)
	c.archived()
	c.awaitWhole()
}

func TestARestoredClusterGoesOnWithoutWhatTheOldArchiveHasLost(t *testing.T) {
	t.Parallel()
	old, drill := newCluster(t), newCluster(t)
	old.Start(old.Nodes()...)
	running := old.tick(2, 1e9)
	old.archived()
	old.archived()
	_, err := drill.restoreFrom(old.ArchiveLocation(), false)
	drill.must(err)
	old.archived()
	old.move(false)
	old.wantIndexRebuilt()
	old.Stop(old.Nodes()...)

	drill.Start(drill.Nodes()...)
	drill.archived()
	historytest.Eventually(t, "the drill to know what has expired", func() bool {
		_, err := drill.Client.ReplayJob(t.Context(), running.Id, nil)
		if err == nil {
			t.Fatal("the drill has replayed its job from the old cluster's extracts")
		}
		return strings.Contains(err.Error(), "has expired")
	})
	drill.cancel(running)
	drill.move(false)
	drill.wantGridFromHorizon()
	drill.Stop(drill.Nodes()...)

	old.must(os.RemoveAll(filepath.Join(old.ArchivePrefix(), "runs-0")))
	old.must(os.RemoveAll(filepath.Join(old.ArchivePrefix(), "catalog")))
	saved := newCluster(t)
	if _, err := saved.restoreFrom(old.ArchiveLocation(), false); !strings.Contains(fmt.Sprint(err), "--partial") {
		t.Fatalf("a restore without any copy of the catalog: %v", err)
	} else if end, err := saved.restoreFrom(old.ArchiveLocation(), true); err != nil || end.Losses == nil {
		t.Fatalf("a partial one: %+v, %v", end, err)
	}
	saved.Start(saved.Nodes()...)
	wantRunning, young := saved.remember(running.Id), saved.Wait(saved.tick(1, 1))
	saved.move(false)
	saved.wantExpired(young.Id)
	wantRunning(saved)
}

func TestARecoveryLeavesNoCutAmongExpiredSegments(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	c.Start(c.Nodes()...)
	journals, copies := c.nodes(model.Journal), t.TempDir()
	c.archived()
	c.move(false)
	c.Wait(c.tick(1, 1))
	// expire has the archive pass a new checkpoint while the nodes are stopped, as if they had died before their logs could follow.
	expire := func() {
		c.archived()
		at, err := horizon.At(t.Context(), c.History(), c.archived())
		c.must(err)
		c.archived() // The checkpoint's own entries come after its epoch.
		c.Stop(c.Nodes()...)
		pinned, latest, err := archive.OpenAt(t.Context(), c.ArchiveLocation(), nil)
		c.must(err)
		pinned.Close()
		kept, err := archive.OpenLineage(c.ArchiveLocation(), latest.Lineage)
		c.must(err)
		defer kept.Close()
		base, err := kept.Horizon(t.Context())
		c.must(err)
		next := &historypb.Horizon{Number: base.GetNumber() + 1, Epoch: at.Epoch, Time: at.Time, Hash: at.Hash}
		next.Segments, err = kept.StartAt(t.Context(), next)
		c.must(err)
		c.must(kept.ProposeHorizon(t.Context(), next))
		c.must(kept.Sweep(t.Context()))
	}
	expire()
	c.AcceptLoss = true
	c.Start(journals...)
	c.AcceptLoss = false
	c.Start(slices.DeleteFunc(c.Nodes(), func(id model.NodeID) bool { return id.Role() == model.Journal })...)
	c.archived()

	// A restored log begins with a cut, so a copy of it needs the archive.
	c.Stop(c.Nodes()...)
	from := c.ArchiveLocation()
	c = newCluster(t)
	_, err := c.restoreFrom(from, true)
	c.must(err)
	c.Start(c.Nodes()...)
	c.archived()
	c.Stop(c.Nodes()...)
	for _, id := range journals {
		c.must(os.CopyFS(filepath.Join(copies, id.String()), os.DirFS(c.DataDir(id))))
	}
	c.Start(c.Nodes()...)
	expire()
	c.wipe(journals...)
	for _, id := range journals {
		c.must(os.CopyFS(c.DataDir(id), os.DirFS(filepath.Join(copies, id.String()))))
	}
	if err := c.refusal(true, ""); !strings.Contains(err.Error(), "deleted from the archive") {
		t.Errorf("a rewind to before the horizon: %v", err)
	}
}

// refusal returns the error with which a recovery stops the journal nodes.
func (c cluster) refusal(rewind bool, lineage string) error {
	ctx, stop := context.WithCancelCause(c.Context())
	defer time.AfterFunc(2*time.Minute, func() { stop(context.DeadlineExceeded) }).Stop()
	var recovering sync.WaitGroup
	for _, id := range c.nodes(model.Journal) {
		recovering.Go(func() {
			stop(node.Run(ctx, node.Options{Cluster: c.Cluster.Cluster, ID: id, Log: slog.New(slog.DiscardHandler), AcceptLoss: true, Rewind: rewind, Lineage: lineage}))
		})
	}
	recovering.Wait()
	return context.Cause(ctx)
}

func TestARewindThatCannotReadTheHorizonLooksForItsSegments(t *testing.T) {
	t.Parallel()
	w := &world{keepLocal: time.Millisecond}
	w.found(t)
	w.Start(w.Nodes()...)
	w.secure()
	w.letGo()
	putBack := w.copyFolders()
	w.secure()
	w.moveTo(w.secure())
	putBack()
	w.objects.SetFault(hungAt("horizon/"))
	if err := w.refusal(true, ""); !strings.Contains(err.Error(), "its horizon may have passed them") {
		t.Errorf("a rewind to before the horizon: %v", err)
	}
}
