package horizon_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/client"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/history/archive"
	"github.com/reprise-grid/reprise/internal/history/archive/restore"
	"github.com/reprise-grid/reprise/internal/history/archive/store"
	"github.com/reprise-grid/reprise/internal/history/historytest"
	"github.com/reprise-grid/reprise/test/knownbug"
	"github.com/reprise-grid/reprise/test/tier"
)

func TestARestoredClusterNeedsNoOtherArchive(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	c.Start(c.Nodes()...)
	script, hashes := c.script("data")
	wantRunning := c.remember(c.tick(1, 1e9).Id)
	c.archived()
	folders, _ := filepath.Glob(filepath.Join(c.ArchivePrefix(), "files", "job-*"))
	for _, folder := range []string{folders[0], filepath.Dir(folders[0])} {
		c.must(os.WriteFile(filepath.Join(folder, ".DS_Store"), []byte("stray"), 0o600))
	}
	c.move(false)
	c.Stop(c.Nodes()...)
	for _, folder := range []string{"files", "extracts"} {
		name, away := filepath.Join(c.ArchivePrefix(), folder), filepath.Join(t.TempDir(), "away")
		c.must(os.Rename(name, away))
		if _, err := newCluster(t).restoreFrom(c.ArchiveLocation(), false); !strings.Contains(fmt.Sprint(err), fmt.Sprint("of the jobs [", script.Id)) {
			t.Errorf("a restore without %s: %v", folder, err)
		}
		c.must(os.Rename(away, name))
	}
	// The twins stand in for a first segment's object, and for all of another's.
	for lane, lost := range []int{1, 2} {
		names, _ := filepath.Glob(filepath.Join(c.ArchivePrefix(), fmt.Sprint("lane-", lane), "0*"))
		for _, name := range names[:lost] {
			c.must(os.Remove(name))
		}
	}
	for range 2 {
		from := c.ArchiveLocation()
		c = newCluster(t)
		for _, id := range c.nodes(model.Journal) {
			_, err := restore.Node(t.Context(), restore.Options{
				From: from, Archive: c.ArchiveLocation(), Setting: c.Archive, Topology: c.Topology(), Node: id, Dir: c.DataDir(id), Cluster: c.ID, Copy: true,
			})
			c.must(err)
		}
		c.must(os.RemoveAll(from))
		c.Start(c.Nodes()...)
		wantRunning(c)
		c.archived()
		c.Stop(c.Nodes()...)
	}
	c.Start(c.Nodes()...)
	c.move(false)
	c.awaitNone("inherited/*/lane-*/*", "inherited/*/inherited/*/lane-*/*")
	mark := filepath.Join(c.ArchivePrefix(), "inherited-whole")
	c.must(os.Remove(mark))
	historytest.Eventually(t, "the copy to be marked again", func() bool {
		_, err := os.Stat(mark)
		return err == nil
	})
	wantRunning(c)
	c.wantFile(script, hashes[0], "data")
}

func TestARestoredRetentionLeavesTimeToEndIt(t *testing.T) {
	t.Parallel()
	old, c := newCluster(t), newCluster(t)
	old.Start(old.Nodes()...)
	_, err := client.Call(t.Context(), old.Client, client.API.SetRetention, &reprisev1.SetRetentionRequest{Retention: durationpb.New(8 * time.Hour)})
	old.must(err)
	job := old.Wait(old.tick(1, 1))
	wantWhole := old.remember(job.Id)
	old.archived()
	old.Stop(old.Nodes()...)
	_, err = c.restoreFrom(old.ArchiveLocation(), false)
	c.must(err)
	later := time.Now().Add(9 * time.Hour)
	c.Skew = func() time.Duration { return 9 * time.Hour }
	c.Start(c.Nodes()...)
	c.jumpTo(later)
	time.Sleep(3 * time.Second)
	wantWhole(c)
	c.must(os.Chtimes(filepath.Join(c.ArchivePrefix(), "origin"), time.Time{}, time.Now().Add(-time.Hour)))
	c.awaitCollected(job.EndEpoch)
}

func TestFoldersFromLongBeforeTheHorizonGoOnFromTheArchive(t *testing.T) {
	t.Parallel()
	w := &world{keepLocal: time.Hour}
	w.found(t)
	w.Start(w.Nodes()...)
	wantRunning, putBack := w.remember(w.tick(1, 1e9).Id), w.copyFolders()
	w.secure()
	w.move(false)
	putBack()
	w.startAcceptingLoss(false)
	wantRunning(w.cluster)
}

func TestNoFailedReadMakesAnAncestorAHistoryOfItsOwn(t *testing.T) {
	t.Parallel()
	w := &world{keepLocal: time.Hour}
	w.found(t)
	w.Start(w.Nodes()...)
	w.secure()
	w.Stop(w.Nodes()...)
	w.startAcceptingLoss(false)
	w.secure()
	w.Stop(w.Nodes()...)
	for failing, calls := 1, 0; failing <= calls+1; failing++ {
		kept, err := archive.OpenLineage(w.ArchiveLocation(), w.lineageInFolders())
		w.must(err)
		_, err = kept.Origin(t.Context())
		w.must(err)
		calls = 0
		w.objects.SetFault(func(string, bool) (bool, error) {
			if calls++; calls == failing {
				return false, store.ErrAbsent
			}
			return false, nil
		})
		if continued, err := kept.Continued(t.Context()); err == nil && len(continued) != 1 {
			t.Fatalf("with a fault at call %d, it continues %q", failing, continued)
		}
		w.objects.SetFault(nil)
		w.must(kept.Close())
	}
}

