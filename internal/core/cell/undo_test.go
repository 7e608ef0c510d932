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
			got := resultAfterCalls(l, 200, "'a b'", "'a ' * 30000", "'a b c'", "'a ' * 30000")
			if got != "[[3,5],2]" {
				t.Errorf("%q, with restores %t, gives %q", main, restores, got)
			}
		}
	}
}

// fussyService counts the calls that it has answered. One that is no text fails it, after it has changed its state.
const fussyService = `
def serve(ballast):
    seen = []
    while True:
        m = recv(timeout = 3, kind = "call")
        if m == None:
            return seen
        seen.append(m.value)
        reply(m.origin, m.value.upper())

def main(args):
    ballast = {i: [i] for i in range(%d)}
    %s
`

func TestAFailedCallEndsNoServiceThatAllowsOthers(t *testing.T) {
	const alone = "return serve(ballast)"
	supervised := "listen([spawn(serve, ballast, watch = True, supervisor = supervisor(restarts = 1, parent = supervisor(restarts = %d)))])\n    return recv(kind = 'exit').value"
	for name, c := range map[string]struct {
		language, ballast uint32
		allow             []string
		main, want        string
	}{
		"unsupervised":                     {model.Semantics, 0, []string{"*"}, alone, `["a","b","c"]`},
		"with much to copy":                {model.Semantics, 3000, []string{"bob"}, alone, `["a","b","c"]`},
		"its supervisors have given up":    {model.Semantics, 0, []string{"*"}, fmt.Sprintf(supervised, 0), `["b","c"]`},
		"its supervisors restart it":       {model.Semantics, 0, []string{"*"}, fmt.Sprintf(supervised, 1), `["c"]`},
		"its owner's own error ends it":    {model.Semantics, 0, nil, alone, ""},
		"it began under the earlier rules": {5, 0, []string{"*"}, alone, ""},
	} {
		for _, restores := range []bool{false, true} {
			l := newLane(t)
			l.checkpoint = restores
			l.mark(0)
			l.decide(job1, startUnder(t, c.language, fmt.Sprintf(fussyService, c.ballast, c.main), &reprisev1.JobSpec{Serves: "s", Allow: c.allow}))
			if got := resultAfterCalls(l, 10, "'a'", "1", "'b'", "2", "'c'"); got != c.want {
				t.Errorf("%s, with restores %t: it gives %q", name, restores, got)
			}
		}
	}
}

func TestAFailedCallEndsNoServiceThatHoldsMegabytes(t *testing.T) {
	l := newLane(t)
	l.mark(0)
	l.decide(job1, startOf(t, fmt.Sprintf(fussyService, 30_000, "return serve(ballast)"), &reprisev1.JobSpec{Serves: "s", Allow: []string{"*"}}))
	if resultAfterCalls(l, 10, "1") == "" {
		t.Error("the service has failed")
	}
}

// Large calls use up this service's share for copies, or a quarter of its memory, and the last stays in the process's variables.
func TestACallerCannotMakeAServiceTooLargeToUndo(t *testing.T) {
	const counting = "def main(args):\n    count, m = 0, recv(kind = 'call')\n    while m:\n        count, last = count + 1, m.value\n        reply(m.origin, len(last))\n" +
		"        m = recv(timeout = 3, kind = 'call')\n    return count\n"
	for value, c := range map[string]struct{ calls, memoryMiB uint32 }{"[[i] for i in range(3000)]": {30, 256}, "[0] * 20000": {1, 1}} {
		for _, restores := range []bool{false, true} {
			l := newLane(t)
			l.checkpoint = restores
			l.mark(0)
			l.decide(job1, startOf(t, counting, &reprisev1.JobSpec{Serves: "s", Allow: []string{"*"}, Millicores: 5, MemoryMib: c.memoryMiB}))
			l.mark(time.Second)
			calls(int(c.calls), value)(l)
			l.run()
			l.mark(time.Millisecond)
			calls(1, "1")(l)
			if got := resultAfterCalls(l, 30); got != fmt.Sprint(c.calls) {
				t.Errorf("after %s, with restores %t, the service gives %q", value, restores, got)
			}
		}
	}
}

