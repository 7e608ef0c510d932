package rerun_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/core/rules"
	"github.com/reprise-grid/reprise/internal/core/vm"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/replay"
	"github.com/reprise-grid/reprise/internal/replay/rerun"
)

func TestOtherTimingAndBookingsGetTheSameOutcomes(t *testing.T) {
	underAllRules(t, func(l lab) {
		job := l.wait(l.submit(sampling, nil))
		for _, change := range [][2]string{
			{"0.3", "0.3"}, {"0.3", "60"}, {`book("quantum"`, `book("p/0"`},
			{`emit("got", got[-1])`, "sleep(100)"}, {"    w = book", "    sleep(100)\n    w = book"},
			{`emit("got", got[-1])`, `release(w); w = book("quantum", 1)`},
			{"    spawn(sample", "    spawn(lambda: 0)\n    spawn(sample"},
		} {
			l.wantSame(job, l.changed(sampling, change[0], change[1]))
		}
		got := l.rerun(job, l.changed(sampling, "return got", "return len(got)"))
		if !strings.HasPrefix(got.Result.GetJson(), "[4,") || len(got.Telemetry) != 4 || got.RerunOf != job.Id || got.CommandsMatched != 4 {
			t.Errorf("got %v", got.Rerun)
		}
	})
}

func TestItStopsWhereTheRecordHasNoAnswer(t *testing.T) {
	underAllRules(t, func(l lab) {
		job := l.wait(l.submit(sampling, nil))
		got := l.wantStop(job, l.changed(sampling, `{"i": i}`, `{"i": [0, 1, 3, 2][i]}`), "command 3 differs")
		if !strings.Contains(got.Asked.GetRequest().GetJson(), `"i":3`) || !strings.Contains(got.Recorded.GetRequest().GetJson(), `"i":2`) || len(got.Telemetry) != 2 {
			t.Errorf("got %v", got.Rerun)
		}
		l.wantStop(job, l.changed(sampling, "sample, 4", "sample, 5"), "command 5 has no recorded outcome")
		l.wantStop(job, l.changed(sampling, `{"i": i}`, `{"i": 0}`), "command 2 differs")
		l.wantStop(job, l.changed(sampling, `book("quantum"`, `book("p/1"`), "had no such device")
		l.wantStop(job, l.changed(sampling, "release(w)", "recv()"), "still waits")
	})
}

func TestAJobOfTheFirstRulesTakesAProgramInTheLatestLanguage(t *testing.T) {
	l := newLab(t, 1, rules.All()[0])
	l.wantSame(l.wait(l.submit(sampling, nil)), l.changed(sampling, `emit("got", got[-1])`, `print(f"got {got}")`))
}

func TestBadPrograms(t *testing.T) {
	l := newLab(t, 1, rules.Latest())
	job := l.wait(l.submit(sampling, nil))
	if got := l.rerun(job, l.changed(sampling, "return got", "return got[9]")); got.State != rerun.Failed || !strings.Contains(got.Error, "new.star:9") {
		t.Errorf("got %v", got.Rerun)
	}
	_, err := l.record(job).Run(t.Context(), rerun.Program{Filename: "new.star", Source: "def main("})
	if _, is := errors.AsType[*vm.CompileError](err); !is {
		t.Errorf("got %v", err)
	}
}

func TestAChangedHistoryIsRefused(t *testing.T) {
	l := newLab(t, 1, rules.Latest())
	job := l.wait(l.submit(sampling, nil))
	for _, inputs := range l.Lanes[model.CellOf(1, 0, 2).Lane()].Epochs {
		for i, in := range inputs {
			inputs[i].Body = []byte(strings.Replace(string(in.Body), `{"sample": `, `{"sample":-`, 1))
		}
	}
	err := new(rerun.Recording).Record(t.Context(), l, job, nil)
	if _, is := errors.AsType[replay.DivergedError](err); !is {
		t.Errorf("got %v", err)
	}
}

