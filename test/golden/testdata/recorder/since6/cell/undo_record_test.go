package cell_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/keep"
)

// patientService has a timeout that an undone call must not move. Its copy has an array of which a step changes much, or little.
const patientService = `
def main(args):
    counts, seen = ints(%d), []
    while True:
        m = recv(timeout = 3, kind = "call")
        if m == None:
            return [seen, sum(counts), now()]
        for i in range(%d):
            counts[i] += 1
        seen.append(m.value.upper())
        reply(m.origin, 0)
`

func TestRecordUndoneCalls(t *testing.T) {
	for _, size := range [][2]int{{10, 1}, {400, 3}, {400, 200}, {100_000, 70}, {200_000, 1}} {
		for last, sent := range map[string][]string{"good": {"'a'", "1", "'b'"}, "bad": {"'a'", "'b'", "1"}} {
			l := newLane(t)
			l.mark(0)
			l.decide(job1, startOf(t, fmt.Sprintf(patientService, size[0], size[1]), &reprisev1.JobSpec{Serves: "s", Allow: []string{"*"}}))
			resultAfterCalls(l, 10, sent...)
			keep.Tape(fmt.Sprintf("cell/undone-%d-%d-%s", size[0], size[1], last), l.tape, 12)
		}
	}
	l := newLane(t)
	l.mark(0)
	l.decide(job1, startOf(t, fmt.Sprintf(timedService, "{i: [i] for i in range(3000)}", 400), &reprisev1.JobSpec{Serves: "s", Allow: []string{"*"}}))
	for _, burst := range []string{"'a'", "'a' if _ % 7 else 1", "'b'"} {
		l.mark(time.Second)
		calls(100, burst)(l)
		resultAfterCalls(l, 2)
	}
	keep.Tape("cell/undone-busy", l.tape, 12)
}

// The errors of run list its parameters, which a later language has more of.
func TestRecordParameters(t *testing.T) {
	for i, call := range []string{"dir(run) + dir(len)", "run(None, '', timed = True)", "run(None, '', 1, {}, False, True, False, False, False, False)"} {
		l := newLane(t)
		l.mark(0)
		l.decide(job1, startOf(t, "def main(args):\n    return "+call+"\n", new(reprisev1.JobSpec)))
		resultAfterCalls(l, 1)
		keep.Tape(fmt.Sprint("cell/parameters", i), l.tape, 12)
	}
}
