package restore_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/client"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/historypb"
	"github.com/reprise-grid/reprise/internal/history/archive"
	"github.com/reprise-grid/reprise/internal/history/archive/restore"
	"github.com/reprise-grid/reprise/internal/history/files"
	"github.com/reprise-grid/reprise/internal/history/historytest"
	"github.com/reprise-grid/reprise/internal/history/index"
	"github.com/reprise-grid/reprise/internal/history/keeper"
	"github.com/reprise-grid/reprise/internal/journal/wal"
	"github.com/reprise-grid/reprise/internal/node/local"
	"github.com/reprise-grid/reprise/internal/node/nodetest"
	"github.com/reprise-grid/reprise/internal/platform/disk"
	"github.com/reprise-grid/reprise/test/knownbug"
)

const (
	counter = `
def main(args):
    count = 0
    while recv().kind != "finish":
        count += 1
    return count
`
	// ticker logs in most epochs, without any input.
	ticker = `
def main(args):
    while True:
        sleep(0.01)
        emit("n", 1)
`
	soundLane, stalledLane = 1, 2
)

// submitIn returns a job of one part in a lane.
func submitIn(t *testing.T, c *nodetest.Cluster, lane uint64, source string) *reprisev1.Job {
	for {
		job := c.Submit(source, nil)
		if 1+job.Id%uint64(c.Lanes) == lane {
			return job
		}
		_, err := c.Client.Cancel(t.Context(), job.Id)
		noError(t, err)
	}
}

func sendTo(t *testing.T, c *nodetest.Cluster, job *reprisev1.Job, count int) {
	t.Helper()
	session, err := c.Client.OpenSession(t.Context(), func(*reprisev1.Reply) {})
	noError(t, err)
	defer session.Close()
	for range count {
		noError(t, session.Send(t.Context(), client.Message{Job: job.Id}))
	}
}

// awaitLanesArchived waits until some lanes are archived beyond a time.
func awaitLanesArchived(t *testing.T, c *nodetest.Cluster, beyond time.Time, lanes ...model.LaneID) {
	t.Helper()
	awaitArchivedWhile(t, c, func() {}, beyond, lanes...)
}

// stirUntilArchived is awaitLanesArchived for a sound cluster, whose segments last a minute if it is idle. It returns how many messages it has sent.
func stirUntilArchived(t *testing.T, c *nodetest.Cluster, job *reprisev1.Job, lanes ...model.LaneID) (sent int) {
	t.Helper()
	var last time.Time
	awaitArchivedWhile(t, c, func() {
		if time.Since(last) > time.Second {
			sendTo(t, c, job, 2)
			sent, last = sent+2, time.Now()
		}
	}, time.Now().Add(time.Second), lanes...)
	return sent
}

func awaitArchivedWhile(t *testing.T, c *nodetest.Cluster, stir func(), beyond time.Time, lanes ...model.LaneID) {
	t.Helper()
	kept, err := archive.OpenLineage(c.ArchiveLocation(), lineageOf(t, c).Lineage)
	noError(t, err)
	defer kept.Close()
	for _, lane := range lanes {
		historytest.Eventually(t, "the archive of a lane that is not stalled", func() bool {
			if last, _ := kept.Last(t.Context(), lane); last.GetEnd().GetTime() > beyond.UnixNano() {
				return true
			}
			stir()
			return false
		})
	}
}

