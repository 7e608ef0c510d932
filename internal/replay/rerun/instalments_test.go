package rerun_test

import (
	"strings"
	"testing"
	"time"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/core/rules"
	"github.com/reprise-grid/reprise/internal/replay"
)

// sweeping has each part send rounds of 100 commands.
const sweeping = `
def sample(rounds):
    w, total = book("quantum", 1.5), 0
    for r in range(rounds):
        for i in range(100):
            run(w, "circuit", inputs = {"i": i}, wait = False)
        for _ in range(100):
            total = (total * 31 + recv(kind = "result").value["sample"]) % 1000003
    release(w)
    return total

def main(args):
    spawn(sample, 20, domain = "quantum", watch = True)
    total = recv(kind = "exit").value
    if part() == 0:
        return [total, recv().value]
    send(pid(0, 0), total)
`

func TestALargeLoanComesInInstalments(t *testing.T) {
	l := newLab(t, 1, rules.Latest())
	l.SampleBytes = 500
	job := l.wait(l.submit(sweeping, &reprisev1.JobSpec{Parts: 2}))
	l.Fail("p/0", "p/1")
	if loan := l.rerun(job, sweeping).Loan(); len(loan.Submitted.Outcomes) > 0 || len(loan.Submitted.Instalments) != 2 || loan.Submitted.Instalments[1] < 2 {
		t.Fatalf("the loan is submitted with %d outcomes and the instalments %v", len(loan.Submitted.Outcomes), loan.Submitted.Instalments)
	}
	next := l.wait(l.continued(job, sweeping))
	if l.wantBorrowed(next, job, 4000, 4000); next.Result.GetJson() != job.Result.GetJson() {
		t.Errorf("got %s, want %s", next.Result, job.Result)
	}
	l.wantSame(next, sweeping)
	l.wantBorrowed(l.wait(l.continued(next, sweeping)), job, 4000, 4000)

	// This checkpoint holds a part of the loan.
	from := model.Epoch(next.StartEpoch+2) / l.CheckpointEvery * l.CheckpointEvery
	if report, err := replay.Grid(t.Context(), l, replay.Options{From: from, Through: model.Epoch(next.EndEpoch)}); err != nil || report.Divergence != nil {
		t.Fatalf("from epoch %d: %v, %v", from, report, err)
	}
}

func TestAnOutcomeIsLentInSeveralInstalments(t *testing.T) {
	l := newLab(t, 1, rules.Latest())
	l.SampleBytes = 1200 << 10
	job := l.wait(l.submit(sampling, nil))
	l.wantBorrowed(l.wait(l.continued(job, l.changed(sampling, "sample, 4", "sample, 5"))), job, 4, 5)
}

func TestALoanThatBreaksOffFailsTheJobBeforeItRuns(t *testing.T) {
	l := newLab(t, 1, rules.Latest())
	l.SampleBytes = 300 << 10
	id, loan := l.submitContinuation(l.wait(l.submit(sampling, nil)), sampling)
	l.Run(1)
	for batch := range loan.Instalments(id, len(l.Lanes)-1, 0) {
		if in := batch[0]; in.Seq != 1 { // The others are not taken in its place.
			l.Offer(*in)
		}
	}
	if l.Run(50); l.Jobs[id].State != reprisev1.JobState_JOB_STATE_RUNNING {
		t.Fatalf("got %v", l.Jobs[id])
	}
	l.Step(l.Now()+model.Time(10*time.Minute), false)
	if job := l.wait(id); job.State != reprisev1.JobState_JOB_STATE_FAILED || !strings.Contains(job.Error, "stopped coming") || len(l.commands(job)) > 0 {
		t.Errorf("got %v", job)
	}
}

// Only part 1 borrows, and part 0 writes to its child at once.
func TestNoPartRunsBeforeAllHaveTheirLoans(t *testing.T) {
	const source = `
def sample():
    scale, w = recv(timeout = 0.05), book("quantum", 0.3)
    for i in range(4):
        run(w, "circuit", inputs = {"i": i})
    send(pid(0, 0), scale and scale.value)

def main(args):
    if part() == 1:
        spawn(sample, domain = "quantum")
        send(pid(0, 0), "ready")
    elif part() == 0:
        send(pid(1, 1), 7)
        return [bool(recv(timeout = 0.05)), recv().value]
`
	l := newLab(t, 1, rules.Latest())
	l.SampleBytes, l.Lateness = 1200<<10, 0
	job := l.wait(l.submit(source, &reprisev1.JobSpec{Parts: 3}))
	next := l.wait(l.continued(job, source))
	if l.wantBorrowed(next, job, 4, 4); next.Result.GetJson() != "[true,7]" {
		t.Errorf("got %s, and the first job %s", next.Result, job.Result)
	}
	l.wantSame(next, source)
}