func TestFaultsAndEndedWindowsRecur(t *testing.T) {
	underAllRules(t, func(l lab) {
		id := l.submit(retrying, nil)
		l.Run(12)
		l.Fail("p/0")
		job := l.wait(id)
		if result := job.Result.GetJson(); !strings.Contains(result, "revoked") || !strings.Contains(result, "window_ended") {
			t.Fatalf("the job met too few errors: %s", result)
		}
		l.wantSame(job, retrying)

		// A long window does not end, so the retries answer. It is still revoked, since the job went on with another device.
		got := l.rerun(job, l.changed(l.changed(retrying, "0.1", "60"), "now()", "w.device"))
		if samples, _, _ := strings.Cut(job.Result.GetJson(), "]"); got.Result.GetJson() != samples+`],[["revoked","p/0"]]]` {
			t.Errorf("got %v, want the samples of %s", got.Rerun, job.Result)
		}
	})
}

func TestACommandThatWasCancelledHasNoOutcome(t *testing.T) {
	underAllRules(t, func(l lab) {
		source := l.changed(sampling, `book("quantum", 0.3)`, `book("quantum", 0.3, at = now() + 5)`)
		id := l.submit(l.changed(source, ".value[\"sample\"]", ".value"), nil)
		l.Run(20)
		l.Control(&journalpb.Control{Kind: &journalpb.Control_Cancel{Cancel: uint64(id)}})
		job := l.wait(id)
		if got := l.wantStop(job, source, "command 1 has no recorded outcome"); got.Recorded.GetError() != "job_ended" || got.Telemetry != nil {
			t.Errorf("got %v", got.Rerun)
		}
	})
}

func TestPartsClientsServicesAndFinishing(t *testing.T) {
	const service = `
def main(args):
    while True:
        m = recv()
        reply(m.origin, m.value + random.random())
`
	const source = `
def main(args):
    if part() == 1:
        send(0, call("service", 1).value)
        return
    seen = []
    while True:
        m = recv()
        if m.kind == "finish":
            return sorted(seen)
        seen.append(m.value)
`
	underAllRules(t, func(l lab) {
		l.submit(service, &reprisev1.JobSpec{Serves: "service"})
		id := l.submit(source, &reprisev1.JobSpec{Parts: 2, Links: []string{"service"}})
		l.Send(id, 0, model.Item{Flags: model.FlagJSON, Payload: []byte("7")})
		l.Run(30)
		l.Control(&journalpb.Control{Kind: &journalpb.Control_Finish{Finish: uint64(id)}})
		job := l.wait(id)
		l.wantSame(job, source)
		l.wantSame(job, l.changed(source, "        send(0", "        sleep(0.2)\n        send(0"))
		l.wantStop(job, l.changed(source, `"service", 1`, `"service", 2`), `call 1 to "service"`)
	})
}

func TestFreeRunningResults(t *testing.T) {
	const source = `
def main(args):
    w = book("quantum", 0.5, wait = False)
    keys = []
    while len(keys) < 10:
        m = recv()
        if m.kind == "window":
            break
        keys.append(m.key)
    release(w)
    sleep(0.2)
    return keys
`
	underAllRules(t, func(l lab) {
		l.ResultsPerEpoch = 2
		job := l.wait(l.submit(source, nil))
		l.wantSame(job, source)
		l.wantStop(job, l.changed(source, "< 10", "< 1000"), "held for longer")
		l.wantStop(job, l.changed(source, "0.5", "0.6"), "free-running")
	})
}

func TestCommandsAreListedInFull(t *testing.T) {
	underAllRules(t, func(l lab) {
		job := l.wait(l.submit(sampling, nil))
		var samples []string
		for i, c := range l.commands(job) {
			want := fmt.Sprintf(`{"program":"circuit","shots":1024,"inputs":{"i":%d},"stream":false}`, i)
			if c.Id != uint64(i+1) || c.Process != 1 || c.Device != "p/0" || c.Request.GetJson() != want || c.EndedAt == nil || c.Error != "" {
				t.Errorf("command %d is %v", i+1, c)
			}
			samples = append(samples, strings.Trim(c.Value.GetJson(), `{"sample: }`))
		}
		if want := "[[" + strings.Join(samples, ",") + "],"; len(samples) != 4 || !strings.HasPrefix(job.Result.GetJson(), want) {
			t.Errorf("the commands gave %v, and the job %s", samples, job.Result)
		}
	})
}
