package horizon_test

import (
	"context"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/client"
	"github.com/reprise-grid/reprise/internal/api/operator"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/history/archive"
	"github.com/reprise-grid/reprise/internal/history/archive/restore"
	"github.com/reprise-grid/reprise/internal/history/archive/store"
	"github.com/reprise-grid/reprise/internal/history/historytest"
)

var (
	firstSeed = flag.Uint64("seed", 0, "the first seed")
	seeds     = flag.Int("seeds", 2, "how many seeds to run")
	episodes  = flag.Int("episodes", 5, "how many episodes each seed has")
)

// A seed takes a whole cluster through moves of the horizon, faults of its archive, recoveries and restores. It draws the steps, and not their timing.
// An even seed and the next share a deck, so that between them they meet every kind of episode.
func TestEachReadGivesItsOldAnswerOrAnAllowedExcuse(t *testing.T) {
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+uint64(*seeds); seed++ {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			w := &world{Rand: rand.New(rand.NewPCG(seed, 0)), jobs: map[uint64]*known{}}
			w.keepLocal = pick(w, []time.Duration{time.Millisecond, time.Hour})
			w.found(t)
			w.Start(w.Nodes()...)
			w.work()
			deck := []func(){w.age, w.spoilCatalog, w.spoilAndAwait, w.wipeOne, w.recover, w.restore, w.putBack, w.fill, w.recoverAgain, w.rewindUnderRetention}
			for i, at := 0, rand.New(rand.NewPCG(seed/2, 1)).Perm(len(deck)); i < *episodes; i++ {
				w.amend()
				w.moveInWeather()
				w.work()
				deck[at[(i+int(seed%2)*len(deck)/2)%len(deck)]]()
				w.judge()
			}
			w.moveInWeather()
			w.restore()
			w.judge()
		})
	}
}

// world is a cluster, and what its clients and its operator have been told.
type world struct {
	cluster
	*rand.Rand
	objects   *store.Memory
	keepLocal time.Duration
	skew      atomic.Int64
	// lineage must be named once a rewind has left another.
	lineage string

	jobs    map[uint64]*known
	horizon uint64
	// checkpoints are archived, and deleted has the keys that moves have deleted from this archive.
	checkpoints []model.Epoch
	deleted     []string
}

func pick[T any](w *world, from []T) T { return from[w.IntN(len(from))] }

func (w *world) found(t *testing.T) {
	objects, release := store.NewMemory()
	t.Cleanup(release)
	objects.KeepDates()
	w.cluster, w.objects, w.deleted, w.lineage = newCluster(t), objects, nil, ""
	w.Archive, w.KeepLocal.Duration = objects.Location(), w.keepLocal
	w.Skew = func() time.Duration { return time.Duration(w.skew.Load()) }
}

// secure returns once a disaster would lose nothing that has been acknowledged.
func (w *world) secure() model.Epoch {
	epoch := w.archivedIn(w.lineage)
	w.checkpoints = append(w.checkpoints, epoch)
	return epoch
}

// keys returns those of the archive's objects that match, in order.
func (w *world) keys(pattern string) []string {
	matches := regexp.MustCompile(pattern).MatchString
	return slices.DeleteFunc(slices.Sorted(maps.Keys(w.objects.Objects())), func(key string) bool { return !matches(key) })
}

// own is the pattern of the present lineage's prefix.
func (w *world) own() string {
	kept, at, err := archive.OpenAt(w.Context(), w.ArchiveLocation(), originOf(w.lineage))
	w.must(err)
	w.must(kept.Close())
	return "^lineage-" + at.Lineage + "/"
}

// moveInWeather moves the horizon while the archive comes and goes, and then lets the requests to delete of earlier moves arrive once more.
func (w *world) moveInWeather() {
	w.secure()
	w.moveInWeatherTo(pick(w, w.checkpoints[max(len(w.checkpoints)-2, 0):]))
}