// resultAfterCalls sends job 1 a call each second, and returns its result after so many seconds. It restores every checkpoint.
func resultAfterCalls(l *lane, seconds int, sent ...string) string {
	for second := range seconds {
		if second < len(sent) {
			calls(1, sent[second])(l)
		}
		if l.run(); l.checkpoint {
			l.restore()
		}
		l.mark(time.Second)
	}
	l.end()
	got := "no end"
	for _, in := range l.crossings {
		if in.Cell == model.Grid && model.CellID(in.Source) == job1 {
			for _, request := range requestsOf(l.t, in) {
				got = request.GetEnded().GetResult().GetJson()
			}
		}
	}
	return got
}

// timedService returns how many whole seconds it took over so many calls.
const timedService = `
def main(args):
    ballast, first = %s, None
    for _ in range(%d):
        m = recv(kind = "call")
        first = first or now()
        reply(m.origin, m.value.upper())
    return int(now() - first)
`

// Its fuel covers so many calls at once, but would take many seconds over a copy for each.
func TestCopiesDoNotSlowABusyService(t *testing.T) {
	const many = 20_000
	for _, ballast := range []string{"words(98304)", "{i: [i] for i in range(3000)}", "[list(range(100)) for i in range(2000)]"} {
		l := newLane(t)
		l.mark(0)
		l.decide(job1, startOf(t, fmt.Sprintf(timedService, ballast, many), &reprisev1.JobSpec{Serves: "s", Allow: []string{"*"}}))
		l.mark(time.Second)
		calls(many, "'a'")(l)
		for range 50 {
			l.run()
			l.mark(10 * time.Millisecond)
		}
		if got := resultAfterCalls(l, 0); got != "0" {
			t.Errorf("with %s, the service's result after half a second is %q", ballast, got)
		}
	}
}

// Each gets its good calls, a rest, and then ten more at once with the bad ones.
func TestBusyServicesOutliveAFailedCall(t *testing.T) {
	for name, c := range map[string]struct {
		ballast, good, bad int
		rest               time.Duration
	}{
		"a small one, however busy":       {0, 20_000, 1, 0},
		"a large one that has had a rest": {3000, 300, 1, 3 * time.Second},
		"a large one, however many fail":  {3000, 1, 300, 0},
		"one that was busy long ago":      {3000, 5000, 1, 4 * time.Second},
		"one that was busy a moment ago":  {3000, 5000, 1, time.Second},
		"a large one that has just paid":  {3000, 300, 1, 0},
	} {
		for _, restores := range []bool{false, true} {
			l := newLane(t)
			l.mark(0)
			source := fmt.Sprintf(timedService, fmt.Sprintf("{i: [i] for i in range(%d)}", c.ballast), c.good+11)
			l.decide(job1, startOf(t, source, &reprisev1.JobSpec{Serves: "s", Allow: []string{"*"}}))
			l.mark(time.Second)
			for _, send := range []func(*lane){calls(c.good, "'a'"), calls(10+c.bad, "'a' if _ < 10 else 1"), calls(1, "'b'")} {
				send(l)
				l.checkpoint = false
				for range 20 {
					l.run()
					l.mark(5 * time.Millisecond)
				}
				l.checkpoint = restores
				if l.mark(c.rest + time.Millisecond); restores {
					l.restore()
					l.mark(time.Millisecond)
				}
			}
			if got := resultAfterCalls(l, 3); got == "" || got == "no end" {
				t.Errorf("%s, with restores %t: it gives %q", name, restores, got)
			}
		}
	}
}

