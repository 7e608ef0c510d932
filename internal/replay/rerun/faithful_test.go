package rerun_test

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/core/rules"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/replay/rerun"
	"github.com/reprise-grid/reprise/test/tier"
)

const measureMain = `
def main(args):
    spawn(measure, domain = "quantum", watch = True)
    return recv(kind = "exit").value
`

// The grid answers a joint booking that it refuses, or that must wait, by naming only one of its windows.
func TestAJointBookingGetsItsRecordedAnswer(t *testing.T) {
	const source = `
def measure():
    pair = book(["p/0", "p/1"], 6.0)
    if pair[0].ok:
        return [[w.start, run(w, "circuit").value] for w in pair]
    return [pair[0].error] + [run(book(device, 0.2), "circuit").value for device in ("p/0", "p/1")]
` + measureMain
	l := newLab(t, 1, rules.Latest())
	l.Fail("p/1")
	id := l.submit(source, nil)
	l.Run(50)
	l.Restore("p/1")
	l.wantSame(l.wait(id), source)

	l = newLab(t, 1, rules.Latest())
	l.Control(&journalpb.Control{Kind: &journalpb.Control_Quota{Quota: &journalpb.Quota{Project: "ana", Allowance: int64(5 * time.Second)}}})
	refused := l.wait(l.submit(source, nil))
	if l.wantSame(refused, source); !strings.Contains(refused.Result.GetJson(), "quota") {
		t.Errorf("the booking was not refused: %v", refused)
	}
}

func TestARerunKeepsThePausesOfTheCluster(t *testing.T) {
	const source = `
def main(args):
    sleep(0.5)
    m = recv(timeout = 0.5)
    return m.value if m else "no message came"
`
	underAllRules(t, func(l lab) {
		id := l.submit(source, nil)
		l.Run(10)
		l.Step(l.Now()+model.Time(3*time.Second), false)
		l.Run(5)
		l.Send(id, 0, model.Item{Flags: model.FlagJSON, Payload: []byte("7")})
		l.wantSame(l.wait(id), source)
	})
}

const adder = `
def main(args):
    for _ in range(args["calls"]):
        m = recv(kind = "call")
        sleep(args["delay"] * m.value)
        reply(m.origin, m.value + 1)
    sleep(0.2)
`

func (l lab) serve(calls int, delay float64) {
	l.submit(adder, &reprisev1.JobSpec{Serves: "adder", Allow: []string{"*"}, ArgsJson: fmt.Sprintf(`{"calls": %d, "delay": %v}`, calls, delay)})
}

func TestACallGetsWhatTheJobGotWheneverItIsMade(t *testing.T) {
	const source = `
def measure():
    w = book("quantum", 5.0)
    for i in range(100):
        run(w, "circuit", inputs = {"i": i})
    release(w)

def main(args):
    spawn(measure, domain = "quantum", watch = True)
    recv(kind = "exit")
    o = call("adder", 1, timeout = 0.5)
    sleep(1.0)
    return [o.value, o.error]
`
	for want, delay := range map[string]float64{"[2,null]": 0, `[null,"timeout"]`: 0.7} {
		l := newLab(t, 1, rules.Latest())
		l.serve(1, delay)
		job := l.wait(l.submit(source, &reprisev1.JobSpec{Links: []string{"adder"}}))
		if job.Result.GetJson() != want {
			t.Fatalf("the job got %s, want %s", job.Result, want)
		}
		l.wantSame(job, l.changed(source, `"quantum", 5.0`, `"quantum", 6.0`)) // so it calls earlier
		if later := l.changed(source, "    o = call", "    sleep(2)\n    o = call"); delay == 0 {
			l.wantSame(job, later)
		} else { // The answer that the job did not wait for is not given, and the service has ended.
			l.wantStop(job, later, "link_down")
		}
	}

	l := newLab(t, 1, rules.Latest())
	l.serve(1, 0.3)
	job := l.wait(l.submit(source, &reprisev1.JobSpec{Links: []string{"adder"}}))
	l.wantStop(job, l.changed(source, "timeout = 0.5", "timeout = 0.1"), `a call to "adder" ends in timeout`)
}

// sweep has four processes run the same circuit, each wherever it is given time.
const sweep = `
def measure(i):
    w = book("quantum", 0.3)
    return [i, w.device, run(w, "circuit").value["sample"]]

def main(args):
    for i in range(4):
        spawn(measure, i, domain = "quantum", watch = True)
    return sorted([recv(kind = "exit").value for _ in range(4)])
`

