package gateway

import (
	"slices"
	"testing"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/client"
	"github.com/reprise-grid/reprise/internal/api/access"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

// Of two jobs that link to a service, only the second calls it. The service replies to the session once both have ended.
func TestASessionThatDropsItsSpentJobsStillHearsTheirServices(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	ada, g := c.operator.As("ada"), c.gateways[0]
	ctx := access.AsHolder(t.Context(), &journalpb.Token{User: "ada"})
	start := func(body string, spec *reprisev1.JobSpec) uint64 {
		return must(ada.Submit(ctx, &reprisev1.SubmitRequest{Source: "def main(args):\n    m = recv()\n    " + body + "\n", Spec: spec})).Id
	}
	service := start("reply(m.origin)\n    recv(kind = 'client')\n    reply(m.value, 7)", &reprisev1.JobSpec{Serves: "s"})
	links := &reprisev1.JobSpec{Links: []string{"s"}}
	plain, silent, caller, live := start("pass", nil), start("pass", links), start("call('s', m.origin)", links), submit(t, ada, echoProgram).Id
	var ended uint64
	for _, id := range []uint64{plain, silent, caller} {
		call(t, ada, client.API.Send, &reprisev1.SendRequest{Session: "s", Messages: []*reprisev1.ClientMessage{{Job: id, Seq: 1, WantReply: true}}})
		ended = must(ada.Wait(ctx, id)).EndEpoch
	}
	eventually(t, "the node to know of the ends", func() bool { return g.known.peek(caller) != nil && g.known.peek(caller).end != 0 })
	listed := func(after uint64, ids ...uint64) (jobs []*reprisev1.ReadRepliesRequest_Job) {
		for _, id := range ids {
			jobs = append(jobs, &reprisev1.ReadRepliesRequest_Job{Id: id, AfterEpoch: after})
		}
		return jobs
	}
	for after, want := range map[uint64][]uint64{1: nil, ended: {plain, caller}} {
		if spent, err := g.findSpent(ctx, listed(after, plain, silent, caller, live, 9999)); err != nil || !slices.Equal(spent, want) {
			t.Errorf("after epoch %d, jobs %v are spent, and not %v: %v", after, spent, want, err)
		}
	}
	bob := access.AsHolder(t.Context(), &journalpb.Token{User: "bob", Operator: true})
	if spent, err := g.findSpent(bob, listed(ended, plain, silent, caller)); err != nil || !slices.Equal(spent, []uint64{plain}) {
		t.Errorf("of another's jobs, %v are spent: %v", spent, err)
	}

	later := submit(t, ada, echoProgram).StartEpoch
	call(t, ada, client.API.Send, &reprisev1.SendRequest{Session: "other", AfterEpoch: later, Messages: []*reprisev1.ClientMessage{{Job: service, Seq: 1}}})
	var heard []*reprisev1.Reply
	reading := &replyReading{g: g, pruned: true, through: must(ada.Wait(ctx, service)).EndEpoch, send: func(r *reprisev1.RepliesResponse) error {
		heard = append(heard, r.Replies...)
		return nil
	}}
	if err := reading.run(ctx, []uint64{must(sessionAddress(ctx, "s"))}, listed(ended, silent, live)); err != nil || len(heard) != 1 || heard[0].Job != service {
		t.Errorf("the logs give %v, %v", heard, err)
	}
}
