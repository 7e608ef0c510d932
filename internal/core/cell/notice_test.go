package cell_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/record"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

func (l *lane) notice(fault uint64, revoked ...uint64) {
	l.mark(time.Millisecond)
	l.decide(job1, &journalpb.Decision{Kind: &journalpb.Decision_Fault{Fault: &journalpb.FaultNotice{
		Fault: fault, Reason: reprisev1.Reason_REASON_DEVICE_CRASH, Action: reprisev1.Action_ACTION_NOTIFY, Revoked: revoked, WholeJob: true,
	}}})
	l.end()
}

// Main and its last child are an overseer and a holder. The child before that is a bystander.
const crowd = `
def count(windows):
    for _ in range(windows):
        book("p/0", 1, wait = False)
    sleep(10)
    return len([m for m in [recv(kind = "fault", timeout = 0) for _ in range(50)] if m])

def main(args):
    for i in range(100):
        spawn(count, 40 if i == 99 else 0, domain = "quantum", watch = i >= 98)
    return [count(0), recv(kind = "exit").value, recv(kind = "exit").value]
`

func TestBystandersDoNotPileUpNotices(t *testing.T) {
	for faults, bystander := range map[uint64]int{1: 1, 40: 16} {
		l := started(t, crowd, &reprisev1.JobSpec{})
		l.end()
		for i := range uint64(40) {
			l.notice(7+i%faults, i+1)
		}
		if logged := l.count(record.KindEscalation); logged != 9*40+92*bystander {
			t.Errorf("%d faults: %d notices were logged", faults, logged)
		}
		l.mark(time.Second)
		if ended, failure := l.outcome(1 << 40); ended.GetResult().GetJson() != fmt.Sprintf("[40,%d,40]", bystander) {
			t.Errorf("%d faults: ended as %v with %v", faults, ended, failure)
		}
	}
}

func TestNoticesCountAsMemory(t *testing.T) {
	l := started(t, "def main(args):\n  for _ in range(7): spawn(lambda: sleep(1000))\n  sleep(1000)", &reprisev1.JobSpec{MemoryMib: 1})
	l.end()
	for i := 0; i < 2000 && len(l.set.Cells()) > 0; i++ {
		l.notice(7)
	}
	if len(l.set.Cells()) > 0 {
		t.Fatal("the job holds 16,000 notices in 1 MiB")
	}
	if failure := requestsOf(t, l.crossings[len(l.crossings)-1])[0].GetEscalate(); !strings.Contains(failure.GetError(), "out of memory") {
		t.Errorf("ended with %v", failure)
	}
}