func TestEachProcessGetsItsOwnDeviceAndOutcome(t *testing.T) {
	underAllRules(t, func(l lab) {
		job := l.wait(l.submit(sweep, nil))
		l.wantSame(job, l.changed(sweep, "0.3", "0.4"))
		l.wantSame(job, l.changed(sweep, "    return [i", "    sleep(0.2 - 0.05 * i)\n    return [i"))
	})
	for _, source := range []string{sweep, strings.Replace(sweep, "    return [i", "    sleep(0.2 - 0.05 * i)\n    return [i", 1), strings.Replace(sweep, "sorted", "list", 1)} {
		l := newLab(t, 1, rules.Latest())
		job := l.wait(l.submit(source, nil))
		l.Fail("p/0", "p/1")
		l.wantSameResult(l.wait(l.continued(job, source)), job)
	}
}

func (l lab) wantSameResult(got, want *reprisev1.Job) {
	l.t.Helper()
	if want.Result == nil || got.Result.GetJson() != want.Result.GetJson() {
		l.t.Errorf("job %d gives %s (%s), and job %d gave %s", got.Id, got.Result.GetJson(), got.Error, want.Id, want.Result.GetJson())
	}
}

func TestAContinuationFollowsAJobFromOneDeviceToAnother(t *testing.T) {
	for seed := range uint64(4) {
		l := newLab(t, seed, rules.Latest())
		source := l.changed(l.changed(retrying, "now()", "w.device"), `got.append(o.value["sample"])`, `got.append([w.device, o.value["sample"]])`)
		id := l.submit(source, nil)
		l.Run(12)
		l.Fail("p/0")
		job := l.wait(id)
		l.Fail("p/1")
		l.wantSameResult(l.wait(l.continued(job, source)), job)
	}
}

// scripted does what its arguments say in several processes of several parts, and returns all that it met.
const scripted = `
def work(steps, clock):
    met, windows = [], []
    for step, size in steps:
        if step == "book":
            windows = [book("quantum", size)]
        elif step == "pair":
            windows = book(["p/0", "p/1"], size)
        elif step == "sleep":
            sleep(size)
        elif step == "call":
            o = call("adder", int(size * 10), timeout = 0.3)
            met.append(["call", int(size * 10), o.value, o.error])
        for w in windows:
            if step == "release" and w.ok:
                release(w)
            elif step == "run" and w.ok:
                o = run(w, "circuit")
                met.append(["run", w.device, o.value["sample"] if o.ok else None, o.error])
        if clock:
            met.append(now())
    return met

def main(args):
    plans = args["parts"][part()]
    for steps in plans:
        spawn(work, steps, args["clock"], domain = "quantum", watch = True)
    met = [recv(kind = "exit").value for _ in plans]
    if part() > 0:
        send(0, met)
        return
    for _ in args["parts"][1:]:
        met += recv(kind = "message").value
    return met + [[now()]] if args["clock"] else sorted([str(m) for m in met])
`

// generated runs scripted among faults and pauses. Without live, it makes no call and notes no time.
func generated(t *testing.T, seed uint64, inForce rules.Set, live bool) (lab, *reprisev1.Job) {
	l, random := newLab(t, seed, inForce), rand.New(rand.NewPCG(seed, 0))
	kinds := []string{"book", "run", "run", "run", "sleep", "release"}
	if inForce.BooksTogether() {
		kinds = append(kinds, "pair")
	}
	if live {
		kinds = append(kinds, "call")
	}
	parts := make([][][][2]any, 1+random.IntN(3))
	for part := range parts {
		for range 1 + random.IntN(3) {
			steps := [][2]any{{"book", 0.2}}
			for range random.IntN(12) {
				steps = append(steps, [2]any{kinds[random.IntN(len(kinds))], float64(1+random.IntN(3)) / 10})
			}
			parts[part] = append(parts[part], append(steps, [2]any{"release", 0}))
		}
	}
	args, err := json.Marshal(map[string]any{"parts": parts, "clock": live})
	l.must(err)
	l.serve(1+random.IntN(8), 0.05)
	id := l.submit(scripted, &reprisev1.JobSpec{Parts: uint32(len(parts)), Links: []string{"adder"}, ArgsJson: string(args)})
	for range random.IntN(6) {
		l.Run(1 + random.IntN(30))
		if device := fmt.Sprint("p/", random.IntN(2)); random.IntN(3) > 0 {
			l.Fail(device)
			l.Run(1 + random.IntN(30))
			l.Restore(device)
		} else {
			l.Step(l.Now()+model.Time(random.Int64N(int64(3*time.Second))), false)
		}
	}
	job := proto.CloneOf(l.wait(id))
	job.Spec.ArgsJson = string(args) // The grid lets go of large ones.
	return l, job
}

func eachSeed(t *testing.T, test func(t *testing.T, seed uint64)) {
	for seed := range uint64(150) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			test(t, seed)
		})
	}
}

