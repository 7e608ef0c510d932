package rerun_test

import (
	"strings"
	"testing"

	"github.com/reprise-grid/reprise/internal/core/rules"
)

// stages has two tasks of two stages. That of "b" is first through the first stage, unless "a" borrows, which takes no time.
const stages = `
def first(name):
    if name == "a":
        run(book("p/0", 1.0), "first", stream = True)
    else:
        sleep(0.2)
    return name

def second(name):
    if name == "b":
        sleep(0.3)
        run(book("p/1", 1.0), "second")
    sleep(1)
    pass # after the second stage

def start(*processes):
    return [spawn(p, domain = "quantum", watch = True) for p in processes]

def first_stages():
    start(lambda: first("a"), lambda: first("b"))

def join():
    for _ in range(2):
        recv(kind = "exit")
    pass # after all

def further():
    run(book("p/1", 1.0), "further")
`

const bySpawn = stages + `
def main(args):
    first_stages()
    for _ in range(2):
        spawn(second, recv(kind = "exit").value, domain = "quantum", watch = True)
    join()
`

const byKey = stages + `
def worker():
    second("ab"[recv().key])

def main(args):
    workers = start(worker, worker)
    first_stages()
    for w in workers:
        send(w, None, key = "ab".index(recv(kind = "exit").value))
    join()
`

// Neither process takes a message, and each has the same arguments in every run.
const byClock = stages + `
def ahead():
    began = now()
    first("a")
    second("b" if now() - began > 0.2 else "a")

def behind():
    sleep(0.05)
    began = now()
    sleep(max(book("p/0", 1.0).start - now(), 0.0))
    second("a" if now() - began > 0.2 else "b")

def main(args):
    start(ahead, behind)
    join()
`

// wantSecondStageMeasuredAgain runs a program, and continues it as another.
func wantSecondStageMeasuredAgain(t *testing.T, source, continued string) {
	t.Helper()
	l := newLab(t, 1, rules.Latest())
	l.SlowShots = 50
	next, asked := l.wait(l.continued(l.wait(l.submit(source, nil)), continued)), 0
	for _, c := range l.commands(next) {
		if !strings.Contains(c.Request.GetJson(), "second") {
			continue
		}
		if asked++; c.BorrowedJob != 0 || c.Value == nil {
			t.Errorf("the task changed hands, and got %v", c)
		}
	}
	if asked != 1 || next.UnusedOutcomes != 1 {
		t.Errorf("the second stage ran %d times and left %d outcomes, want 1 and 1", asked, next.UnusedOutcomes)
	}
	l.wantReplays(next)
}

func TestNoOutcomeFollowsATaskThatChangesHands(t *testing.T) {
	for name, source := range map[string]string{"spawn": bySpawn, "key": byKey, "clock": byClock} {
		t.Run(name+", finished rerun", func(t *testing.T) { wantSecondStageMeasuredAgain(t, source, source) })
		t.Run(name+", stopped rerun", func(t *testing.T) {
			wantSecondStageMeasuredAgain(t, source, strings.Replace(source, "pass # after all", `start(further); recv(kind = "exit")`, 1))
		})
	}
}

// The rerun stops at the new command of task "a". In the continuation, the process that sent it has task "b".
func TestAProcessWhoseCommandHadNoEndTakesNoOutcomeOfAnother(t *testing.T) {
	wantSecondStageMeasuredAgain(t, bySpawn, strings.Replace(bySpawn, "pass # after the second stage", `if name == "a": further()`, 1))
}
