package horizon_test

import (
	"crypto/rand"
	"errors"
	"fmt"
	"regexp"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/api/reprisev1/reprisev1connect"
	"github.com/reprise-grid/reprise/client"
	"github.com/reprise-grid/reprise/internal/history/archive/store"
	"github.com/reprise-grid/reprise/internal/history/historytest"
)

// askOnce asks each node for a job, and returns the first outcome that is not unavailable, if there is one. A client would try again until its own time was up.
func (c cluster) askOnce(reader string, job uint64) (err error) {
	for _, url := range c.Client.Endpoints() {
		api := reprisev1connect.NewRepriseServiceClient(c.Client.As(reader).HTTP(), url)
		if _, err = api.GetJob(c.Context(), connect.NewRequest(&reprisev1.GetJobRequest{Job: job})); connect.CodeOf(err) != connect.CodeUnavailable {
			break
		}
	}
	return err
}

func (c cluster) change(job uint64, request *reprisev1.AmendJobRequest) {
	c.Helper()
	request.Job = job
	_, err := c.Client.Amend(c.Context(), request)
	c.must(err)
}

func (c cluster) wantMarks(want map[uint64]string) {
	c.Helper()
	for id, marks := range want {
		job, err := c.Client.Job(c.Context(), id)
		c.must(err)
		if got := fmt.Sprint(job.Spec.SharedWith, job.Spec.ReadableBy, job.Spec.Hold); got != marks {
			c.Errorf("the controllers, readers and hold of job %d are %s, want %s", id, got, marks)
		}
	}
}

func TestAnUnshareAndAHoldOutlastTheHistoryThatHadThem(t *testing.T) {
	t.Parallel()
	for _, loss := range []string{"rewind", "restore"} {
		t.Run(loss, func(t *testing.T) {
			t.Parallel()
			w := &world{keepLocal: time.Hour}
			w.found(t)
			w.Start(w.Nodes()...)
			bob, eve := []string{"bob"}, []string{"eve"}
			submit := func(array *reprisev1.Array, items string) uint64 {
				spec := &reprisev1.JobSpec{SharedWith: bob, ReadableBy: eve, Array: array}
				job, err := w.Client.Submit(t.Context(), &reprisev1.SubmitRequest{Filename: "job.star", Source: "def main(args): sleep(0.2)", Spec: spec, ItemsJson: items})
				w.must(err)
				return w.Wait(job).Id
			}
			forgotten := submit(nil, "")
			w.jump()
			recent, sharedAgain, array := submit(nil, ""), submit(nil, ""), submit(new(reprisev1.Array), "[{}, {}]")
			w.change(sharedAgain, &reprisev1.AmendJobRequest{Unshare: eve})
			w.change(sharedAgain, &reprisev1.AmendJobRequest{ReadableBy: eve})
			w.change(array, &reprisev1.AmendJobRequest{Unshare: []string{"ada"}})
			w.change(array+2, &reprisev1.AmendJobRequest{ReadableBy: []string{"ada"}})
			wantHeld, putBack := w.remember(forgotten), w.stopAndCopy()
			before := w.objects.Objects()

			w.Start(w.Nodes()...)
			w.objects.SetFault(hungAt("amendments/"))
			if _, err := w.Client.Amend(t.Context(), &reprisev1.AmendJobRequest{Job: forgotten, Unshare: eve, Hold: new(true)}); !errors.Is(err, client.ErrUnarchived) {
				t.Fatalf("a change whose notice hangs gives %v, want it unconfirmed", err)
			}
			w.objects.SetFault(nil)
			historytest.Eventually(t, "the notice", func() bool {
				jobs := map[string]bool{} // A request that is tried again may leave a second notice, with another checksum.
				for _, key := range w.keys("^amendments/") {
					jobs[key[:len(key)-16]] = true
				}
				return len(jobs) == 3
			})
			w.change(recent, &reprisev1.AmendJobRequest{SharedWith: eve, Hold: new(true)})
			w.change(recent, &reprisev1.AmendJobRequest{Unshare: eve, ReadableBy: bob, Hold: new(false)})
			w.change(array+1, &reprisev1.AmendJobRequest{Unshare: bob})
			w.change(array, &reprisev1.AmendJobRequest{Unshare: eve})
			w.change(array, &reprisev1.AmendJobRequest{Hold: new(true)})
			c := w.cluster
			if putBack(); loss == "rewind" {
				c.AcceptLoss, c.Rewind = true, true
			} else {
				after := w.objects.Objects()
				notices := w.keys("^amendments/")
				w.objects.SetObjects(before)
				for _, key := range notices {
					w.must(w.objects.Write(t.Context(), key, store.Bytes(after[key])))
				}
				c = newCluster(t)
				c.Skew = w.Skew
				_, err := c.restoreFrom(w.ArchiveLocation(), false)
				c.must(err)
			}
			c.Start(c.Nodes()...)
			c.AcceptLoss, c.Rewind = false, false
			want := map[uint64]string{
				forgotten: "[bob] [] true", recent: "[] [bob] false", sharedAgain: "[bob] [eve] false",
				array: "[bob] [] true", array + 1: "[] [] true", array + 2: "[bob] [ada] true",
			}
			c.wantMarks(want)

			c.change(recent, &reprisev1.AmendJobRequest{SharedWith: eve})
			want[recent] = "[eve] [bob] false"
			c.Stop(c.Nodes()...)
			for _, key := range w.keys("/heeded-") {
				w.must(w.objects.Delete(t.Context(), key))
			}
			c.Start(c.Nodes()...)
			c.move(false)
			c.wantMarks(want)
			wantHeld(c)
		})
	}
}

