package debugger_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"connectrpc.com/connect"

	"github.com/reprise-grid/reprise/api/reprisev1"
)

func (u user) inspect(request *reprisev1.InspectRequest) *reprisev1.Inspection {
	u.t.Helper()
	inspection, err := u.Inspect(u.t.Context(), request, nil)
	u.must(err)
	return inspection
}

// innermost writes a process's state and its innermost frame.
func innermost(p *reprisev1.ProcessState) string {
	f := p.Stack[len(p.Stack)-1]
	text := fmt.Sprintf("%s in %s:%d [%s]", p.State, f.Function, f.Line, f.Source)
	for _, v := range f.Variables {
		text += " " + v.Name + "=" + v.Value
	}
	return text
}

func TestInspectShowsEachEpochAsItWas(t *testing.T) {
	u := start(t)
	source := `
def hoarder():
    sleep(3600)

def main(args):
    helper = spawn(hoarder, name = "hoarder")
    for i in range(30):
        send(helper, {"i": i}, tag = i)
        emit("i", i)
        sleep(0.02)
`
	job := u.run("\ufeff"+strings.ReplaceAll(source, "\n", "\r\n"), nil)
	var epochs []uint64
	u.must(u.Logs(t.Context(), &reprisev1.LogsRequest{Job: job, Kinds: []string{"telemetry"}}, func(r *reprisev1.LogsResponse) error {
		for _, block := range r.Blocks {
			epochs = append(epochs, block.Epoch)
		}
		return nil
	}))
	if len(epochs) != 30 {
		t.Fatalf("got telemetry in %d epochs", len(epochs))
	}
	for i, epoch := range epochs {
		processes := u.inspect(&reprisev1.InspectRequest{Job: job, Epoch: epoch}).Parts[0].Processes
		if got, want := innermost(processes[0]), fmt.Sprintf("sleep in main:10 [sleep(0.02)] args={} helper=1 i=%d", i); got != want {
			t.Errorf("got %s, want %s", got, want)
		}
		if p := processes[1]; p.Name != "hoarder" || p.MailboxSize != uint64(i+1) || len(p.Mailbox) != min(i+1, 20) || p.Mailbox[0].Value != `{"i": 0}` {
			t.Errorf("in round %d: %v", i, p)
		}
	}
	if last := u.inspect(&reprisev1.InspectRequest{Job: job, Process: new(uint64(1))}); len(last.Parts[0].Processes[0].Mailbox) != 30 {
		t.Errorf("at the end: %v", last)
	}

	emitted := u.await(&reprisev1.WhyRequest{Job: job, Name: "i", Epoch: epochs[7]}).Steps[0].Place
	stopped := u.inspect(&reprisev1.InspectRequest{Job: job, Epoch: emitted.Epoch, Index: &emitted.Index}).Parts[0].Processes
	// The step has not ended, so its message has not been sent.
	if got := innermost(stopped[0]); got != `running in main:9 [emit("i", i)] args={} helper=1 i=7` || stopped[1].MailboxSize != 7 {
		t.Errorf("in mid-step: %s, with %d messages", got, stopped[1].MailboxSize)
	}

	_, err := u.Inspect(t.Context(), &reprisev1.InspectRequest{Job: job, Epoch: u.wait(job).EndEpoch}, nil)
	u.wantError(err, connect.CodeNotFound, "leave out the epoch")
	_, err = u.Inspect(t.Context(), &reprisev1.InspectRequest{Job: job, Process: new(uint64(5))}, nil)
	u.wantError(err, connect.CodeNotFound, "process 5 was not live")
}

func TestInspectShowsAFailureWithItsVariables(t *testing.T) {
	u := start(t)
	job := u.run(`
def share(counts):
    total = counts["0"]
    return counts["1"] / total

def worker(n):
    share({"0": n})

def main(args):
    if part() == 1:
        spawn(worker, 7, supervisor = supervisor(restarts = 1))
    recv()
`, &reprisev1.JobSpec{Parts: 2})
	const want = `failed in share:4 [return counts["1"] / total] counts={"0": 7} total=7`
	end := u.inspect(&reprisev1.InspectRequest{Job: job})
	if p := end.Parts[0].Processes; end.Parts[0].Part != 1 || len(p) != 2 || p[0].State != "recv" || innermost(p[1]) != want || !strings.Contains(end.StoppedAt.Text, "Traceback") {
		t.Errorf("got %v", end)
	}
	at := u.await(&reprisev1.WhyRequest{Job: job, What: "restart"}).Steps[0].Place
	restart := u.inspect(&reprisev1.InspectRequest{Job: job, Part: &at.Part, Epoch: at.Epoch, Index: &at.Index})
	if got := innermost(restart.Parts[0].Processes[1]); got != want {
		t.Errorf("at the restart: %s", got)
	}
}

func TestInspectPagesThroughEveryPart(t *testing.T) {
	u := start(t)
	job := u.submit(`
def dive(n):
    return dive(n - 1) if n else recv()

def main(args):
    for _ in range(9):
        spawn(dive, 100)
    recv()
`, &reprisev1.JobSpec{Parts: 3})
	var pids []uint64
	for request := (&reprisev1.InspectRequest{Job: job, Limit: 5}); ; {
		page := u.inspect(request)
		for _, part := range page.Parts {
			for _, p := range part.Processes {
				if pids = append(pids, p.Process); p.Name != "main" && (p.StackDepth != 101 || len(p.Stack) != 32 || !strings.HasSuffix(innermost(p), "n=0")) {
					t.Fatalf("got %v", p)
				}
			}
		}
		if request.FromProcess = page.NextProcess; page.NextProcess == 0 {
			break
		}
	}
	if len(slices.Compact(pids)) != 30 || !slices.IsSorted(pids) {
		t.Errorf("got processes %v", pids)
	}
}
