package sim

import (
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/core/rules"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/platform/actor"
	"github.com/reprise-grid/reprise/test/tier"
)

// throughTheStop keeps commands queued at the device.
const throughTheStop = `
def operate():
    first = now() + 0.3
    for i in range(80):
        run(book("p0/q1", 0.09, at = first + 0.1 * i, wait = False), "once", wait = False)
    sleep(10)

def main(args):
    spawn(operate, domain = "quantum", watch = True)
    recv(kind = "exit")
`

func switchesRules(entry *meshpb.RaftEntry) bool {
	for in := range model.Inputs(entry.Data) {
		if seal, _ := in.Seal(); in.Kind == model.KindSeal && seal.Semantics == model.Semantics {
			return true
		}
	}
	return false
}

// The followers get the seal that closes the old rules, and the leader dies before any gets the switch. Its own disk may have both.
// Each seed runs twice: the leader dies once that seal is committed, or as it sends it, so that the seal may be lost.
func TestAnUpgradeOutlivesItsLeaderBetweenTheClosingSealAndTheSwitch(t *testing.T) {
	tier.Long(t)
	var resumed atomic.Int32
	t.Cleanup(func() {
		if resumed.Load() > 6 {
			t.Error("in most seeds, no second leader had to close the old rules after a committed seal")
		}
	})
	for i := range uint64(24) {
		seed, committed := i/2, i%2 == 0
		t.Run(fmt.Sprint("seed=", seed, ",committed=", committed), func(t *testing.T) {
			t.Parallel()
			w := cast(seed, nil)
			var err error
			if w.rules, err = rules.For(3); err != nil {
				t.Fatal(err)
			}
			w.net.After(500*time.Millisecond, func() {
				w.client.submitProgram(compileUnder(w.rules, "stopped.star", []byte(throughTheStop)), &reprisev1.JobSpec{})
				w.client.jobs[len(w.client.jobs)-1].ending = true
			})
			var ranBefore int
			w.net.After(w.between(1500*time.Millisecond, 2*time.Second), func() {
				w.rules, w.calm, ranBefore = rules.Latest(), false, len(w.devices.runs)
				for _, n := range w.machines() {
					n.Crash()
					w.net.After(200*time.Millisecond, n.Start)
				}
			})
			var died int
			var switched uint64 // the term that wrote the first switch to reach a follower
			var dying []uint64  // the terms of the leaders that die
			var closing uint64  // the index of the closing seal, whose commit the latest of them awaits
			w.tamper = append(w.tamper, func(from, to actor.Addr, msg any) bool {
				m, _ := msg.(*meshpb.ReplicaMessage)
				sent := m.GetRaft()
				if to.Port != actor.LanePort(model.ControlLane) {
					return true
				}
				at := slices.IndexFunc(sent.GetEntries(), switchesRules)
				if at >= 0 && !slices.Contains(dying, sent.Term) && len(dying) <= int(seed%2) {
					dying, closing = append(dying, sent.Term), sent.Entries[at].Index-1
				}
				// A leader that found the switch in its log can commit nothing before that has arrived, so it would never die.
				inherited := at >= 0 && sent.Entries[at].Term != sent.Term
				if leader := w.net.Node(from.Node); closing != 0 && sent.GetTerm() == dying[len(dying)-1] && (!committed || inherited || sent.GetCommit() >= closing) {
					closing, died = 0, died+1
					w.net.After(w.between(0, 10*time.Millisecond), leader.Crash)
					w.net.After(w.between(20*time.Millisecond, time.Second), leader.Start)
				}
				if at >= 0 && slices.Contains(dying, sent.Term) {
					sent.Entries = sent.Entries[:at]
				} else if at >= 0 && switched == 0 {
					switched = sent.Entries[at].Term
				}
				return true
			})
			p := mustKeepPromises(t, w)

			var seals []model.Seal
			for _, in := range p.inputs[model.ControlLane] {
				if seal, _ := in.Seal(); in.Kind == model.KindSeal {
					seals = append(seals, seal)
				}
			}
			at := slices.IndexFunc(seals, func(s model.Seal) bool { return s.Semantics == model.Semantics })
			if at < 3 || died == 0 || ranBefore == 0 || len(w.devices.runs) == ranBefore {
				t.Fatalf("seal %d switched, %d leaders died, and %d of %d commands ran before the stop", at, died, ranBefore, len(w.devices.runs))
			}
			if seals[at-1].Time != seals[at-2].Time+1 {
				t.Errorf("the last leader should have closed the old rules, in no time: %v", seals[at-2:at])
			}
			if committed && switched == dying[0] {
				resumed.Add(1) // The first leader was elected again, with its switch on its disk.
			} else if committed && seals[at-1].Time != seals[at-3].Time+2 {
				t.Errorf("two leaders should each have closed the old rules, in no time: %v", seals[at-3:at])
			}
			if slices.ContainsFunc(p.inputs[model.ControlLane], func(in placed) bool { return in.Kind == model.KindControl && in.in == seals[at-1].Epoch }) {
				t.Error("an input came between the closing seal and the switch")
			}
		})
	}
}

func TestAnUpgradeIsFinalizedAmidFaults(t *testing.T) {
	tier.Long(t)
	for seed := uint64(firstUpgradeSeed); seed < firstUpgradeSeed+12*upgradeEvery; seed++ {
		if upgrades(seed) {
			t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
				t.Parallel()
				w := newWorld(seed, nil)
				if mustKeepPromises(t, w); w.topology.Semantics == model.Semantics || w.journal.ledgers[model.ControlLane].Seal.Semantics != model.Semantics {
					t.Error("the run did not begin under the old rules, and end under the new ones")
				}
			})
		}
	}
}
