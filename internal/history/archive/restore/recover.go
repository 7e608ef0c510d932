package restore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/historypb"
	"github.com/reprise-grid/reprise/internal/gen/historypb/historypbconnect"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/history"
	"github.com/reprise-grid/reprise/internal/history/archive"
	"github.com/reprise-grid/reprise/internal/journal/identity"
	"github.com/reprise-grid/reprise/internal/journal/wal"
	"github.com/reprise-grid/reprise/internal/platform/disk"
)

const (
	askEvery     = 100 * time.Millisecond
	answerWithin = 2 * time.Second
)

// Recovery is one journal node's part in going on after a lost majority, which is one decision for the whole cluster.
//
// Nodes that accept a loss run no lane at first, so that their logs stand still. The lowest of them waits for the
// others (survey.go) and plans where every lane goes on from (plan.go, fit.go). Each node changes its log to match
// (install.go), and only then may its replicas vote without proof that their disks are current.
type Recovery struct {
	Archive string
	Node    model.NodeID
	Cluster *identity.Record
	// Topology is the latest that the node knows, and Configured has the API addresses in its configuration.
	Topology   *journalpb.Topology
	Configured map[model.NodeID]string
	// Board returns the cluster's notices in its archive.
	Board func(*archive.Archive) *archive.Board
	// Lost are the nodes whose disks the operator has declared gone. The plan waits for every other.
	Lost []model.NodeID
	// Dir is the node's data folder, and FS is that folder.
	Dir string
	FS  disk.FS
	// Client reaches the API ports of the other journal nodes, as this node.
	Client connect.HTTPClient
	Log    *slog.Logger

	// voidBelow is the term of the last return to the archive, as of this start.
	voidBelow uint64

	mu sync.Mutex
	// own is replaced, never changed.
	own     *historypb.StandResponse
	waiting string
	// still is the log while the node recovers, and running describes its lanes afterwards.
	still   *wal.Log
	running func(context.Context) *historypb.StandResponse
}

// Handler returns the RecoveryService. It checks no credentials: mount it where only operators and journal nodes can reach it.
func (r *Recovery) Handler() (path string, handler http.Handler) {
	return historypbconnect.NewRecoveryServiceHandler(service{r})
}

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
	return answer
}

func (r *Recovery) change(change func(*historypb.StandResponse)) {
	r.mu.Lock()
	defer r.mu.Unlock()
	next := proto.CloneOf(r.own)
	change(next)
	r.own = next
}

func (r *Recovery) learn(topology *journalpb.Topology) {
	if topology.GetVersion() > r.Topology.Version {
		r.Topology = topology
		r.change(func(own *historypb.StandResponse) { own.Topology = topology })
	}
}

// Waiting says what the recovery is waiting for.
func (r *Recovery) Waiting() string {
	r.mu.Lock()
	defer r.mu.Unlock()
	return cmp.Or(r.waiting, "comparing the logs that are left")
}

func (r *Recovery) wait(reason string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if reason != r.waiting {
		r.waiting = reason
		r.Log.Warn("the recovery is waiting", "reason", reason)
	}
}

// Run returns once the node may start its lanes, after Finish. It returns the entry that each lane goes on from, for those
// that have yet to. It calls listen with the node's API address, as soon as that is known, to have Handler served there.
func (r *Recovery) Run(ctx context.Context, listen func(address string) error) (map[model.LaneID]wal.Entry, error) {
	if err := r.open(ctx); err != nil {
		return nil, err
	}
	defer r.still.Close()
	for listening := false; ctx.Err() == nil; history.Sleep(ctx, askEvery) {
		if address := r.addresses(r.Topology)[r.Node]; !listening && address != "" {
			if err := listen(address); err != nil {
				return nil, err
			}
			listening = true
		}
		s := r.survey(ctx, r.Topology)
		if s.topology != r.Topology {
			r.learn(s.topology)
			continue
		}
		if slices.Contains(s.topology.Removed, uint32(r.Node)) {
			return nil, nil //nolint:nilnil // The node finds that out as it starts.
		}
		if refusal := s.answers[r.own.Follows].GetRefusal(); refusal != "" {
			return nil, errors.New(refusal)
		}
		plan, fulfilled := s.plan()
		led := s.everyLane((*historypb.LaneStanding).GetLeads)
		if plan != nil && (!fulfilled || led) {
			return r.takeUp(ctx, s, plan, fulfilled)
		} else if led {
			r.Log.Warn("every lane has a leader, so there is no loss to accept")
			return nil, nil //nolint:nilnil // No lane waits.
		}
		if !r.mayPlan(s) {
			continue
		}
		plan, err := r.namedPlan(ctx, s)
		if err == nil {
			return r.takeUp(ctx, s, plan, false)
		} else if errors.As(err, new(refusal)) {
			r.change(func(own *historypb.StandResponse) { own.Refusal = err.Error() })
			history.Sleep(ctx, answerWithin) // The others stop with the same words.
			return nil, err
		}
		r.wait(fmt.Sprintf("cannot compare the logs: %v", err))
	}
	return nil, ctx.Err()
}