func (w *world) moveInWeatherTo(to model.Epoch) {
	// A remount makes the store absent. A claim that a listing has named may also be missing when it is read.
	remountAt, blinks, calls := int64(w.IntN(400)), int64(2*w.IntN(6)), int64(0)
	w.Logf("the horizon moves to epoch %d, with a remount at call %d and %d claims missed", to, remountAt, blinks)
	listed := ""
	w.objects.SetFault(func(key string, writes bool) (bool, error) {
		if calls++; calls >= remountAt && calls < remountAt+3 {
			return calls%2 == 0, store.ErrAbsent
		} else if strings.Contains(key, "files/job-") && strings.HasSuffix(key, "/") {
			listed = key
		} else if listed != "" && strings.HasPrefix(key, listed) && !writes && blinks > 0 {
			blinks--
			return false, store.ErrMissing
		}
		return false, nil
	})
	before := w.objects.Objects()
	w.moveTo(to)
	w.objects.SetFault(nil)
	w.horizon = max(w.horizon, uint64(to))
	for _, key := range w.deleted {
		w.must(w.objects.Delete(w.Context(), key))
	}
	after := w.objects.Objects()
	for key := range before {
		if after[key] == nil {
			w.deleted = append(w.deleted, key)
		}
	}
}

// age makes the grid forget the jobs that have ended, so that the catalog alone has them.
func (w *world) age() {
	w.jump()
	w.secure()
	for _, id := range slices.Sorted(maps.Keys(w.jobs)) {
		w.tag(id)
	}
}

func (w *world) jump() {
	w.Log("a quarter of an hour passes")
	w.jumpTo(time.Now().Add(time.Duration(w.skew.Add(int64(15 * time.Minute)))))
}

func (c cluster) jumpTo(now time.Time) {
	historytest.Eventually(c.T, "the jump", func() bool {
		c.must(operator.Cluster{API: c.Client}.AcceptClocks(c.Context(), now))
		return c.Wait(c.tick(1, 0)).SubmittedAt.AsTime().After(now)
	})
}

func (w *world) spoil(key string) {
	if data := slices.Clone(w.objects.Objects()[key]); w.IntN(2) == 0 && len(data) > 0 {
		w.Log("damaged:", key)
		data[len(data)/2] ^= 1
		w.must(w.objects.Write(w.Context(), key, store.Bytes(data)))
	} else {
		w.Log("lost:", key)
		w.must(w.objects.Delete(w.Context(), key))
	}
}

// spoilCatalog harms one of the catalog's two copies and a pin. The next move must leave both copies whole, so a restore then gets only the first.
func (w *world) spoilCatalog() {
	copies, own, to := []string{"runs-0/", "catalog/"}, w.own(), w.secure()
	if w.IntN(3) == 0 {
		slices.Reverse(copies)
	}
	for _, key := range w.keys(own + copies[0]) {
		w.spoil(key)
	}
	if pins := w.keys(own + `files/.*\.pin-`); len(pins) > 0 {
		w.spoil(pick(w, pins))
	}
	w.moveInWeatherTo(to)
	w.judge()
	w.restoreWithout(own + copies[1])
}

// fill moves the horizon while the archive takes no more segments. Then the archive gets room, or is restored as it is.
func (w *world) fill() {
	to := w.secure()
	w.secure()
	w.Log("the archive is full, and the horizon moves to epoch", to)
	first := w.keys(w.own() + "lane-0/")[0]
	w.moveBesideFull(w.objects, to, first)
	if w.horizon = uint64(to); w.IntN(2) == 0 {
		w.Stop(w.Nodes()...)
		w.objects.SetFault(nil)
		w.restoreAsItIs()
	}
	w.objects.SetFault(nil)
	w.awaitCollected(uint64(to))
}

// spoilAndAwait harms one object of each kind that only the horizon's record keeps, and expects them all to be written again.
func (w *world) spoilAndAwait() {
	before, own := w.objects.Objects(), w.own()
	var spoiled []string
	for _, kind := range []string{"extracts/", "twins/", "horizon/"} {
		keys := w.keys(own + kind)
		if len(keys) == 0 {
			continue
		}
		key := pick(w, keys)
		if kind == "horizon/" {
			key = keys[len(keys)-1-w.IntN(2)]
		} else if _, lane, isTwin := strings.Cut(key, "-lane-"); isTwin && w.IntN(3) > 0 {
			lane, _, _ = strings.Cut(lane, ".")
			first := w.keys(own + "lane-" + lane + `/.*\.receipt`)[0]
			key = first
		}
		w.spoil(key)
		spoiled = append(spoiled, key)
	}
	historytest.Eventually(w.T, fmt.Sprint(spoiled, " to be written again"), func() bool {
		now := w.objects.Objects()
		return !slices.ContainsFunc(spoiled, func(key string) bool { return !slices.Equal(now[key], before[key]) })
	})
}

