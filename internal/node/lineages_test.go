package node_test

import (
	"context"
	"errors"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/api/operator"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/historypb"
	"github.com/reprise-grid/reprise/internal/history/archive"
	"github.com/reprise-grid/reprise/internal/history/archive/restore"
	"github.com/reprise-grid/reprise/internal/history/historytest"
	"github.com/reprise-grid/reprise/internal/history/keeper"
	"github.com/reprise-grid/reprise/internal/node"
	"github.com/reprise-grid/reprise/internal/node/local"
	"github.com/reprise-grid/reprise/internal/node/nodetest"
	"github.com/reprise-grid/reprise/internal/replay"
	"github.com/reprise-grid/reprise/test/tier"
)

// saga is a cluster that goes through several lineages.
type saga struct {
	*nodetest.Cluster
	t                 *testing.T
	journals, workers []model.NodeID
	// seen lists the lineages that its archive is known to have.
	seen []string
}

func newSaga(t *testing.T, location string) *saga {
	tier.RealClock(t)
	t.Parallel()
	c := nodetest.New(t, local.Shape{Lanes: 1, Workers: 2, Archive: location, CheckpointEvery: 300 * time.Millisecond})
	s := &saga{Cluster: c, t: t, journals: nodes(model.Journal, 1, 2, 3), workers: nodes(model.Worker, 1, 2)}
	s.Start(s.Nodes()...)
	return s
}

// image copies the first journal node's folder. The others are stopped first, so that it has all that is saved.
func (s *saga) image() string {
	must(s.t, operator.Cluster{API: s.Client}.AwaitHealthy(s.t.Context()))
	s.Stop(s.journals[2], s.journals[1], s.journals[0])
	folder := s.t.TempDir()
	must(s.t, os.CopyFS(folder, os.DirFS(s.DataDir(s.journals[0]))))
	s.Start(s.journals...)
	return folder
}

// put stops a node, and gives it an image, or for "", an empty folder.
func (s *saga) put(id model.NodeID, image string) {
	s.Stop(id)
	if must(s.t, os.RemoveAll(s.DataDir(id))); image != "" {
		must(s.t, os.CopyFS(s.DataDir(id), os.DirFS(image)))
	}
}

// leave has the first journal nodes with those images, and the rest with nothing.
func (s *saga) leave(images ...string) {
	for i, id := range s.journals {
		s.put(id, append(images, "", "", "")[i])
	}
}

// recoverWith accepts the loss beside an archive, or for "" without, and then restarts the journal nodes as they were.
func (s *saga) recoverWith(location, lineage string) {
	usual := s.Archive
	s.Stop(s.workers...)
	s.Archive, s.AcceptLoss, s.Lineage = location, true, lineage
	s.Start(s.Nodes()...)
	s.Wait(s.Submit(returnsOne, nil))
	s.Stop(s.Nodes()...)
	s.Archive, s.AcceptLoss, s.Lineage = usual, false, ""
	s.Start(s.Nodes()...)
}

// wantNoRecovery has every journal node accept the loss, and stop with those words.
func (s *saga) wantNoRecovery(words ...string) {
	var running sync.WaitGroup
	for _, id := range s.journals {
		running.Go(func() {
			ctx, cancel := context.WithTimeout(s.t.Context(), time.Minute)
			defer cancel()
			err := node.Run(ctx, node.Options{Cluster: s.Cluster.Cluster, ID: id, AcceptLoss: true, Log: node.NewLog(s.t.Output(), id)})
			if err == nil || slices.ContainsFunc(words, func(word string) bool { return !strings.Contains(err.Error(), word) }) {
				s.t.Errorf("%s ends with %v, and should name %q", id, err, words)
			}
		})
	}
	running.Wait()
}

