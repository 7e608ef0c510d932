package sim

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/journal/lane"
	"github.com/reprise-grid/reprise/internal/platform/actor"
	"github.com/reprise-grid/reprise/internal/platform/actor/simnet"
)

const misledMain = `
def main(args):
    while part() == 1:
        m = recv()
        if m.kind == "finish":
            return
        if m.kind == "message":
            send(pid(0, 0), m.value)
    m = recv(kind = "client")
    wrong = words(m.value).sum() == 0
`

const misledCommand = `
    spawn(operate, wrong, domain = "quantum", watch = True)
    recv(kind = "exit")

def operate(wrong):
    run(book("quantum", 1), "step %d" % (7 if wrong else 6))
`

const misledCrossing = `
    if wrong:
        send(pid(1, 0), "wrong")
        sleep(1000)
    sleep(1.5)
    send(pid(1, 0), "right")
    while recv().value != "right":
        pass
`

// misdeeds follow misledMain, and differ in what the misled copy does.
var misdeeds = map[string]string{
	"result":         "    return 7 if wrong else None\n",
	"early result":   "    sleep(0 if wrong else 2)\n",
	"failure":        "    if wrong:\n        fail('misled')\n    sleep(2)\n",
	"command":        misledCommand,
	"reply":          "    reply(m.origin, wrong)\n    sleep(3)\n",
	"extra reply":    "    if wrong:\n        reply(m.origin, 1)\n    sleep(3)\n",
	"no reply":       "    if not wrong:\n        reply(m.origin, 1)\n",
	"call":           "    request('calibration', m.value)\n    sleep(8)\n",
	"no call":        "    if not wrong:\n        request('calibration', m.value)\n",
	"extra crossing": misledCrossing,
	"booking":        "    if wrong:\n        book('quantum', 0.1, wait = False)\n    sleep(3)\n",
}

// misled is a calm run of some jobs, whose one message from a client reaches one worker as zeros.
type misled struct {
	*world
	bad *simnet.Node
	// told are the jobs whose copy on the bad worker has had that message. A later copy gets it right.
	told map[model.JobID]bool
}

const misledAt = 2 * time.Second

func newMisled(workers int, names ...string) *misled {
	m := &misled{world: newWorld(1, nil), told: map[model.JobID]bool{}}
	m.calm, m.crew, m.linger = true, workers, 8*time.Second
	m.net.After(time.Second, func() {
		m.bad, m.healed = m.workers[1], true // so no device fails
		for _, name := range names {
			m.client.submitProgram(compiled("misled.star", []byte(misledMain+misdeeds[name]))(), &reprisev1.JobSpec{Name: name, Parts: 2, Links: []string{"calibration"}})
			m.client.spared = append(m.client.spared, m.client.jobs[len(m.client.jobs)-1])
		}
	})
	m.net.After(misledAt, func() {
		for _, j := range m.client.spared {
			j.ending = true
			m.client.messagePart(j, 0, model.FlagWantReply)
		}
		m.tamper = append(m.tamper, m.mislead)
	})
	return m
}

func (m *misled) mislead(_, to actor.Addr, msg any) bool {
	feed, _ := msg.(*meshpb.Feed)
	for in := range inputsOf(feed) {
		job := in.Cell.Job()
		if to.Node == m.bad.ID() && in.Kind == model.KindClient && !m.told[job] &&
			slices.ContainsFunc(m.client.spared, func(j *clientJob) bool { return j.job.Id == uint64(job) }) {
			clear(in.Body[len(in.Body)-8:])
			m.corrupted[to.Node], m.told[job] = true, true
		}
	}
	return true
}

// leaveAlone feeds no other worker than the bad one, from just before it is misled until some time.
func (m *misled) leaveAlone(until time.Duration) {
	m.drop(func(_, to actor.Addr, msg any) bool {
		now := m.net.Now()
		return misledAt-100*time.Millisecond < now && now < until && is[*meshpb.Feed](msg) && to.Node.Role() == model.Worker && to.Node != m.bad.ID()
	})
}

