package gateway

import (
	"fmt"
	"testing"

	"connectrpc.com/connect"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/client"
)

func TestOnlyJobsThatASessionHasWrittenToCanReplyToIt(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	ada, _ := c.researcher("ada")
	bob, _ := c.researcher("bob")
	stream := must(ada.API().Replies(t.Context(), connect.NewRequest(&reprisev1.RepliesRequest{Session: "s"})))
	defer stream.Close()
	stream.Receive()
	start := func(source string, parts uint32, with ...string) uint64 {
		return must(bob.Submit(t.Context(), &reprisev1.SubmitRequest{Source: source, Spec: &reprisev1.JobSpec{Parts: parts, SharedWith: with}})).Id
	}
	intruder := fmt.Sprintf("def main(args):\n    reply(%d, -1)\n", stream.Msg().Address)
	must(bob.Wait(t.Context(), start(intruder, 1)))
	must(bob.Wait(t.Context(), start(intruder, 1, "ada")))
	likeAScript := &reprisev1.JobSpec{ArgsJson: `{"script":{"format":2,"main":"x.py"}}`}
	must(bob.Wait(t.Context(), must(bob.Submit(t.Context(), &reprisev1.SubmitRequest{Source: intruder, Spec: likeAScript})).Id))
	// Part 1 answers for part 0, which alone has had a message.
	asked := start("def main(args):\n    m = recv()\n    if part() == 0:\n        send(pid(1, 0), None, origin = m.origin)\n        recv()\n    else:\n        reply(m.origin, 1)\n", 2, "ada")
	request := message(asked, 1)
	request.Messages[0].WantReply = true
	call(t, ada, client.API.Send, request)
	if !stream.Receive() || stream.Msg().Replies[0].Job != asked {
		t.Errorf("the session wrote to job %d, and gets %v, %v", asked, stream.Msg(), stream.Err())
	}
}

func TestAReaderMayNameAJobForItsReplies(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	ada, _ := c.researcher("ada")
	bob, _ := c.researcher("bob")
	for _, readers := range [][]string{{"ada"}, nil} {
		job := must(bob.Submit(t.Context(), &reprisev1.SubmitRequest{Source: "def main(args):\n    recv()\n", Spec: &reprisev1.JobSpec{ReadableBy: readers}}))
		stream := must(ada.API().Replies(t.Context(), connect.NewRequest(&reprisev1.RepliesRequest{Session: "s", Jobs: []uint64{job.Id}})))
		if stream.Receive() != (readers != nil) {
			t.Errorf("with the readers %v: %v", readers, stream.Err())
		}
		_ = stream.Close()
	}
}