func TestAnUnchangedProgramGivesTheRecordedResult(t *testing.T) {
	tier.Long(t)
	eachSeed(t, func(t *testing.T, seed uint64) {
		for _, inForce := range rules.All() {
			l, job := generated(t, seed, inForce, true)
			l.wantSame(job, scripted)
		}
	})
}

// wantOnlyWhatTheJobGot wants each outcome and answer in a result of scripted to be in the job's, with the same device or question.
func wantOnlyWhatTheJobGot(t *testing.T, job *reprisev1.Job, result string) {
	t.Helper()
	met := func(result string) map[string]int {
		var processes [][]any
		if err := json.Unmarshal([]byte(result), &processes); err != nil {
			t.Fatalf("%v: %s", err, result)
		}
		counts := map[string]int{}
		for _, process := range processes {
			for _, event := range process {
				// A program may outlast its own window.
				if e, is := event.([]any); is && (e[0] == "call" || e[2] != nil) {
					counts[fmt.Sprint(e)]++
				}
			}
		}
		return counts
	}
	recorded := met(job.Result.GetJson())
	for event, count := range met(result) {
		if count > recorded[event] {
			t.Errorf("the program got %s, which the job did not", event)
		}
	}
}

func TestAChangedProgramGetsOnlyWhatTheJobGot(t *testing.T) {
	eachSeed(t, func(t *testing.T, seed uint64) {
		l, job := generated(t, seed, rules.Latest(), true)
		for _, change := range [][2]string{
			{`"quantum", size`, `"quantum", size + 1`}, {"sleep(size)", "pass"}, {"sleep(size)", "sleep(2 * size)"},
			{"    plans =", "    sleep(0.5)\n    plans ="}, {"in plans:", "in reversed(plans):"},
		} {
			if got := l.rerun(job, l.changed(scripted, change[0], change[1])); got.State != rerun.Stopped {
				wantOnlyWhatTheJobGot(t, job, got.Result.GetJson())
			}
		}
	})
}

func TestAnUnchangedContinuationBorrowsAllThatEachProcessGot(t *testing.T) {
	eachSeed(t, func(t *testing.T, seed uint64) {
		l, job := generated(t, seed, rules.Latest(), false)
		next := l.wait(l.continued(job, scripted))
		l.wantSame(next, scripted)
		lent := map[string]bool{}
		name := func(c *reprisev1.Command) string { return fmt.Sprint(c.Part, c.Process, c.Device, c.Value) }
		for _, c := range l.commands(next) {
			lent[name(c)] = lent[name(c)] || c.BorrowedJob == job.Id
		}
		for _, c := range l.commands(job) {
			if c.Value != nil && !lent[name(c)] {
				t.Errorf("%v was not borrowed by its own process", c)
			}
		}
	})
}

func TestAProgramThatIsAheadGetsItsClientsMessagesInTime(t *testing.T) {
	const source = `
def measure():
    w, heard = book("quantum", 5.0), []
    listen([me()])
    for i in range(100):
        run(w, "circuit", inputs = {"i": i})
        if i == 90:
            heard.append(recv(timeout = 0.001))
    heard += [recv(timeout = 2.0), recv(timeout = 0.5)]
    return [m.value if m else None for m in heard]
` + measureMain
	underAllRules(t, func(l lab) {
		id := l.submit(source, nil)
		for i, epochs := range []int{30, 220} {
			l.Run(epochs)
			l.Send(id, 0, model.Item{Flags: model.FlagJSON, Payload: fmt.Append(nil, i)})
		}
		job := l.wait(id)
		if job.Result.GetJson() != "[0,1,null]" {
			t.Fatalf("the job got %s", job.Result)
		}
		l.wantSame(job, l.changed(source, "5.0", "6.0"))
	})
}

// rerunLateListener has one process run ahead, while another sleeps before it listens for a client's message.
func rerunLateListener(l lab, betweenCommands string) {
	source := `
def measure():
    w = book("quantum", 5.0)
    for i in range(60):
        run(w, "circuit", inputs = {"i": i})
        ` + betweenCommands + `

def serve():
    listen([me()])
    return recv().value

def main(args):
    spawn(measure, domain = "quantum")
    sleep(1.5)
    spawn(serve, watch = True)
    return recv(kind = "exit").value
`
	id := l.submit(source, nil)
	l.Run(170)
	l.Send(id, 0, model.Item{Flags: model.FlagJSON, Payload: []byte("7")})
	l.wantSame(l.wait(id), l.changed(source, "5.0", "6.0"))
}

func TestAMessageWaitsForAProcessThatIsNotAhead(t *testing.T) {
	underAllRules(t, func(l lab) { rerunLateListener(l, "pass") })
}

func TestAMessageWaitsForAProcessThatIsNotAheadWhileAnotherSleepsToo(t *testing.T) {
	rerunLateListener(newLab(t, 1, rules.Latest()), "sleep(0.7 if i == 59 else 0)")
}