func (w *world) wipeOne() {
	id := pick(w, w.nodes(model.Journal))
	w.Log("a new disk in", id)
	w.awaitWhole()
	w.wipe(id)
	w.Start(id)
	w.awaitWhole()
}

func (w *world) lineageInFolders() string {
	labels, _ := filepath.Glob(filepath.Join(w.DataDir(w.Nodes()[0]), "lineage-*"))
	return strings.TrimPrefix(filepath.Base(labels[0]), "lineage-")
}

func (w *world) startAcceptingLoss(rewind bool) {
	w.AcceptLoss, w.Rewind, w.Lineage = true, rewind, w.lineage
	w.Start(w.nodes(model.Journal)...)
	w.AcceptLoss, w.Rewind, w.Lineage = false, false, ""
	w.Start(w.nodes(model.Worker)...)
	w.Wait(w.tick(1, 0))
	if rewind || w.lineage != "" {
		w.lineage = w.lineageInFolders()
	}
	// Only a restart without the flag makes the nodes healthy.
	w.Stop(w.nodes(model.Journal)...)
	w.Start(w.nodes(model.Journal)...)
}

func (w *world) recover() {
	survivors := w.IntN(2)
	w.Log("a recovery from", survivors, "disks")
	w.secure()
	w.Stop(w.Nodes()...)
	w.wipe(append(w.nodes(model.Journal)[survivors:], w.nodes(model.Worker)...)...)
	w.startAcceptingLoss(false)
}

// restore goes on in a new cluster, and destroys the old one's archive. Now and then that has first lost something for good.
func (w *world) restore() { w.restoreWithout("^$") }

// restoreWithout first deletes objects that no restore needs.
func (w *world) restoreWithout(pattern string) {
	w.secure()
	w.Stop(w.Nodes()...)
	for _, key := range w.keys(pattern) {
		w.must(w.objects.Delete(w.Context(), key))
	}
	w.restoreAsItIs()
}

func (w *world) restoreAsItIs() {
	var lost []string
	if claims := w.keys(`files/job-[^.]*$`); w.IntN(3) == 0 && len(claims) > 0 {
		_, claim, _ := strings.Cut(pick(w, claims), "files/")
		lost = w.keys(pick(w, []string{claim + "$", "extracts/"}))
	}
	w.Log("a restore without", lost)
	for _, key := range lost {
		w.must(w.objects.Delete(w.Context(), key))
	}
	old, lineage := w.objects, w.lineage
	w.found(w.T)
	for _, id := range w.nodes(model.Journal) {
		end, err := restore.Node(w.Context(), restore.Options{
			From: old.Location(), Lineage: lineage, Archive: w.ArchiveLocation(), Setting: w.Archive, Topology: w.Topology(), Node: id, Dir: w.DataDir(id),
			Cluster: w.ID, Copy: true, Partial: lost != nil,
		})
		if w.must(err); end.Losses != nil {
			for _, id := range slices.Concat(end.Losses.Files, end.Losses.Pasts) {
				if job := w.jobs[id]; job != nil {
					job.mayBeLost = true
				}
			}
		}
	}
	old.SetObjects(nil)
	w.Start(w.Nodes()...)
}

// copyFolders returns what stops the cluster, and puts the copies in place.
func (w *world) copyFolders() (putBack func()) {
	putBack = w.stopAndCopy()
	w.Start(w.Nodes()...)
	return putBack
}

func (w *world) stopAndCopy() (putBack func()) {
	copies := w.TempDir()
	if w.Archive != "" {
		w.secure()
	}
	w.Stop(w.Nodes()...)
	for _, id := range w.nodes(model.Journal) {
		w.must(os.CopyFS(filepath.Join(copies, id.String()), os.DirFS(w.DataDir(id))))
	}
	return func() {
		w.wipe(w.Nodes()...)
		for _, id := range w.nodes(model.Journal) {
			w.must(os.Rename(filepath.Join(copies, id.String()), w.DataDir(id)))
		}
	}
}