func TestASlowNodeDoesNotUndoAShareThatFollowsAnothersRepetition(t *testing.T) {
	t.Parallel()
	w, eve := &world{keepLocal: time.Hour}, []string{"eve"}
	w.found(t)
	w.Start(w.Nodes()...)
	job, putBack := w.Wait(w.Submit(large, &reprisev1.JobSpec{ReadableBy: eve})).Id, w.copyFolders()
	w.change(job, &reprisev1.AmendJobRequest{Unshare: eve})
	historytest.Eventually(t, "the notice", func() bool { return len(w.keys("^amendments/")) > 0 })
	putBack()

	var held atomic.Bool
	notice, released := regexp.MustCompile(`^amendments/\w+/\d+-`), make(chan struct{})
	release := sync.OnceFunc(func() { close(released) })
	defer release()
	w.objects.SetDelay(func(key string) {
		if notice.MatchString(key) && !held.Swap(true) {
			<-released
		}
	})
	w.AcceptLoss, w.Rewind = true, true
	w.Start(w.Nodes()...)
	historytest.Eventually(t, "a quicker node's repetition", func() bool { return len(w.keys("/heeded-")) > 0 })
	w.change(job, &reprisev1.AmendJobRequest{ReadableBy: eve})
	release()
	for _, url := range w.Client.Endpoints() { // A node answers her once it has heeded the notices.
		api := reprisev1connect.NewRepriseServiceClient(w.Client.As("eve").HTTP(), url)
		historytest.Eventually(t, "an answer for eve", func() bool {
			_, err := api.GetJob(t.Context(), connect.NewRequest(&reprisev1.GetJobRequest{Job: job}))
			return connect.CodeOf(err) != connect.CodeUnavailable
		})
	}
	w.wantMarks(map[uint64]string{job: "[] [eve] false"})
}

func TestACousinsUnshareAndHoldAreRepeatedOnceWhateverTheirRevision(t *testing.T) {
	t.Parallel()
	w, eve := &world{keepLocal: time.Hour}, []string{"eve"}
	w.found(t)
	w.Start(w.Nodes()...)
	job, putBackOld := w.Wait(w.Submit(large, &reprisev1.JobSpec{ReadableBy: eve})).Id, w.copyFolders()
	for _, text := range []string{"once", "twice"} {
		w.change(job, &reprisev1.AmendJobRequest{Tags: map[string]string{"tagged": text}})
	}
	putBackBetter, parent := w.stopAndCopy(), w.lineageInFolders()
	putBackOld()
	w.startAcceptingLoss(true)
	w.change(job, &reprisev1.AmendJobRequest{Unshare: eve, Hold: new(true)})
	putBackBetter()
	w.lineage = parent
	w.startAcceptingLoss(false)
	w.wantMarks(map[uint64]string{job: "[] [] true"})

	w.change(job, &reprisev1.AmendJobRequest{ReadableBy: eve})
	w.secure()
	w.Stop(w.Nodes()...)
	w.startAcceptingLoss(false)
	w.wantMarks(map[uint64]string{job: "[] [eve] true"})
}

