package cell_test

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/cell"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/core/record"
	"github.com/reprise-grid/reprise/internal/core/vm"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

var job1 = cellOf(1, 0)

func started(t testing.TB, source string, spec *reprisev1.JobSpec, links ...*journalpb.Link) *lane {
	l := newLane(t)
	l.mark(0)
	l.decide(job1, startOf(t, source, spec, links...))
	return l
}

// outcome plays epochs of a second, in slices of that much fuel, until the job ends.
func (l *lane) outcome(slice int64) (*journalpb.Ended, *journalpb.Escalate) {
	for range 60 {
		for more := true; more; {
			more = l.set.Run(slice)
		}
		if len(l.set.Cells()) == 0 {
			l.end()
			requests := requestsOf(l.t, l.crossings[len(l.crossings)-1])
			return requests[len(requests)-1].GetEnded(), requests[max(0, len(requests)-3)].GetEscalate()
		}
		l.mark(time.Second)
	}
	l.t.Fatal("the job is still running")
	return nil, nil
}

func (l *lane) count(kind record.Kind) int {
	n := 0
	for _, b := range l.blocks {
		for packed := range record.All(b.records) {
			if packed.Kind() == kind {
				n++
			}
		}
	}
	return n
}

func TestRunawaysEndAsTheSameFault(t *testing.T) {
	const idle = "def idle():\n    sleep(1000)\n"
	for name, c := range map[string]struct{ source, want string }{
		"endless loop":  {"def main(args):\n    while True:\n        mix(1, 100000)", "without blocking"},
		"endless mix":   {"def main(args):\n    mix(1, 1 << 60)", "without blocking"},
		"send loop":     {"def main(args):\n    while True:\n        send(0, 1)", "out of memory"},
		"deaf receiver": {idle + "def main(args):\n    p = spawn(idle)\n    while True:\n        send(p, [1])\n        recv(timeout=0)", "out of memory"},
		"echo storm":    {"def main(args):\n    while True:\n        send(0, 1)\n        send(0, 1)\n        recv()", "out of memory"},
		"spawn loop":    {idle + "def main(args):\n    while True:\n        spawn(idle)", "out of memory"},
		"fork bomb":     {"def main(args):\n    spawn(main, 0)\n    spawn(main, 0)\n    recv()", "out of memory"},
		"booking loop":  {"def main(args):\n    while True:\n        book('quantum', 1, wait=False)", "out of memory"},
		"supervisors":   {"def main(args):\n    while True:\n        supervisor(1)\n        supervisor(2)", "out of memory"},
		"huge reply":    {"def main(args):\n    reply(1, bytes('x' * 4200000))", "cannot leave"},
	} {
		t.Run(name, func(t *testing.T) {
			var runs [2]*lane
			for i, slice := range []int64{1 << 40, 77_777} {
				runs[i] = started(t, c.source, &reprisev1.JobSpec{MemoryMib: 16})
				ended, failure := runs[i].outcome(slice)
				if ended.GetState() != reprisev1.JobState_JOB_STATE_FAILED || failure.GetReason() != reprisev1.Reason_REASON_LIMIT || !strings.Contains(failure.Error, c.want) {
					t.Fatalf("ended as %v with %v, want a limit: %s", ended, failure, c.want)
				}
			}
			if !sameBlocks(runs[0], runs[1]) {
				t.Fatal("slicing changed the records")
			}
		})
	}
}

func sameBlocks(a, b *lane) bool {
	return slices.EqualFunc(a.blocks, b.blocks, func(a, b block) bool { return a.CellDigest == b.CellDigest })
}

// Random runs seldom pause at these points.
func TestPausesIgnoreSlicing(t *testing.T) {
	for name, c := range map[string]struct {
		source     string
		millicores uint32
	}{
		"fuel ends among host calls": {"def main(args):\n    for i in range(100000):\n        emit('i', i)", 1},
		"a delivery fills the epoch": {`
def main(args):
    for _ in range(4):
        emit_each("a", words(524200))
    began, early = now(), 0
    for i in range(1000):
        send(0, i)
        recv()
        mix(i, 10)
        early += int(now() == began)
    return early
`, 0},
	} {
		var runs [2]*lane
		for i, slice := range []int64{1 << 40, 1} {
			runs[i] = started(t, c.source, &reprisev1.JobSpec{Millicores: c.millicores})
			if ended, _ := runs[i].outcome(slice); ended.State != reprisev1.JobState_JOB_STATE_SUCCEEDED || len(runs[i].blocks) < 2 {
				t.Fatalf("%s: ended as %v after %d epochs", name, ended.State, len(runs[i].blocks))
			}
		}
		if !sameBlocks(runs[0], runs[1]) {
			t.Errorf("%s: slicing changed the records", name)
		}
	}
}