func TestAStalledLaneCostsTheOthersNoInput(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		// down is how many of the lane's replicas stop.
		down int
		// ring has crossings pass through the lane until it stalls, and ticks gives it a job that needs no input.
		ring, ticks bool
		// inPlace has the cluster recover without the disks of either data lane.
		inPlace bool
	}{
		"a busy lane loses its majority":      {down: 2, ring: true},
		"an empty lane loses every replica":   {down: 3},
		"a lane without inputs loses all":     {down: 3, ticks: true},
		"a recovery goes back to the archive": {down: 2, ring: true, inPlace: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			shape := local.Shape{Journals: 9, Replicas: 3, Workers: 2, Providers: []string{"alpha"}, Archive: "archive"}
			c := nodetest.New(t, shape)
			held, _ := startHolder(t, c)
			counting := submitIn(t, c, soundLane, counter)
			var circling *reprisev1.Job
			if test.ring {
				circling = c.Submit(nodetest.Relay, ring("1000000"))
			} else if test.ticks {
				submitIn(t, c, stalledLane, ticker)
			}
			sendTo(t, c, counting, 5)
			// What began the stalled lane's jobs is archived.
			sent := 45 + stirUntilArchived(t, c, counting, model.ControlLane, stalledLane)
			c.Stop(replicasOf(c, stalledLane)[:test.down]...)
			stalledAt := time.Now()
			sendTo(t, c, counting, 20)
			awaitLanesArchived(t, c, stalledAt.Add(5*time.Second), model.ControlLane, soundLane)
			sendTo(t, c, counting, 20)
			awaitLanesArchived(t, c, time.Now(), model.ControlLane, soundLane)

			if test.inPlace {
				destroy(t, c, slices.Concat(replicasOf(c, soundLane), replicasOf(c, stalledLane))...)
				c.AcceptLoss = true
			} else {
				c.Stop(c.Nodes()...)
				old := c.ArchiveLocation()
				shape.Journals, shape.Lanes = 3, 3
				c = nodetest.New(t, shape)
				if end := restoreAll(t, c, old, func() {}); end.Unverified == nil || end.Unverified.Lanes[soundLane].Time.Before(stalledAt) {
					t.Errorf("the restore ends with %+v", end)
				}
			}
			c.Start(c.Nodes()...)
			wantSetBack(t, c, held)
			resumed := c.Wait(c.Submit(relay, relayOf(4))).StartEpoch
			_, err := c.Client.Finish(t.Context(), counting.Id)
			noError(t, err)
			last := c.Wait(counting)
			if last.Result.GetJson() != fmt.Sprint(sent) {
				t.Errorf("of %d acknowledged messages, the job has had %s", sent, last.Result)
			}
			if test.ring {
				wantEachHopOnce(t, c, circling, last.EndEpoch, resumed)
			}
			awaitHashed(t, c, last.EndEpoch)
			wantReplay(t, c.History())
			if head, err := c.History().Head(t.Context()); err != nil || len(head.Divergences) > 0 {
				t.Errorf("the crossings do not balance: %v, %v", head.Divergences, err)
			}
		})
	}
}

// stall is a cluster in which one lane has stalled, beside a job that counts messages in another.
type stall struct {
	*nodetest.Cluster
	t        *testing.T
	counting *reprisev1.Job
	sent     int
}

var stallShape = local.Shape{Journals: 9, Replicas: 3, Workers: 2, Archive: "archive"}

// beginStall calls last just before so many replicas stop. It returns once the archive goes on for long after that.
func beginStall(t *testing.T, down int, last func(*stall)) *stall {
	s := startCounting(t, nodetest.New(t, stallShape))
	last(s)
	s.Stop(replicasOf(s.Cluster, stalledLane)[:down]...)
	s.goOn(5 * time.Second)
	return s
}

// startCounting returns a cluster that has yet to stall, and whose lanes have each archived a segment.
func startCounting(t *testing.T, c *nodetest.Cluster) *stall {
	s := &stall{Cluster: c, t: t}
	s.Start(s.Nodes()...)
	s.counting = submitIn(t, s.Cluster, soundLane, counter)
	s.stir(model.ControlLane, stalledLane)
	return s
}

// stir has some lanes of a sound cluster archived through now.
func (s *stall) stir(lanes ...model.LaneID) {
	s.sent += stirUntilArchived(s.t, s.Cluster, s.counting, lanes...)
}

// goOn sends messages, and waits until the archive has them and so much more.
func (s *stall) goOn(more time.Duration) {
	sendTo(s.t, s.Cluster, s.counting, 10)
	s.sent += 10
	awaitLanesArchived(s.t, s.Cluster, time.Now().Add(more), model.ControlLane, soundLane)
}

