package gateway

import (
	"context"
	"strconv"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/client"
	"github.com/reprise-grid/reprise/internal/api/gateway/tail"
	"github.com/reprise-grid/reprise/internal/api/gateway/uplink"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
)

// It replies with as many bytes as it is asked for.
const padder = "def main(args):\n    while True:\n        m = recv()\n        reply(m.origin, 'x' * m.value)\n"

// follower is a session that asks one job, and keeps nothing but its cursor.
type follower struct {
	*testCluster
	job, asked, got uint64
	cursor          []byte
	stream          *connect.ServerStreamForClient[reprisev1.RepliesResponse]
	leave           context.CancelFunc
}

func newFollower(t *testing.T) *follower {
	t.Parallel()
	c := startCluster(t)
	return &follower{testCluster: c, job: must(c.operator.Submit(t.Context(), &reprisev1.SubmitRequest{Source: padder})).Id}
}

// listen reports whether the node goes to the logs.
func (f *follower) listen(node int) (logged bool) {
	var ctx context.Context
	ctx, f.leave = context.WithTimeout(f.t.Context(), time.Minute)
	request := &reprisev1.RepliesRequest{Session: "s", Cursor: f.cursor, Written: []uint64{f.job}, HeartbeatMs: 100}
	f.stream = must(f.client(f.token, f.endpoints[node]).API().Replies(ctx, connect.NewRequest(request)))
	if !f.stream.Receive() {
		f.t.Fatal(f.stream.Err())
	}
	f.cursor = f.stream.Msg().Cursor
	return f.stream.Msg().LoggedThroughEpoch != 0
}

func (f *follower) ask(times, bytes int) {
	for range times {
		f.asked++
		must(client.Call(f.t.Context(), f.operator, client.API.Send, &reprisev1.SendRequest{Session: "s", Messages: []*reprisev1.ClientMessage{{
			Job: f.job, Seq: f.asked, Acknowledged: f.asked - 1, WantReply: true, Payload: &reprisev1.Payload{Value: &reprisev1.Payload_Json{Json: strconv.Itoa(bytes)}},
		}}}))
	}
}

// expectAll demands every reply, in order.
func (f *follower) expectAll() {
	f.t.Helper()
	for f.got < f.asked {
		if !f.stream.Receive() {
			f.t.Fatalf("after reply %d of %d: %v", f.got, f.asked, f.stream.Err())
		}
		for _, reply := range f.stream.Msg().Replies {
			if reply.Number > f.got+1 {
				f.t.Fatalf("reply %d follows %d", reply.Number, f.got)
			}
			f.got = max(f.got, reply.Number)
		}
		if cursor := f.stream.Msg().Cursor; cursor != nil {
			f.cursor = cursor
		}
	}
}

// awaitHeard returns once those nodes have heard of a reply. It listens at none, which would have the payloads sent there.
func (f *follower) awaitHeard(number uint64, nodes ...int) {
	ctx, stop := context.WithTimeout(f.t.Context(), time.Minute)
	defer stop()
	request := &reprisev1.ReadRepliesRequest{Sessions: []string{"s"}, Jobs: []*reprisev1.ReadRepliesRequest_Job{{Id: f.job}}}
	var epoch model.Epoch
	eventually(f.t, "the log to have the reply", func() bool {
		for logged := must(f.operator.API().ReadReplies(ctx, connect.NewRequest(request))); logged.Receive(); {
			for _, reply := range logged.Msg().Replies {
				if reply.Number == number {
					epoch = model.Epoch(reply.Epoch)
				}
			}
		}
		return epoch != 0
	})
	for _, node := range nodes {
		nobody, _ := f.gateways[node].uplink.Replies.Read(ctx, nil, nil, false, exchangeOf(ctx))
		eventually(f.t, "a node to hear of the reply", func() bool {
			var heard tail.Cursor
			_, _, err := nobody.Take(0, &heard)
			return err == nil && len(heard) >= int(f.lane()) && heard[f.lane()-1] >= epoch
		})
	}
}

func (f *follower) lane() model.LaneID { return model.CellOf(model.JobID(f.job), 0, 2).Lane() }

func (f *follower) status(lane model.LaneID) *reprisev1.LaneStatus {
	return must(uplink.AskLeader[*reprisev1.LaneStatus](f.t.Context(), f.gateways[0].uplink, lane, &meshpb.GetLaneStatus{}))
}

func (f *follower) leader() int { return must(model.ParseNode(f.status(f.lane()).Leader)).Number() - 1 }

func TestAStreamGoesOnFromMemoryWhenItsNodeAndTheLeaderFailTogether(t *testing.T) {
	f := newFollower(t)
	leader := f.leader()
	f.listen(leader)
	f.ask(20, 10)
	f.expectAll()
	f.leave()
	f.ask(20, 10)
	f.isolated.Store(uint32(model.NodeOf(model.Journal, leader+1)))
	f.ask(20, 10)
	if f.listen((leader + 1) % 3) {
		t.Error("the next node reads the logs")
	}
	f.expectAll()
}