func TestAnUnshareOutlastsAmendmentsThatAreMadeWithoutTheArchive(t *testing.T) {
	t.Parallel()
	w := &world{keepLocal: time.Hour}
	w.found(t)
	w.Start(w.Nodes()...)
	job, putBack := w.Wait(w.Submit(large, &reprisev1.JobSpec{ReadableBy: []string{"eve"}})).Id, w.copyFolders()
	w.change(job, &reprisev1.AmendJobRequest{Unshare: []string{"eve"}, Hold: new(true)})
	// The second time, it is the repetition that is given up.
	for range 2 {
		putBack()
		w.Archive = ""
		w.startAcceptingLoss(true)
		for range 3 {
			w.change(job, &reprisev1.AmendJobRequest{Tags: map[string]string{"tagged": rand.Text()}})
		}
		if err := w.askOnce("eve", job); connect.CodeOf(err) != connect.CodeUnavailable {
			t.Errorf("without the archive, the reader who was taken off gets %v", err)
		}
		putBack = w.stopAndCopy()
		w.Archive = w.objects.Location()
		w.Start(w.Nodes()...)
		w.secure()
		w.wantMarks(map[uint64]string{job: "[] [] true"})
	}
}

func TestARepeatedHoldMissesTheMembersThatALostMoveHasDeleted(t *testing.T) {
	t.Parallel()
	w := &world{keepLocal: time.Hour}
	w.found(t)
	w.Start(w.Nodes()...)
	array, err := w.Client.Submit(t.Context(), &reprisev1.SubmitRequest{
		Filename: "job.star", Source: `def main(args): sleep(args["for"])`, Spec: &reprisev1.JobSpec{Array: new(reprisev1.Array)}, ItemsJson: `[{"for": 0}, {"for": 86400}]`,
	})
	w.must(err)
	historytest.Eventually(t, "the first member", func() bool {
		first, _ := w.Client.Job(t.Context(), array.Id+1)
		return first.GetEndEpoch() > 0
	})
	w.secure()
	horizon := w.secure()
	w.secure()
	putBack := w.copyFolders()
	w.moveTo(horizon)
	w.change(array.Id, &reprisev1.AmendJobRequest{Hold: new(true)})
	want := map[uint64]string{array.Id: "[] [] true", array.Id + 1: "[] [] false", array.Id + 2: "[] [] true"}
	w.wantMarks(want)
	putBack()
	w.startAcceptingLoss(true)
	w.awaitCollected(uint64(horizon))
	w.wantMarks(want)
	w.wantExpired(array.Id + 1)
}

func TestWhoMayHaveBeenUnsharedIsKeptOutUntilTheNoticesAreRead(t *testing.T) {
	t.Parallel()
	w := &world{keepLocal: time.Hour}
	w.found(t)
	w.Start(w.Nodes()...)
	submit := func() uint64 {
		return w.Wait(w.Submit(large, &reprisev1.JobSpec{ReadableBy: []string{"bob", "eve"}})).Id
	}
	want := func(when, reader string, id uint64, code connect.Code) {
		t.Helper()
		as := w.Client.As(reader)
		var err error
		if code == connect.CodeUnavailable {
			as, err = as.RetryingFor(3*time.Second), w.askOnce(reader, id)
		} else {
			_, err = as.Job(t.Context(), id)
		}
		if (err == nil) != (code == 0) || err != nil && connect.CodeOf(err) != code {
			t.Errorf("%s, %s asks for job %d and gets %v, want code %d", when, reader, id, err, code)
		}
		if code == 0 {
			return
		}
		if listed, _ := client.Call(t.Context(), as, client.API.ListJobs, &reprisev1.ListJobsRequest{Before: id + 1}); len(listed.GetJobs()) > 0 {
			t.Errorf("%s, %s is shown %v", when, reader, listed.Jobs)
		}
	}
	old, putBack := submit(), w.copyFolders()
	w.change(old, &reprisev1.AmendJobRequest{Unshare: []string{"eve"}})
	putBack()
	w.objects.SetFault(hungAt("amendments/"))
	w.startAcceptingLoss(true)
	want("without the notices", "eve", old, connect.CodeUnavailable)
	want("without the notices", "", old, 0)
	want("without the notices", "eve", submit(), 0)

	w.objects.SetFault(nil)
	want("with them", "eve", old, connect.CodeNotFound)
	for _, url := range w.Client.Endpoints() { // Each node must have read them.
		api := reprisev1connect.NewRepriseServiceClient(w.Client.As("bob").HTTP(), url)
		historytest.Eventually(t, "an answer for bob", func() bool {
			_, err := api.GetJob(t.Context(), connect.NewRequest(&reprisev1.GetJobRequest{Job: old}))
			return err == nil
		})
	}
	w.Stop(w.Nodes()...)
	w.objects.SetFault(hungAt("amendments/"))
	w.Start(w.Nodes()...)
	want("after a restart without them", "bob", old, 0)
	want("after a restart without them", "eve", old, connect.CodeNotFound)
}
