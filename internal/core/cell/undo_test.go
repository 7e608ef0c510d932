package cell_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
)

// Its state lies in a closure, an alias and a loop over a dict. A large call's step changes that, and spans epochs before it fails.
const countingService = `
def serve():
    seen, rounds = [], {}
    alias = {"seen": seen}
    for i in range(9):
        rounds[i] = i
    def take():
        m = recv(timeout = 3, kind = "call")
        if m:
            seen.append(len(m.value))
            for _ in range(20 * len(m.value)):
                pass
            reply(m.origin, len([{"word": w} for w in m.value.split()]))
        return m != None
    for i in rounds:
        if not take():
            return [alias["seen"], i]

def main(args):
    %s
`

func TestALargeCallThatMeetsALimitLeavesItsProcessAsItWas(t *testing.T) {
	for _, main := range []string{
		"return serve()",
		"listen([spawn(serve, watch = True, supervisor = supervisor(restarts = 0))])\n    return recv(kind = 'exit').value",
	} {
		for _, restores := range []bool{false, true} {
			l := newLane(t)
			l.checkpoint = restores
			l.mark(0)
			l.decide(job1, startOf(t, fmt.Sprintf(countingService, main), &reprisev1.JobSpec{MemoryMib: 1, Millicores: 2}))
			for second := range 200 {
				if sent := []string{"'a b'", "'a ' * 30000", "'a b c'", "'a ' * 30000"}; second < len(sent) {
					calls(1, sent[second])(l)
				}
				if l.run(); restores {
					l.restore()
				}
				l.mark(time.Second)
			}
			l.end()
			got := "no end"
			for _, in := range l.crossings {
				if in.Cell == model.Grid && model.CellID(in.Source) == job1 {
					for _, request := range requestsOf(t, in) {
						got = request.GetEnded().GetResult().GetJson()
					}
				}
			}
			if got != "[[3,5],2]" {
				t.Errorf("%q, with restores %t, gives %q", main, restores, got)
			}
		}
	}
}
