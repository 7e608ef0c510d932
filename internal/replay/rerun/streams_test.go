package rerun_test

import (
	"strings"
	"testing"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/core/rules"
)

// lateReader returns how many shots it got, a hash of them, and the stream's error.
const lateReader = `
def read(args):
    w = book("p/0", 20)
    run(w, "stream", stream = True, wait = False)
    if args["waits"]:
        run(w, "behind it")
    sleep(0.04)
    shots, total = 0, 0
    while shots != args.get("most"):
        m = recv(kind = "result")
        if m.last:
            run(w, "after it")
            return [shots, total, m.error]
        shots, total = shots + 1, (total * 3 + m.key + m.value["sample"]) % 1000003
    return [shots, total, None]

def main(args):
    spawn(read, args, domain = "quantum", watch = True)
    return recv(kind = "exit").value
`

// wantSameContinuations continues a job with its own program, and then that continuation.
func (l lab) wantSameContinuations(job *reprisev1.Job, source string) {
	l.t.Helper()
	for range 2 {
		next := l.wait(l.continued(job, source))
		l.wantSameResult(next, job)
		l.wantSame(next, source)
		l.wantReplays(next)
		job = next
	}
}

// The stream is four times what the job's mailbox holds.
func TestAContinuationGetsTheShotsThatItsJobGot(t *testing.T) {
	for _, c := range []struct{ name, args, ending string }{
		{"it waits for the end", `{"waits": true}`, `"mailbox_full"]`},
		{"it pauses", `{"waits": false}`, `null]`},
		{"it leaves some", `{"waits": true, "most": 5}`, `null]`},
	} {
		t.Run(c.name, func(t *testing.T) {
			l := newLab(t, 1, rules.Latest())
			l.SlowShots, l.ShotBytes = 50, 40_000
			job := l.wait(l.submit(lateReader, &reprisev1.JobSpec{MemoryMib: 1, ArgsJson: c.args}))
			if !strings.HasSuffix(job.Result.GetJson(), c.ending) {
				t.Fatalf("the job gave %s (%s)", job.Result.GetJson(), job.Error)
			}
			l.wantSameContinuations(job, lateReader)
		})
	}
}

// The job's outcomes come one by one behind slow streams, and the continuation's all during its pause.
func TestAContinuationsOutcomesDoNotOverflowItsMailbox(t *testing.T) {
	const source = `
def read():
    w = book("p/0", 20)
    for i in range(20):
        run(w, "circuit", inputs = {"i": i}, stream = True, wait = False)
    sleep(0.02)
    return [m.error or m.value["sample"] for m in [recv(kind = "result") for _ in range(80)] if m.last]

def main(args):
    spawn(read, domain = "quantum", watch = True)
    return recv(kind = "exit").value
`
	l := newLab(t, 1, rules.Latest())
	l.SlowShots, l.SampleBytes = 2, 100_000
	job := l.wait(l.submit(source, &reprisev1.JobSpec{MemoryMib: 1}))
	if got := job.Result.GetJson(); got == "" || strings.Contains(got, "mailbox_full") {
		t.Fatalf("the job gave %s (%s)", got, job.Error)
	}
	l.wantSameContinuations(job, source)
}

// earlyLeaver returns the error of a stream whose receiver takes one shot and ends.
const earlyLeaver = `
def look():
    w = book("p/1", 20)
    for i in range(1):
        run(w, "calibration", inputs = {"i": i}, stream = True)
    recv(kind = "result")

def read():
    w = book("p/0", 20, to = [spawn(look, domain = "quantum")])
    sleep(0.2)
    ending = run(w, "stream", stream = True).error
    run(w, "after it")
    sleep(2)
    return [ending]

def main(args):
    spawn(read, domain = "quantum", watch = True)
    return recv(kind = "exit").value
`

// The job's shots all come while their receiver is busy with streams of its own. In a continuation those take no time.
func TestAContinuationsStreamEndsAsItDidThoughItsReceiverHasEnded(t *testing.T) {
	busy := strings.Replace(earlyLeaver, "range(1)", "range(3)", 1)
	for want, source := range map[string]string{`[null]`: busy, `["no_such_process"]`: earlyLeaver} {
		l := newLab(t, 1, rules.Latest())
		l.SlowShots = 50
		job := l.wait(l.submit(source, nil))
		if job.Result.GetJson() != want {
			t.Fatalf("the job gave %s (%s), want %s", job.Result.GetJson(), job.Error, want)
		}
		l.wantSameContinuations(job, source)
	}
}

func TestARerunSaysThatAChangedProgramLosesAShot(t *testing.T) {
	l := newLab(t, 1, rules.Latest())
	l.SlowShots = 50
	job := l.wait(l.submit(l.changed(earlyLeaver, "    recv(", "    sleep(5)\n    recv("), nil))
	l.wantStop(job, earlyLeaver, "fails with no_such_process, which it did not in the job")
}

