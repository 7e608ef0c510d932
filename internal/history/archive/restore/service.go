package restore

import (
	"context"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"sync"

	"connectrpc.com/connect"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/historypb"
	"github.com/reprise-grid/reprise/internal/gen/historypb/historypbconnect"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/platform/serving"
)

// Handler returns the RecoveryService. It checks no credentials: mount it where only operators and journal nodes can reach it.
func (r *Recovery) Handler() (path string, handler http.Handler) {
	return historypbconnect.NewRecoveryServiceHandler(service{r}, serving.Options(serving.Unbounded))
}

// Service returns the same for callers in this process.
func (r *Recovery) Service() historypbconnect.RecoveryServiceClient { return service{r} }

type service struct{ *Recovery }

func (s service) Stand(ctx context.Context, _ *connect.Request[historypb.StandRequest]) (*connect.Response[historypb.StandResponse], error) {
	return connect.NewResponse(s.stand(ctx)), nil
}

func (s service) Reach(ctx context.Context, request *connect.Request[historypb.ReachRequest]) (*connect.Response[historypb.ReachResponse], error) {
	return read(s, request.Msg.Run, request.Msg.Lane, func(l laneLog) (*historypb.ReachResponse, error) { return l.reach(ctx, request.Msg) })
}

func (s service) Examine(ctx context.Context, request *connect.Request[historypb.ExamineRequest]) (*connect.Response[historypb.ExamineResponse], error) {
	return read(s, request.Msg.Run, request.Msg.Lane, func(l laneLog) (*historypb.ExamineResponse, error) { return l.examine(ctx, s.FS, request.Msg) })
}

// read answers from a lane's log, if that stands still for the recovery that is meant.
func read[A any](s service, run uint64, lane uint32, use func(laneLog) (*A, error)) (*connect.Response[A], error) {
	s.mu.Lock()
	own, log := s.own, s.still
	s.mu.Unlock()
	if !undecided(own) || own.Run != run || lane > model.MaxLanes {
		return nil, connect.NewError(connect.CodeFailedPrecondition, fmt.Errorf("%s is not in that recovery", s.Node))
	}
	answer, err := use(laneLog{log, model.LaneID(lane)})
	if err != nil {
		return nil, fmt.Errorf("%s: %w", s.Node, err)
	}
	return connect.NewResponse(answer), nil
}

func (r *Recovery) stand(ctx context.Context) *historypb.StandResponse {
	r.mu.Lock()
	own, running := r.own, r.running
	r.mu.Unlock()
	if running == nil {
		return own
	}
	answer := running(ctx)
	answer.Node, answer.Plan, answer.Fulfilled = uint32(r.Node), own.GetPlan(), own.GetFulfilled()
	answer.Name, answer.Blank = r.Cluster.Name(), r.Cluster.Blank()
	return answer
}

func (r *Recovery) addresses() map[model.NodeID]string {
	addresses := maps.Clone(r.heardOf)
	maps.Copy(addresses, r.Configured)
	noteAddresses(addresses, r.Topology)
	return addresses
}

func noteAddresses(addresses map[model.NodeID]string, topology *journalpb.Topology) {
	for _, node := range topology.GetNodes() {
		addresses[model.NodeID(node.Id)] = node.ApiAddress
	}
}

func (r *Recovery) clientOf(node *historypb.StandResponse) historypbconnect.RecoveryServiceClient {
	return r.Peer(r.addresses()[model.NodeID(node.Node)])
}

func answerOf[A any](answer *connect.Response[A], err error) (*A, error) {
	if err != nil {
		return nil, err
	}
	return answer.Msg, nil
}

// ask asks every journal node once how it stands.
func (r *Recovery) ask(ctx context.Context) survey {
	s := survey{answers: map[uint32]*historypb.StandResponse{uint32(r.Node): r.stand(ctx)}}
	ctx, cancel := context.WithTimeout(ctx, answerWithin)
	defer cancel()
	var (
		asking sync.WaitGroup
		mu     sync.Mutex
	)
	for node, address := range r.addresses() {
		if node == r.Node || slices.Contains(r.Topology.Removed, uint32(node)) {
			continue
		}
		s.asked = append(s.asked, uint32(node))
		peer := r.Peer(address)
		asking.Go(func() {
			answer, err := answerOf(peer.Stand(ctx, connect.NewRequest(new(historypb.StandRequest))))
			mu.Lock()
			defer mu.Unlock()
			if err == nil && answer.GetNode() == uint32(node) {
				s.answers[uint32(node)] = answer
				noteAddresses(r.heardOf, answer.Topology)
			}
		})
	}
	asking.Wait()
	return s
}
