package cell_test

import (
	"fmt"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/core/record"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

// It holds some KiB, and makes enough garbage for a census in each round. It takes messages from a given round on, and answers none.
const floodedService = `
def main(args):
    table = [floats(128) for _ in range(%d)]
    taken = 0
    for round in range(12):
        for _ in range(20):
            work = floats(8192)
        work = None
        until = now() + 1
        if round < %d:
            sleep(1)
        while now() < until:
            m = recv(timeout = 1)
            if m:
                taken += 1
                work = floats(8)
    return taken
`

// flooded gives a service of 1 MiB ten rounds of input, with a restore after each. It returns how many messages it took, or -1 if it failed.
func flooded(t *testing.T, semantics uint32, ownKiB, firstRound int, round func(*lane)) (taken, refused int) {
	t.Helper()
	l := newLane(t)
	l.semantics, l.checkpoint = semantics, true
	l.mark(0)
	l.decide(job1, startUnder(t, semantics, fmt.Sprintf(floodedService, ownKiB, firstRound), &reprisev1.JobSpec{MemoryMib: 1}))
	for range 10 {
		round(l)
		l.restore()
		l.mark(time.Second)
	}
	for range 6 {
		l.run()
		l.mark(time.Second)
	}
	l.end()
	for _, b := range l.blocks {
		for _, r := range decode(t, b) {
			if b.Cell == job1 && r.GetRejection().GetReason() == reprisev1.Reason_REASON_MAILBOX_FULL {
				refused++
			}
		}
	}
	for _, in := range l.crossings {
		if in.Cell != model.Grid || model.CellID(in.Source) != job1 {
			continue
		}
		for _, request := range requestsOf(t, in) {
			if ended := request.GetEnded(); ended.GetState() == reprisev1.JobState_JOB_STATE_SUCCEEDED {
				taken, err := strconv.Atoi(ended.Result.GetJson())
				must(t, err)
				return taken, refused
			} else if strings.Contains(request.GetEscalate().GetError(), "out of memory") {
				return -1, refused
			}
		}
	}
	t.Fatal("the service neither succeeded nor met a limit")
	return 0, 0
}

// calls has a new job make so many calls with the value of an expression.
func calls(n int, value string) func(*lane) {
	return func(l *lane) {
		caller := cellOf(int(l.epoch)+1, 0)
		source := fmt.Sprintf("def main(args):\n    for _ in range(%d):\n        request('s', %s)\n    sleep(100)", n, value)
		l.decide(caller, startUnder(l.t, l.semantics, source, nil, &journalpb.Link{Name: "s", Job: 1, Parts: 1, Lanes: 1}))
		l.run()
		for _, in := range l.crossings {
			if in.Cell == job1 && model.CellID(in.Source) == caller {
				l.push(in)
			}
		}
	}
}

func clientMessages(l *lane) {
	for range 10 {
		l.client(job1, model.Item{Payload: make([]byte, 10_000)})
	}
}

func TestOutsidersCannotEndAService(t *testing.T) {
	for name, c := range map[string]struct {
		ownKiB, firstRound, sent int
		round                    func(*lane)
	}{
		"tiny calls wait":        {200, 11, 10_000, calls(1000, "0")},
		"large calls wait":       {800, 11, 100, calls(10, "'x' * 10000")},
		"calls of structs wait":  {800, 11, 1000, calls(100, "[struct(a = {'b': [1.5]}, c = set(['de']))] * 5")},
		"client messages wait":   {800, 11, 100, clientMessages},
		"calls stay unanswered":  {800, 0, 20_000, calls(2000, "0")},
		"more wait behind those": {800, 0, 20_100, func(l *lane) { calls(2000, "0")(l); clientMessages(l) }},
	} {
		t.Run(name, func(t *testing.T) {
			if taken, _ := flooded(t, 2, c.ownKiB, c.firstRound, c.round); taken != -1 {
				t.Errorf("under semantics 2 it took %d, and must fail as it did", taken)
			}
			for _, semantics := range []uint32{3, 4} {
				if taken, refused := flooded(t, semantics, c.ownKiB, c.firstRound, c.round); taken <= 0 || refused == 0 || taken+refused != c.sent {
					t.Errorf("under semantics %d it took %d and refused %d of %d", semantics, taken, refused, c.sent)
				}
			}
		})
	}
}

func TestAServiceThatLivedMeetsNoNewRefusal(t *testing.T) {
	for name, c := range map[string]struct {
		firstRound int
		round      func(*lane)
	}{
		"calls all but fill the mailbox":     {11, calls(450, "0")},
		"open calls all but fill the memory": {0, calls(950, "0")},
	} {
		for _, semantics := range []uint32{2, 3} {
			if taken, refused := flooded(t, semantics, 0, c.firstRound, c.round); taken <= 0 || refused > 0 {
				t.Errorf("%s: under semantics %d it took %d and refused %d", name, semantics, taken, refused)
			}
		}
	}
}

func TestAFloodDoesNotExcuseAProgramsOwnData(t *testing.T) {
	l := started(t, "def main(args):\n    sleep(1)\n    table = [floats(128) for _ in range(1000)]\n    for _ in range(20):\n        floats(8192)\n    return len(table)", &reprisev1.JobSpec{MemoryMib: 1})
	calls(10_000, "0")(l)
	l.mark(time.Second)
	l.end()
	if l.set.Inspect(job1) != nil || l.count(record.KindEscalation) == 0 {
		t.Error("it did not fail")
	}
}

// A message that a process has taken is the program's own data, whoever chose its size.
func TestOneLargeCallCannotEndAService(t *testing.T) {
	if taken, _ := flooded(t, 3, 800, 0, calls(1, "[None] * 25000")); taken != -1 {
		t.Errorf("under semantics 3 it took %d, and must fail as it did", taken)
	}
	both := func(l *lane) { calls(1, "[None] * 25000")(l); l.mark(1); calls(1, "[None] * 100")(l) }
	if taken, refused := flooded(t, 4, 800, 0, both); taken != 10 || refused != 10 {
		t.Errorf("it took %d of 10 small calls, and refused %d of 10 large ones", taken, refused)
	}
	if taken, _ := flooded(t, 4, 0, 0, calls(1, "[None] * 15000")); taken != 10 {
		t.Errorf("with memory free, it took %d of 10", taken)
	}
}

// Its owner could otherwise not tell it to make room, and messages that were acknowledged as saved would go unseen.
func TestAFullServiceStillHearsItsClients(t *testing.T) {
	const source = `
def main(args):
    table = [floats(128) for _ in range(800)]
    heard = 0
    while recv(kind = "client", timeout = 3):
        heard += 1
    return heard
`
	l := newLane(t)
	l.semantics, l.checkpoint = 4, true
	l.mark(0)
	l.decide(job1, startUnder(t, 4, source, &reprisev1.JobSpec{MemoryMib: 1}))
	for range 3 {
		calls(1000, "0")(l)
		for range 10 {
			l.client(job1, model.Item{Payload: make([]byte, 1000)})
		}
		l.restore()
		l.mark(time.Second)
	}
	if l.mark(5 * time.Second); l.resultOfJob1() != "30" {
		t.Errorf("it heard %q of 30 messages", l.resultOfJob1())
	}
}

func TestAFloodThatIsPassedOnCannotEndAService(t *testing.T) {
	const source = `
def slow():
    sleep(11)
    taken = 0
    while recv(timeout = 2):
        taken += 1
    return taken

def main(args):
    table = [floats(128) for _ in range(600)]
    helper = spawn(slow, watch = True)
    late = 0
    while True:
        m = recv()
        if m.kind == "exit":
            return [m.value > 10, late]
        late += m.kind == "client" and 1 or 0
        send(helper, m.value)
        reply(m.origin)
`
	for semantics, want := range map[uint32]string{3: "", 4: "[true,10]"} {
		l := newLane(t)
		l.semantics, l.checkpoint = semantics, true
		l.mark(0)
		l.decide(job1, startUnder(t, semantics, source, &reprisev1.JobSpec{MemoryMib: 1}))
		for round := range 16 {
			if round < 10 {
				calls(20, "[0] * 1000")(l)
			} else if round == 12 { // The helper has made room.
				clientMessages(l)
			}
			l.restore()
			l.mark(time.Second)
		}
		if got := l.resultOfJob1(); got != want {
			t.Errorf("semantics %d: got %q, want %q", semantics, got, want)
		}
	}
}

// underFlood starts a service of 1 MiB that may call job 2, which answers with 20 kB. Calls fill its mailbox before it has been restored.
func underFlood(t *testing.T, semantics uint32, source string) *lane {
	l := newLane(t)
	l.semantics, l.checkpoint = semantics, true
	l.mark(0)
	l.decide(job1, startUnder(t, semantics, source, &reprisev1.JobSpec{MemoryMib: 1}, &journalpb.Link{Name: "s", Job: 2, Parts: 1, Lanes: 1}))
	l.decide(cellOf(2, 0), startUnder(t, semantics, "def main(args):\n    while True:\n        reply(recv().origin, 'x' * 20000)", nil))
	l.run()
	l.mark(1)
	calls(100, "'x' * 10000")(l)
	l.restore()
	l.mark(1)
	return l
}

// pass gives the cells what they have sent each other since it was last called, or since the crossings were cleared.
func (l *lane) pass() {
	l.run()
	sent := l.crossings
	l.crossings = nil
	for _, in := range sent {
		if in.Cell != model.Grid {
			l.push(in)
		}
	}
}

func TestWaitingCallsLeaveRoomForResults(t *testing.T) {
	const source = `
def driver():
    r = book("p/q", 10)
    first = run(r, "c")
    run(r, "c", stream = True, wait = False)
    sleep(1)
    return [m.error or "ok" for m in [first, recv(), recv(timeout = 0) or first]]

def main(args):
    spawn(driver, domain = "quantum", watch = True)
    return recv(kind = "exit").value
`
	for semantics, want := range map[uint32]string{2: `["mailbox_full","mailbox_full"`, 3: `["ok","ok","ok"]`} {
		l := underFlood(t, semantics, source)
		l.decide(job1, (&scenario{lane: l}).decision([]string{`granted{id:1 device:"p/q" domain:DOMAIN_QUANTUM`, "start:0s", "end:10s", "}"}))
		for _, result := range []model.Item{{Command: 1, Flags: model.FlagLast}, {Command: 2}, {Command: 2, Flags: model.FlagLast}} {
			l.mark(1)
			result.Reservation, result.Payload = 1, make([]byte, 20_000)
			l.results(job1, result)
			l.restore()
		}
		l.mark(2 * time.Second)
		if got := l.resultOfJob1(); !strings.HasPrefix(got, want) {
			t.Errorf("semantics %d: got %s, want %s", semantics, got, want)
		}
	}
}

// resultOfJob1 ends the epoch. It returns "" if the job has not succeeded.
func (l *lane) resultOfJob1() string {
	l.end()
	for _, b := range l.blocks {
		for _, r := range decode(l.t, b) {
			if result := r.GetJob().GetResult(); b.Cell == job1 && result != nil {
				return result.GetJson()
			}
		}
	}
	return ""
}

func TestWaitingCallsLeaveRoomForAnswers(t *testing.T) {
	for semantics, want := range map[uint32]string{2: `"mailbox_full"`, 3: `"ok"`} {
		l := underFlood(t, semantics, "def main(args):\n    sleep(1)\n    return call('s', 0).error or 'ok'")
		l.crossings = nil
		for range 3 {
			l.mark(time.Second)
			l.pass()
		}
		if got := l.resultOfJob1(); got != want {
			t.Errorf("semantics %d: got %s, want %s", semantics, got, want)
		}
	}
}

func TestRefusedCallsDoNotFreezeAService(t *testing.T) {
	for semantics, want := range map[uint32]string{2: "", 3: "1", 4: "1"} {
		l := newLane(t)
		l.semantics = semantics
		l.mark(0)
		l.decide(job1, startUnder(t, semantics, "def main(args):\n    sleep(1)\n    return 1", &reprisev1.JobSpec{MemoryMib: 1, Millicores: 1}))
		l.mark(1)
		calls(100, "[[0]] * 5000")(l) // one fits
		l.mark(time.Second)
		if got := l.resultOfJob1(); got != want {
			t.Errorf("semantics %d: got %q, want %q", semantics, got, want)
		}
	}
}

// Calls that fit are decoded at once. A debt for that would be paid at the pace of the lowest ceiling.
func TestAcceptedCallsDoNotPauseASlowedService(t *testing.T) {
	wakes := func(semantics, ceiling uint32, n int) bool {
		l := newLane(t)
		l.semantics = semantics
		l.mark(0)
		l.decide(job1, startUnder(t, semantics, "def main(args):\n    sleep(1)\n    return 1", &reprisev1.JobSpec{MemoryMib: 256, Millicores: 500}))
		l.mark(1)
		l.decide(job1, ceilingOf(1, ceiling))
		calls(n, "[[0]] * 5000")(l)
		l.mark(4 * time.Second)
		return l.resultOfJob1() == "1"
	}
	if !wakes(3, 500, 300) || !wakes(3, 10, 1) || wakes(3, 10, 300) {
		t.Fatal("under semantics 3 the calls and the ceiling must pause it, but only together")
	}
	if !wakes(4, 10, 300) {
		t.Error("it took no step for three seconds after its sleep")
	}
}

func TestAFinishDoesNotAwaitTheTimedCallOfARestartedProcess(t *testing.T) {
	const source = `
def caller():
    if not recv(timeout = 0):
        send(me(), "the first life has called")
        call("s", 0, timeout = 2)

def sibling():
    fail(recv().value)

def main(args):
    both = supervisor(strategy = "all")
    spawn(caller, supervisor = both)
    failing = spawn(sibling, supervisor = both)
    sleep(1)
    send(failing, "now")
    recv(kind = "finish")
    return 1
`
	for semantics, want := range map[uint32]string{2: "", 3: "1"} {
		l := newLane(t)
		l.semantics = semantics
		l.mark(0)
		l.decide(job1, startUnder(t, semantics, source, nil, &journalpb.Link{Name: "s", Job: 2, Parts: 1, Lanes: 1}))
		l.mark(time.Second)
		l.mark(time.Minute)
		l.decide(job1, (&scenario{lane: l}).decision([]string{"finish:true"}))
		if got := l.resultOfJob1(); got != want {
			t.Errorf("semantics %d: got %q, want %q", semantics, got, want)
		}
	}
}

// A worker has four times the largest limit. Its other cells may fill one of those, and a cell that
// comes back from the disk is in memory twice for a moment: as bytes, and as values.
func TestAFloodedPartFitsTheSmallestWorker(t *testing.T) {
	const source = `
def main(args):
    table = [floats(128) for _ in range(800)]
    for _ in range(6000):
        recv()
    sleep(100)
`
	l := newLane(t)
	l.mark(0)
	l.decide(job1, startOf(t, source, &reprisev1.JobSpec{MemoryMib: 1}))
	for range 10 {
		calls(1000, "0")(l)
		l.run()
		l.mark(time.Second)
	}
	l.end()
	service := l.set.Cell(job1)
	if service == nil || !service.Live() {
		t.Fatal("the service has ended")
	}
	service.Weigh()
	if kib := 1024 + 2*service.Footprint()>>10; kib > 4096 {
		t.Errorf("with the other cells it takes %d KiB of a worker's 4096", kib)
	}
}
