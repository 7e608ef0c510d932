package gateway

import (
	"testing"

	"connectrpc.com/connect"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/client"
	"github.com/reprise-grid/reprise/test/tier"
)

func TestRepliesAreReadThroughNowOrNotAtAll(t *testing.T) {
	tier.RealClock(t)
	t.Parallel()
	c := startCluster(t)
	running, ended := submit(t, c.operator, echoProgram), submit(t, c.operator, "def main(args): reply(recv().origin, 1)")
	alone, others := c.client(c.token, c.endpoints[2]), c.client(c.token, c.endpoints[:2]...)
	call(t, alone, client.API.WhoAmI, &reprisev1.WhoAmIRequest{})
	c.isolated.Store(c.topology.Nodes[2].Id)
	request := &reprisev1.ReadRepliesRequest{Sessions: []string{"s"}, ThroughNow: true}
	ask := func(job uint64) {
		question := message(job, 1)
		question.Messages[0].WantReply = true
		call(t, others, client.API.Send, question)
		request.Jobs = append(request.Jobs, &reprisev1.ReadRepliesRequest_Job{Id: job})
	}
	ask(ended.Id)
	must(others.Wait(t.Context(), ended.Id))
	ask(running.Id)

	replied := map[uint64]bool{}
	err := client.Stream(t.Context(), others, client.API.ReadReplies, func() *reprisev1.ReadRepliesRequest { return request }, func(r *reprisev1.RepliesResponse) error {
		for _, reply := range r.Replies {
			replied[reply.Job] = true
		}
		return nil
	})
	if err != nil || len(replied) != 2 {
		t.Errorf("the jobs %v have replied: %v", replied, err)
	}

	stale := must(alone.API().ReadReplies(t.Context(), connect.NewRequest(request)))
	if stale.Receive() || connect.CodeOf(stale.Err()) != connect.CodeUnavailable {
		t.Errorf("a node that is cut off answers %v, %v", stale.Msg(), stale.Err())
	}
}
