package trials

import (
	"context"
	_ "embed"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/client"
	"github.com/reprise-grid/reprise/internal/lab/audit/load"
	"github.com/reprise-grid/reprise/internal/lab/audit/trace"
)

//go:embed hostile.star
var hostile string

const (
	failed    = reprisev1.JobState_JOB_STATE_FAILED
	cancelled = reprisev1.JobState_JOB_STATE_CANCELLED
	succeeded = reprisev1.JobState_JOB_STATE_SUCCEEDED

	// stormTime is how long a program that breaks no limit runs before it is cancelled.
	stormTime = time.Second
)

// Program is one of hostile.star's, and how it must end.
type Program struct {
	Name string
	End  reprisev1.JobState
	// Starved gives it so little fuel that it is paused in mid-step.
	Starved bool
}

// Programs lists them all. The last five are large, but within the limits.
var Programs = []Program{
	{Name: "recursion", End: failed},
	{Name: "huge_repeat", End: failed},
	{Name: "huge_join", End: failed},
	{Name: "huge_shift", End: failed},
	{Name: "deep_nesting", End: failed},
	{Name: "deep_json", End: failed},
	{Name: "cyclic_value", End: failed},
	{Name: "huge_result", End: failed},
	{Name: "oversized_circuit", End: failed},
	{Name: "exploding_circuit", End: failed},
	{Name: "colliding_keys", End: failed},
	{Name: "endless_loop", End: failed},
	{Name: "telemetry_step", End: failed},
	{Name: "huge_sort", End: failed},
	{Name: "huge_print", End: failed},
	{Name: "hoard", End: failed},
	{Name: "message_storm", End: failed},
	{Name: "spawn_storm", End: failed},
	{Name: "endless_steps", End: cancelled},
	{Name: "crossing_storm", End: cancelled},
	{Name: "booking_storm", End: cancelled},
	{Name: "telemetry_storm", End: cancelled},
	{Name: "endless_loop", End: cancelled, Starved: true},
	{Name: "telemetry_step", End: cancelled, Starved: true},
	{Name: "large_result", End: succeeded},
	{Name: "many_processes", End: succeeded},
	{Name: "large_string", End: succeeded},
	{Name: "large_array", End: succeeded},
	{Name: "large_census", End: succeeded},
}

// Hostile runs programs one after another. None may stall another job.
func Hostile(ctx context.Context, recorder *trace.Recorder, operator *client.Client, programs []Program, say func(string, ...any)) {
	user := operator.As(newName("hostile"))
	for _, p := range programs {
		say("%s", p.Name)
		disturbance(recorder, &trace.Fault{Name: p.Name, Program: true}, func() { recorder.Must(trace.Limits, "running "+p.Name, p.run(ctx, recorder, user)) })
	}
	say("large_program")
	disturbance(recorder, &trace.Fault{Name: "large_program", Program: true}, func() {
		recorder.Must(trace.Limits, "running a large program", runLargeProgram(ctx, recorder, user))
	})
	for what, source := range map[string]string{
		"a huge source":    strings.Repeat("x = 1\n", 1<<18),
		"a long chain":     "def main(args): return " + strings.Repeat("1+", 1<<18) + "1",
		"nested brackets":  "def main(args): return " + strings.Repeat("[", 1<<19),
		"nested negations": "def main(args): return " + strings.Repeat("-", 1<<19) + "1",
	} {
		_, err := user.Submit(ctx, &reprisev1.SubmitRequest{Filename: "hostile.star", Source: source})
		recorder.Try(trace.Limits, "submitting "+what, connect.CodeInvalidArgument, codeOf(err))
	}
}

// runLargeProgram runs one whose bytecode takes about as long to decode as any can.
func runLargeProgram(ctx context.Context, recorder *trace.Recorder, user *client.Client) error {
	source := "def main(args): pass\ndef unused(f):\n" + strings.Repeat(" f(f)\n", 170_000)
	job, err := user.Submit(ctx, &reprisev1.SubmitRequest{Filename: "large.star", Source: source})
	if err == nil {
		job, err = user.Wait(ctx, job.Id)
		recorder.Try(trace.Limits, "the end of a large program", succeeded, job.GetState())
	}
	return err
}

func disturbance(recorder *trace.Recorder, fault *trace.Fault, disturb func()) {
	fault.Start, fault.Single = recorder.Now(), true
	disturb()
	fault.End, fault.Settled = recorder.Now(), recorder.Now()
	recorder.Edit(func(t *trace.Trace) { t.Faults = append(t.Faults, fault) })
}