// vanish has the bad worker act alone, and die before it is compared.
func (m *misled) vanish() {
	m.leaveAlone(3 * time.Second)
	m.drop(func(from, _ actor.Addr, msg any) bool {
		return len(m.told) > 0 && from.Node == m.bad.ID() && is[*meshpb.Report](msg)
	})
	m.net.After(3*time.Second, func() { m.bad.Crash() })
}

// cutPower stops every machine at some time after the bad worker has acted alone. All others start again.
func cutPower(at time.Duration) func(*misled) {
	return func(m *misled) {
		m.vanish()
		m.net.After(at, func() {
			for _, n := range m.machines() {
				if n.Crash(); n != m.bad {
					n.Start()
				}
			}
		})
	}
}

func TestNothingThatOneCopyDoesWrongTakesEffect(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		workers int
		befall  func(*misled)
		// outvoted says that the journal must name the bad worker.
		outvoted bool
	}{
		"among three":                           {3, func(*misled) {}, true},
		"with no third":                         {2, func(*misled) {}, true},
		"while the others are long late":        {3, func(m *misled) { m.leaveAlone(10 * time.Second) }, true},
		"and dies uncompared":                   {3, (*misled).vanish, false},
		"as the power is cut":                   {3, cutPower(misledAt + 50*time.Millisecond), false},
		"and all start from a later checkpoint": {3, cutPower(9 * time.Second), false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			m := newMisled(c.workers, slices.Sorted(maps.Keys(misdeeds))...)
			c.befall(m)
			p := mustKeepPromises(t, m.world)
			if len(m.told) != len(misdeeds) || c.outvoted != (len(p.head.Divergences) > 0) {
				t.Errorf("%d jobs were misled, and these were outvoted: %v", len(m.told), p.head.Divergences)
			}
			for _, j := range m.client.spared {
				if j.job.State != reprisev1.JobState_JOB_STATE_SUCCEEDED || j.job.Result.GetJson() == "7" || j.job.Mismatch != nil {
					t.Errorf("the job %q is %s with %v, and mismatch %v", j.job.Spec.Name, j.job.State, j.job.Result, j.job.Mismatch)
				}
			}
			for id, out := range p.outputs {
				if m.told[model.CellID(id.cell).Job()] && id.reservation == 0 && !slices.ContainsFunc(m.outputs, func(o *meshpb.Output) bool { return idOf(o) == id }) {
					t.Errorf("the right reply never passed: %v", out)
				}
			}
		})
	}
}

// The planted bug is a gate that passes on one word: it counts the bad worker's as another's too.
func TestAGateThatPassesOnOneWordIsNoticed(t *testing.T) {
	t.Parallel()
	for name, want := range map[string]string{"reply": "sent out", "command": "sent out", "call": "stamp", "result": "stamp"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			m := newMisled(3, name)
			m.leaveAlone(3 * time.Second)
			m.tamper = append(m.tamper, func(from, to actor.Addr, msg any) bool {
				if vouch, ok := msg.(*meshpb.Vouch); ok && len(m.told) > 0 && from.Node == m.bad.ID() {
					m.net.After(0, func() { m.workers[0].Post(to, &meshpb.Account{Vouches: []*meshpb.Vouch{vouch}}) })
				}
				return true
			})
			if violations := m.run().Violations; !strings.Contains(fmt.Sprint(violations), want) {
				t.Errorf("the planted bug went unnoticed; violations: %v", violations)
			}
		})
	}
}

func TestAStormOfFlippedBitsInOneWorkerChangesNothing(t *testing.T) {
	t.Parallel()
	for _, kind := range []rot{rotInStates, rotInOutputs, rotInCheckpoints} {
		for _, workers := range []int{2, 3} {
			t.Run(fmt.Sprint(kind.name, " of one in ", workers), func(t *testing.T) {
				t.Parallel()
				w := newWorld(1, nil)
				w.calm, w.crew = true, workers
				w.tune = func(s *lane.Settings) { s.CheckpointEvery = 500 * time.Millisecond }
				w.net.After(faultsFor, w.rot(kind, model.NodeOf(model.Worker, 1), 200, 5))
				if mustKeepPromises(t, w); w.result.Coverage.Flips < 20 {
					t.Errorf("only %d bits flipped", w.result.Coverage.Flips)
				}
			})
		}
	}
}