// Each copy is made in the memory of the one before, unless that has been put back.
func TestACallIsUndoneInAnArrayAmongCallsThatAreNot(t *testing.T) {
	const source = `
def main(args):
    counts = ints(4000)
    while True:
        m = recv(timeout = 4, kind = "call")
        if m == None:
            return [counts[0], counts[1], sum(ints(4000))]
        counts[0] += 1
        counts[1] += len(m.value.upper())
        reply(m.origin, 0)
`
	l := newLane(t)
	l.mark(0)
	l.decide(job1, startOf(t, source, &reprisev1.JobSpec{Serves: "s", Allow: []string{"*"}}))
	if got := resultAfterCalls(l, 14, `"a"`, `"bb"`, "1", `"ccc"`, "2", "3", `"dddd"`); got != "[4,10,0]" {
		t.Errorf("it returned %s", got)
	}
}

// tallyingService changes so many elements of a large array before it can fail.
const tallyingService = `
def main(args):
    counts = ints(range(1000))
    while True:
        m = recv(timeout = 3, kind = "call")
        if m == None:
            return counts.sum()
        for i in range(%d):
            counts[i %% 7] += 1
        reply(m.origin, m.value.upper())
`

func TestAFailedCallLeavesALargeArrayAsItWas(t *testing.T) {
	for _, changes := range []int{1, 30, 500} {
		for _, restores := range []bool{false, true} {
			l := newLane(t)
			l.checkpoint = restores
			l.mark(0)
			l.decide(job1, startOf(t, fmt.Sprintf(tallyingService, changes), &reprisev1.JobSpec{Serves: "s", Allow: []string{"*"}}))
			if got, want := resultAfterCalls(l, 10, "'a'", "1", "'b'", "2"), fmt.Sprint(999*1000/2+2*changes); got != want {
				t.Errorf("after %d changes in each call, with restores %t, the sum is %s, not %s", changes, restores, got, want)
			}
		}
	}
}

func TestARecvKeepsItsTimeoutThroughFailedCalls(t *testing.T) {
	for _, sent := range [][]string{{"'a'", "1"}, {"'a'", "1", "2"}} {
		for _, restores := range []bool{false, true} {
			l := newLane(t)
			l.checkpoint = restores
			l.mark(0)
			l.decide(job1, startOf(t, fmt.Sprintf(fussyService, 0, "return serve(ballast)"), &reprisev1.JobSpec{Serves: "s", Allow: []string{"*"}}))
			if got := resultAfterCalls(l, 5, sent...); got != `["a"]` {
				t.Errorf("after %s, with restores %t, it gives %q", sent, restores, got)
			}
		}
	}
}

func TestAFailedCallEndsNoServiceThatIsBusy(t *testing.T) {
	l := newLane(t)
	l.mark(0)
	l.decide(job1, startOf(t, fmt.Sprintf(timedService, "{i: [i] for i in range(3000)}", 5001), &reprisev1.JobSpec{Serves: "s", Allow: []string{"*"}}))
	l.mark(time.Second)
	calls(5002, "1 if _ == 5000 else 'a'")(l)
	if resultAfterCalls(l, 5) == "" {
		t.Error("the service has failed")
	}
}

// Its bad call changes its table before it fails, in a step that is long enough to span epochs.
func TestABusyServiceLosesWhatAFailedCallChanged(t *testing.T) {
	const source = `
def main(args):
    table, count = {i: [i] for i in range(3000)}, 0
    while True:
        m = recv(timeout = 3, kind = "call")
        if m == None:
            return [count, len(table), len(table[7]), table.keys()[0]]
        count += 1
        table[7].append(m.value)
        if m.value == 1:
            table["new"] = table.pop(0)
            for _ in range(1000000):
                pass
        reply(m.origin, m.value.upper())
`
	for _, restores := range []bool{false, true} {
		l := newLane(t)
		l.checkpoint = restores
		l.mark(0)
		l.decide(job1, startOf(t, source, &reprisev1.JobSpec{Serves: "s", Allow: []string{"*"}, Millicores: 1}))
		l.mark(time.Second)
		calls(100, "1 if _ == 90 else 'a'")(l)
		if got := resultAfterCalls(l, 20); got != "[99,3000,100,0]" {
			t.Errorf("with restores %t, it gives %q", restores, got)
		}
	}
}
