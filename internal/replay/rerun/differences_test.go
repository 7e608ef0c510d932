package rerun_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/rules"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

// In the job, the sleeper spawns first. Borrowed outcomes come at once, so in the continuation it spawns last.
func TestAChildKeepsItsRandomNumbersInAContinuation(t *testing.T) {
	const source = `
def draw():
    return random.random()

def sleeper():
    sleep(0.1)
    spawn(draw)

def measure():
    w = book("quantum", 5.0)
    for i in range(50):
        run(w, "circuit", inputs = {"i": i})
    spawn(draw, watch = True)
    return recv(kind = "exit").value

def main(args):
    spawn(sleeper)
    spawn(measure, domain = "quantum", watch = True)
    return recv(kind = "exit").value
`
	l := newLab(t, 1, rules.Latest())
	job := l.wait(l.submit(source, nil))
	next := l.wait(l.continued(job, source))
	if l.wantBorrowed(next, job, 50, 50); next.Result.GetJson() != job.Result.GetJson() {
		t.Errorf("the continuation's child draws %s, and the job's %s", next.Result.GetJson(), job.Result.GetJson())
	}
}

// The sleeper's child draws only in the changed program, where it has the pid that the other child had in the job.
func TestNoTwoProcessesOfAContinuationShareAStream(t *testing.T) {
	const source = `
def draw(really):
    return random.word() if really else None

def sleeper():
    sleep(0.1)
    spawn(draw, job() > 1, watch = True)
    return recv(kind = "exit").value

def measure():
    w = book("quantum", 5.0)
    for i in range(50):
        run(w, "circuit", inputs = {"i": i})
    spawn(draw, True, watch = True)
    return recv(kind = "exit").value

def main(args):
    spawn(sleeper, watch = True)
    spawn(measure, domain = "quantum", watch = True)
    drawn = [recv(kind = "exit").value for _ in range(2)]
    return "shared" if drawn[0] == drawn[1] else sorted([n for n in drawn if n != None])
`
	l := newLab(t, 1, rules.Latest())
	l.CheckpointEvery = 1
	job := l.wait(l.submit(source, nil))
	next := l.wait(l.continued(job, source))
	if got := next.Result.GetJson(); !strings.Contains(got, ",") || !strings.Contains(got, strings.Trim(job.Result.GetJson(), "[]")) {
		t.Errorf("the continuation's children draw %s, and the job's %s", got, job.Result.GetJson())
	}
	l.wantSame(next, strings.Replace(source, "job() > 1", "True", 1))
	l.wantSameResult(l.wait(l.continued(next, source)), next)
	l.wantReplayFromEachEpoch(next)
}

// So many streams come in instalments.
func TestManyChildrenKeepTheirRandomNumbers(t *testing.T) {
	const source = `
def draw():
    return random.random()

def brood():
    total = 0
    for _ in range(4000):
        spawn(draw, watch = True)
        total += recv(kind = "exit").value
    return total

def sleeper():
    sleep(0.1)
    return brood()

def measure():
    w = book("quantum", 5.0)
    for i in range(50):
        run(w, "circuit", inputs = {"i": i})
    return -brood()

def main(args):
    spawn(sleeper, watch = True)
    spawn(measure, domain = "quantum", watch = True)
    return sorted([recv(kind = "exit").value for _ in range(2)])
`
	l := newLab(t, 1, rules.Latest())
	job := l.wait(l.submit(source, nil))
	if l.rerun(job, source).Loan().PartBytes == 0 {
		t.Error("the loan has no instalments")
	}
	l.wantSameResult(l.wait(l.continued(job, source)), job)
}

func TestARerunOfAFailedJobEmitsAllThatItsOtherPartsDid(t *testing.T) {
	const source = `
def main(args):
    if part() == 0:
        sleep(0.1)
        fail("oops")
    while True:
        emit("at", [now()])
        sleep(0.001)
`
	l := newLab(t, 1, rules.Latest())
	id := l.submit(source, &reprisev1.JobSpec{Parts: 2})
	l.Run(5)
	l.Lateness = 1 // Word of the failure takes long to reach the other part.
	l.Run(15)
	l.Lateness = 0
	job := l.wait(id)
	emitted := slices.DeleteFunc(l.records(job), func(r *reprisev1.Record) bool { return r.GetTelemetry() == nil })
	if got := l.rerun(job, source).Telemetry; len(got) < len(emitted) {
		t.Errorf("the rerun emits %d of the job's %d values", len(got), len(emitted))
	}
}

func TestAProgramThatIsAheadIsToldToFinishInTime(t *testing.T) {
	const source = `
def measure():
    w = book("quantum", 5.0)
    for i in range(100):
        run(w, "circuit", inputs = {"i": i})
    release(w)
    return "told" if recv(kind = "finish", timeout = 2.0) else "timed out"
` + measureMain
	l := newLab(t, 1, rules.Latest())
	id := l.submit(source, nil)
	l.Run(250)
	l.Control(&journalpb.Control{Kind: &journalpb.Control_Finish{Finish: uint64(id)}})
	job := l.wait(id)
	if got := l.rerun(job, source).Result.GetJson(); got != `"told"` {
		t.Fatalf("unchanged, it returns %s", got)
	}
	l.wantSame(job, l.changed(source, "5.0", "6.0"))
}