// replace stops the cluster, and takes an empty one in its place. It returns the old archive.
func (s *stall) replace() string {
	s.Stop(s.Nodes()...)
	old, shape := s.ArchiveLocation(), stallShape
	shape.Journals, shape.Lanes = 3, 3
	s.Cluster = nodetest.New(s.t, shape)
	return old
}

func (s *stall) restore() restore.End {
	old := s.replace()
	return restoreAll(s.t, s.Cluster, old, func() {})
}

func (s *stall) restorePartly(from string) (end restore.End) {
	for _, id := range nodesOf(s.Cluster, model.Journal) {
		var err error
		end, err = restore.Node(s.t.Context(), restore.Options{
			From: from, Archive: s.ArchiveLocation(), Setting: s.Archive, Topology: s.Topology(), Node: id, Dir: s.DataDir(id), Cluster: s.ID, Partial: true,
		})
		noError(s.t, err)
	}
	return end
}

func (s *stall) wantEveryMessage() {
	s.Start(s.Nodes()...)
	_, err := s.Client.Finish(s.t.Context(), s.counting.Id)
	noError(s.t, err)
	last := s.Wait(s.counting)
	had, err := strconv.Atoi(last.Result.GetJson())
	if noError(s.t, err); had != s.sent {
		s.t.Errorf("of %d acknowledged messages, the job has lost %d", s.sent, s.sent-had)
	}
	awaitHashed(s.t, s.Cluster, last.EndEpoch)
	wantReplay(s.t, s.History())
}

func TestARecoveryPrefersTheArchiveToALogFromTheMiddleOfAStall(t *testing.T) {
	t.Parallel()
	s := beginStall(t, 2, func(*stall) {})
	sound := replicasOf(s.Cluster, soundLane)
	s.Stop(sound[0])
	s.goOn(10 * time.Second)
	destroy(t, s.Cluster, sound[1:]...)
	s.AcceptLoss = true
	s.wantEveryMessage()
}

func TestARestoredClusterIsRestoredWholeBeforeItHasArchivedTheStallAgain(t *testing.T) {
	t.Parallel()
	s := beginStall(t, 2, func(*stall) {})
	s.goOn(0)
	end := s.restore()
	if end.GivenUp != nil {
		t.Errorf("the restore has given up %v", end.GivenUp)
	}
	s.Start(s.Nodes()...)
	awaitLanesArchived(t, s.Cluster, end.Unverified.Lanes[model.ControlLane].Time, model.ControlLane, soundLane, stalledLane)
	s.Stop(s.Nodes()...)

	// A slow store has yet to take the sound lane's last segment of the stall.
	origin, err := s.OpenArchive().Origin(t.Context())
	noError(t, err)
	s.unarchive(soundLane, origin.Extent[soundLane]-1)
	s.restore()
	s.wantEveryMessage()
}

func TestTheCheckOfAnArchiveReadsItsTails(t *testing.T) {
	t.Parallel()
	s := beginStall(t, 2, func(s *stall) { s.stir(stalledLane) })
	tails, kept := s.awaitTails(), s.OpenArchive()
	s.awaitLongStall()
	s.Stop(s.Nodes()...)
	noError(t, check(t, s.ArchiveLocation()))
	for _, tail := range tails {
		noError(t, os.Truncate(tail, 20))
	}
	if err := check(t, s.ArchiveLocation()); !archive.IsLoss(err) || !strings.Contains(err.Error(), ".tail-") {
		t.Errorf("with a damaged tail: %v", err)
	}
	// A segment may have ended with the last epoch that was hashed, and would need no tail.
	last, err := kept.Last(t.Context(), stalledLane)
	noError(t, err)
	s.unarchive(stalledLane, last.Number)
	if err := check(t, s.ArchiveLocation()); !errors.Is(err, archive.ErrPartial) || !strings.Contains(err.Error(), "its tail was deleted") {
		t.Errorf("without a tail: %v", err)
	}
}

