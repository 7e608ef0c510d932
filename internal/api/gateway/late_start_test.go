package gateway

import (
	"slices"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/client"
	"github.com/reprise-grid/reprise/internal/core/model"
)

// The service replies to the address that it is called with, and the job that calls it does too.
const (
	passedTo = "def main(args):\n    while True:\n        m = recv()\n        reply(m.value, 'service')\n        reply(m.origin)\n"
	passing  = "def main(args):\n    m = recv()\n    call('s', m.origin)\n    reply(m.origin, 'job')\n"
)

// submitWaiting returns a job that waits for another, and a way to start it and ask it once in the session "s".
func submitWaiting(t *testing.T, api *client.Client) (job *reprisev1.Job, ask func()) {
	first := submit(t, api, echoProgram).Id
	job = must(api.Submit(t.Context(), &reprisev1.SubmitRequest{Source: passing, Spec: &reprisev1.JobSpec{Links: []string{"s"}, After: []uint64{first}}}))
	return job, func() {
		call(t, api, client.API.Finish, &reprisev1.FinishRequest{Job: first})
		eventually(t, "the job to start", func() bool { return !must(api.Job(t.Context(), job.Id)).Unstarted })
		call(t, api, client.API.Send, &reprisev1.SendRequest{Session: "s", Messages: []*reprisev1.ClientMessage{{Job: job.Id, Seq: 1, WantReply: true}}})
	}
}

// loggedReplies returns the sorted payloads that ReadReplies gives.
func loggedReplies(t *testing.T, api *client.Client, request *reprisev1.ReadRepliesRequest) (got []string) {
	stream := must(api.API().ReadReplies(t.Context(), connect.NewRequest(request)))
	for stream.Receive() {
		for _, reply := range stream.Msg().Replies {
			got = append(got, reply.Payload.GetJson())
		}
	}
	if stream.Err() != nil {
		t.Error(stream.Err())
	}
	return slices.Sorted(slices.Values(got))
}

func TestCallsAreToldFromAnswersThoughAServiceIsNewerThanItsCaller(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	api, g := c.operator, c.gateways[0]
	old := must(api.Submit(t.Context(), &reprisev1.SubmitRequest{Source: passedTo, Spec: &reprisev1.JobSpec{Serves: "s"}}))
	job, ask := submitWaiting(t, api)
	service := must(api.Submit(t.Context(), &reprisev1.SubmitRequest{Source: passedTo, Spec: &reprisev1.JobSpec{Serves: "s", Replaces: old.Id}}))
	ask()
	end := must(api.Wait(t.Context(), job.Id)).EndEpoch
	for named, replier := range map[uint64]uint64{job.Id: service.Id, service.Id: job.Id} {
		heard, err := g.newHearing([]uint64{named}).sift(c.asOperator(g), model.SessionAddress(4*named), []*reprisev1.Reply{{Job: replier, Epoch: end}})
		if err != nil || (len(heard) == 1) != (named == job.Id) {
			t.Errorf("job %d calls job %d, and who names job %d hears %v: %v", job.Id, service.Id, named, heard, err)
		}
	}
}

func TestRepliesAreReadFromTheServicesOfAJobThatStartsMeanwhile(t *testing.T) {
	t.Parallel()
	api := startCluster(t).operator
	must(api.Submit(t.Context(), &reprisev1.SubmitRequest{Source: passedTo, Spec: &reprisev1.JobSpec{Serves: "s"}}))
	submit(t, api, "def main(args):\n    while True:\n        sleep(0)\n") // An idle cluster seals few epochs.
	job, ask := submitWaiting(t, api)
	request := &reprisev1.ReadRepliesRequest{Sessions: []string{"s"}, Jobs: []*reprisev1.ReadRepliesRequest_Job{{Id: job.Id}}}
	if got := loggedReplies(t, api, request); len(got) > 0 {
		t.Errorf("a job that waits has replied %q", got)
	}
	request.ThroughEpoch = job.StartEpoch + 200
	early := make(chan []string)
	go func() { early <- loggedReplies(t, api, request) }()
	time.Sleep(200 * time.Millisecond)
	ask()
	if got, want := <-early, loggedReplies(t, api, request); !slices.Equal(got, want) {
		t.Errorf("the replies were %q, and are now %q", got, want)
	}
}
