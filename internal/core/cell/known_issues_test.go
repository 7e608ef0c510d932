package cell_test

import (
	"testing"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/test/knownbug"
)

// Only the step that takes a call is undone.
func TestACallThatFailsInALaterStepEndsNoService(t *testing.T) {
	knownbug.Fails(t, "the service has failed")
	const source = `
def main(args):
    while True:
        m = recv(timeout = 3, kind = "call")
        if m == None:
            return 1
        sleep(0.1)
        reply(m.origin, m.value.upper())
`
	for _, sent := range []string{"'a'", "1"} {
		l := newLane(t)
		l.mark(0)
		l.decide(job1, startOf(t, source, &reprisev1.JobSpec{Serves: "s", Allow: []string{"*"}}))
		if got := resultAfterCalls(l, 8, sent); got == "" && sent == "1" {
			t.Error("the service has failed")
		} else if got != "1" {
			t.Fatalf("after %s, it gives %q", sent, got)
		}
	}
}

// The table is too large to copy, and once it is replaced only the notes keep it alive.
func TestACallThatFailsAfterReplacingALargeTableEndsNoService(t *testing.T) {
	knownbug.Fails(t, "the service has failed")
	const source = `
def main(args):
    table = floats(600000)
    while True:
        m = recv(timeout = 3, kind = "call")
        if m == None:
            return 1
        for factor in [0.5, 0.5, 0.5, m.value]:
            table = table * factor
        reply(m.origin, 0)
`
	for _, sent := range []string{"0.5", "'a'"} {
		l := newLane(t)
		l.mark(0)
		l.decide(job1, startOf(t, source, &reprisev1.JobSpec{Serves: "s", Allow: []string{"*"}, MemoryMib: 16}))
		if got := resultAfterCalls(l, 8, sent); got == "" && sent == "'a'" {
			t.Error("the service has failed")
		} else if got != "1" {
			t.Fatalf("after %s, it gives %q", sent, got)
		}
	}
}