func TestTheCheckOfAnArchiveMissesOnlyATailThatCannotBeMadeAgain(t *testing.T) {
	t.Parallel()
	for name, begin := range map[string]func(*testing.T) *stall{
		"remade": func(t *testing.T) *stall {
			var last *historypb.Summary
			s := beginStall(t, 3, func(s *stall) {
				var err error
				last, err = s.OpenArchive().Last(t.Context(), stalledLane)
				noError(t, err)
				awaitHashed(t, s.Cluster, s.Wait(submitEnding(t, s.Cluster)).EndEpoch)
			})
			s.unarchive(stalledLane, last.Number+1)
			return s
		},
		"lost": loseAnInput,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := begin(t)
			s.awaitLongStall()
			s.Stop(s.Nodes()...)
			archived, err := keeper.OpenArchive(t.Context(), s.ArchiveLocation(), t.TempDir())
			noError(t, err)
			defer archived.Close()
			scratch := disk.NewMem(1)
			scratch.SetCapacity(1 << 40)
			if _, err := restore.Check(t.Context(), archived, scratch); errors.Is(err, archive.ErrPartial) != (name == "lost") || name == "remade" && err != nil {
				t.Errorf("the check gives %v", err)
			}
		})
	}
}

// submitEnding returns a job that ends by itself, so that no lane needs an input for it.
func submitEnding(t *testing.T, c *nodetest.Cluster) *reprisev1.Job {
	return c.Submit("def main(args): return 0", nil)
}

func (s *stall) awaitLongStall() {
	kept := s.OpenArchive()
	historytest.Eventually(s.t, "the archive of a long stall", func() bool {
		last, _ := kept.Last(s.t.Context(), model.ControlLane)
		return last.GetEnd().GetEpoch() > last.GetEnd().GetChainedEpoch()+index.StalledEpochs
	})
}

func TestARestoreNamesTheScriptsWhoseFilesWereOnlyOnALaneThatItRemakes(t *testing.T) {
	t.Parallel()
	var (
		last   *historypb.Summary
		script *reprisev1.Job
	)
	s := startCounting(t, nodetest.New(t, stallShape))
	// The operator's files go to one of the data lanes, and it is that one which is lost.
	dead := model.LaneID(files.Job{Owner: s.counting.Owner, Lanes: int(s.counting.Lanes)}.Lane())
	_, err := s.Client.Cancel(t.Context(), s.counting.Id)
	noError(t, err)
	s.counting = submitIn(t, s.Cluster, uint64(dead)%uint64(s.Lanes)+1, counter)
	s.stir(model.ControlLane, dead)
	last, err = s.OpenArchive().Last(t.Context(), dead)
	noError(t, err)
	script = s.Submit(counter, &reprisev1.JobSpec{ArgsJson: `{"script":{"format":2,"main":"fit.py","files":[]}}`})
	awaitHashed(t, s.Cluster, s.Wait(submitEnding(t, s.Cluster)).EndEpoch)
	s.Stop(replicasOf(s.Cluster, int(dead))...)
	awaitLanesArchived(t, s.Cluster, time.Now().Add(5*time.Second), model.ControlLane, model.LaneID(uint64(dead)%uint64(s.Lanes)+1))
	s.unarchive(dead, last.Number+1)
	if end := s.restorePartly(s.replace()); end.Unfiled == nil || !slices.Equal(end.Unfiled.Jobs, []uint64{script.Id}) {
		t.Errorf("job %d is a script, and the restore says: %v%v", script.Id, end.Unverified, end.Unfiled)
	}
}

// No segment is archived without the word of most of its files' holders.
func TestAReplicaThatIsLeftAloneArchivesAClosedSegmentAsATail(t *testing.T) {
	t.Parallel()
	s := beginStall(t, 3, func(s *stall) { s.stir(stalledLane) })
	last, err := s.OpenArchive().Last(t.Context(), stalledLane)
	noError(t, err)
	s.unarchive(stalledLane, last.Number)
	alone := replicasOf(s.Cluster, stalledLane)[0]
	s.forgetCommitsAfter(alone, last.End.Index)
	s.Start(alone)
	s.awaitTails()
	s.restore()
	s.wantEveryMessage()
}