func TestBadArgumentsNameTheCause(t *testing.T) {
	for call, want := range map[string]string{
		`send("a", 1)`:                 "send: pid must be an int, not string",
		`send(0, main)`:                "function",
		`sleep(-1)`:                    "sleep: seconds must be from 0",
		`sleep(float("nan"))`:          "sleep: seconds must be from 0",
		`recv(kind="letter")`:          `recv: kind must be one of ["message"`,
		`spawn(len)`:                   "must start in a def or a lambda",
		`spawn(main, 1, colour=2)`:     "spawn: there is no parameter colour",
		`spawn(main, 1, supervisor=3)`: "spawn: supervisor must come from supervisor()",
		`pid(1, 0)`:                    "pid: part must be from 0 to 0, not 1",
		`listen([1 << 32])`:            "must name processes of this part",
		`book("compute", 1)`:           `book: device must be "quantum", "analog" or a name`,
		`book("p/q", 0)`:               "book: seconds must be more than 0",
		`run(3, "circuit")`:            "run: reservation must be a value that book returned",
		`reply(-257)`:                  "answered in the part that received it",
		`emit("x" * 256, 1)`:           "emit: name must be valid UTF-8 of at most 255 bytes",
		`return main`:                  "the result of main",
	} {
		_, failure := started(t, "def main(args):\n    "+call, nil).outcome(1 << 40)
		if !strings.Contains(failure.GetError(), want) {
			t.Errorf("%s failed with %q, want %q", call, failure.GetError(), want)
		}
	}
}

func TestCompileNeedsMain(t *testing.T) {
	_, _, err := cell.Compile("job.star", []byte("x = 1\n"))
	if _, ok := errors.AsType[*vm.CompileError](err); !ok || !strings.Contains(err.Error(), "job.star:1:1: the program has no main") {
		t.Fatalf("got %v", err)
	}
}

func TestCancelNeedsNoFuel(t *testing.T) {
	l := started(t, "def main(args):\n    at_exit(lambda: mix(1, 1000000))\n    mix(words(1), 20000000)\n    emit('never', 1)", &reprisev1.JobSpec{Millicores: 1})
	l.run()
	if wake := l.set.Wake(); wake < l.now+model.Time(10*time.Second) {
		t.Fatalf("the cell should be deep in debt, but wakes after %v", time.Duration(wake-l.now))
	}
	l.mark(time.Millisecond)
	l.decide(job1, &journalpb.Decision{Kind: &journalpb.Decision_Stop{Stop: reprisev1.JobState_JOB_STATE_CANCELLED}})
	if ended, _ := l.outcome(1 << 40); ended.GetState() != reprisev1.JobState_JOB_STATE_CANCELLED || l.epoch != 2 || l.count(record.KindTelemetry) != 0 {
		t.Fatalf("ended as %v in epoch %d", ended, l.epoch)
	}
}

func TestCancelEndsAMixThatHasPaused(t *testing.T) {
	l := started(t, "def main(args):\n    at_exit(lambda: mix(1, 1000000))\n    mix(1, 20000000)\n    emit('never', 1)", &reprisev1.JobSpec{Millicores: 1})
	l.run()
	l.mark(time.Millisecond)
	l.decide(job1, &journalpb.Decision{Kind: &journalpb.Decision_Stop{Stop: reprisev1.JobState_JOB_STATE_CANCELLED}})
	if ended, _ := l.outcome(1 << 40); ended.GetState() != reprisev1.JobState_JOB_STATE_CANCELLED || l.epoch != 2 || l.count(record.KindTelemetry) != 0 {
		t.Fatalf("ended as %v in epoch %d", ended, l.epoch)
	}
}

func TestFuelFollowsLogicalTime(t *testing.T) {
	const source = "def main(args):\n    while True:\n        mix(1, 100)"
	for _, markers := range []int{1, 7, 1000} {
		l := started(t, source, &reprisev1.JobSpec{Millicores: 3})
		for range markers {
			l.mark(2100 * time.Millisecond / time.Duration(markers))
		}
		l.end()
		const want = 3 * (3_000_000 + 2_100_000) // the burst, and then the time that passed
		if fuel := l.set.Inspect(job1).Fuel; fuel < want || fuel > want+1000 {
			t.Errorf("with %d markers the cell used %d fuel, want %d", markers, fuel, want)
		}
	}
}

func TestAFullEpochPausesTheCell(t *testing.T) {
	l := started(t, "def main(args):\n    a = words(100000)\n    for _ in range(50):\n        emit_each('a', a)", nil)
	if ended, _ := l.outcome(1 << 40); ended.GetState() != reprisev1.JobState_JOB_STATE_SUCCEEDED || l.count(record.KindTelemetry) != 50 {
		t.Fatalf("ended as %v with %d records", ended, l.count(record.KindTelemetry))
	}
	for _, b := range l.blocks {
		if len(b.records) > 17<<20 {
			t.Errorf("epoch %d holds %d bytes", b.Epoch, len(b.records))
		}
	}
}

