package bench

import (
	"os"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/device/agent"
	"github.com/reprise-grid/reprise/internal/lab/bench/check"
	"github.com/reprise-grid/reprise/internal/lab/bench/workload"
	"github.com/reprise-grid/reprise/test/tier"
)

// withholder keeps from a driver the first reply that comes after a second of replies.
type withholder struct {
	agent.Driver
	listener agent.Listener
	tells    bool

	mu    sync.Mutex
	first time.Time
	kept  *agent.Reply
}

func (w *withholder) Saved(now model.Time, window *agent.Window, results int) {
	w.listener.Saved(now, window, results)
}

func (w *withholder) RepliesLost(now model.Time) { w.listener.RepliesLost(now) }

func (w *withholder) Reply(now model.Time, reply agent.Reply) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.first.IsZero() {
		w.first = time.Now()
	}
	if w.kept != nil || time.Since(w.first) < time.Second {
		w.listener.Reply(now, reply)
	} else if w.kept = &reply; w.tells {
		w.listener.RepliesLost(now)
	}
}

func TestAWithheldReplyFailsTheRunWhetherLateToldOrLost(t *testing.T) {
	tier.RealClock(t)
	w, err := workload.Load("testdata/replies.json", 1)
	if err != nil {
		t.Fatal(err)
	}
	var drivers []*withholder
	r := &run{Options: &Options{Workload: w, Binary: os.Args[0], Progress: t.Output()}, latePatience: time.Second}
	r.wrap = func(driver agent.Driver) agent.Driver {
		drivers = append(drivers, &withholder{Driver: driver, listener: driver.(agent.Listener), tells: len(drivers) == 0})
		return drivers[len(drivers)-1]
	}
	if r.cluster, err = openCluster(t.Context(), r.Options, t.TempDir()); err != nil {
		t.Fatal(err)
	}
	defer r.cluster.close()
	if err := r.offer(t.Context()); err != nil {
		t.Fatal(err, r.cluster.casualties())
	}
	for _, late := range drivers[1:3] {
		late.mu.Lock()
		late.listener.Reply(0, *late.kept)
		late.mu.Unlock()
	}
	report, err := r.judge(t.Context())
	if err != nil {
		t.Fatal(err, r.cluster.casualties())
	}
	got := []int{report.ToldReplies, report.LateReplies, report.LostReplies, report.MissingReplies, report.Checks[check.Delivery-1].Violations}
	if !slices.Equal(got, []int{1, 2, 3, 6, 6}) || report.ChecksFailed == 0 {
		t.Errorf("the told, late, lost and missing replies, and the violations, are %v; %d checks failed", got, report.ChecksFailed)
	}
}
