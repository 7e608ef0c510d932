package rerun_test

import (
	"testing"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/core/rules"
)

func TestOnlyCommandsThatADeadAgentMayHaveBegunAreUnknown(t *testing.T) {
	const source = `
def sample():
    w, later = book("p/0", 60.0), book("p/1", 1.0, at = now() + 600)
    for _ in range(2):
        sleep(0.1)
        run(w, "x", wait = False, once = True)
    run(later, "y", wait = False)
    return [recv(kind = "result").error for _ in range(2)]

def main(args):
    spawn(sample, domain = "quantum", watch = True)
    return recv(kind = "exit").value
`
	for name, c := range map[string]struct {
		begun    int
		stranger uint64
		rules    uint32
		want     string
	}{
		"none":            {0, 0, 5, `["revoked","revoked"]`},
		"the first":       {1, 0, 5, `["outcome_unknown","revoked"]`},
		"both":            {2, 0, 5, `["outcome_unknown","outcome_unknown"]`},
		"another's trace": {0, 1, 5, `["outcome_unknown","outcome_unknown"]`},
		"earlier rules":   {0, 0, 4, `["outcome_unknown","outcome_unknown"]`},
	} {
		t.Run(name, func(t *testing.T) {
			l := newLab(t, 1, rules.All()[c.rules-1])
			trace := l.KillAgent("p")
			id := l.submit(source, nil)
			l.Run(50)
			sent := l.SentIn("p")
			trace.ThroughEpoch = uint64([]model.Epoch{sent[0] - 1, sent[0], sent[1]}[c.begun])
			trace.Incarnation += c.stranger
			l.StartAgent("p", reprisev1.Domain_DOMAIN_QUANTUM, 2)
			job := l.wait(id)
			if got := job.Result.GetJson(); got != c.want {
				t.Fatalf("got %s (%s), want %s", got, job.Error, c.want)
			}
			l.wantSame(job, source)
			l.wantSame(job, l.changed(source, "sleep(0.1)", "sleep(0.02)"))
		})
	}
}

func TestAWindowThatRanOutAfterItsAgentsDeathIsAnsweredAtTheRestart(t *testing.T) {
	const source = `
def sample():
    w, began = book("p/0", 0.4), now()
    for _ in range(2):
        sleep(0.1)
        run(w, "x", wait = False, once = True)
    return [recv(kind = "result").error for _ in range(2)] + [now() - began < 10]

def main(args):
    spawn(sample, domain = "quantum", watch = True)
    return recv(kind = "exit").value
`
	for name, c := range map[string]struct {
		stranger uint64
		rules    uint32
		want     string
	}{
		"its own trace":   {0, 7, `["outcome_unknown","window_ended",true]`},
		"another's trace": {1, 7, `["outcome_unknown","outcome_unknown",false]`},
		"earlier rules":   {0, 6, `["outcome_unknown","outcome_unknown",false]`},
	} {
		t.Run(name, func(t *testing.T) {
			l := newLab(t, 1, rules.All()[c.rules-1])
			trace := l.KillAgent("p")
			id := l.submit(source, nil)
			l.Run(100)
			trace.ThroughEpoch, trace.Incarnation = uint64(l.SentIn("p")[0]), trace.Incarnation+c.stranger
			l.StartAgent("p", reprisev1.Domain_DOMAIN_QUANTUM, 2)
			l.Run(6500)
			job := l.wait(id)
			if got := job.Result.GetJson(); got != c.want {
				t.Fatalf("got %s (%s), want %s", got, job.Error, c.want)
			}
			l.wantSame(job, source)
		})
	}
}
