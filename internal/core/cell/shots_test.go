package cell_test

import (
	"strings"
	"testing"
	"time"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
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
		shots     []model.Item
		want      string
	}{
		{3, []model.Item{blank(1), blank(1)}, `[0,1,"ok","ok"]`},
		{3, []model.Item{blank(200_000), blank(200_000), blank(200_000), blank(1)}, `[0,1,"mailbox_full","ok"]`},
		{3, []model.Item{blank(1), blank(600_000), blank(1)}, `[0,"limit","ok"]`},
		{2, []model.Item{blank(1), blank(600_000), blank(1)}, `[0,2,"ok","ok"]`},
	} {
		wantShots(t, c.semantics, c.shots, c.want)
	}
}

// A session goes on after mailbox_full, and so would leave out a shot that fits no mailbox. A list of numbers is far larger than its text.
func TestAnOversizedShotIsNotTakenForCongestion(t *testing.T) {
	numbers := func(n int) model.Item {
		return model.Item{Flags: model.FlagJSON, Payload: []byte("[" + strings.Repeat("1,", n) + "1]")}
	}
	for _, c := range []struct {
		last model.Item
		want string
	}{
		{blank(600_000), "limit"},
		{blank(500_000), "mailbox_full"},
		{numbers(50_000), "limit"},
		{numbers(100_000), "limit"},
		{numbers(10_000), "mailbox_full"},
		{model.Item{Flags: model.FlagJSON, Payload: make([]byte, 200_000)}, "malformed"},
	} {
		wantShots(t, 3, []model.Item{blank(200_000), blank(200_000), c.last}, `[0,1,"`+c.want+`","ok"]`)
	}
}

func blank(size int) model.Item { return model.Item{Payload: make([]byte, size)} }

// wantShots gives slowStreamer's first command these shots, and checks what it returns.
func wantShots(t *testing.T, semantics uint32, shots []model.Item, want string) {
	t.Helper()
	wantShotsOf(t, slowStreamer, semantics, shots, want)
}

func wantShotsOf(t *testing.T, source string, semantics uint32, shots []model.Item, want string) {
	t.Helper()
	l := newLane(t)
	l.semantics, l.checkpoint = semantics, true
	l.mark(0)
	l.decide(job1, startUnder(t, semantics, source, &reprisev1.JobSpec{MemoryMib: 1}))
	l.mark(1)
	l.decide(job1, (&scenario{lane: l}).decision([]string{`granted{id:1 device:"p/q" domain:DOMAIN_QUANTUM`, "start:0s", "end:10s", "}"}))
	for key, shot := range shots {
		l.mark(1)
		shot.Reservation, shot.Command, shot.Key = 1, 1, uint64(key)
		l.results(job1, shot)
		l.restore()
	}
	l.mark(1)
	l.results(job1, model.Item{Reservation: 1, Command: 1, Flags: model.FlagLast}, model.Item{Reservation: 1, Command: 2, Flags: model.FlagLast})
	l.mark(2 * time.Second)
	if ended, failure := l.outcome(1 << 40); ended.GetResult().GetJson() != want {
		t.Errorf("semantics %d, a last shot of %d bytes: got %v with %v, want %s", semantics, len(shots[len(shots)-1].Payload), ended, failure, want)
	}
}

func TestAShotForAProcessThatHasEndedFailsItsCommand(t *testing.T) {
	source := strings.Replace(slowStreamer, `book("p/q", 10)`, `book("p/q", 10, to = [me(), spawn(lambda: None)])`, 1)
	shots := []model.Item{blank(1), blank(1), blank(1)}
	wantShotsOf(t, source, 3, shots, `[0,"no_such_process","ok"]`)
	wantShotsOf(t, source, 2, shots, `[0,2,"ok","ok"]`)
}

func TestAShotThatWaitsForAProcessAsItEndsFailsItsCommand(t *testing.T) {
	source := strings.Replace(slowStreamer, `r = book("p/q", 10)`, "other = spawn(lambda: recv(kind = 'message'))\n    r = book('p/q', 10, to = [me(), other])", 1)
	source = strings.Replace(source, "    sleep(1)\n", "    first = recv()\n    recv()\n    send(other, None)\n    sleep(1)\n", 1)
	shots := []model.Item{blank(1), blank(1), blank(1)}
	wantShotsOf(t, source, 5, shots, `["no_such_process","ok"]`)
	wantShotsOf(t, source, 4, shots, `["ok","ok"]`)
}

// A session goes on after mailbox_full, so the shot that it loses must be no likelier to be large.
func TestWhereAStreamIsCutDoesNotDependOnTheLostShot(t *testing.T) {
	for _, c := range []struct {
		shots []model.Item
		want  string
	}{
		{[]model.Item{blank(1), blank(1)}, `[0,1,2,3,"ok","ok"]`},
		{[]model.Item{blank(130_000), blank(1)}, `[0,1,2,"mailbox_full","ok"]`},
		{[]model.Item{blank(130_000), blank(130_000)}, `[0,1,2,"mailbox_full","ok"]`},
		{[]model.Item{blank(140_000)}, `[0,1,"limit","ok"]`},
	} {
		wantShots(t, 5, append([]model.Item{blank(200_000), blank(200_000)}, c.shots...), c.want)
	}
}
