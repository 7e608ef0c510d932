package rerun_test

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"regexp"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/core/rules"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/replay/rerun"
)

// staggered has a process that gets ahead if its booking is changed, and one that does not. Each returns what it heard.
const staggered = `
def work(seconds, steps, everyone):
    w, heard = book("quantum", seconds), []
    for step, size in steps:
        if step == "run":
            for i in range(size):
                run(w, "circuit", inputs = {"i": i, "of": me()})
        elif step == "sleep":
            sleep(size * 0.0201)
        elif step == "listen":
            listen(everyone or [me()])
        else:
            m = recv(kind = step, timeout = size * 0.0201)
            heard += ["%d hears %s %s." % (me(), step, m.value)] if m else []
    return heard

def main(args):
    everyone = [me() + 1, me() + 2] if args["both"] else None
    spawn(work, 5.0, args["steps"][0], everyone, domain = "quantum", watch = True)
    spawn(work, 7.0, args["steps"][1], everyone, domain = "quantum", watch = True)
    heard = sorted([[m.sender, m.value] for m in [recv(kind = "exit"), recv(kind = "exit")]])
    return send(0, heard) if part() else [heard, [recv(kind = "message").value for _ in range(args["parts"] - 1)]]
`

func staggeredJob(t *testing.T, seed uint64) (lab, *reprisev1.Job) {
	l, random := newLab(t, seed, rules.Latest()), rand.New(rand.NewPCG(seed, 2))
	parts := 1 + random.IntN(2)
	listener, steps := random.IntN(2), [2][][2]any{}
	for i := range steps {
		add := func(n int, kinds ...string) {
			for range n {
				steps[i] = append(steps[i], [2]any{kinds[random.IntN(len(kinds))], 1 + random.IntN(30)})
			}
		}
		if add(1+random.IntN(3), "run", "run", "sleep"); i == listener {
			add(1, "listen")
		}
		add(random.IntN(4), "run", "sleep", "client", "client")
		add(random.IntN(6), "sleep", "client", "finish")
	}
	args, err := json.Marshal(map[string]any{"steps": steps, "both": random.IntN(3) == 0, "parts": parts})
	l.must(err)
	id := l.submit(staggered, &reprisev1.JobSpec{Parts: uint32(parts), ArgsJson: string(args)})
	for i := range random.IntN(6) {
		l.Run(1 + random.IntN(50))
		l.Send(id, random.IntN(parts), model.Item{Flags: model.FlagJSON, Key: random.Uint64N(2), Payload: fmt.Append(nil, i)})
	}
	l.Run(1 + random.IntN(100))
	l.Control(&journalpb.Control{Kind: &journalpb.Control_Finish{Finish: uint64(id)}})
	return l, l.wait(id)
}

// One order to finish, and one queue of messages, cannot suit processes that are ahead by different times. So some may hear more.
func TestAProgramThatIsPartlyAheadHearsAllThatTheJobDidOrStops(t *testing.T) {
	var seeds, stops atomic.Int32
	t.Cleanup(func() {
		if stops.Load() > seeds.Load()/6 {
			t.Errorf("%d of %d reruns stop", stops.Load(), seeds.Load())
		}
	})
	eachSeed(t, func(t *testing.T, seed uint64) {
		l, job := staggeredJob(t, seed)
		l.wantSame(job, staggered)
		got := l.rerun(job, l.changed(staggered, "5.0", "6.0"))
		if seeds.Add(1); got.State == rerun.Stopped {
			stops.Add(1)
			return
		}
		for _, heard := range regexp.MustCompile(`\d+ hears .*?\.`).FindAllString(job.Result.GetJson(), -1) {
			if !strings.Contains(got.Result.GetJson(), `"`+heard) {
				t.Errorf("the rerun %s with %s, and in the job %s", got.State, got.Result.GetJson(), heard)
			}
		}
	})
}

func TestAProcessThatIsAheadHearsInTimeBesideOneThatTicks(t *testing.T) {
	const source = `
def measure():
    w = book("quantum", 5.0)
    listen([me()])
    for i in range(100):
        run(w, "circuit", inputs = {"i": i})
    return [m.kind if m else None for m in [recv(timeout = 1.5), recv(timeout = 0.8)]]

def tick():
    while True:
        sleep(0.05)

def main(args):
    spawn(tick)
    if part() == 0:
        spawn(measure, domain = "quantum", watch = True)
        return recv(kind = "exit").value
`
	underAllRules(t, func(l lab) {
		for parts := range uint32(2) {
			id := l.submit(source, &reprisev1.JobSpec{Parts: 1 + parts})
			l.Run(230)
			l.Send(id, 0, model.Item{Flags: model.FlagJSON, Payload: []byte("7")})
			l.Run(30)
			l.Control(&journalpb.Control{Kind: &journalpb.Control_Finish{Finish: uint64(id)}})
			job := l.wait(id)
			if job.Result.GetJson() != `["client","finish"]` {
				t.Fatalf("the job got %s", job.Result)
			}
			l.wantSame(job, l.changed(source, "5.0", "6.0"))
		}
	})
}

func TestAProgramThatGetsAWindowOrAnAnswerEarlyIsAheadToo(t *testing.T) {
	const source = `
def measure():
    listen([me()])
    sleep(0.02)
    WAIT
    return "heard" if recv(timeout = 1.0) else "timed out"
` + measureMain
	for _, wait := range []string{`book("p/0", 0.2)`, `call("adder", 1)`} {
		l := newLab(t, 1, rules.Latest())
		l.serve(1, 2)
		l.Fail("p/0")
		source := l.changed(source, "WAIT", wait)
		id := l.submit(source, &reprisev1.JobSpec{Links: []string{"adder"}})
		l.Run(200)
		l.Restore("p/0")
		l.Run(50)
		l.Send(id, 0, model.Item{Flags: model.FlagJSON, Payload: []byte("7")})
		job := l.wait(id)
		if job.Result.GetJson() != `"heard"` {
			t.Fatalf("the job got %s", job.Result)
		}
		l.wantSame(job, strings.NewReplacer("0.2", "0.3", "0.02", "0.05").Replace(source))
	}
}
