package cell_test

import (
	"testing"
	"time"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/test/knownbug"
)

// It takes no message until the device has finished.
const slowStreamer = `
def driver():
    r = book("p/q", 10)
    for _ in range(2):
        run(r, "c", stream = True, wait = False)
    sleep(1)
    mail = [recv(timeout = 0) for _ in range(9)]
    return [m.error or "ok" if m.last else m.key for m in mail if m]

def main(args):
    spawn(driver, domain = "quantum", watch = True)
    return recv(kind = "exit").value
`

func TestALostShotFailsItsCommand(t *testing.T) {
	for _, c := range []struct {
		semantics uint32
		sizes     []int
		want      string
	}{
		{3, []int{1, 1}, `[0,1,"ok","ok"]`},
		{3, []int{200_000, 200_000, 200_000, 1}, `[0,1,"mailbox_full","ok"]`},
		{3, []int{1, 600_000, 1}, `[0,"limit","ok"]`},
		{2, []int{1, 600_000, 1}, `[0,2,"ok","ok"]`},
	} {
		wantShots(t, c.semantics, c.sizes, c.want)
	}
}

// The last shot would not fit an empty mailbox either. A session goes on after mailbox_full, so it leaves that shot out.
func TestAnOversizedShotIsNotTakenForCongestion(t *testing.T) {
	knownbug.Fails(t, `got .*mailbox_full`)
	wantShots(t, 3, []int{200_000, 200_000, 600_000}, `[0,1,"limit","ok"]`)
}

// wantShots gives slowStreamer's first command shots of these sizes, and checks what it returns.
func wantShots(t *testing.T, semantics uint32, sizes []int, want string) {
	t.Helper()
	l := newLane(t)
	l.semantics, l.checkpoint = semantics, true
	l.mark(0)
	l.decide(job1, startUnder(t, semantics, slowStreamer, &reprisev1.JobSpec{MemoryMib: 1}))
	l.mark(1)
	l.decide(job1, (&scenario{lane: l}).decision([]string{`granted{id:1 device:"p/q" domain:DOMAIN_QUANTUM`, "start:0s", "end:10s", "}"}))
	for key, size := range sizes {
		l.mark(1)
		l.results(job1, model.Item{Reservation: 1, Command: 1, Key: uint64(key), Payload: make([]byte, size)})
		l.restore()
	}
	l.mark(1)
	l.results(job1, model.Item{Reservation: 1, Command: 1, Flags: model.FlagLast}, model.Item{Reservation: 1, Command: 2, Flags: model.FlagLast})
	l.mark(2 * time.Second)
	if ended, failure := l.outcome(1 << 40); ended.GetResult().GetJson() != want {
		t.Errorf("semantics %d, shots of %v bytes: got %v with %v, want %s", semantics, sizes, ended, failure, want)
	}
}
