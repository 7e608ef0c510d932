package rerun_test

import (
	"testing"

	"github.com/reprise-grid/reprise/internal/core/rules"
)

// The results of the last two commands wait in a mailbox, across checkpoints and a change of settings.
const calibrated = `
def sample():
    w = book("quantum", 1.0)
    got = [run(w, "circuit").settings]
    run(w, "second", stream = True, wait = False)
    run(w, "third", wait = False)
    sleep(0.2)
    got += [recv().settings for _ in range(3)]
    release(w)
    return [json.decode(each)["drift"] for each in got] + [run(w, "late").settings]

def main(args):
    spawn(sample, domain = "quantum", watch = True)
    return recv(kind = "exit").value
`

// The last outcome waits in a mailbox, across checkpoints.
const drifting = `
def sample():
    w = book("quantum", 1.0)
    got = [run(w, "long"), run(w, "short")]
    run(w, "long too", wait = False)
    sleep(0.2)
    texts = [[m.settings, getattr(m, "later_settings", None)] for m in got + [recv()]]
    return [[json.decode(each)["drift"] for each in pair if each] for pair in texts]

def main(args):
    spawn(sample, domain = "quantum", watch = True)
    return recv(kind = "exit").value
`

func TestEachResultHasTheSettingsThatItWasMadeUnder(t *testing.T) {
	wantSettings(t, calibrated, func(rules.Set) string { return "[1,2,2,3,null]" })
}

func TestAnOutcomeHasTheSettingsThatCameWhileItsCommandRan(t *testing.T) {
	wantSettings(t, drifting, func(inForce rules.Set) string {
		if inForce.ShowsLaterSettings() {
			return "[[1,1.5],[2],[3,3.5]]"
		}
		return "[[1],[2],[3]]"
	})
}

// wantSettings checks a program's result in its run, replay, reruns and continuation.
func wantSettings(t *testing.T, program string, result func(rules.Set) string) {
	for _, inForce := range rules.All() {
		if !inForce.ShowsSettings() {
			continue
		}
		l := newLab(t, 1, inForce)
		l.Drifts = true
		job, want := l.wait(l.submit(program, nil)), result(inForce)
		if got := job.Result.GetJson(); got != want {
			t.Fatalf("got %s (%s)", got, job.Error)
		}
		l.wantReplays(job)
		l.wantSame(job, program)
		l.wantSame(job, l.changed(program, "1.0", "2.0"))
		if got := l.wait(l.continued(job, program)); got.Result.GetJson() != want {
			t.Errorf("a continuation got %s (%s)", got.Result.GetJson(), got.Error)
		}
	}
}
