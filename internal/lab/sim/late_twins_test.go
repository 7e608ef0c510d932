package sim

import (
	"encoding/json"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/platform/actor"
	"github.com/reprise-grid/reprise/internal/platform/actor/simnet"
	"github.com/reprise-grid/reprise/test/knownbug"
)

// skipTwins has replies and crossings leave on one copy's word, as they do while its twin is late.
func (w *world) skipTwins() {
	w.tamper = append(w.tamper, func(_, _ actor.Addr, msg any) bool {
		if standing, ok := msg.(*meshpb.Seconded); ok {
			standing.TwinBehind = true
		}
		return true
	})
}

const callingLoop = `
def main(args):
    waits = []
    end = now() + 9
    while now() < end:
        began = now()
        for _ in range(3):
            answer = call("calibration", "abc")
            if not answer.ok:
                fail(answer.error)
        waits.append(now() - began)
        sleep(0.05)
    return waits
`

// Each route has six hops, and any of them may meet the worker.
func TestNoRouteKeepsWaitingForALateTwin(t *testing.T) {
	t.Parallel()
	const longest = 0.5
	slow := func(by time.Duration) func(*world, *simnet.Node) {
		return func(_ *world, n *simnet.Node) { n.SendDelay = by }
	}
	for name, c := range map[string]struct {
		hamper func(*world, *simnet.Node)
		// Of all routes, mostLong may take over long.
		long     float64
		mostLong int
	}{
		"30 ms slow":  {slow(30 * time.Millisecond), 0.08, 8},
		"100 ms slow": {slow(100 * time.Millisecond), 0.15, 2},
		"200 ms slow": {slow(200 * time.Millisecond), 0.15, 2},
		"paused":      {func(w *world, n *simnet.Node) { n.Pause(); w.net.After(5*time.Second, n.Resume) }, 0.15, 2},
	} {
		for worker := range 3 {
			t.Run(fmt.Sprint(name, " ", worker+1), func(t *testing.T) {
				t.Parallel()
				w := newWorld(1, nil)
				w.calm, w.linger = true, 8*time.Second
				program := compiled("calling.star", []byte(callingLoop))()
				w.net.After(time.Second, func() {
					for range 4 {
						w.client.submitProgram(program, &reprisev1.JobSpec{Parts: 1, Links: []string{"calibration"}})
						w.client.spared = append(w.client.spared, w.client.jobs[len(w.client.jobs)-1])
					}
				})
				w.net.After(5*time.Second, func() { c.hamper(w, w.workers[worker]) })
				mustKeepPromises(t, w)
				for _, j := range w.client.spared {
					var waits []float64
					if err := json.Unmarshal([]byte(j.job.Result.GetJson()), &waits); err != nil || len(waits) < 100 {
						t.Fatalf("job %d is %s: %v", j.job.Id, j.job.State, j.job)
					}
					waits = slices.DeleteFunc(waits, func(wait float64) bool { return wait < c.long })
					if len(waits) > c.mostLong || slices.Max(append(waits, 0)) > longest {
						t.Errorf("the long routes of job %d took %.2f s", j.job.Id, waits)
					}
				}
			})
		}
	}
}

func TestNothingWrongTakesEffectWhileTheTwinIsLate(t *testing.T) {
	knownbug.Fails(t, `took effect on one copy's word`)
	m := newMisled(misledReply)
	m.vanish()
	if accused := m.mustRun(t).accusations(); len(accused) > 0 {
		t.Errorf("these took effect on one copy's word: %v", accused)
	}
}

// The wrong replies reach a follower only once their epoch is verified, and its lane saves no receipt.
func TestAReplyThatLeavesWithoutASavedReceiptIsAudited(t *testing.T) {
	t.Parallel()
	m := newUnsaved()
	m.hearReplies()
	m.net.After(6*time.Second, func() {
		for _, out := range m.outputs {
			if cell := model.CellID(out.Cell); m.has(cell.Job()) {
				follower := model.NodeID(m.topology.Lanes[cell.Lane()].Replicas[1])
				m.workers[0].Post(actor.Addr{Node: follower, Port: actor.PortMain}, &meshpb.Outputs{Outputs: []*meshpb.Output{out}, ComparedEpoch: out.Epoch})
			}
		}
	})
	if len(m.mustRun(t).accusations()) == 0 {
		t.Error("no wrong reply was found")
	}
}

// Otherwise verification would wait at their margin while the disks are full.
func TestRepliesOfAComparedCopyLeaveWithoutASavedReceipt(t *testing.T) {
	t.Parallel()
	w := newReplying(time.Minute)
	// A leader would save its own receipts, so only followers get the replies.
	leads, relayed := map[actor.Addr]bool{}, map[uint64]bool{}
	w.tamper = append(w.tamper, func(from, to actor.Addr, msg any) bool {
		switch m := msg.(type) {
		case *meshpb.SaveReceipts:
			leads[to] = true
			return false
		case *meshpb.Outputs:
			lane := actor.Addr{Node: to.Node, Port: actor.LanePort(from.Port.ShardLane())}
			return from.Node.Role() != model.Worker || !leads[lane] || len(m.Outputs) == 0
		case *meshpb.Tentative:
			return m.Outputs == nil
		}
		return true
	})
	w.net.Observe = func(from, to actor.Addr, msg any) {
		outputs, _ := msg.(*meshpb.Outputs)
		for _, out := range outputs.GetOutputs() {
			if from.Node == to.Node && to.Port == actor.PortMain {
				relayed[out.Number] = true
			}
		}
	}
	if w.net.Run(6 * time.Second); len(leads) == 0 || len(relayed) < 40 {
		t.Errorf("%d replies were relayed, and receipts were offered to %v", len(relayed), leads)
	}
}

// The planted bug is copies that disown what they remember, with no referee to put it right. That they all start again afterwards is no excuse.
func TestAStampThatIsBlamedThoughACopyRemembersItIsNoticed(t *testing.T) {
	t.Parallel()
	m := newMisled(misledCall)
	m.linger = 14 * time.Second
	m.vanish()
	m.tamper = append(m.tamper, func(_, _ actor.Addr, msg any) bool {
		if answer, ok := msg.(*meshpb.Audited); ok && len(answer.Denied) > 0 {
			answer.Denied, answer.Unknown = nil, answer.Denied
		}
		return true
	})
	m.net.After(13*time.Second, func() { m.cutPower(m.bad) })
	mustViolate(t, m.world, Containment, "though a copy could vouch for it")
}
