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

func TestEachResultHasTheSettingsThatItWasMadeUnder(t *testing.T) {
	for _, inForce := range rules.All() {
		if !inForce.ShowsSettings() {
			continue
		}
		l := newLab(t, 1, inForce)
		l.Drifts = true
		job := l.wait(l.submit(calibrated, nil))
		const want = "[1,2,2,3,null]"
		if got := job.Result.GetJson(); got != want {
			t.Fatalf("got %s (%s)", got, job.Error)
		}
		l.wantReplays(job)
		l.wantSame(job, calibrated)
		l.wantSame(job, l.changed(calibrated, "1.0", "2.0"))
		if got := l.wait(l.continued(job, calibrated)); got.Result.GetJson() != want {
			t.Errorf("a continuation got %s (%s)", got.Result.GetJson(), got.Error)
		}
	}
}