// archiveJob runs a job, and returns it once the archive has it.
func (s *saga) archiveJob() *reprisev1.Job {
	job := s.Wait(s.Submit(returnsOne, nil))
	busy := s.Submit(ticker, nil)
	reached := job.EndEpoch
	for range 2 { // The second round brings the hashes.
		historytest.Eventually(s.t, "the archive", func() bool {
			status, err := operator.Cluster{API: s.Client}.Status(s.t.Context())
			if err != nil || slices.ContainsFunc(status.Lanes, func(lane *reprisev1.LaneStatus) bool { return lane.ArchivedEpoch <= reached }) {
				return false
			}
			reached = status.Epoch
			return true
		})
	}
	must(s.t, second(s.Client.Cancel(s.t.Context(), busy.Id)))
	return job
}

// newLineage returns the one that the archive has gained since the last call.
func (s *saga) newLineage() string {
	kept, err := archive.Open(s.ArchiveLocation())
	must(s.t, err)
	defer kept.Close()
	all, err := kept.Lineages(s.t.Context())
	if all = slices.DeleteFunc(all, func(l archive.Lineage) bool { return slices.Contains(s.seen, l.ID) }); len(all) != 1 {
		s.t.Fatalf("the archive has gained %v, %v", all, err)
	}
	s.seen = append(s.seen, all[0].ID)
	return all[0].ID
}

// wantArchived replays a job from one lineage of the archive.
func (s *saga) wantArchived(lineage string, job *reprisev1.Job) {
	s.t.Helper()
	kept, err := keeper.OpenArchiveAt(s.t.Context(), s.ArchiveLocation(), s.t.TempDir(), &historypb.Origin{Lineage: lineage})
	must(s.t, err)
	defer kept.Close()
	if report, err := replay.Job(s.t.Context(), kept.Source(), job, replay.JobOptions{}); err != nil || report.Divergence != nil {
		s.t.Errorf("job %d of lineage %s replays as %+v, %v", job.Id, lineage, report, err)
	}
}

func (s *saga) wantJobs(kept *reprisev1.Job, lost ...*reprisev1.Job) {
	s.t.Helper()
	if job := s.Wait(kept); job.EndEpoch != kept.EndEpoch || len(s.Logs(&reprisev1.LogsRequest{Job: job.Id})) == 0 {
		s.t.Errorf("job %d is now %v, or has no log", kept.Id, job)
	}
	for _, gone := range lost {
		if job, err := s.Client.Job(s.t.Context(), gone.Id); connect.CodeOf(err) != connect.CodeNotFound {
			s.t.Errorf("the id of a job that was given up gives %v, %v", job, err)
		}
	}
}

func TestWorkersThatRunOnFollowARecoveryThatIsRepeatedOnAnEarlierClock(t *testing.T) {
	s := newSaga(t, "")
	running := s.Submit(nodetest.Relay, &reprisev1.JobSpec{Parts: 2, ArgsJson: `{"hops": 600}`})
	survivor := s.image()
	var jobs []*reprisev1.Job
	for _, skew := range []time.Duration{time.Hour, 0} {
		s.leave(survivor)
		s.AcceptLoss, s.Skew = true, func() time.Duration { return skew }
		s.Start(s.journals...)
		jobs = append(jobs, s.Wait(s.Submit(returnsOne, nil)))
	}
	s.wantJobs(jobs[1], jobs[0])
	if report, err := replay.Job(t.Context(), s.History(), s.Wait(running), replay.JobOptions{}); err != nil || report.Divergence != nil {
		t.Errorf("the job that ran through both replays as %+v, %v", report, err)
	}
}

func TestTheArchiveGoesOnAfterARecoveryThatIsRepeatedWithoutIt(t *testing.T) {
	s := newSaga(t, "archive")
	early := s.archiveJob()
	s.newLineage()
	survivor := s.image()
	s.archiveJob()
	var jobs []*reprisev1.Job
	for _, times := range []int{3, 1} {
		s.leave(survivor)
		for _, id := range s.workers {
			s.put(id, "")
		}
		s.Archive, s.AcceptLoss = "", true
		for range times - 1 {
			s.Start(s.Nodes()...)
			s.Wait(s.Submit(returnsOne, nil))
			s.Stop(s.Nodes()...)
		}
		s.Archive = "archive"
		s.recoverWith("", "")
		jobs = append(jobs, s.archiveJob())
		s.newLineage()
	}
	s.wantJobs(early, jobs[0])
	for i, job := range jobs {
		s.wantArchived(s.seen[i+1], early)
		s.wantArchived(s.seen[i+1], job)
	}
}

