package rerun_test

import (
	"testing"

	"github.com/reprise-grid/reprise/internal/core/rules"
)

// Its failures lie further apart than its supervisor counts, but only by the time that it waits for the device.
func TestBorrowedOutcomesThatComeAtOnceUseUpNoRestarts(t *testing.T) {
	const source = `
def measure(parent):
    w = book("p/0", 0.3, at = now() + 1)
    send(parent, run(w, "circuit").value)
    recv(kind = "message")
    fail("once more")

def main(args):
    child = spawn(measure, me(), domain = "quantum", supervisor = supervisor(restarts = 1, within = 0.5))
    for _ in range(4):
        recv(kind = "message")
        send(child, None)
    recv(kind = "message")
`
	l := newLab(t, 1, rules.Latest())
	job := l.wait(l.submit(source, nil))
	l.wantBorrowed(l.wait(l.continued(job, source)), job, 5, 5)
}
