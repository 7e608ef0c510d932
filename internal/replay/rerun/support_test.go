package rerun_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/core/rules"
	"github.com/reprise-grid/reprise/internal/replay/journaltest"
	"github.com/reprise-grid/reprise/internal/replay/rerun"
)

// lab is a journal with two quantum devices, which answer each command with a random sample.
type lab struct {
	*journaltest.Journal
	t *testing.T
}

func newLab(t *testing.T, seed uint64, inForce rules.Set) lab {
	j := journaltest.New(seed, 2)
	j.Rules, j.CheckpointEvery = inForce, 3
	j.StartAgent("p", reprisev1.Domain_DOMAIN_QUANTUM, 2)
	j.Run(2)
	return lab{Journal: j, t: t}
}

func (l lab) must(err error) {
	l.t.Helper()
	if err != nil {
		l.t.Fatal(err)
	}
}

func (l lab) submit(source string, spec *reprisev1.JobSpec) model.JobID {
	l.t.Helper()
	id, err := l.Submit("ana", source, spec)
	l.must(err)
	l.Run(1)
	return id
}

func (l lab) wait(id model.JobID) *reprisev1.Job {
	l.t.Helper()
	for range 2000 {
		if l.Run(1); l.Jobs[id].GetEndEpoch() != 0 {
			return l.Jobs[id]
		}
	}
	l.t.Fatalf("job %d does not end", id)
	return nil
}

func (l lab) record(job *reprisev1.Job) *rerun.Recording {
	l.t.Helper()
	r := new(rerun.Recording)
	l.must(r.Record(l.t.Context(), journaltest.Seeking{Source: l.Journal}, job, nil))
	return r
}

func (l lab) commands(job *reprisev1.Job) []*reprisev1.Command {
	return slices.Collect(l.record(job).Commands)
}

func (l lab) rerun(job *reprisev1.Job, source string) rerun.Result {
	l.t.Helper()
	result, err := l.record(job).Run(l.t.Context(), rerun.Program{Filename: "new.star", Source: source})
	l.must(err)
	return result
}

// wantSame wants a program to return what the job did.
func (l lab) wantSame(job *reprisev1.Job, source string) {
	l.t.Helper()
	if got := l.rerun(job, source); job.Result == nil || got.State != rerun.Succeeded || got.Result.GetJson() != job.Result.GetJson() {
		l.t.Errorf("the rerun %s with %s (%s), and the job with %s (%s)", got.State, got.Result.GetJson(), got.Error, job.Result.GetJson(), job.Error)
	}
}

func (l lab) wantStop(job *reprisev1.Job, source, why string) rerun.Result {
	l.t.Helper()
	got := l.rerun(job, source)
	if got.State != rerun.Stopped || got.Result != nil || !strings.Contains(got.Error, why) {
		l.t.Errorf("the rerun %s with %s (%s), want a stop with %q", got.State, got.Result.GetJson(), got.Error, why)
	}
	return got
}

func (l lab) changed(source, old, replacement string) string {
	l.t.Helper()
	if !strings.Contains(source, old) {
		l.t.Fatalf("the program has no %q", old)
	}
	return strings.ReplaceAll(source, old, replacement)
}

func underAllRules(t *testing.T, test func(lab)) {
	for _, inForce := range rules.All() {
		for seed := range uint64(4) {
			test(newLab(t, seed, inForce))
		}
	}
}

const sampling = `
def sample(n):
    w = book("quantum", 0.3)
    got = []
    for i in range(n):
        got.append(run(w, "circuit", inputs = {"i": i}).value["sample"])
        emit("got", got[-1])
    release(w)
    return got

def main(args):
    spawn(sample, 4, domain = "quantum", watch = True)
    return [recv(kind = "exit").value, random.random()]
`

// retrying books again whenever it loses its window. It notes each error, and when it came.
const retrying = `
def sample():
    w, got, errors = book("quantum", 0.1), [], []
    while len(got) < 30:
        o = run(w, "circuit", inputs = {"i": len(got)})
        if o.ok:
            got.append(o.value["sample"])
        else:
            errors.append([o.error, now()])
            w = book("quantum", 0.1)
    return [got, errors]

def main(args):
    spawn(sample, domain = "quantum", watch = True)
    return recv(kind = "exit").value
`