func TestWhatTheTailLacksComesFromTheLogsInOrder(t *testing.T) {
	f := newFollower(t)
	f.listen(0)
	f.leave()
	f.ask(3, 10)
	f.ask(3, 1<<20)
	lastLarge := f.asked
	f.ask(3, 10)
	// A large one that reaches a node without its payload after a stream has opened there rightly ends that stream.
	f.awaitHeard(lastLarge, 0, 1)
	f.listen(0)
	from := f.cursor
	f.expectAll()
	// Nobody listened at the second node, so it has not been sent the large ones.
	address := f.stream.Msg().Address
	eventually(t, "the second node to lack them", func() bool {
		ctx, stop := context.WithCancel(t.Context())
		defer stop()
		_, gaps := f.gateways[1].uplink.Replies.Read(ctx, []uint64{address}, must(tail.DecodeCursor(from, 0)), true, exchangeOf(ctx))
		return len(gaps) > 0
	})
	if f.cursor, f.got = from, 0; !f.listen(1) {
		t.Error("the node does not say that it reads the logs")
	}
	f.ask(3, 10)
	f.expectAll()

	// The cursor passes the gap at once, since a stream may end right there if the tail has moved on.
	ctx, stop := context.WithTimeout(t.Context(), 20*time.Second)
	defer stop()
	request := &reprisev1.RepliesRequest{Session: "s", Cursor: from, Written: []uint64{f.job}}
	stream, logged := must(f.client(f.token, f.endpoints[1]).API().Replies(ctx, connect.NewRequest(request))), uint64(0)
	for stream.Receive() {
		m := stream.Msg()
		if logged = max(logged, m.LoggedThroughEpoch); len(m.Replies) > 0 && m.Replies[0].Epoch > logged {
			break
		} else if m.Cursor != nil && uint64(must(tail.DecodeCursor(m.Cursor, 0))[f.lane()-1]) >= logged {
			return
		}
	}
	t.Errorf("the cursor waits for the tail: %v", stream.Err())
}

func TestAStreamEndsAtANodeThatIsCutOffFromALeader(t *testing.T) {
	f := newFollower(t)
	cut := (f.leader() + 1) % 3
	f.listen(cut)
	f.deaf.Store(uint32(model.NodeOf(model.Journal, cut+1)))
	cutAt := time.Now()
	for f.ask(5, 10); f.stream.Receive(); {
		if cursor := f.stream.Msg().Cursor; cursor != nil {
			f.cursor = cursor
		}
	}
	if connect.CodeOf(f.stream.Err()) != connect.CodeUnavailable {
		t.Fatal(f.stream.Err())
	}
	if took := time.Since(cutAt); took > 2*time.Second { // It takes 0.7 s on an idle machine.
		t.Errorf("the stream ended only after %v", took)
	}
	f.listen((cut + 1) % 3)
	f.expectAll()
}

func TestAStreamIsOwedTheEpochsThatALaneHasYetToReach(t *testing.T) {
	f := newFollower(t)
	f.listen(0)
	f.ask(1, 10)
	f.expectAll()
	f.lagging.Store(uint32(f.lane()))
	eventually(t, "the lane to lag", func() bool { return f.gateways[0].uplink.Jobs.Epoch() > f.status(f.lane()).Epoch+20 })
	f.cursor = nil
	f.listen(0)
	if at, open := must(tail.DecodeCursor(f.cursor, 0))[f.lane()-1], f.status(f.lane()).Epoch; uint64(at) >= open {
		t.Errorf("the stream begins after epoch %d, and the lane is in %d", at, open)
	}
	f.ask(1, 10)
	f.expectAll()
}

func TestADamagedCursorIsRefused(t *testing.T) {
	f := newFollower(t)
	f.listen(0)
	f.cursor[0] ^= 1
	for _, cursor := range [][]byte{f.cursor, {1}, tail.Cursor{}.Encode(0), make(tail.Cursor, model.MaxLanes+1).Encode(0)} {
		stream := must(f.operator.API().Replies(t.Context(), connect.NewRequest(&reprisev1.RepliesRequest{Session: "s", Cursor: cursor})))
		if stream.Receive() || connect.CodeOf(stream.Err()) != connect.CodeInvalidArgument {
			t.Errorf("%x: %v", cursor, stream.Err())
		}
	}
}

func TestAForeignCursorAndAnEndlessListOfJobsAreRefused(t *testing.T) {
	f := newFollower(t)
	for want, request := range map[connect.Code]*reprisev1.RepliesRequest{
		connect.CodeDataLoss:        {Session: "s", Cursor: tail.Cursor{1 << 30, 1 << 30}.Encode(7)},
		connect.CodeInvalidArgument: {Session: "s", Written: make([]uint64, maxWritten+1)},
	} {
		if stream := must(f.operator.API().Replies(t.Context(), connect.NewRequest(request))); stream.Receive() || connect.CodeOf(stream.Err()) != want {
			t.Errorf("got %v, want %v", stream.Err(), want)
		}
	}
}

func TestACursorOfMoreLanesHoldsBackNoOtherStream(t *testing.T) {
	f := newFollower(t)
	f.cursor = make(tail.Cursor, 9).Encode(0)
	f.listen(0)
	f.cursor = nil
	if f.listen(0); len(must(tail.DecodeCursor(f.cursor, 0))) != 2 {
		t.Errorf("the next cursor is %x", f.cursor)
	}
}
