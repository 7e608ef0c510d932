package rerun_test

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/core/record"
	"github.com/reprise-grid/reprise/internal/core/rules"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/replay"
	"github.com/reprise-grid/reprise/test/tier"
)

// eventful is like scripted, with supervisors, messages and calls that do not wait. It emits all that it meets.
const eventful = `
def note(who, clock, *what):
    emit("met", [part(), who] + list(what) + ([now()] if clock else []))

def work(who, steps, clock):
    windows = []
    for step, size in steps:
        if step == "book":
            windows = [book("quantum", size)]
        elif step == "draft":
            windows = [book("quantum", size, wait = False)]
        elif step == "movable":
            windows = [book("quantum", size, movable = True)]
        elif step == "stated":
            windows = [book("p/0", size, at = now() + size)]
        elif step == "missing":
            windows = [book("p/9", size)]
        elif step == "pair":
            windows = book(["quantum", "quantum"], size)
        elif step == "sleep":
            sleep(size)
        elif step == "child":
            spawn(work, who + [int(random.random() * 1e6)], [["book", size], ["run", 0], ["release", 0]], clock, domain = "quantum", watch = True)
            recv(kind = "exit", timeout = 8)
        elif step == "crash" and (clock or who == [0]) and random.random() < size:
            fail("crash")
        elif step == "call":
            o = call("adder", int(size * 10), timeout = 0.3)
            note(who, clock, "call", o.value, o.error)
        elif step == "request":
            request("adder", int(size * 10), tag = 1)
        elif step == "recv":
            m = recv(timeout = size)
            if m:
                note(who, clock, m.kind, m.error, m.value if m.kind in ("result", "client", "answer") else None)
        for w in windows:
            if step == "release":
                release(w)
            elif step == "post":
                run(w, "circuit", wait = False)
            elif step in ("run", "stream", "insist"):
                o = run(w, "circuit", stream = step == "stream")
                note(who, clock, "run", w.device, o.value, o.error)
                if step == "insist" and not o.ok and (clock or who == [0]) and random.random() < 0.7:
                    fail(o.error)

def main(args):
    plans, boss = args["parts"][part()], supervisor(restarts = 20, strategy = args["strategy"])
    pids = [spawn(work, [i], steps, args["clock"], domain = "quantum", watch = True, supervisor = boss if i % 2 == 0 else None) for i, steps in enumerate(plans)]
    listen(pids)
    for _ in plans:
        recv(kind = "exit", timeout = 8)
    if part() > 0:
        send(0, None)
        return
    for _ in args["parts"][1:]:
        recv(kind = "message", timeout = 8)
    return now() if args["clock"] else 0
`

// eventfulJob runs eventful among faults, restarts, pauses and upgrades. Without live, it notes no time and meets only devices.
func eventfulJob(t *testing.T, seed uint64, inForce rules.Set, live bool) (lab, *reprisev1.Job) {
	l, random := newLab(t, seed, inForce), rand.New(rand.NewPCG(seed, 1))
	kinds := []string{"book", "draft", "missing", "run", "run", "insist", "stream", "post", "sleep", "release", "crash", "child"}
	if inForce.BooksTogether() {
		kinds = append(kinds, "pair", "movable")
	}
	if live {
		kinds = append(kinds, "call", "request", "recv", "recv", "stated")
	}
	parts := make([][][][2]any, 1+random.IntN(2))
	for part := range parts {
		for range 1 + random.IntN(3) {
			steps := [][2]any{{"book", 0.2}}
			for range random.IntN(12) {
				steps = append(steps, [2]any{kinds[random.IntN(len(kinds))], float64(1+random.IntN(3)) / 10})
			}
			parts[part] = append(parts[part], append(steps, [2]any{"release", 0}))
		}
	}
	strategy := "one"
	if random.IntN(2) == 1 && live {
		strategy = "all"
	}
	args, err := json.Marshal(map[string]any{"parts": parts, "clock": live, "strategy": strategy})
	l.must(err)
	l.serve(1+random.IntN(8), 0.05)
	id := l.submit(eventful, &reprisev1.JobSpec{Parts: uint32(len(parts)), Links: []string{"adder"}, ArgsJson: string(args)})
	for range random.IntN(8) {
		l.Run(1 + random.IntN(30))
		switch event := random.IntN(12); {
		case event < 4:
			device := fmt.Sprint("p/", event%2)
			l.Fail(device)
			l.Run(1 + random.IntN(30))
			l.Restore(device)
		case event < 6:
			l.Step(l.Now()+model.Time(random.Int64N(int64(3*time.Second))), false)
		case event == 6:
			l.StartAgent("p", reprisev1.Domain_DOMAIN_QUANTUM, 2)
		case event == 7:
			l.Rules = rules.Latest()
		case live && event == 8:
			l.Control(&journalpb.Control{Kind: &journalpb.Control_Finish{Finish: uint64(id)}})
		case live:
			l.Send(id, random.IntN(len(parts)), model.Item{Flags: model.FlagJSON, Key: random.Uint64N(3), Payload: fmt.Append(nil, event)})
		}
	}
	job := proto.CloneOf(l.wait(id))
	job.Spec.ArgsJson = string(args)
	return l, job
}

