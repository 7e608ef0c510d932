package gateway

import (
	"context"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/client"
)

func TestAnotherNodeHearsTheServiceOfAJobThatWasUnshared(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	_, adasToken := c.researcher("ada")
	_, bobsToken := c.researcher("bob")
	ada := c.client(adasToken.Token, c.endpoints[0])
	const repeating = "def main(args):\n    m = recv()\n    reply(m.origin)\n    while True:\n        reply(m.value)\n        sleep(0.05)\n"
	const calling = "def main(args):\n    call('s', recv().origin)\n"
	service := must(ada.Submit(t.Context(), &reprisev1.SubmitRequest{Source: repeating, Spec: &reprisev1.JobSpec{Serves: "s"}})).Id
	job := must(ada.Submit(t.Context(), &reprisev1.SubmitRequest{Source: calling, Spec: &reprisev1.JobSpec{Links: []string{"s"}}})).Id
	must(ada.Amend(t.Context(), &reprisev1.AmendJobRequest{Job: job, SharedWith: []string{"bob"}}))
	first := message(job, 1)
	first.Messages[0].WantReply = true
	call(t, c.client(bobsToken.Token, c.endpoints[0]), client.API.Send, first)
	must(ada.Wait(t.Context(), job))
	must(ada.Amend(t.Context(), &reprisev1.AmendJobRequest{Job: job, Unshare: []string{"bob"}}))
	bob := c.client(bobsToken.Token, c.endpoints[1])
	eventually(t, "the job to be unshared", func() bool {
		_, err := bob.Job(t.Context(), job)
		return connect.CodeOf(err) == connect.CodeNotFound
	})

	ctx, stop := context.WithTimeout(t.Context(), time.Minute)
	defer stop()
	stream := must(bob.API().Replies(ctx, connect.NewRequest(&reprisev1.RepliesRequest{Session: first.Session, Written: []uint64{job}})))
	for stream.Receive() {
		if replies := stream.Msg().Replies; len(replies) > 0 && replies[0].Job == service {
			return
		}
	}
	t.Errorf("the service was not heard: %v", stream.Err())
}