// open reads how far the node's log and the archive are.
func (r *Recovery) open(ctx context.Context) error {
	b, err := readBackup(ctx, r.Archive)
	if err != nil {
		return fmt.Errorf("comparing the log with the archive: %w. To accept a loss without the archive, remove its setting for this start", err)
	}
	log, err := wal.Open(r.FS, wal.Options{})
	if err != nil {
		return err
	}
	r.Topology, r.voidBelow = later(r.Topology, b.topology), recoveryTerm(b.recoveries)
	own := Standing(log, r.Topology)
	own.Node, own.Run = uint32(r.Node), rand.Uint64()|1
	if !r.Cluster.Blank() {
		own.Name = r.Cluster.Name()
	}
	for _, node := range r.Lost {
		own.Lost = append(own.Lost, uint32(node))
	}
	for id, lane := range own.Lanes {
		seal, err := laneLog{log, model.LaneID(id)}.sealThrough(lane.Last.Index)
		if err != nil {
			return err
		}
		lane.Chained, lane.Commit = uint64(seal.Chained), log.State(model.LaneID(id)).Commit
		// A log from before a return to the archive is given up whatever it holds.
		if lane.Last.Term < r.voidBelow {
			delete(own.Lanes, id)
		}
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.own, r.still = own, log
	return nil
}

// Standing says where a node's lanes end.
func Standing(log *wal.Log, topology *journalpb.Topology) *historypb.StandResponse {
	own := &historypb.StandResponse{Topology: topology, Lanes: map[uint32]*historypb.LaneStanding{}}
	for _, id := range log.Lanes() {
		if own.Term = max(own.Term, log.State(id).Term); log.Last(id) > 0 {
			own.Lanes[uint32(id)] = &historypb.LaneStanding{Last: laneLog{log, id}.entryID(log.Last(id))}
		}
	}
	return own
}

// mayPlan reports whether this node is to make the plan now.
func (r *Recovery) mayPlan(s survey) bool {
	planner := s.those(undecided)[0]
	r.change(func(own *historypb.StandResponse) { own.Follows = planner })
	if obstacle := s.obstacle(); obstacle != "" {
		r.wait(obstacle)
		return false
	}
	// Any two planners would need some node to follow both.
	return len(s.those(func(a *historypb.StandResponse) bool { return undecided(a) && a.Follows != uint32(r.Node) })) == 0
}

// namedPlan makes a plan that says whose logs it goes on from. No link has told the empty nodes that, and once
// they held its topology they would pass for a cluster that was never restored.
func (r *Recovery) namedPlan(ctx context.Context, s survey) (*historypb.RecoveryPlan, error) {
	name, err := s.name()
	if err != nil {
		return nil, err
	}
	plan, err := r.makePlan(ctx, s)
	if err == nil {
		plan.Name = name
	}
	return plan, err
}

// takeUp changes the node's log as planned, unless it has been already.
func (r *Recovery) takeUp(ctx context.Context, s survey, plan *historypb.RecoveryPlan, fulfilled bool) (map[model.LaneID]wal.Entry, error) {
	if plan.Name != nil && !r.Cluster.Owns(plan.Name) {
		return nil, errors.New("the others have recovered another cluster than this node's, or the other side of a restore; " +
			"check its configuration, or keep a copy of its data folder, then start the node with an empty one")
	}
	due := r.own.Term < plan.Term && (!fulfilled || len(r.still.Lanes()) > 0)
	had := r.own
	if plan.Term == r.voidBelow {
		had = Standing(r.still, nil) // It is this very plan that gives its logs up.
	}
	for id, lane := range had.Lanes {
		if due && int(id) < len(plan.Lanes) && compareEntries(lane.Last, plan.Lanes[id].Best) > 0 {
			return nil, fmt.Errorf("the cluster has recovered without this node, whose log of lane %d is better than those that it had; "+
				"keep a copy of this node's data folder, then start the node with an empty one", id)
		}
	}
	r.change(func(own *historypb.StandResponse) { own.Plan, own.Fulfilled = plan, fulfilled })
	if due {
		if err := r.carryOut(ctx, plan); err != nil {
			return nil, err
		}
	}
	waiting := map[model.LaneID]wal.Entry{}
	for lane := range plan.Topology.Lanes {
		// Only the plan's own entries have its term.
		if !fulfilled && !s.runs(lane, resumed(plan)) {
			waiting[model.LaneID(lane)] = wal.Entry{Term: plan.Term, Index: 1}
		}
	}
	return waiting, nil
}

// Running tells the service how to describe the node from now on.
func (r *Recovery) Running(describe func(context.Context) *historypb.StandResponse) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.running, r.still = describe, nil
	if r.own != nil {
		r.own = &historypb.StandResponse{Plan: r.own.Plan, Fulfilled: r.own.Fulfilled}
	}
}

