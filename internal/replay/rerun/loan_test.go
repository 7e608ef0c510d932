package rerun_test

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/cell"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/core/rules"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/replay"
	"github.com/reprise-grid/reprise/internal/replay/rerun"
)

// submitContinuation starts a job with what a rerun took of another.
func (l lab) submitContinuation(job *reprisev1.Job, source string) (model.JobID, *rerun.Loan) {
	program, hash, err := cell.CompileUnder(l.Rules, "new.star", []byte(source))
	l.must(err)
	loan := l.rerun(job, source).Loan()
	spec := &reprisev1.JobSpec{Seed: cmp.Or(job.Spec.GetSeed(), job.Id), Parts: job.Spec.GetParts(), ArgsJson: job.Spec.GetArgsJson(), MemoryMib: job.Spec.GetMemoryMib()}
	if spec.MemoryMib != 0 && loan.PartBytes > 0 { // as a gateway does
		spec.MemoryMib += uint32(loan.PartBytes>>20 + 1)
	}
	l.Control(&journalpb.Control{Kind: &journalpb.Control_Submit{Submit: &journalpb.Submit{
		Owner: "ana", Spec: spec, ProgramHash: hash, Program: program, Loan: loan.Submitted,
	}}})
	return model.JobID(len(l.Jobs) + 1), loan
}

// continued also sends it the instalments, one in each epoch.
func (l lab) continued(job *reprisev1.Job, source string) model.JobID {
	id, loan := l.submitContinuation(job, source)
	for batch := range loan.Instalments(id, len(l.Lanes)-1, 0) {
		l.Run(1)
		for _, in := range batch {
			l.Offer(*in)
		}
	}
	return id
}

// wantBorrowed wants the job's commands to be those of another up to a point, and its own after.
func (l lab) wantBorrowed(job, from *reprisev1.Job, borrowed, total int) {
	l.t.Helper()
	commands, originals := l.commands(job), l.commands(from)
	if len(commands) != total || job.State != reprisev1.JobState_JOB_STATE_SUCCEEDED {
		l.t.Fatalf("%v has %d commands, want %d", job, len(commands), total)
	}
	for i, c := range commands {
		if i >= borrowed && (c.BorrowedJob != 0 || c.Value == nil) ||
			i < borrowed && (c.BorrowedJob != from.Id || c.BorrowedCommand != originals[i].Id || c.Value.GetJson() != originals[i].Value.GetJson()) {
			l.t.Errorf("command %d is %v, want the first %d borrowed", i+1, c, borrowed)
		}
	}
}

// wantReplays replays from each checkpoint in a job's life.
func (l lab) wantReplays(job *reprisev1.Job) {
	l.t.Helper()
	checkpoints, err := l.Checkpoints(l.t.Context())
	l.must(err)
	for _, from := range checkpoints {
		if uint64(from) >= job.StartEpoch && uint64(from) < job.EndEpoch {
			if report, err := replay.Grid(l.t.Context(), l, replay.Options{From: from, WithoutCarried: true}); err != nil || report.Divergence != nil {
				l.t.Fatalf("from epoch %d: %v, %v", from, report, err)
			}
		}
	}
}

func TestAContinuationBorrowsAndThenBooks(t *testing.T) {
	for seed := range uint64(4) {
		l := newLab(t, seed, rules.Latest())
		job := l.wait(l.submit(sampling, nil))
		// It sleeps, so that checkpoints hold the loan and the stand-in.
		longer := l.changed(l.changed(sampling, "sample, 4", "sample, 6"), `emit("got", got[-1])`, "sleep(0.02)")
		next := l.wait(l.continued(job, longer))
		l.wantBorrowed(next, job, 4, 6)
		l.wantSame(next, longer)
		l.wantReplays(next)
	}
}

func TestAContinuationThatMatchesThroughoutNeedsNoDevice(t *testing.T) {
	l := newLab(t, 1, rules.Latest())
	job := l.wait(l.submit(sampling, nil))
	l.Fail("p/0", "p/1")
	next := l.wait(l.continued(job, sampling))
	l.wantBorrowed(next, job, 4, 4)
	if next.Result.GetJson() != job.Result.GetJson() {
		t.Errorf("got %s, want %s", next.Result, job.Result)
	}
}

func TestAStandInWaitsForItsDeviceUnderTheSameHandle(t *testing.T) {
	l := newLab(t, 1, rules.Latest())
	job := l.wait(l.submit(sampling, nil))
	l.Fail("p/0")
	id := l.continued(job, l.changed(sampling, "sample, 4", "sample, 6"))
	l.Run(300)
	l.Restore("p/0")
	l.wantBorrowed(l.wait(id), job, 4, 6)
}

