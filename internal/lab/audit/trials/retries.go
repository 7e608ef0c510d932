package trials

import (
	"context"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/client"
	"github.com/reprise-grid/reprise/internal/lab/audit/load"
	"github.com/reprise-grid/reprise/internal/lab/audit/trace"
)

// adder returns the sum of its messages. Its timer keeps epochs short.
const adder = `
def main(args):
    total = 0
    while True:
        m = recv(timeout = 0.1)
        if m and m.kind == "finish":
            return total
        total += m.value if m else 0
`

// LateRetries repeats a submission and a message, as a client does that missed the answers and then slept. age lets that time pass for the job.
func LateRetries(ctx context.Context, recorder *trace.Recorder, api *client.Client, age func(ctx context.Context, job uint64) error) {
	ctx, cancel := context.WithTimeout(ctx, load.Patience)
	defer cancel()
	submission := &reprisev1.SubmitRequest{RequestId: newName("late"), Source: adder}
	job, err := api.Submit(ctx, submission)
	if !recorder.Must(trace.Delivery, "submitting a job for late retries", err) {
		return
	}
	send := func(seq uint64, value string) error {
		return sendValue(ctx, api, submission.RequestId, job.Id, seq, value)
	}
	if !recorder.Must(trace.Delivery, "sending a message", send(1, "100")) || !recorder.Must(trace.Recovery, "letting time pass", age(ctx, job.Id)) {
		return
	}
	recorder.Must(trace.Delivery, "repeating a message late", send(1, "100"))
	recorder.Must(trace.Delivery, "sending the next", send(2, "1"))
	again, err := api.Submit(ctx, submission)
	if recorder.Must(trace.Saved, "repeating a submission late", err) {
		recorder.Try(trace.Saved, "the job of a late retry", job.Id, again.Id)
	}
	if ended, err := finish(ctx, api, job.Id); recorder.Must(trace.Recovery, "finishing the job of the late retries", err) {
		recorder.Try(trace.Delivery, "100, a late retry of it, and 1", "101", ended.Result.GetJson())
	}
}

func sendValue(ctx context.Context, api *client.Client, session string, job, seq uint64, value string) error {
	message := &reprisev1.ClientMessage{Job: job, Seq: seq, Payload: &reprisev1.Payload{Value: &reprisev1.Payload_Json{Json: value}}}
	return call(ctx, api, client.API.Send, &reprisev1.SendRequest{Session: session, Messages: []*reprisev1.ClientMessage{message}})
}

func finish(ctx context.Context, api *client.Client, job uint64) (*reprisev1.Job, error) {
	if _, err := api.Finish(ctx, job); err != nil {
		return nil, err
	}
	return api.Wait(ctx, job)
}
