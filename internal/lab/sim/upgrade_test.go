package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/core/rules"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/platform/actor"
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
func TestAnUpgradeOutlivesItsLeaderBetweenTheClosingSealAndTheSwitch(t *testing.T) {
	for seed := range uint64(12) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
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
			var dying []uint64 // the terms of the leaders that die
			var closing uint64 // the index of the closing seal, whose commit the latest of them awaits
			w.tamper = append(w.tamper, func(from, to actor.Addr, msg any) bool {
				m, _ := msg.(*meshpb.ReplicaMessage)
				sent := m.GetRaft()
				if to.Port != actor.LanePort(model.ControlLane) {
					return true
				}
				if leader := w.net.Node(from.Node); closing != 0 && sent.GetCommit() >= closing {
					closing = 0
					w.net.After(w.between(0, 10*time.Millisecond), leader.Crash)
					w.net.After(w.between(20*time.Millisecond, time.Second), leader.Start)
				}
				at := slices.IndexFunc(sent.GetEntries(), switchesRules)
				if at < 0 {
					return true
				}
				if !slices.Contains(dying, sent.Term) && len(dying) <= int(seed%2) {
					dying, closing = append(dying, sent.Term), sent.Entries[at].Index-1
				}
				if slices.Contains(dying, sent.Term) {
					sent.Entries = sent.Entries[:at]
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
			if at < 3 || len(dying) == 0 || ranBefore == 0 || len(w.devices.runs) == ranBefore {
				t.Fatalf("seal %d switched, %d leaders died, and %d of %d commands ran before the stop", at, len(dying), ranBefore, len(w.devices.runs))
			}
			if seals[at-1].Time != seals[at-3].Time+2 {
				t.Errorf("two leaders should each have closed the old rules, in no time: %v", seals[at-3:at])
			}
			if slices.ContainsFunc(p.inputs[model.ControlLane], func(in placed) bool { return in.Kind == model.KindControl && in.in == seals[at-1].Epoch }) {
				t.Error("an input came between the closing seal and the switch")
			}
		})
	}
}