func (p Program) run(ctx context.Context, recorder *trace.Recorder, user *client.Client) error {
	ctx, stop := context.WithTimeout(ctx, load.Patience)
	defer stop()
	spec := &reprisev1.JobSpec{ArgsJson: fmt.Sprintf(`{"try": %q}`, p.Name), Parts: 2, MemoryMib: 64}
	if p.End == succeeded {
		spec.MemoryMib = 512
	}
	if p.Starved {
		spec.Millicores = 1
	}
	job, err := user.Submit(ctx, &reprisev1.SubmitRequest{Filename: "hostile.star", Source: hostile, Spec: spec})
	if err == nil && p.End == cancelled {
		load.Sleep(ctx, stormTime)
		_, err = user.Cancel(ctx, job.Id)
	}
	if err == nil {
		job, err = user.Wait(ctx, job.Id)
	}
	if err != nil {
		return err
	}
	recorder.Try(trace.Limits, fmt.Sprintf("the end of %s (%.200s)", p.Name, job.Error), p.End, job.State)
	if p.End != failed {
		return nil
	}
	recorder.Try(trace.Limits, p.Name+" fails in its own code", true, strings.Contains(job.Error, p.Name) || p.Name == "huge_result" || strings.Contains(job.Error, "device_error"))
	faults, err := client.Call(ctx, user, client.API.ListFaults, &reprisev1.ListFaultsRequest{Job: job.Id})
	recorder.Try(trace.Limits, "the faults logged for "+p.Name, 1, len(faults.GetFaults()))
	return err
}

const (
	counter = "def main(args):\n    n = 0\n    while recv().kind == 'client':\n        n += 1\n    return n\n"
	// floodSessions of 50,000 messages are twice a researcher's burst.
	floodSessions = 8
	// The flood of bytes has largeMessages in each session. In place of 50,000 messages, each has a megabyte.
	largeMessages, bytesPerMessage = 7, 20
	// logStreams is as many as one researcher may have open at a node.
	logStreams = 128
)

// Overload has one researcher ask too much of one node. The excess must be refused with
// a hint, other researchers must be served, and all that was acknowledged must arrive.
func Overload(ctx context.Context, recorder *trace.Recorder, operator, oneNode *client.Client, flood int) {
	ctx, stop := context.WithTimeout(ctx, load.Patience)
	defer stop()
	name := newName("greedy")
	user := oneNode.As(name)
	job, err := user.Submit(ctx, &reprisev1.SubmitRequest{Filename: "counter.star", Source: counter})
	if !recorder.Must(trace.Limits, "submitting the flood's job", err) {
		return
	}
	disturbance(recorder, &trace.Fault{Name: "log streams"}, func() { holdStreams(ctx, recorder, user, oneNode, job) })
	disturbance(recorder, &trace.Fault{Name: "message flood"}, func() { sendFlood(ctx, recorder, operator.As(name), user, job, flood, 0) })
	if job, err = user.Submit(ctx, &reprisev1.SubmitRequest{Filename: "counter.star", Source: counter}); recorder.Must(trace.Limits, "submitting it again", err) {
		disturbance(recorder, &trace.Fault{Name: "byte flood"}, func() {
			sendFlood(ctx, recorder, operator.As(name), user, job, largeMessages, flood*bytesPerMessage)
		})
	}
}

// sendFlood sends one request from each session to one node, all at once, and repeats those that it refuses at any.
func sendFlood(ctx context.Context, recorder *trace.Recorder, anyNode, oneNode *client.Client, job *reprisev1.Job, messages, size int) {
	var refusals atomic.Int64
	var senders sync.WaitGroup
	payload := &reprisev1.Payload{Value: &reprisev1.Payload_Raw{Raw: make([]byte, size)}}
	if size == 0 {
		payload = nil
	}
	for session := range floodSessions {
		req := &reprisev1.SendRequest{Session: fmt.Sprint(session)}
		for seq := range uint64(messages) {
			req.Messages = append(req.Messages, &reprisev1.ClientMessage{Job: job.Id, Seq: seq + 1, Payload: payload})
		}
		senders.Go(func() {
			_, err := oneNode.API().Send(ctx, connect.NewRequest(req))
			if hinted(err) {
				refusals.Add(1)
			}
			if err != nil {
				recorder.Must(trace.Limits, "repeating a refused flood", call(ctx, anyNode, client.API.Send, req))
			}
		})
	}
	senders.Wait()
	_, err := oneNode.Finish(ctx, job.Id)
	if err == nil {
		job, err = oneNode.Wait(ctx, job.Id)
	}
	recorder.Must(trace.Limits, "finishing the flood's job", err)
	recorder.Try(trace.Limits, fmt.Sprintf("the messages that arrived of a flood, with %d requests refused at first", refusals.Load()),
		floodSessions*messages, job.GetResult().GetJson())
}

func hinted(err error) bool {
	failure, ok := errors.AsType[*connect.Error](err)
	return ok && failure.Code() == connect.CodeResourceExhausted && failure.Meta().Get(client.RetryHeader) != ""
}

func holdStreams(ctx context.Context, recorder *trace.Recorder, user, another *client.Client, job *reprisev1.Job) {
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	open := func(c *client.Client) error {
		stream, err := c.API().Logs(ctx, connect.NewRequest(&reprisev1.LogsRequest{Job: job.Id, Follow: true}))
		if err == nil && !stream.Receive() {
			err = stream.Err()
		}
		return err
	}
	errs := make([]error, logStreams)
	var opening sync.WaitGroup
	for i := range errs {
		opening.Go(func() { errs[i] = open(user) })
	}
	opening.Wait()
	recorder.Must(trace.Limits, "opening as many log streams as allowed", errors.Join(slices.Compact(errs)...))
	recorder.Try(trace.Limits, "one stream more is refused with a hint", true, hinted(open(user)))
	recorder.Must(trace.Limits, "another user opens a stream meanwhile", open(another))
}
