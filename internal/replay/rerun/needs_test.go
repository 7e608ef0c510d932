package rerun_test

import (
	"fmt"
	"testing"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/core/rules"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/replay/rerun"
)

func needing(needs string) string {
	return fmt.Sprintf(`
def sample():
    w = book("quantum", 0.3, needs = %s)
    return [w.device, w.ok and run(w, "circuit").ok]

def main(args):
    spawn(sample, domain = "quantum", watch = True)
    return recv(kind = "exit").value
`, needs)
}

func TestABookingGetsNoRecordedDeviceThatMissesItsNeeds(t *testing.T) {
	l := newLab(t, 1, rules.Latest())
	l.StartAgent("q", reprisev1.Domain_DOMAIN_QUANTUM, 1)
	onP, onQ := needing(`{"providers": ["p"], "gates": ["h"]}`), needing(`{"providers": ["q"]}`)
	first := l.wait(l.submit(onP, nil))
	for _, job := range []*reprisev1.Job{first, l.wait(l.continued(first, onP))} {
		l.wantSame(job, onP)
		l.wantSame(job, needing(`{"providers": ["p", "q"]}`))
		l.wantStop(job, onQ, "no such device")
		l.wantStop(job, needing(`{"qubits": 5}`), "no such device")
		if next := l.wait(l.continued(job, onQ)); next.Result.GetJson() != `["q/0",true]` {
			t.Errorf("got %v", next)
		}
		listed := l.record(job)
		listed.Devices = []*reprisev1.Device{{Name: "p/0", Domain: reprisev1.Domain_DOMAIN_QUANTUM, Size: 5}}
		if got, err := listed.Run(t.Context(), rerun.Program{Filename: "new.star", Source: needing(`{"qubits": 5}`)}); err != nil || got.State != rerun.Succeeded {
			t.Errorf("with a device that is known to be large enough: %v, %v", got, err)
		}
	}
}

func TestABookingThatWasNeverGrantedGetsNoStandInForAnothersDevice(t *testing.T) {
	const source = `
def sample(provider):
    w = book("quantum", 0.3, queue = True, needs = {"providers": [provider]})
    return [w.device, run(w, "circuit").ok]

def main(args):
    for provider in ["q", "p"]:
        spawn(sample, provider, domain = "quantum", watch = True)
    return sorted([recv(kind = "exit").value for _ in range(2)])
`
	l := newLab(t, 1, rules.Latest())
	l.StartAgent("q", reprisev1.Domain_DOMAIN_QUANTUM, 1)
	hog := l.submit("def main(args): return [book('q/0', 600), recv()]", nil)
	l.Run(10)
	id := l.submit(source, nil)
	l.Run(50)
	for _, job := range []model.JobID{id, hog} {
		l.Control(&journalpb.Control{Kind: &journalpb.Control_Cancel{Cancel: uint64(job)}})
		l.wait(job)
	}
	if next := l.wait(l.continued(l.wait(id), source)); next.Result.GetJson() != `[["p/0",true],["q/0",true]]` {
		t.Errorf("got %v", next)
	}
}

func TestACommandNamesItsProcessBeforeItsOutcomeIsTaken(t *testing.T) {
	l := newLab(t, 1, rules.Latest())
	id := l.submit(`
def sample():
    run(book("quantum", 5), "circuit", wait = False)
    sleep(100)

def main(args):
    spawn(sample, domain = "quantum")
    sleep(100)
`, nil)
	l.Run(50)
	if commands := l.commands(l.Jobs[id]); len(commands) != 1 || commands[0].Process != 1 {
		t.Errorf("got %v", commands)
	}
}

func TestAStandInKeepsItsHandleThoughItsDeviceIsDown(t *testing.T) {
	const source = `
def sample():
    first, second = book("p/0", 60, queue = True), book("p/1", 60, queue = True)
    return [run(w, "circuit").error for w in [first, second] * 1]

def main(args):
    spawn(sample, domain = "quantum", watch = True)
    return recv(kind = "exit").value
`
	l := newLab(t, 2, rules.Latest())
	job := l.wait(l.submit(source, nil))
	l.Fail("p/1")
	next := l.continued(job, l.changed(source, "* 1", "* 2"))
	l.Run(50)
	l.Restore("p/1")
	if got := l.wait(next).Result.GetJson(); got != "[null,null,null,null]" {
		t.Errorf("its commands' errors are %s", got)
	}
}