func TestALossThatARestoreHasAcceptedIsNotMissedAgain(t *testing.T) {
	t.Parallel()
	old, c := newCluster(t), newCluster(t)
	old.Start(old.Nodes()...)
	script, _ := old.script("data")
	old.archived()
	old.move(false)
	old.Stop(old.Nodes()...)
	for _, folder := range []string{"files", "extracts"} {
		old.must(os.RemoveAll(filepath.Join(old.ArchivePrefix(), folder)))
	}
	end, err := c.restoreFrom(old.ArchiveLocation(), true)
	if c.must(err); !slices.Contains(end.Losses.Files, script.Id) || !slices.Contains(end.Losses.Pasts, script.Id) {
		t.Fatalf("the partial restore lists %+v", end.Losses)
	}
	c.Start(c.Nodes()...)
	c.archived()
	_, err = newCluster(t).restoreFrom(c.ArchiveLocation(), false)
	c.must(err)
	c.cancel(script)
	c.move(false)
}

func TestAHeldJobsLogIsReadOnBothSidesOfTheHorizon(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	c.Start(c.Nodes()...)
	held := c.Wait(c.Submit(ticker, &reprisev1.JobSpec{Hold: true, ArgsJson: `{"ticks": 1}`}))
	c.archived()
	horizon := c.archived()
	c.sendLate(held)
	wantHeld := c.remember(held.Id)
	c.moveTo(horizon)
	c.awaitNone("history/lane-*/000000000000.*")
	wantHeld(c)
}

func TestTheHorizonEmptiesOnlyAncestorsThatAreContinued(t *testing.T) {
	t.Parallel()
	for _, rewind := range []bool{false, true} {
		t.Run(fmt.Sprint("rewind=", rewind), func(t *testing.T) {
			t.Parallel()
			c := newCluster(t)
			c.KeepLocal.Duration = time.Millisecond
			c.Start(c.Nodes()...)
			c.archived()
			horizon, journals := c.archived(), c.nodes(model.Journal)
			c.archived()
			c.Stop(c.Nodes()...)
			if rewind {
				copies := t.TempDir()
				for _, id := range journals {
					c.must(os.CopyFS(filepath.Join(copies, id.String()), os.DirFS(c.DataDir(id))))
				}
				c.Start(c.Nodes()...)
				c.archived()
				c.wipe(c.Nodes()...)
				for _, id := range journals {
					c.must(os.Rename(filepath.Join(copies, id.String()), c.DataDir(id)))
				}
			}
			c.AcceptLoss, c.Rewind = true, rewind
			c.Start(journals...)
			c.AcceptLoss, c.Rewind = false, false
			c.Start(c.nodes(model.Worker)...)
			c.Wait(c.tick(1, 1))
			c.moveTo(horizon)
			kept, err := archive.Open(c.ArchiveLocation())
			c.must(err)
			defer kept.Close()
			all, err := kept.Lineages(t.Context())
			c.must(err)
			if first := all[slices.IndexFunc(all, func(l archive.Lineage) bool { return l.Origin.Cuts == nil })]; first.Leaf != rewind || (first.Problem == nil) != rewind {
				t.Errorf("the first lineage is a history of its own: %v; %v", first.Leaf, first)
			}
		})
	}
}

func TestAnHeirThatDeletedNothingLeavesItsParentAsItWas(t *testing.T) {
	t.Parallel()
	w := &world{keepLocal: time.Hour}
	w.found(t)
	w.Start(w.Nodes()...)
	w.secure()
	within, putBack := w.secure(), w.stopAndCopy()
	parent := w.lineageInFolders()
	w.startAcceptingLoss(false)
	w.secure()
	putBack()
	w.lineage = parent
	w.startAcceptingLoss(false)
	w.secure()
	for _, to := range []model.Epoch{within, w.secure()} {
		w.moveTo(to)
		first := w.keys("^lineage-" + parent + "/lane-0/")[0]
		data := w.objects.Objects()[first]
		for _, state := range []string{"whole", "damaged"} {
			err := archive.TakeHeirsHorizon(t.Context(), w.ArchiveLocation(), parent)
			if records := w.keys("^lineage-" + parent + "/horizon/"); err != nil || len(records) > 0 {
				t.Errorf("with the heir's horizon at epoch %d, the %s parent has the records %q: %v", to, state, records, err)
			}
			w.must(w.objects.Delete(t.Context(), first))
		}
		w.must(w.objects.Write(t.Context(), first, store.Bytes(data)))
	}
}