func TestAFloodIsRejectedAndTheJobLives(t *testing.T) {
	l := started(t, "def main(args):\n    sleep(1)\n    n = 0\n    while recv(timeout=0):\n        n += 1\n    return n", &reprisev1.JobSpec{MemoryMib: 1})
	l.checkpoint = true
	for range 20 { // what the mailboxes hold must count after a restore, too
		l.mark(1)
		for range 5 {
			l.client(job1, model.Item{Payload: make([]byte, 50_000)})
		}
		l.restore()
	}
	ended, _ := l.outcome(1 << 40)
	if got := ended.GetResult().GetJson(); got != "10" || l.count(record.KindRejection) != 90 {
		t.Fatalf("the job took %s messages, and %d were rejected; want 10 and 90", got, l.count(record.KindRejection))
	}
}

func TestLargestJobAndResult(t *testing.T) {
	l := started(t, `
def worker():
    send(0, len(recv().value))

def main(args):
    listen([spawn(worker) for _ in range(500000)])
    return bytes("x" * recv().value)
`, &reprisev1.JobSpec{MemoryMib: 512})
	l.mark(time.Second)
	l.mark(time.Second)
	l.client(job1, model.Item{Key: 499_999, Payload: make([]byte, 1<<20)})
	ended, failure := l.outcome(1 << 40)
	if !bytes.Equal(ended.GetResult().GetRaw(), bytes.Repeat([]byte("x"), 1<<20)) {
		t.Fatalf("ended as %v with %v", ended.GetState(), failure)
	}
}

func TestStateIsBoundedUnderChurn(t *testing.T) {
	l := started(t, `
def serve():
    while True:
        m = recv()
        if m.key:
            reply(m.origin, 1)

def main(args):
    listen(spawn(serve))
    while True:
        spawn(lambda: None)
        release(book("p/q", 1))
`, nil)
	caller := startOf(t, "def main(args):\n    request('s', 0, key=0)\n    request('s', 0, key=1)\n    sleep(0)", nil, &journalpb.Link{Name: "s", Job: 1, Parts: 1, Lanes: 1})
	l.checkpoint = true
	for round := range 1000 {
		l.run()
		l.mark(time.Minute)
		l.decide(cellOf(round+2, 0), caller)
		l.decide(job1, &journalpb.Decision{Kind: &journalpb.Decision_Granted{Granted: &journalpb.Granted{
			Id: uint64(round + 1), Device: "p/q", Start: int64(l.now), End: int64(l.now) + 1e9,
		}}})
		for _, in := range l.crossings {
			if in.Cell != model.Grid {
				l.push(in)
			}
		}
		l.crossings = nil
	}
	l.end()
	if early, late := len(l.checkpoints[200]), len(l.checkpoints[1000]); late > early*11/10 || l.count(record.KindReservation) < 2000 {
		t.Fatalf("the state grew from %d to %d bytes, over %d reservation events", early, late, l.count(record.KindReservation))
	}
}

// While live data stays over the limit, every use of the machine counts all of it again.
func TestAJobOverItsLimitIsCountedOnlyAFewTimes(t *testing.T) {
	fuel := func(processes int) int64 {
		l := started(t, fmt.Sprintf(`
def idle():
    at_exit(lambda: emit("bye", 1))
    recv(kind = "finish")
def grow():
    while True:
        send(1, [[i] for i in range(100)])
        recv(timeout = 0)
def main(args):
    for _ in range(%d):
        spawn(idle)
    spawn(grow, supervisor = supervisor(restarts = 1000))
    at_exit(lambda: emit("bye", 0))
    recv()
`, processes), &reprisev1.JobSpec{MemoryMib: 16})
		if _, failure := l.outcome(1 << 40); failure.GetReason() != reprisev1.Reason_REASON_LIMIT {
			t.Fatalf("ended with %v", failure)
		}
		return l.set.Fuel()
	}
	if few, many := fuel(2), fuel(2000); many > 2*few || few > 200_000_000 {
		t.Errorf("ending took %d fuel with 2 processes, and %d with 2000", few, many)
	}
}

// A lane refuses a longer body, and a worker whose input is refused stops.
func TestNoProgramMakesACrossingThatALaneRefuses(t *testing.T) {
	for name, body := range map[string]string{
		"bookings":    "avoid = ['p/' + ('%d' % (1000 + i)) + 'x' * 249 for i in range(256)]\n    for _ in range(600):\n        book('quantum', 1, avoid=avoid, wait=False)",
		"messages":    "send(pid(1, 0), 'x' * 4000000)\n    send(pid(1, 0), 'x' * 16000000)",
		"a result":    "return 'x' * 17000000",
		"a traceback": "fail('x' * 17000000)",
	} {
		l := started(t, "def main(args):\n    "+body, &reprisev1.JobSpec{Parts: 2, Millicores: 1000})
		l.outcome(1 << 40)
		for _, in := range l.crossings {
			if len(in.Body) > model.MaxBody {
				t.Errorf("%s: a crossing of %d bytes", name, len(in.Body))
			}
		}
	}
}