func TestANodeOfARecoveryThatWasGivenUpSpoilsNothing(t *testing.T) {
	s := newSaga(t, "archive")
	s.Stop(s.Nodes()...)
	s.KeepLocal.Duration = time.Millisecond
	s.Start(s.Nodes()...)
	s.archiveJob()
	founded, worse := s.newLineage(), s.image()
	kept := s.archiveJob()
	better := s.image()
	s.leave(worse)
	s.recoverWith("", "")
	lost := s.archiveJob()
	abandoned, stray := s.newLineage(), s.image()

	s.leave(better, stray)
	s.wantNoRecovery("No log has been changed", "--lineage", founded, abandoned)
	s.leave(better)
	s.wantNoRecovery("No log has been changed", "--lineage", founded, abandoned)
	s.leave(better, stray)
	s.recoverWith("archive", founded)

	must(t, operator.Cluster{API: s.Client}.AwaitHealthy(t.Context()))
	s.put(s.journals[0], stray)
	s.Start(s.journals[0])
	historytest.Eventually(t, "word of the stray", func() bool {
		status, _ := operator.Cluster{API: s.Client}.Status(t.Context())
		return strings.Contains(strings.Join(status.GetProblems(), "\n"), "of lineage "+abandoned)
	})
	s.Wait(s.Submit(returnsOne, nil))
	s.wantJobs(kept, lost)
	s.put(s.journals[0], "")
	s.Start(s.journals[0])
	last, chosen := s.archiveJob(), s.newLineage()
	s.wantArchived(chosen, kept)
	s.wantArchived(chosen, last)
	s.wantArchived(abandoned, lost)
}

func (s *saga) restoreFrom(location, lineage string) (err error) {
	for _, id := range s.journals {
		_, failure := restore.Node(s.t.Context(), restore.Options{
			From: location, Lineage: lineage, Archive: s.ArchiveLocation(), Setting: s.Archive, Topology: s.Topology(), Node: id, Dir: s.DataDir(id), Cluster: s.ID,
		})
		err = errors.Join(err, failure)
	}
	return err
}

func TestARestoredClusterArchivesAfterTwoRecoveriesWhileItsOldArchiveIsAway(t *testing.T) {
	s := newSaga(t, "archive")
	first, old := s.archiveJob(), s.ArchiveLocation()
	s.Stop(s.Nodes()...)
	s.leave()
	s.Archive = "second"
	must(t, s.restoreFrom(old, ""))
	s.Start(s.Nodes()...)
	for range 2 {
		s.archiveJob()
		s.newLineage()
		s.leave(s.image())
		s.recoverWith(s.Archive, "")
	}
	s.archiveJob()
	s.Stop(s.journals...)
	must(t, os.Rename(old, old+"-away"))
	s.Start(s.journals...)
	last := s.archiveJob()
	must(t, os.Rename(old+"-away", old))
	lineage := s.newLineage()
	s.wantArchived(lineage, first)
	s.wantArchived(lineage, last)
}

func TestARestoreAfterFoldersWerePutBackReturnsTheRunThatIsNamed(t *testing.T) {
	s := newSaga(t, "archive")
	s.archiveJob()
	s.newLineage()
	copied := s.image()
	lost := s.archiveJob()
	s.leave(copied)
	s.recoverWith("", "")
	kept, lineage, old := s.archiveJob(), s.newLineage(), s.ArchiveLocation()
	s.Stop(s.Nodes()...)
	s.leave()
	s.wantNoRecovery("--lineage", lineage)

	s.Archive = "second"
	if err := s.restoreFrom(old, ""); !errors.Is(err, archive.ErrSeveral) {
		t.Fatalf("a restore that names no lineage gives %v", err)
	}
	must(t, s.restoreFrom(old, lineage))
	s.Start(s.Nodes()...)
	s.Wait(s.Submit(returnsOne, nil))
	s.wantJobs(kept, lost)
}
