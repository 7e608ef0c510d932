package uplink

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/journal/history"
	"github.com/reprise-grid/reprise/internal/journal/producer"
	"github.com/reprise-grid/reprise/internal/platform/actor"
	"github.com/reprise-grid/reprise/internal/platform/actor/live"
	"github.com/reprise-grid/reprise/internal/platform/backoff"
)

// hedgeWaits are how long a question waits before it is also put to the next replica.
var hedgeWaits = backoff.Waits[time.Duration]{First: 50 * time.Millisecond, Most: producer.Patience}

// Query asks the grid. The answer reflects every control input saved before the call.
func (u *Uplink) Query(ctx context.Context, query *journalpb.Query) (*journalpb.Answer, error) {
	hosts := u.Topology().Lanes[model.ControlLane].Replicas
	next := max(0, slices.Index(hosts, u.host.Load()))
	led, stop := u.watchLeader(ctx)
	defer stop()
	heard := func() int64 { return max(u.answered.Load(), led()) }
	answer, from, err := ask[*meshpb.GridAnswer](ctx, u, &meshpb.GridQuery{Query: query}, heard, func() []actor.Addr {
		next++
		return []actor.Addr{{Node: model.NodeID(hosts[(next-1)%len(hosts)]), Port: actor.PortGrid}}
	})
	if err != nil {
		return nil, explain(err, model.ControlLane)
	}
	u.host.Store(uint32(from))
	u.answered.Store(u.now())
	return answer.Answer, nil
}

// AskLeader puts a request that is harmless to repeat to a lane's leader.
func AskLeader[Reply proto.Message](ctx context.Context, u *Uplink, lane model.LaneID, request proto.Message) (Reply, error) {
	heard := nothingHeard
	if lane == model.ControlLane { // Only it has requests that wait for a commit.
		led, stop := u.watchLeader(ctx)
		defer stop()
		heard = led
	}
	reply, _, err := ask[Reply](ctx, u, request, heard, u.replicasOf(lane))
	return reply, explain(err, lane)
}

func (u *Uplink) replicasOf(lane model.LaneID) func() []actor.Addr {
	var replicas []actor.Addr
	for _, replica := range u.Topology().Lanes[lane].Replicas {
		replicas = append(replicas, actor.Addr{Node: model.NodeID(replica), Port: actor.LanePort(lane)})
	}
	return func() []actor.Addr { return replicas }
}

func explain(err error, lane model.LaneID) error {
	switch {
	case errors.Is(err, errSilence):
		return producer.NoMajority(lane)
	case errors.Is(err, errTooSlow):
		return producer.TooSlow(lane)
	}
	return err
}

// watchLeader tells a slow control lane from one without a majority, by a question that only a leader
// answers, and at once. It begins only if the wait grows long. heard is for ask.
func (u *Uplink) watchLeader(ctx context.Context) (heard func() int64, stop func()) {
	var at atomic.Int64
	ctx, cancel := context.WithCancel(ctx)
	timer := time.AfterFunc(producer.Vouched, func() {
		for ; ctx.Err() == nil; history.Sleep(ctx, producer.Vouched/4) {
			if _, _, err := ask[*meshpb.Time](ctx, u, &meshpb.GetTime{}, nothingHeard, u.replicasOf(model.ControlLane)); err == nil {
				at.Store(u.now() - int64(producer.Patience-producer.Vouched))
			}
		}
	})
	return at.Load, func() {
		timer.Stop()
		cancel()
	}
}

// ErrNoAgent matches the error of AskAgent when the agent did not answer.
var ErrNoAgent = errors.New("the agent does not answer")

// AskAgent puts a request that is harmless to repeat to an agent.
func AskAgent[Reply proto.Message](ctx context.Context, u *Uplink, agent model.NodeID, request proto.Message) (Reply, error) {
	reply, _, err := ask[Reply](ctx, u, request, nothingHeard, func() []actor.Addr { return []actor.Addr{{Node: agent, Port: actor.PortMain}} })
	if errors.Is(err, errSilence) {
		err = fmt.Errorf("%w; check that %s is running", ErrNoAgent, agent)
	}
	return reply, err
}

var errSilence, errTooSlow = errors.New("no answer"), errors.New("no answer in time")

func nothingHeard() int64 { return 0 }

func (u *Uplink) now() int64 { return int64(time.Since(u.began)) }

// ask sends a request to round after round of targets, and returns the first answer of
// the type wanted. It waits beyond patience only while heard shows signs of life.
func ask[Reply any](ctx context.Context, u *Uplink, request any, heard func() int64, round func() []actor.Addr) (none Reply, _ model.NodeID, _ error) {
	type answer struct {
		reply Reply
		from  model.NodeID
	}
	calls, cancel := context.WithCancel(ctx)
	defer cancel()
	answers, began, timer := make(chan answer), u.now(), time.NewTimer(producer.Patience)
	defer timer.Stop()
	for wait := hedgeWaits.First; ; wait = hedgeWaits.After(wait) {
		now := u.now()
		left := min(producer.Patience-time.Duration(now-max(began, heard())), producer.LongestWait-time.Duration(now-began))
		if time.Duration(now-began) >= producer.LongestWait {
			return none, 0, errTooSlow
		} else if left <= 0 {
			return none, 0, errSilence
		}
		for _, to := range round() {
			go func() {
				msg, _ := u.node.Call(calls, to, request) // It fails only once the answer is not wanted.
				if reply, ok := msg.(Reply); ok {
					select {
					case answers <- answer{reply, to.Node}:
					case <-calls.Done():
					}
				}
			}()
		}
		timer.Reset(min(wait, left))
		select {
		case a := <-answers:
			return a.reply, a.from, nil
		case <-timer.C:
		case <-ctx.Done():
			return none, 0, ctx.Err()
		case <-u.node.Done():
			return none, 0, live.ErrClosed
		}
	}
}