// letGo returns a checkpoint that every log has left to the archive. Folders that begin before the horizon would be refused a rewind.
func (w *world) letGo() model.Epoch {
	w.Stop(w.Nodes()...)
	w.KeepLocal.Duration = time.Millisecond
	w.Start(w.Nodes()...)
	replicas := func() (all []*reprisev1.LocalReplica) {
		status, err := client.Call(w.Context(), w.Client, client.API.GetCluster, &reprisev1.GetClusterRequest{WithNodes: true})
		w.must(err)
		for _, node := range status.Nodes {
			all = append(all, node.Replicas...)
		}
		return all
	}
	epoch, passed, left := w.secure(), map[uint32]uint64{}, map[uint32]bool{}
	historytest.Eventually(w.T, "the logs to let go", func() bool {
		for _, r := range replicas() {
			if index, seen := passed[r.Lane]; seen && r.FirstIndex > index {
				left[r.Lane] = true
			} else if !seen && r.Epoch > uint64(epoch) {
				passed[r.Lane] = r.AppliedIndex
			}
		}
		w.secure()
		return len(left) == len(w.Topology().Lanes)
	})
	return epoch
}

// recoverAgain goes back to the folders from before a recovery, whose lineage has since deleted from theirs.
func (w *world) recoverAgain() {
	to, rewind, putBack := w.letGo(), w.IntN(2) == 0, w.stopAndCopy()
	checkpoints, lineage := w.checkpoints, w.lineageInFolders()
	w.wipe(w.nodes(model.Journal)[1:]...)
	w.startAcceptingLoss(false)
	w.secure()
	w.moveInWeatherTo(to)
	w.Log("a second recovery from the same lineage; rewind:", rewind)
	putBack()
	w.checkpoints, w.lineage = checkpoints, lineage
	w.startAcceptingLoss(rewind)
	w.awaitCollected(uint64(to))
}

func hungAt(folder string) func(key string, writes bool) (bool, error) {
	return func(key string, _ bool) (bool, error) {
		if strings.Contains(key, folder) {
			return false, store.ErrHung
		}
		return false, nil
	}
}

// rewindUnderRetention gives up a move with a hold behind it. The retention is then due before any node has read the archive's record.
func (w *world) rewindUnderRetention() {
	keep := func(period *durationpb.Duration) {
		_, err := client.Call(w.Context(), w.Client, client.API.SetRetention, &reprisev1.SetRetentionRequest{Retention: period})
		w.must(err)
	}
	w.Log("a rewind under a retention")
	keep(durationpb.New(10 * time.Minute))
	job := w.Wait(w.tick(1, 1))
	to, putBack := w.letGo(), w.copyFolders()
	_, err := w.Client.Hold(w.Context(), job.Id)
	w.must(err)
	w.learn(job).held = true
	w.moveInWeatherTo(to)
	putBack()
	for _, key := range w.keys("^amendments/") { // so that only the record tells of the hold
		w.must(w.objects.Delete(w.Context(), key))
	}
	w.objects.SetFault(hungAt("horizon/"))
	w.startAcceptingLoss(true)
	w.jump()
	_, err = operator.Checkpoint(w.Context(), w.Client)
	w.must(err)
	w.jump()
	time.Sleep(3 * time.Second)
	w.objects.SetFault(nil)
	w.awaitCollected(uint64(to) + 1)
	keep(nil)
	w.awaitCollected(0)
	now, err := w.Client.Horizon(w.Context())
	w.must(err)
	w.horizon = now.Epoch
}

// putBack starts old copies of the folders without flags, and then goes on from the archive's end, or rewinds.
func (w *world) putBack() {
	rewind, putBack := w.IntN(2) == 0, w.copyFolders()
	w.Log("old folders; rewind:", rewind)
	checkpoints, given := w.checkpoints, w.Wait(w.tick(1, 0))
	if w.secure(); rewind {
		w.checkpoints = checkpoints
	} else {
		w.learn(given)
		w.moveInWeather()
		w.secure()
	}
	putBack()
	w.Start(w.Nodes()...)
	ctx, cancel := context.WithTimeout(w.Context(), 3*time.Second)
	defer cancel()
	if job, err := w.Client.Submit(ctx, &reprisev1.SubmitRequest{Filename: "job.star", Source: large}); err == nil {
		w.Fatalf("old folders have taken job %d, though the archive has job %d", job.Id, given.Id)
	}
	w.Stop(w.Nodes()...)
	w.startAcceptingLoss(rewind)
}