// forgetCommitsAfter leaves a stopped replica as if it had saved nothing since it learnt of a later commit, which its index may have.
func (s *stall) forgetCommitsAfter(node model.NodeID, index uint64) {
	dir, err := disk.OpenDir(s.DataDir(node))
	noError(s.t, err)
	defer dir.Close()
	log, err := wal.Open(dir, wal.Options{})
	noError(s.t, err)
	state := log.State(stalledLane)
	state.Commit = min(state.Commit, index)
	noError(s.t, errors.Join(log.Seed(&wal.Write{Lane: stalledLane, State: &state}), log.Close()))
}

// awaitTails returns the stalled lane's, once one follows its last segment.
func (s *stall) awaitTails() (tails []string) {
	kept := s.OpenArchive()
	historytest.Eventually(s.t, "a tail", func() bool {
		last, _ := kept.Last(s.t.Context(), stalledLane)
		tails, _ = filepath.Glob(filepath.Join(s.ArchivePrefix(), fmt.Sprintf("lane-%d/%012d.tail-*[0-9]", stalledLane, last.GetNumber()+1)))
		return len(tails) > 0
	})
	return tails
}

// unarchive leaves the archive as if it had been given only so many of a lane's segments.
func (s *stall) unarchive(lane model.LaneID, segments uint64) {
	noError(s.t, os.Remove(filepath.Join(s.ArchivePrefix(), fmt.Sprint("end-", lane))))
	objects, err := filepath.Glob(filepath.Join(s.ArchivePrefix(), fmt.Sprint("lane-", lane), "*"))
	noError(s.t, err)
	for _, object := range objects {
		if filepath.Base(object) >= fmt.Sprintf("%012d", segments) {
			noError(s.t, os.Remove(object))
		}
	}
}

// loseAnInput stalls a lane whose last input is on no running replica, and has had its effect in the control lane.
func loseAnInput(t *testing.T) *stall {
	var before *historypb.Summary
	s := beginStall(t, 3, func(s *stall) {
		job := submitIn(t, s.Cluster, stalledLane, counter)
		var err error
		before, err = s.OpenArchive().Last(t.Context(), stalledLane)
		noError(t, err)
		sendTo(t, s.Cluster, job, 1)
		_, err = s.Client.Finish(t.Context(), job.Id)
		noError(t, err)
		awaitHashed(t, s.Cluster, s.Wait(job).EndEpoch)
	})
	s.unarchive(stalledLane, before.Number+1)
	return s
}

func TestOnlyAPartialRestoreGivesUpInputsThatTheArchiveHolds(t *testing.T) {
	t.Parallel()
	s := loseAnInput(t)
	s.goOn(6 * time.Second)
	from := s.replace()
	first := nodesOf(s.Cluster, model.Journal)[0]
	_, err := restore.Node(t.Context(), restore.Options{From: from, Archive: s.ArchiveLocation(), Topology: s.Topology(), Node: first, Dir: s.DataDir(first), Cluster: s.ID})
	if !errors.Is(err, archive.ErrPartial) || !strings.Contains(err.Error(), "add --partial") {
		t.Errorf("unless it is partial: %v", err)
	}
	if said := s.restorePartly(from).GivenUp.String(); !strings.Contains(said, "lane 0 through") || !strings.Contains(said, "lane 1 through") || strings.Contains(said, "lane 2") {
		t.Errorf("the restore says %q", said)
	}
}

// The control lane has hashed the job's result, and nothing that is left gives it. So no history with those entries replays.
func TestAnInputThatIsOnNoRunningReplicaCostsTheOtherLanesNone(t *testing.T) {
	t.Parallel()
	knownbug.Fails(t, "acknowledged messages, the job has lost [1-9]")
	s := loseAnInput(t)
	s.restorePartly(s.replace())
	s.wantEveryMessage()
}