// Watch returns once the node's plan, if any, is fulfilled. From then on it is no answer to another loss.
func (r *Recovery) Watch(ctx context.Context) {
	for own := r.stand(ctx); own.Plan != nil && ctx.Err() == nil; history.Sleep(ctx, askEvery) {
		s := r.survey(ctx, own.Topology)
		if latest, fulfilled := s.plan(); fulfilled || latest.GetTerm() > own.Plan.Term || s.everyLane(resumed(own.Plan)) {
			r.change(func(own *historypb.StandResponse) { own.Fulfilled = true })
			return
		}
	}
}

func (r *Recovery) addresses(topology *journalpb.Topology) map[model.NodeID]string {
	addresses := map[model.NodeID]string{}
	maps.Copy(addresses, r.Configured)
	for _, node := range topology.Nodes {
		addresses[model.NodeID(node.Id)] = node.ApiAddress
	}
	return addresses
}

func (r *Recovery) client(address string) historypbconnect.RecoveryServiceClient {
	return historypbconnect.NewRecoveryServiceClient(r.Client, "https://"+address)
}

func (r *Recovery) clientOf(s survey, node *historypb.StandResponse) historypbconnect.RecoveryServiceClient {
	return r.client(r.addresses(s.topology)[model.NodeID(node.Node)])
}

func answerOf[A any](answer *connect.Response[A], err error) (*A, error) {
	if err != nil {
		return nil, err
	}
	return answer.Msg, nil
}

// survey asks every journal node once.
func (r *Recovery) survey(ctx context.Context, topology *journalpb.Topology) survey {
	s := survey{topology: topology, answers: map[uint32]*historypb.StandResponse{uint32(r.Node): r.stand(ctx)}}
	ctx, cancel := context.WithTimeout(ctx, answerWithin)
	defer cancel()
	var (
		asking sync.WaitGroup
		mu     sync.Mutex
	)
	for node, address := range r.addresses(topology) {
		if node == r.Node || slices.Contains(topology.Removed, uint32(node)) {
			continue
		}
		s.asked = append(s.asked, uint32(node))
		asking.Go(func() {
			answer, err := r.client(address).Stand(ctx, connect.NewRequest(new(historypb.StandRequest)))
			mu.Lock()
			defer mu.Unlock()
			if connect.CodeOf(err) == connect.CodeUnimplemented {
				// An earlier release runs there, and may hold anything.
				s.answers[uint32(node)] = &historypb.StandResponse{Lanes: map[uint32]*historypb.LaneStanding{0: nil}}
			} else if err == nil && answer.Msg.Node == uint32(node) {
				s.answers[uint32(node)], s.topology = answer.Msg, later(s.topology, answer.Msg.Topology)
			}
		})
	}
	asking.Wait()
	return s
}