func TestDamageAfterAnHeirsHorizonIsNotTakenForItsSweep(t *testing.T) {
	t.Parallel()
	w := &world{keepLocal: time.Hour}
	w.found(t)
	w.Start(w.Nodes()...)
	w.secure()
	within := w.secure()
	w.secure()
	w.Stop(w.Nodes()...)
	parent := w.lineageInFolders()
	w.startAcceptingLoss(false)
	w.secure()
	w.moveTo(within)
	w.Stop(w.Nodes()...)
	c := newCluster(t)
	_, err := restore.Node(t.Context(), restore.Options{From: w.ArchiveLocation(), Lineage: parent, Archive: c.ArchiveLocation(), Topology: c.Topology(), Node: c.Nodes()[0], Dir: t.TempDir()})
	if !strings.Contains(fmt.Sprint(err), "it goes on as "+w.lineageInFolders()) {
		t.Errorf("a restore of the parent: %v", err)
	}
	w.must(w.objects.Delete(t.Context(), w.keys("^lineage-" + parent + "/lane-1/.*receipt")[1]))
	w.must(archive.TakeHeirsHorizon(t.Context(), w.ArchiveLocation(), parent))
	if _, _, err := archive.OpenAt(t.Context(), w.ArchiveLocation(), originOf(parent)); !archive.IsLoss(err) || len(w.keys("^lineage-"+parent+"/horizon/")) == 0 {
		t.Errorf("the parent should have the record, and show its damage: %v", err)
	}
}

func TestAnEmptiedParentThatStillReadsIsNoHistoryOfItsOwn(t *testing.T) {
	t.Parallel()
	old, w := newCluster(t), &world{keepLocal: time.Hour}
	old.Start(old.Nodes()...)
	old.archived()
	old.Stop(old.Nodes()...)
	w.found(t)
	_, err := w.restoreFrom(old.ArchiveLocation(), false)
	w.must(err)
	w.Start(w.Nodes()...)
	w.secure()
	w.Stop(w.Nodes()...)
	w.startAcceptingLoss(false)
	w.secure()
	w.moveTo(w.secure())
	kept, _, err := archive.OpenAt(t.Context(), w.ArchiveLocation(), nil)
	w.must(err)
	w.must(kept.Close())
}

func TestAPartialRestoreDoesWithoutAnAncestorOrADamagedEnd(t *testing.T) {
	t.Parallel()
	w := &world{keepLocal: time.Millisecond}
	w.found(t)
	w.Start(w.Nodes()...)
	w.secure()
	w.letGo()
	w.Stop(w.Nodes()...)
	parent := "^lineage-" + w.lineageInFolders() + "/"
	w.startAcceptingLoss(false)
	heir, wantJob := w.lineageInFolders(), w.remember(w.Wait(w.tick(1, 1)).Id)
	w.secure()
	w.secure()
	w.Stop(w.Nodes()...)
	last := func(pattern string) []string { return []string{slices.Max(w.keys("^lineage-" + heir + pattern))} }
	for name, harm := range map[string]struct{ lost, damaged []string }{
		"the parent's origin": {lost: w.keys(parent + "origin"), damaged: last("/lane-0/.*receipt")},
		"the parent":          {lost: w.keys(parent)},
		"some bytes":          {damaged: append(w.keys(parent+"origin"), last("/lane-1/.*journal")...)},
	} {
		t.Run(name, func(t *testing.T) {
			objects, c := w.objects.Objects(), newCluster(t)
			for _, key := range harm.lost {
				delete(objects, key)
			}
			for _, key := range harm.damaged {
				objects[key] = bytes.Repeat([]byte("?"), len(objects[key]))
			}
			harmed, release := store.NewMemory()
			t.Cleanup(release)
			harmed.SetObjects(objects)
			for _, id := range c.nodes(model.Journal) {
				end, err := restore.Node(t.Context(), restore.Options{
					From: harmed.Location(), Lineage: heir, Archive: c.ArchiveLocation(), Setting: c.Archive, Topology: c.Topology(), Node: id, Dir: c.DataDir(id),
					Cluster: c.ID, Copy: true, Partial: true,
				})
				if c.must(err); end.Losses == nil {
					t.Fatal("the restore names no loss")
				}
			}
			c.Start(c.Nodes()...)
			wantJob(c)
			c.archived()
			c.awaitWhole()
			c.move(false)
		})
	}
}

func TestARecoveryIsRepeatedThoughTheHorizonHasPassedItsCatalog(t *testing.T) {
	t.Parallel()
	tier.RealClock(t)
	knownbug.Fails(t, "only a later lineage has its catalog")
	w := &world{keepLocal: time.Hour}
	w.found(t)
	w.Start(w.Nodes()...)
	w.secure()
	within := w.secure()
	w.secure()
	w.Stop(w.Nodes()...)
	parent := w.lineageInFolders()
	w.startAcceptingLoss(false)
	w.secure()
	w.moveTo(within)
	w.wipe(w.Nodes()...)
	for _, key := range w.keys("^lineage-" + parent + "/tables-0/") { // in case it has made one since that horizon
		w.must(w.objects.Delete(t.Context(), key))
	}
	if err := w.refusal(false, parent); !errors.Is(err, context.DeadlineExceeded) {
		t.Error(err)
	}
}
