package node_test

import (
	"context"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/api/operator"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/history/historytest"
	"github.com/reprise-grid/reprise/test/knownbug"
)

// stopAndCopy stops every node, and returns a function that gives some of them their present folders again.
func (s *saga) stopAndCopy() (putBack func(...model.NodeID)) {
	s.Stop(s.Nodes()...)
	copies := map[model.NodeID]string{}
	for _, id := range s.Nodes() {
		copies[id] = s.t.TempDir()
		must(s.t, os.CopyFS(copies[id], os.DirFS(s.DataDir(id))))
	}
	return func(ids ...model.NodeID) {
		for _, id := range ids {
			s.put(id, copies[id])
		}
	}
}

// wantNoService wants the cluster to take no job for longer than a start takes, and to say why.
func (s *saga) wantNoService(reason string) {
	s.t.Helper()
	ctx, cancel := context.WithTimeout(s.t.Context(), 6*time.Second)
	defer cancel()
	if job, err := s.Client.Submit(ctx, &reprisev1.SubmitRequest{Filename: "job.star", Source: returnsOne}); err == nil {
		s.t.Fatalf("the old folders have confirmed job %d", job.Id)
	}
	historytest.Eventually(s.t, reason, func() bool {
		status, _ := operator.Cluster{API: s.Client}.Status(s.t.Context())
		return strings.Contains(strings.Join(status.GetProblems(), "\n"), reason)
	})
}

func TestFoldersThatAreBehindTheirArchiveServeOnlyOnceTheyAreRewound(t *testing.T) {
	s := newSaga(t, "archive")
	early := s.archiveJob()
	first, putBack := s.newLineage(), s.stopAndCopy()
	s.Start(s.Nodes()...)
	lost := s.archiveJob()
	putBack(s.Nodes()...)
	s.Start(s.Nodes()...)
	s.wantNoService("the archive has this lane through entry")

	s.Stop(s.Nodes()...)
	s.Rewind = true
	s.recoverWith(s.Archive, "")
	kept := s.archiveJob()
	s.wantJobs(early, lost)
	s.wantArchived(s.newLineage(), kept)
	s.wantArchived(first, lost)
}

func TestOldFoldersThatStartedWithoutTheirArchiveStopServingWhenItReturns(t *testing.T) {
	s := newSaga(t, "archive")
	s.archiveJob()
	s.newLineage()
	putBack, location := s.stopAndCopy(), s.ArchiveLocation()
	s.Start(s.Nodes()...)
	s.archiveJob()
	putBack(s.Nodes()...)
	must(t, os.Rename(location, location+"-away"))
	s.Start(s.Nodes()...)
	kept := s.Wait(s.Submit(returnsOne, nil))
	s.Submit(ticker, nil)
	must(t, os.Rename(location+"-away", location))
	historytest.Eventually(t, "every node to compare a segment", func() bool {
		status, _ := operator.Cluster{API: s.Client}.Status(t.Context())
		return !slices.ContainsFunc(s.journals, func(id model.NodeID) bool {
			return !slices.ContainsFunc(status.GetProblems(), func(p string) bool { return strings.HasPrefix(p, id.String()) && strings.Contains(p, "differs") })
		})
	})
	s.wantNoService("put back from a copy")

	s.Stop(s.Nodes()...)
	s.Rewind = true
	s.recoverWith(s.Archive, "")
	s.archiveJob()
	s.wantArchived(s.newLineage(), kept)
}

func TestFoldersThatARecoveryHasReplacedDoNotServeAgain(t *testing.T) {
	for witness, location := range map[string]string{"the archive": "archive", "the workers": ""} {
		t.Run(witness, func(t *testing.T) {
			s := newSaga(t, location)
			s.Wait(s.Submit(returnsOne, nil))
			putBack, old := s.stopAndCopy(), s.journals
			s.recoverWith(location, "")
			kept := s.Wait(s.Submit(returnsOne, nil))
			if location != "" {
				kept, old = s.archiveJob(), s.Nodes()
			}
			putRight := s.stopAndCopy()
			putBack(old...)
			s.Start(s.Nodes()...)
			s.wantNoService("which a recovery has replaced")

			putRight(old...)
			s.Start(old...)
			s.wantJobs(kept)
			s.Wait(s.Submit(returnsOne, nil))
		})
	}
}

// Nothing that knows of the recovery is up at first, which is the same as a restart during an outage of the archive.
func TestReplacedFoldersStopServingForGoodOnceAnythingShowsTheRecovery(t *testing.T) {
	for _, witness := range []string{"the archive", "a worker"} {
		t.Run(witness, func(t *testing.T) {
			s, worker := newSaga(t, "archive"), model.NodeOf(model.Worker, 1)
			s.Wait(s.Submit(returnsOne, nil))
			putBack, location := s.stopAndCopy(), s.ArchiveLocation()
			s.recoverWith(s.Archive, "")
			s.archiveJob()
			putRight := s.stopAndCopy()
			putBack(s.Nodes()...)
			must(t, os.Rename(location, location+"-away"))
			s.Start(s.Nodes()...)
			kept := s.Wait(s.Submit(returnsOne, nil))

			if witness == "a worker" {
				putRight(worker)
				s.Start(worker)
			} else {
				must(t, os.Symlink(location+"-away", location))
			}
			historytest.Eventually(t, "word of the recovery", func() bool {
				status, _ := operator.Cluster{API: s.Client}.Status(t.Context())
				return strings.Contains(status.String(), "replaced")
			})
			s.wantNoService("which a recovery has replaced")
			s.Stop(s.Nodes()...)
			must(t, os.RemoveAll(location))
			putBack(worker)
			s.Start(s.Nodes()...)
			s.wantNoService("which a recovery has replaced")

			s.Stop(s.Nodes()...)
			must(t, os.Rename(location+"-away", location))
			s.Rewind = true
			s.recoverWith(s.Archive, "")
			s.wantJobs(kept)
		})
	}
}

// The rehearsal leaves nothing in the cluster's own archive, so the cluster could tell it from a recovery that wrote there.
func TestAWorkerOfARehearsalOnCopiesStopsNoCluster(t *testing.T) {
	knownbug.Fails(t, "the rehearsal's worker has stopped the cluster")
	s, worker := newSaga(t, "archive"), model.NodeOf(model.Worker, 1)
	s.archiveJob()
	putBack, own, copied := s.stopAndCopy(), s.Archive, t.TempDir()
	must(t, os.CopyFS(copied, os.DirFS(s.ArchiveLocation())))
	s.Archive = copied
	s.recoverWith(copied, "")
	putRehearsed := s.stopAndCopy()
	putBack(s.Nodes()...)
	s.Archive = own
	s.Start(s.Nodes()...)
	s.archiveJob()

	putRehearsed(worker)
	s.Start(worker)
	for end := time.Now().Add(30 * time.Second); time.Now().Before(end); time.Sleep(100 * time.Millisecond) {
		if status, _ := (operator.Cluster{API: s.Client}).Status(t.Context()); strings.Contains(status.String(), "which a recovery has replaced") {
			t.Fatalf("the rehearsal's worker has stopped the cluster: %q", status.GetProblems())
		}
	}
	s.Wait(s.Submit(returnsOne, nil))
}
