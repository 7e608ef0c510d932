package gateway

import (
	"testing"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/client"
	"github.com/reprise-grid/reprise/internal/api/access"
	"github.com/reprise-grid/reprise/test/tier"
)

func TestTheServicesOfAJobThatEndedUnderAnEarlierReleaseAreHeard(t *testing.T) {
	tier.RealClock(t)
	t.Parallel()
	c := startCluster(t)
	service := must(c.operator.Submit(t.Context(), &reprisev1.SubmitRequest{
		Source: "def main(args):\n    m = recv()\n    reply(m.value)\n    reply(m.origin)\n", Spec: &reprisev1.JobSpec{Serves: "s"},
	}))
	job := must(c.operator.Submit(t.Context(), &reprisev1.SubmitRequest{Source: "def main(args): call('s', recv().origin)", Spec: &reprisev1.JobSpec{Links: []string{"s"}}}))
	question := message(job.Id, 1)
	question.Messages[0].WantReply = true
	call(t, c.operator, client.API.Send, question)
	job = must(c.operator.Wait(t.Context(), job.Id))

	g := c.gateways[0]
	eventually(t, "news of the job's end", func() bool { return g.uplink.Jobs.Epoch() > job.EndEpoch+2 })
	job.Services = nil // That is how those releases described it.
	g.known.note(job)
	if replies, err := c.readReplies(0, job.Id, 0, job.EndEpoch); err != nil || len(replies) != 1 || replies[0].Job != service.Id {
		t.Errorf("the replies are %v: %v", replies, err)
	}
	if len(g.known.get(access.CallerOf(c.asOperator(g)), job.Id).services) > 0 {
		t.Error("the node has learnt the services some other way")
	}
}
