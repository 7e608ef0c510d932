package node_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/reprise-grid/reprise/internal/api/operator"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/history/historytest"
	"github.com/reprise-grid/reprise/internal/node/config"
)

// startUnmounted starts a node for which the same setting names an empty folder, and returns that folder.
func (s *saga) startUnmounted(id model.NodeID) string {
	shared, machine := s.Cluster.Cluster, s.t.TempDir()
	for _, name := range []string{filepath.Base(s.Path()), s.Credentials, s.Data} {
		must(s.t, os.Symlink(s.Resolve(name), filepath.Join(machine, name)))
	}
	own, err := config.Load(filepath.Join(machine, filepath.Base(s.Path())))
	must(s.t, err)
	own.Archive, s.Cluster.Cluster = shared.Archive, own
	must(s.t, os.Mkdir(own.ArchiveLocation(), 0o700))
	s.Start(id)
	s.Cluster.Cluster = shared
	return own.ArchiveLocation()
}

func TestANewArchiveGetsNoHistoryBeneathAMount(t *testing.T) {
	for unmounted, name := range []string{"of the node that names it", "of another node"} {
		t.Run(name, func(t *testing.T) {
			s := newSaga(t, "")
			early := s.Wait(s.Submit(returnsOne, nil))
			s.Stop(s.journals...)
			s.Archive = "archive"
			mountPoint := s.startUnmounted(s.journals[unmounted])
			s.Start(s.journals[1-unmounted], s.journals[2])
			s.Wait(s.Submit(returnsOne, nil))
			_, err := operator.Checkpoint(t.Context(), s.Client)
			must(t, err)
			historytest.Eventually(t, "word of the missing mount", func() bool {
				status, _ := operator.Cluster{API: s.Client}.Status(t.Context())
				return strings.Contains(strings.Join(status.GetProblems(), "\n"), "check that it is mounted")
			})
			s.Stop(s.journals[unmounted])
			written, _ := filepath.Glob(filepath.Join(mountPoint, "*", "*"))
			for _, path := range written {
				if unmounted > 0 || filepath.Base(path) != "origin" {
					t.Errorf("%s was written", path)
				}
			}

			s.Start(s.journals[unmounted])
			s.archiveJob()
			s.wantArchived(s.newLineage(), early)
		})
	}
}

func TestARestoredClusterTakesANewArchiveAfterRecoveries(t *testing.T) {
	s := newSaga(t, "archive")
	first, old := s.archiveJob(), s.ArchiveLocation()
	s.Stop(s.Nodes()...)
	s.leave()
	s.Archive = "second"
	must(t, s.restoreFrom(old, ""))
	s.Start(s.Nodes()...)
	between := s.archiveJob()
	for range 2 {
		s.leave(s.image())
		s.recoverWith(s.Archive, "")
		s.archiveJob()
	}
	s.Stop(s.journals...)
	must(t, os.RemoveAll(s.ArchiveLocation()))
	s.Archive = "third"
	s.Start(s.journals...)
	last, lineage := s.archiveJob(), s.newLineage()
	s.wantArchived(lineage, first)
	s.wantArchived(lineage, between)
	s.wantArchived(lineage, last)
}
