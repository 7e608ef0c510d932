package rerun_test

import (
	"testing"

	"github.com/reprise-grid/reprise/internal/core/rules"
	"github.com/reprise-grid/reprise/test/knownbug"
)

// In the job, the main process times out before the other has its window.
func TestAContinuationsProcessesMeetInTheJobsOrder(t *testing.T) {
	knownbug.Fails(t, "and its continuation")
	const source = `
def measure(parent):
    run(book("p/0", 0.3, at = now() + 2), "circuit")
    send(parent, "measured")

def main(args):
    spawn(measure, me(), domain = "quantum")
    early = recv(kind = "message", timeout = 1)
    if not early:
        recv(kind = "message")
    return early != None
`
	l := newLab(t, 1, rules.Latest())
	job := l.wait(l.submit(source, nil))
	continued := l.wait(l.continued(job, source))
	if l.wantBorrowed(continued, job, 1, 1); job.Result.GetJson() != continued.Result.GetJson() {
		t.Errorf("the job returns %s, and its continuation %s", job.Result.GetJson(), continued.Result.GetJson())
	}
}