func TestCommandsOfOneStepAreBorrowedAndSent(t *testing.T) {
	const source = `
def sample(n):
    w = book("quantum", 0.3, wait = False)
    ids = [run(w, "circuit", inputs = {"i": i}, wait = False) for i in range(n)]
    return [recv(kind = "result").command for _ in ids]

def main(args):
    spawn(sample, 2, domain = "quantum", watch = True)
    return recv(kind = "exit").value
`
	l := newLab(t, 1, rules.Latest())
	job := l.wait(l.submit(source, nil))
	next := l.wait(l.continued(job, l.changed(source, "sample, 2", "sample, 4")))
	l.wantBorrowed(next, job, 2, 4)
	if got := next.Result.GetJson(); got != "[1,2,3,4]" {
		t.Errorf("the outcomes came as %s", got)
	}
}

func TestTheFirstRulesKnowNoLoan(t *testing.T) {
	l := newLab(t, 1, rules.All()[0])
	job := l.wait(l.submit(sampling, nil))
	next := l.wait(l.continued(job, sampling))
	if l.wantBorrowed(next, job, 0, 4); strings.EqualFold(next.Result.GetJson(), job.Result.GetJson()) {
		t.Error("the samples are the same")
	}
}

// wantLongerQueue runs a process that queues six windows and uses some, and continues it with all six.
func wantLongerQueue(t *testing.T, option, afterEach string, used int) {
	t.Helper()
	sourceFor := func(n int) string {
		return fmt.Sprintf(`
def sample():
    windows = [book("p/0", 0.3, %s) for _ in range(6)]
    for i in range(%d):
        run(windows[i], "circuit", inputs = {"i": i})
        %s

def main(args):
    spawn(sample, domain = "quantum", watch = True)
    return recv(kind = "exit").value
`, option, n, afterEach)
	}
	l := newLab(t, 1, rules.Latest())
	job := l.wait(l.submit(sourceFor(used), nil))
	next := l.wait(l.continued(job, sourceFor(6)))
	l.wantBorrowed(next, job, used, 6)
	l.wantSame(next, sourceFor(6))
}

// The windows would each have had their turn, so none may pass as a stand-in while an earlier one is in use.
func TestAContinuationGetsTheWindowsThatItHasQueued(t *testing.T) {
	wantLongerQueue(t, "wait = False", "pass", 2)
}

// The program is slower than one window, though far quicker than its queue of them.
func TestAContinuationsQueuedStandInsLastUntilTheirTurn(t *testing.T) {
	wantLongerQueue(t, "movable = False", "sleep(0.1)", 4)
}

// Whoever holds the device takes all the tasks. In the continuation both hold it at once, so the tasks change hands.
func TestAPoolBorrowsOnlyTheTasksThatKeepTheirWorker(t *testing.T) {
	const source = `
def work(boss):
    window = book("p/0", 1.0)
    sleep(max(window.start - now(), 0.0))
    while True:
        send(boss, "next")
        run(window, "circuit", inputs = {"i": recv().value})

def main(args):
    for _ in range(2):
        spawn(work, me(), domain = "quantum")
    for i in range(4):
        send(recv().sender, i)
    sleep(0.5)
`
	l := newLab(t, 1, rules.Latest())
	job := l.wait(l.submit(source, nil))
	exact := l.wait(l.continued(job, source))
	if got := l.borrowings(exact); got != "[1 0 0 0]" || exact.UnusedOutcomes != 3 {
		t.Errorf("it borrowed %s, and left %d", got, exact.UnusedOutcomes)
	}
	l.wantReplays(exact)
}

// borrowings lists the recorded command that answered each of a job's, or 0.
func (l lab) borrowings(job *reprisev1.Job) string {
	var from []uint64
	for _, c := range l.commands(job) {
		from = append(from, c.BorrowedCommand)
	}
	return fmt.Sprint(from)
}

// Only the continuation sends other commands, since a rerun has the job's id.
func TestAnOutcomeIsLentOnlyAtItsPosition(t *testing.T) {
	const source = `
def sample():
    window = book("p/0", 2.0)
    for name in ("a", "b", "c") if job() == 1 else ("x", "a", "c"):
        run(window, name)
        sleep(0.02)

def main(args):
    spawn(sample, domain = "quantum", watch = True)
    recv(kind = "exit")
`
	l := newLab(t, 1, rules.Latest())
	job := l.wait(l.submit(source, nil))
	l.CheckpointEvery = 1
	next := l.wait(l.continued(job, source))
	if got := l.borrowings(next); got != "[0 0 3]" || next.UnusedOutcomes != 2 {
		t.Errorf("it borrowed %s, and left %d", got, next.UnusedOutcomes)
	}
	l.wantReplayFromEachEpoch(next)
}