func TestEachShotKeepsItsSettingsThoughTheyChangeInMidStream(t *testing.T) {
	const source = `
def read():
    w = book("p/0", 20)
    run(w, "stream", stream = True, wait = False)
    sleep(0.2)
    return [json.decode(recv(kind = "result").settings)["drift"] for _ in range(7)]

def main(args):
    spawn(read, domain = "quantum", watch = True)
    return recv(kind = "exit").value
`
	l := newLab(t, 1, rules.Latest())
	l.SlowShots, l.Drifts = 5, true
	job := l.wait(l.submit(source, nil))
	if job.Result.GetJson() != "[1,1,11,11,21,21,21]" || len(l.commands(job)[0].Streamed) != 6 {
		t.Fatalf("the job gave %v, for %v", job.Result, l.commands(job))
	}
	l.wantSame(job, source)
	l.wantSame(job, l.changed(source, "    run(w", "    sleep(1)\n    run(w"))
	l.wantSameContinuations(job, source)
}

func TestOnlyTheFailuresAtTheEndOfAQueueRunAgain(t *testing.T) {
	const source = `
def measure():
    w = book("p/0", 20)
    errors = [run(w, "bad first").error]
    for circuit in ["bad a", "good", "bad b", "bad c"]:
        run(w, circuit, wait = False)
    return errors + [recv(kind = "result").error for _ in range(4)]

def main(args):
    spawn(measure, domain = "quantum", watch = True)
    return [bool(error) for error in recv(kind = "exit").value]
`
	l := newLab(t, 1, rules.Latest())
	l.Refused = "bad"
	job := l.wait(l.submit(source, nil))
	l.Refused = ""
	if next := l.wait(l.continued(job, source)); job.Result.GetJson() != "[true,true,false,true,true]" || next.Result.GetJson() != "[true,true,false,false,false]" {
		t.Errorf("the job had the failures %v, and its continuation %v", job.Result, next.Result)
	}
}

func TestNoBorrowedOutcomeOvertakesACommandThatRuns(t *testing.T) {
	const source = `
def sample():
    w = book("p/0", 5.0)
    sent = [run(w, program, wait = False) for program in "abc".elems()]
    return sent == [recv(kind = "result").command for _ in sent]

def main(args):
    spawn(sample, domain = "quantum", watch = True)
    return recv(kind = "exit").value
`
	l := newLab(t, 1, rules.Latest())
	job := l.wait(l.submit(source, nil))
	for _, programs := range []string{"abcd", "aXcd"} {
		if job = l.wait(l.continued(job, l.changed(source, "abc", programs))); job.Result.GetJson() != "true" {
			t.Errorf("with %s, the outcomes are in order: %s %s", programs, job.Result.GetJson(), job.Error)
		}
	}
}

func TestALargerBatchGetsItsOutcomesInOrder(t *testing.T) {
	const source = `
def sample():
    got = []
    for batch in ["abc", "def"]:
        w, left = book("p/0", 5.0), len(batch)
        for program in batch.elems():
            if program == "d":
                sleep(0.15)
            run(w, program, stream = True, wait = False)
        while left:
            m = recv(kind = "result")
            got.append([m.command, m.value])
            left -= int(m.last)
        release(w)
    return got

def main(args):
    spawn(sample, domain = "quantum", watch = True)
    return recv(kind = "exit").value
`
	l := newLab(t, 1, rules.Latest())
	l.SlowShots = 20
	l.wantSame(l.wait(l.submit(source, nil)), l.changed(source, `"abc", "def"`, `"abcdef"`))
}

func TestAWindowThatWasGivenBackIsForgottenAsInTheJob(t *testing.T) {
	const source = `
def sample():
    w = book("p/0", 5.0)
    sleep(0.1)
    release(w)
    sleep(0.5)
    return [refresh(w).device]

def main(args):
    spawn(sample, domain = "quantum", watch = True)
    return recv(kind = "exit").value
`
	l := newLab(t, 1, rules.Latest())
	id := l.submit(source, nil)
	l.Run(30)
	closed := (&model.Item{Flags: model.FlagClosed, Reservation: 1}).Append(nil)
	l.Offer(model.Input{Kind: model.KindResults, Cell: model.CellOf(id, 0, 2), Source: model.SourceOf(model.NodeOf(model.Agent, 1), 1), Seq: 1, Body: closed})
	job := l.wait(id)
	if l.wantSame(job, source); job.Result.GetJson() != "[null]" {
		t.Errorf("the job returned %s", job.Result.GetJson())
	}
}

func TestNoLaterWindowOfADeviceOvertakesAnEarlier(t *testing.T) {
	const source = `
def sample():
    sent = []
    for batch in "abc def".split():
        w = book("p/0", 0.3)
        sent += [run(w, program, wait = False) for program in batch.elems()]
    return sent == [recv(kind = "result").command for _ in sent]

def main(args):
    spawn(sample, domain = "quantum", watch = True)
    return recv(kind = "exit").value
`
	l := newLab(t, 1, rules.Latest())
	job := l.wait(l.submit(source, nil))
	l.wantSame(job, l.changed(source, "abc def", "ab cd ef"))
	for _, batches := range []string{"abc defg", "aXc defg"} {
		if job = l.wait(l.continued(job, l.changed(source, "abc def", batches))); job.Result.GetJson() != "true" {
			t.Errorf("with %s, the outcomes are in order: %s %s", batches, job.Result.GetJson(), job.Error)
		}
	}
}
