package debugger_test

import (
	"strings"
	"testing"

	"connectrpc.com/connect"

	"github.com/reprise-grid/reprise/api/reprisev1"
)

func (u user) diff(job, other uint64, kinds ...string) *reprisev1.Comparison {
	u.t.Helper()
	comparison, err := u.Diff(u.t.Context(), &reprisev1.DiffRequest{Job: job, OtherJob: other, Kinds: kinds}, nil)
	u.must(err)
	return comparison
}

func TestDiffIgnoresIDsTimesAndInterleaving(t *testing.T) {
	u := start(t, "alpha")
	const source = `
def ticker(pause):
    for i in range(4):
        sleep(pause)
        emit("tick", [i, random.random()])

def main(args):
    if part() == 1:
        emit("relayed", recv().value)
        send(0, None)
        return
    m = recv()
    reply(m.origin, m.value)
    release(book("alpha/q0", 0.5))
    for pause in args["pauses"]:
        spawn(ticker, pause)
    sleep(0.5)
    send(pid(1, 0), m.value)
    recv(kind = "message")
`
	run := func(pauses, message string) uint64 {
		job := u.submit(source, &reprisev1.JobSpec{Parts: 2, Seed: 5, ArgsJson: `{"pauses": ` + pauses + `}`})
		u.send(job, 0, message)
		return u.wait(job).Id
	}
	first := run("[0, 0.03]", "1")
	if c := u.diff(first, run("[0.03, 0]", "1")); c.Differing != 0 || c.Matched < 20 || !c.Complete || len(c.Settings) != 1 || c.Settings[0].Name != "args" {
		t.Errorf("got %v", c)
	}
	c := u.diff(first, run("[0, 0.03]", "2"))
	if d := c.Differences[0]; c.Differing != 2 || d.Thread != "process 0" || d.Event.Value != "1" || d.OtherEvent.Value != "2" || len(c.Settings) != 0 {
		t.Errorf("got %v", c)
	}
}

func TestDiffFindsTheFirstDifference(t *testing.T) {
	u := start(t)
	const source = `
def main(args):
    for i in range(args.get("rounds", 5000)):
        emit_each("v", floats([i, math.nan, args.get("x", 0.5) if i >= 4321 else 0]))
        if i % 500 == 0:
            sleep(0)
    if args.get("wait"):
        recv()
`
	base := u.run(source, nil)
	c := u.diff(base, u.run(source, &reprisev1.JobSpec{ArgsJson: `{"x": 0.25}`}))
	if d := c.Differences[0]; c.Differing != 1 || d.Matched != 1+4321 || d.Detail != "element 2 is 0.5, and in the other run 0.25" {
		t.Errorf("got %v", c)
	}
	if e := u.await(about(c.Differences[0].OtherEvent.Place)); !strings.Contains(e.Steps[0].Text, "4321, NaN, 0.25") {
		t.Errorf("the difference's place holds %v", e.Steps[0])
	}

	short := u.run(source, &reprisev1.JobSpec{ArgsJson: `{"rounds": 10}`})
	if d := u.diff(short, base, "telemetry").Differences[0]; d.Matched != 10 || d.Event != nil || !strings.Contains(d.OtherEvent.Text, "v = 10,") {
		t.Errorf("got %v", d)
	}
	if c := u.diff(base, u.submit(source, &reprisev1.JobSpec{ArgsJson: `{"wait": true}`})); c.Differing != 0 || c.Complete {
		t.Errorf("a job that has yet to get there differs: %v", c)
	}
	_, err := u.Diff(t.Context(), &reprisev1.DiffRequest{Job: base, OtherJob: short, Kinds: []string{"nonsense"}}, nil)
	u.wantError(err, connect.CodeInvalidArgument, "not a kind of record")
}

func TestDiffSeesWhatIsSentToAService(t *testing.T) {
	u := start(t)
	u.submit("def main(args):\n    while True:\n        reply(recv().origin, 'stored')\n", &reprisev1.JobSpec{Serves: "store"})
	const source = `
def store(i, value):
    sleep(0.1 * i)
    call("store", value)

def main(args):
    for i, value in enumerate(args["values"]):
        spawn(store, i, value, watch = True)
    for _ in args["values"]:
        recv(kind = "exit")
`
	run := func(values string) uint64 {
		return u.run(source, &reprisev1.JobSpec{Links: []string{"store"}, ArgsJson: `{"values": ` + values + `}`})
	}
	first := run("[1, 2]")
	if c := u.diff(first, run("[2, 1]"), "sent"); c.Differing != 0 || !c.Complete {
		t.Errorf("the same calls in another order differ: %v", c)
	}
	if c := u.diff(first, run("[1, 3]")); c.Differing != 1 || !strings.Contains(c.Differences[0].Thread, "calls") || c.Differences[0].OtherEvent == nil {
		t.Errorf("got %v", c)
	}
}