// Every command is the same, so only its position tells which outcome is its own.
func TestPositionsHoldAcrossRestartsRefusalsAndPendingWindows(t *testing.T) {
	for name, between := range map[string]string{
		"restart":        `fail("again")`,
		"ended window":   `release(window); run(window, "circuit")`,
		"pending window": `emit("got", run(book("p/1", 0.1, wait = False), "circuit").value)`,
		"joint windows":  `emit("got", [run(w, "circuit").value for w in book(["p/0", "p/1"], 0.1, wait = False)])`,
	} {
		t.Run(name, func(t *testing.T) {
			source := `
def sample(boss):
    while True:
        window = book("p/0", 0.1)
        send(boss, run(window, "circuit").value)
        recv(kind = "message")
        ` + between + `

def main(args):
    pid = spawn(sample, me(), domain = "quantum", supervisor = supervisor(restarts = 9, within = 60.0))
    for i in range(3):
        if i:
            send(pid, None)
        emit("got", recv(kind = "message").value)
`
			l := newLab(t, 1, rules.Latest())
			job := l.wait(l.submit(source, nil))
			next := l.wait(l.continued(job, l.changed(source, "range(3)", "range(5)")))
			var got []uint64
			for _, c := range l.commands(next) {
				if c.Value != nil {
					got = append(got, c.BorrowedCommand)
				}
			}
			recorded, want := l.commands(job), make([]uint64, len(got))
			for i, c := range recorded {
				want[i] = c.Id
			}
			if !slices.Equal(got, want) || len(recorded) < 3 || len(got) == len(recorded) || next.UnusedOutcomes != 0 {
				t.Errorf("it borrowed %v and left %d, want %v", got, next.UnusedOutcomes, want)
			}
			l.wantReplays(next)
		})
	}
}

// wantNoOutcomeTaken continues two processes that run the same command, each after some lines. The rerun stops while the second
// still waits for its window. In the continuation that opens at once, and the first is slower. Main answers each message after the time that it names.
func wantNoOutcomeTaken(t *testing.T, first, second string) {
	t.Helper()
	source := fmt.Sprintf(`
def ask(pause):
    send(0, pause)
    recv(kind = "message")

def first(): %s
def second(): %s

def sample(prepare):
    window = book("p/0", 1.0)
    sleep(max(window.start - now(), 0.0))
    prepare()
    run(window, "circuit")
    if False:
        run(window, "another circuit")

def answer(m):
    sleep(m.value)
    send(m.sender, "go")

def main(args):
    for prepare in (first, second):
        spawn(sample, prepare, domain = "quantum", watch = True)
    exits = 0
    while exits < 2:
        m = recv()
        if m.kind == "exit":
            exits += 1
        else:
            spawn(answer, m)
`, first, second)
	l := newLab(t, 1, rules.Latest())
	job := l.wait(l.submit(source, nil))
	owner, further := l.commands(job)[0].Process, l.changed(source, "False", "True")
	if lent := l.rerun(job, further).Loan().Outcomes; lent != 1 {
		t.Fatalf("the rerun took %d outcomes, want only the first process's", lent)
	}
	next := l.wait(l.continued(job, further))
	commands, borrowed := l.commands(next), 0
	for _, c := range commands {
		if c.BorrowedJob == 0 {
			continue
		}
		if borrowed++; c.Process != owner {
			t.Errorf("process %d took the outcome of another, %d", c.Process, owner)
		}
	}
	if len(commands) != 4 || borrowed != 1 {
		t.Errorf("it borrowed for %d of %d commands, want 1 of 4", borrowed, len(commands))
	}
	l.wantReplays(next)
}

func TestAContinuationGivesNoOutcomeToAProcessThatTheRerunNeverReached(t *testing.T) {
	wantNoOutcomeTaken(t, "sleep(0.2)", "pass")
}

// So far, this is what a pool looks like whose task has gone to another worker.
func TestAContinuationKeepsAnOutcomeForAProcessThatAwaitsAMessage(t *testing.T) {
	wantNoOutcomeTaken(t, "ask(0.2)", "ask(0)")
}
