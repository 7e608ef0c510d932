package gateway

import (
	"testing"
	"time"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/client"
	"github.com/reprise-grid/reprise/test/knownbug"
)

func TestASharedServicesDirectReplyReachesASession(t *testing.T) {
	knownbug.Fails(t, `only the job's own reply came`)
	c := startCluster(t)
	ada, bob := c.operator.As("ada"), c.operator.As("bob")
	must(bob.Submit(t.Context(), &reprisev1.SubmitRequest{
		Source: "def main(args):\n    m = recv()\n    reply(m.value, 1)\n    reply(m.origin, 2)\n    recv()\n",
		Spec:   &reprisev1.JobSpec{Serves: "s", Allow: []string{"ada"}, SharedWith: []string{"ada"}},
	}))
	job := must(ada.Submit(t.Context(), &reprisev1.SubmitRequest{
		Source: "def main(args):\n    m = recv()\n    reply(m.origin, call('s', m.origin))\n    recv()\n",
		Spec:   &reprisev1.JobSpec{Links: []string{"s"}},
	}))
	replies := make(chan *reprisev1.Reply, 2)
	session := must(ada.OpenSession(t.Context(), func(r *reprisev1.Reply) { replies <- r }))
	defer session.Close()
	if err := session.Send(t.Context(), client.Message{Job: job.Id, WantReply: true}); err != nil {
		t.Fatal(err)
	}
	eventually(t, "a reply", func() bool { return len(replies) > 0 })
	if (<-replies).Job == job.Id {
		select {
		case <-replies:
		case <-time.After(5 * time.Second):
			t.Error("only the job's own reply came")
		}
	}
}