func (l lab) records(job *reprisev1.Job) (all []*reprisev1.Record) {
	for epoch := job.StartEpoch; epoch <= job.EndEpoch; epoch++ {
		for _, lane := range l.Lanes[1:] {
			for _, digest := range lane.Digests[epoch] {
				for packed := range record.All(l.Blocks[digest]) {
					if r, err := packed.Decode(); err == nil && uint64(digest.Cell.Job()) == job.Id {
						all = append(all, r)
					}
				}
			}
		}
	}
	return all
}

// notes are what the processes of eventful met, by who they are.
type notes map[string][]string

func (n notes) add(value *reprisev1.Payload) {
	if who, what, is := strings.Cut(value.GetJson(), "]"); is {
		n[who] = append(n[who], what)
	}
}

func (l lab) notesOf(job *reprisev1.Job) notes {
	all := notes{}
	for _, r := range l.records(job) {
		all.add(r.GetTelemetry().GetValue())
	}
	return all
}

func startsWith(all, first []string) bool {
	return slices.Equal(all[:min(len(all), len(first))], first)
}

func (l lab) wantSameEvents(job *reprisev1.Job) {
	l.t.Helper()
	got := l.rerun(job, eventful)
	if !strings.HasSuffix(job.State.String(), strings.ToUpper(got.State)) || got.Result.GetJson() != job.Result.GetJson() {
		l.t.Fatalf("the rerun %s with %s (%s), and the job is %v", got.State, got.Result.GetJson(), got.Error, job)
	}
	met := notes{}
	for _, e := range got.Telemetry {
		met.add(e.GetValue())
	}
	for who, want := range l.notesOf(job) {
		if !slices.Equal(want, met[who]) {
			l.t.Errorf("%s met %v, and in the job %v", who, met[who], want)
		}
	}
}

func TestAnEventfulJobRerunsAsItRan(t *testing.T) {
	tier.Long(t)
	test := func(t *testing.T, seed uint64) {
		for _, inForce := range rules.All() {
			l, job := eventfulJob(t, seed, inForce, true)
			l.wantSameEvents(job)
		}
	}
	eachSeed(t, test)
	// These jobs are told to finish, and end before the grid has found them idle.
	test(t, 151)
	test(t, 1315)
}

func TestAnEventfulContinuationGivesEachProcessItsOwnOutcomes(t *testing.T) {
	test := func(t *testing.T, seed uint64) {
		l, job := eventfulJob(t, seed, rules.Latest(), false)
		met := l.notesOf(l.wait(l.continued(job, eventful)))
		for who, want := range l.notesOf(job) {
			// Last failures are tried again, so a parent may not be restarted, and so not spawn again.
			for len(want) > 0 && !strings.Contains(want[len(want)-1], "sample") {
				want = want[:len(want)-1]
			}
			if unborn := strings.Count(who, ",") > 1 && met[who] == nil; !unborn && !startsWith(met[who], want) {
				t.Errorf("%s met %v, and in the job %v", who, met[who], want)
			}
		}
	}
	eachSeed(t, test)
	// In these a command has no end, or its process has ended before it is sent.
	for _, seed := range []uint64{236, 390, 923} {
		test(t, seed)
	}
}

func TestALoanIsWholeInEveryCheckpoint(t *testing.T) {
	for _, seed := range []uint64{0, 1, 2, 3, 4, 5, 6, 7, 87, 236} {
		l, job := eventfulJob(t, seed, rules.Latest(), false)
		l.CheckpointEvery = 1
		next := l.wait(l.continued(job, eventful))
		l.wantSameEvents(next)
		t.Log("seed", seed)
		l.wantReplayFromEachEpoch(next)
	}
}

func (l lab) wantReplayFromEachEpoch(job *reprisev1.Job) {
	l.t.Helper()
	for from := model.Epoch(job.StartEpoch); from < model.Epoch(job.EndEpoch); from++ {
		report, err := replay.Grid(l.t.Context(), l, replay.Options{From: from, Through: min(from+100, model.Epoch(job.EndEpoch))})
		if err != nil || report.Divergence != nil {
			l.t.Fatalf("from epoch %d: %v, %v", from, report, err)
		}
	}
}

func TestABorrowedCommandHasAnOutcomeThoughItsJobEndsAtOnce(t *testing.T) {
	const source = `
def measure(parent):
    w = book("p/0", 0.3, at = now() + 1000 if job() == 1 else None)
    sleep(1000)
    run(w, "circuit", wait = False)
    send(parent, None)

def main(args):
    spawn(measure, me(), domain = "quantum")
    recv()
    if job() == 1:
        sleep(0.2)
`
	l := newLab(t, 1, rules.Latest())
	hurry := func(id model.JobID) *reprisev1.Job {
		for range 2 { // A window that is over is forgotten after ten minutes.
			l.Run(3)
			l.Step(l.Now()+model.Time(time.Second), false)
			l.Step(l.Now()+model.Time(498*time.Second), false)
		}
		return l.wait(id)
	}
	borrowed, ended := 0, 0
	for _, r := range l.records(hurry(l.continued(hurry(l.submit(source, nil)), source))) {
		if r.GetBorrowed() != nil {
			borrowed++
		} else if r.GetRejection().GetCommand() != 0 {
			ended++
		}
	}
	if borrowed != 1 || ended != 1 {
		t.Errorf("%d commands were borrowed, and %d had an outcome", borrowed, ended)
	}
}
