package gateway

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/client"
	"github.com/reprise-grid/reprise/internal/api/gateway/uplink"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/platform/actor"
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
	// Part 1 answers for part 0, which alone has had a message.
	asked := start("def main(args):\n    m = recv()\n    if part() == 0:\n        send(pid(1, 0), None, origin = m.origin)\n        recv()\n    else:\n        reply(m.origin, 1)\n", 2, "ada")
	request := message(asked, 1)
	request.Messages[0].WantReply = true
	call(t, ada, client.API.Send, request)
	if !stream.Receive() || stream.Msg().Replies[0].Job != asked {
		t.Errorf("the session wrote to job %d, and gets %v, %v", asked, stream.Msg(), stream.Err())
	}
}

func TestAStreamIsOwedTheEpochsThatALaneHasYetToReach(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	g := c.gateways[0]
	c.lagging.Store(1)
	var open uint64
	eventually(t, "the lane to lag", func() bool {
		status, err := uplink.AskLeader[*reprisev1.LaneStatus](t.Context(), g.uplink, 1, &meshpb.GetLaneStatus{})
		open = status.GetEpoch()
		return err == nil && g.uplink.Jobs.Epoch() > open+20
	})
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	stream := must(c.client(c.token, c.endpoints[0]).API().Replies(ctx, connect.NewRequest(&reprisev1.RepliesRequest{Session: "s"})))
	defer stream.Close()
	stream.Receive()
	// The notice is that of a relay which has told this node nothing else.
	notice := &meshpb.Outputs{Batch: &meshpb.Batch{Stream: 1, First: 1, Losses: 1, LossEpoch: open + 10}}
	g.node.Post(actor.Addr{Node: g.node.ID(), Port: actor.PortGateway},
		&meshpb.Detour{Relay: uint32(model.NodeOf(model.Journal, 9)), Kind: &meshpb.Detour_Outputs{Outputs: notice}})
	if stream.Receive() || !strings.Contains(fmt.Sprint(stream.Err()), uplink.ErrLost.Error()) {
		t.Errorf("the stream ends with %v", stream.Err())
	}
}
