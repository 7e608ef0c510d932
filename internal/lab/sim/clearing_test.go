package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/journal/lane"
	"github.com/reprise-grid/reprise/internal/platform/actor"
)

const booksManyWindows = `
def main(args):
    first = now() + 3600
    for i in range(40000):
        book(args["device"], 0.05, at = first + 0.1 * i, wait = False)
        if i % 400 == 399:
            sleep(0.02)
    while True:
        recv(kind = "client")
`

// The grid frees so many windows in each epoch, so that work must keep the epochs short.
func TestACancellationOfManyWindowsIsQuickInAQuietCluster(t *testing.T) {
	w := newWorld(0, nil)
	w.calm, w.unflooded, w.tune = true, true, func(s *lane.Settings) { s.Epoch, s.CheckpointEvery = 100*time.Millisecond, time.Minute }
	w.start()
	w.net.Run(3 * time.Second)
	w.client.finish()
	w.net.After(0, func() {
		spec := &reprisev1.JobSpec{Millicores: 1000, ArgsJson: fmt.Sprintf(`{"device": %q}`, deviceName(0, 1))}
		w.client.submitProgram(compileUnder(w.rules, "many.star", []byte(booksManyWindows)), spec)
		w.client.jobs[len(w.client.jobs)-1].ending = true
		w.client.end(w.client.jobs[0]) // The service would keep the cluster busy.
	})
	// So would the agents' news.
	w.tamper = append(w.tamper, func(from, _ actor.Addr, msg any) bool {
		return from.Node.Role() != model.Agent || !is[*meshpb.Offer](msg)
	})
	w.net.Run(15 * time.Second)
	j := w.client.jobs[len(w.client.jobs)-1]
	if !strings.Contains(j.job.GetWaitingFor(), "40000 windows") {
		t.Fatal(j.job)
	}
	w.net.After(0, func() { w.client.control(&journalpb.Control{Kind: &journalpb.Control_Cancel{Cancel: j.job.Id}}) })
	// At the full rate, the epochs that free them take 4 s.
	if w.net.Run(8 * time.Second); j.job.State == reprisev1.JobState_JOB_STATE_CANCELLING {
		t.Error("after 8 s, it is still being cancelled")
	} else if !final(j.job) {
		t.Error(j.job)
	}
}
