package sim

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/platform/actor"
)

func TestAResultThatPassesALargeOneOfItsOwnJobIsNoticed(t *testing.T) {
	t.Parallel()
	w := newWorld(5, nil)
	w.calm = true
	w.misread = func(p *past) {
		for _, inputs := range p.inputs {
			last := map[model.CellID]*placed{}
			for i := range inputs {
				if in := &inputs[i]; in.Kind == model.KindResults {
					if large := last[in.Cell]; large != nil && len(large.Body) > burstBytes {
						in.Body, large.Body = large.Body, in.Body
					}
					last[in.Cell] = in
				}
			}
		}
	}
	if violations := w.run().Violations; !slices.ContainsFunc(violations, func(v Violation) bool { return strings.Contains(v.Detail, "after a later one") }) {
		t.Errorf("the planted bug went unnoticed; violations: %v", violations)
	}
}

// gossip always has messages on their way, which its end must follow.
var gossip = compiled("gossip.star", []byte(`
def main(args):
    while True:
        send(pid((part() + 1) % parts(), 1), 0)
        recv(timeout = 0.1)
        sleep(0.1)
`))

// cancelOnFullDisks returns how many jobs were cancelled while every journal disk was full, and how many of those had not ended 4 s later.
func cancelOnFullDisks(t *testing.T, w *world) (cancelled, unended int) {
	w.calm = true
	w.start()
	w.net.Run(time.Second)
	w.client.submitProgram(gossip(), &reprisev1.JobSpec{Parts: 3})
	w.net.Run(time.Second)
	for _, m := range w.journals {
		m.Disk().SetCapacity(m.Disk().Used() + reserveBytes - 1)
	}
	w.net.Run(time.Second)
	refused := w.client.control(&journalpb.Control{Kind: &journalpb.Control_Finish{Finish: 1 << 30}})
	live := func(j *clientJob) bool { return j.job != nil && j.job.EndEpoch == 0 }
	var jobs []*clientJob
	for _, j := range w.client.jobs {
		if live(j) {
			jobs = append(jobs, j)
			w.client.control(&journalpb.Control{Kind: &journalpb.Control_Cancel{Cancel: j.job.Id}})
		}
	}
	if w.net.Run(4 * time.Second); refused.acknowledged {
		t.Fatal("the disks are not full")
	}
	return len(jobs), len(slices.DeleteFunc(slices.Clone(jobs), func(j *clientJob) bool { return !live(j) }))
}

func TestJobsCanBeCancelledOnFullDisks(t *testing.T) {
	t.Parallel()
	stuck := 0
	for _, seed := range []uint64{0, 1, 2, 4} {
		if cancelled, unended := cancelOnFullDisks(t, newWorld(seed, nil)); cancelled == 0 || unended > 0 {
			t.Errorf("seed %d: %d of %d jobs have not ended", seed, unended, cancelled)
		}
		// The news is lost, as it is to a lane without a leader.
		lostNews := func(_, _ actor.Addr, msg any) bool {
			_, news := msg.(*meshpb.Cancelling)
			return news
		}
		w := newWorld(seed, nil)
		w.drop(lostNews)
		if cancelled, unended := cancelOnFullDisks(t, w); unended > 0 {
			t.Errorf("seed %d: without the news, %d of %d jobs have not ended", seed, unended, cancelled)
		}
		// The planted bug: the lanes on other nodes never hear of it, and do not ask.
		w = newWorld(seed, nil)
		w.drop(lostNews)
		w.drop(func(_, _ actor.Addr, msg any) bool {
			query, _ := msg.(*meshpb.GridQuery)
			return query.GetQuery().GetCancelling()
		})
		_, unended := cancelOnFullDisks(t, w)
		stuck += unended
	}
	if stuck == 0 {
		t.Error("the planted bug went unnoticed")
	}
}
