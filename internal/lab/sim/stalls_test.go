package sim

import (
	"cmp"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/grid"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/platform/actor"
)

var farCommandsJob = compiled("far.star", []byte(`
def operate():
    for wait in (3, 9):
        run(book("p0/q1", 0.2, at = now() + wait, wait = False), "once", wait = False)
    sleep(12)

def main(args):
    spawn(operate, domain = "quantum", watch = True)
    recv(kind = "exit")
`))

// The first window begins 2 s into the stall, and the second 8 s.
func TestAWindowThatALongStallOfItsLaneCostsIsAFault(t *testing.T) {
	w := cast(0, nil)
	w.net.After(500*time.Millisecond, func() {
		w.client.submitProgram(farCommandsJob(), new(reprisev1.JobSpec))
		w.client.jobs[len(w.client.jobs)-1].ending = true
	})
	w.tamper = append(w.tamper, func(_, to actor.Addr, msg any) bool {
		_, feed := msg.(*meshpb.Feed)
		return !feed || to.Node.Role() != model.Worker || w.net.Now() < 1500*time.Millisecond || w.net.Now() >= 11*time.Second
	})
	p := mustKeepPromises(t, w)
	if len(w.devices.runs) != 2 && len(p.faults) == 0 {
		t.Errorf("%d of 2 commands ran, and no fault says so", len(w.devices.runs))
	}
	for _, f := range p.faults {
		if len(p.faults) > 1 || !grid.IsLapse(f) || !strings.Contains(f.Detail, "p0/q1 in the last 200 ms") {
			t.Errorf("of %d faults, one is %v", len(p.faults), f)
		}
	}
}

func ofDataLane(a actor.Addr) bool {
	lane, ok := a.Port.Lane()
	return ok && lane != model.ControlLane && a.Node.Role() == model.Journal
}

// The grid and the agent are well, and the commands were queued over a second before.
func TestQueuedCommandsKeepTheirWindowsWhileTheirLaneIsDown(t *testing.T) {
	t.Parallel()
	for name, cut := range map[string]func(from, to actor.Addr) bool{
		"no majority": func(from, to actor.Addr) bool { return ofDataLane(from) && ofDataLane(to) && from.Node != to.Node },
		"no replica":  func(from, to actor.Addr) bool { return ofDataLane(from) || ofDataLane(to) && from.Node != to.Node },
	} {
		for seed := range uint64(3) {
			t.Run(fmt.Sprint(name, " ", seed), func(t *testing.T) {
				t.Parallel()
				w := cast(seed, map[time.Duration]string{500: "queues"})
				from := 2*time.Second + time.Duration(seed)*170*time.Millisecond
				w.tamper = append(w.tamper, func(sender, to actor.Addr, _ any) bool {
					return sender == to || !cut(sender, to) || w.net.Now() < from || w.net.Now() >= 6*time.Second
				})
				if mustKeepPromises(t, w); len(w.devices.runs) != 40 {
					t.Errorf("%d of 40 commands ran", len(w.devices.runs))
				}
			})
		}
	}
}

// The commands are queued before the outage, but the copies' reports are lost meanwhile, so their epochs are not compared.
func TestCommandsOfUncomparedEpochsKeepTheirWindowsWhileTheirLaneIsDown(t *testing.T) {
	t.Parallel()
	ran := func(outage bool) int {
		w := cast(0, map[time.Duration]string{500: "queues"})
		w.tamper = append(w.tamper, func(from, to actor.Addr, msg any) bool {
			now := w.net.Now()
			if _, report := msg.(*meshpb.Report); report && ofDataLane(to) {
				return now < 500*time.Millisecond || now >= 2*time.Second
			}
			return !outage || !ofDataLane(from) || !ofDataLane(to) || from.Node == to.Node || now < 1500*time.Millisecond || now >= 6*time.Second
		})
		mustKeepPromises(t, w)
		return len(w.devices.runs)
	}
	if n := ran(false); n != 40 {
		t.Fatalf("the lost reports alone let only %d commands run", n)
	}
	if n := ran(true); n != 40 {
		t.Errorf("%d of 40 commands ran through the outage", n)
	}
}

// loseLaneWith cuts the data lanes' replicas apart for 4.5 s. No epoch with commands has been compared by then.
func loseLaneWith(tamper func(from, to actor.Addr, msg any) bool) *world {
	w := cast(0, map[time.Duration]string{500: "queues"})
	w.tamper = append(w.tamper, tamper, func(from, to actor.Addr, msg any) bool {
		now := w.net.Now()
		if _, report := msg.(*meshpb.Report); report && ofDataLane(to) {
			return now < 500*time.Millisecond || now >= 2*time.Second
		}
		return !ofDataLane(from) || !ofDataLane(to) || from.Node == to.Node || now < 1500*time.Millisecond || now >= 6*time.Second
	})
	return w
}

func TestNoRelayPassesOnAStrandedCommandThatNoOtherCopyHas(t *testing.T) {
	t.Parallel()
	var bad model.NodeID
	w := loseLaneWith(func(from, to actor.Addr, msg any) bool {
		if m := strandedIn(to, msg); m != nil && (bad == 0 || bad == from.Node) {
			for i, body := range m.Commands {
				command := must[meshpb.Output](body)
				command.Payload = &reprisev1.Payload{Value: &reprisev1.Payload_Json{Json: `"wrong"`}}
				bad, m.Commands[i] = from.Node, model.Marshal(command)
			}
		}
		return true
	})
	if mustKeepPromises(t, w); bad == 0 {
		t.Error("no command was stranded")
	}
}

func strandedIn(to actor.Addr, msg any) *meshpb.Vouch {
	if m, ok := msg.(*meshpb.Vouch); ok && to.Port == actor.PortMain {
		return m
	}
	return nil
}

// Only one worker's stranded commands come, as if the other copies were gone. A lone right copy looks like a lone wrong one.
func TestNoCommandOfALoneCopyRunsWhileItsLaneIsDown(t *testing.T) {
	t.Parallel()
	ran := func(heard int) int {
		var lone model.NodeID
		w := loseLaneWith(func(from, to actor.Addr, msg any) bool {
			if strandedIn(to, msg) == nil {
				return true
			}
			lone = cmp.Or(lone, from.Node)
			return heard == 1 && from.Node == lone
		})
		if p := mustKeepPromises(t, w); len(p.faults) == 0 {
			t.Error("no fault says that windows were lost")
		}
		return len(w.devices.runs)
	}
	if none, one := ran(0), ran(1); one != none || one == 40 {
		t.Errorf("%d of 40 commands ran with one worker heard, and %d with none", one, none)
	}
}
