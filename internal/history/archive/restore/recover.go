package restore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/historypb"
	"github.com/reprise-grid/reprise/internal/gen/historypb/historypbconnect"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/history/archive"
	"github.com/reprise-grid/reprise/internal/journal/history"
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
	// FirstToken, if set, is the hash of the first operator's token in its configuration.
	FirstToken []byte
	// Board returns the cluster's notices in its archive.
	Board func(*archive.Archive) *archive.Board
	// Lost are the nodes whose disks the operator has declared gone. The plan waits for every other.
	Lost []model.NodeID
	// Lineage is the one to go on from. The operator must name it if there are several.
	Lineage string
	// Rewind gives up what only the archive holds, and any other history there.
	Rewind bool
	// FS is the node's data folder.
	FS   disk.FS
	Rand io.Reader
	// Peer returns the service of the journal node that has an API address.
	Peer func(address string) historypbconnect.RecoveryServiceClient
	Log  *slog.Logger

	// heardOf has the addresses in every topology that a peer has shown, of whichever lineage.
	heardOf map[model.NodeID]string
	// learnt has, by lineage, the latest topology in the archive or in a log.
	learnt  map[string]*journalpb.Topology
	resumed map[model.LaneID]wal.Entry

	mu sync.Mutex
	// own is replaced, never changed.
	own     *historypb.StandResponse
	waiting string
	// still is the log while the node recovers, and running describes its lanes afterwards.
	still   *wal.Log
	running func(context.Context) *historypb.StandResponse
}

func (r *Recovery) change(change func(*historypb.StandResponse)) {
	r.mu.Lock()
	defer r.mu.Unlock()
	next := proto.CloneOf(r.own)
	change(next)
	r.own = next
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

// Run is Open, and then Step until the node may start its lanes. It calls listen with the node's
// API address, as soon as that is known, to have Handler served there.
func (r *Recovery) Run(ctx context.Context, listen func(address string) error) error {
	if err := r.Open(); err != nil {
		return err
	}
	for listening := false; ctx.Err() == nil; history.Sleep(ctx, askEvery) {
		if address := r.addresses()[r.Node]; !listening && address != "" {
			if err := listen(address); err != nil {
				return errors.Join(err, r.still.Close())
			}
			listening = true
		}
		if done, err := r.Step(ctx); done || err != nil {
			if r.own.Refusal != "" {
				history.Sleep(ctx, answerWithin) // The others stop with the same words.
			}
			return err
		}
	}
	return errors.Join(ctx.Err(), r.still.Close())
}

// Open reads how far the node's log is.
func (r *Recovery) Open() error {
	log, err := wal.Open(r.FS, wal.Options{})
	if err != nil {
		return err
	}
	own := Standing(log, r.Topology)
	own.Node, own.Run, own.Chosen = uint32(r.Node), model.Checksum([]byte(archive.NewLineage(r.Rand)))|1, r.Lineage
	own.Name, own.Blank, own.Origin = r.Cluster.Name(), r.Cluster.Blank() && len(own.Lanes) == 0, r.Cluster.Origin()
	own.LastPlan, _ = readPlan(r.FS, lastPlan) // Without it, the operator chooses between the two lineages.
	own.Rewind = r.Rewind
	for _, node := range r.Lost {
		own.Lost = append(own.Lost, uint32(node))
	}
	for number, lane := range own.Lanes {
		id := model.LaneID(number)
		seal, err := laneLog{log, id}.sealThrough(lane.Last.Index)
		if err == nil {
			lane.Released, err = archive.CutOf(id, log.Snapshot(id))
		}
		if err != nil {
			return errors.Join(err, log.Close())
		}
		lane.Chained, lane.Commit = uint64(seal.Chained), log.State(id).Commit
	}
	r.heardOf, r.learnt = map[model.NodeID]string{}, map[string]*journalpb.Topology{}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.own, r.still = own, log
	return nil
}

// Step asks the other nodes once, and does what their answers allow. It never sleeps. It is not to be called again after
// an error, or once it reports that the node may start its lanes.
func (r *Recovery) Step(ctx context.Context) (done bool, _ error) {
	s := r.ask(ctx)
	if plan := s.brokenOff(r.own); plan != nil {
		return false, r.catchUp(ctx, plan)
	}
	s = r.ofOneLineage(ctx, s)
	r.Topology = s.topology
	done, err := r.decide(ctx, s)
	if done || err != nil {
		err = errors.Join(err, r.still.Close())
	}
	if done && err == nil {
		err = Finish(r.FS, r.Cluster)
	}
	return done && err == nil, err
}

// Resumed returns the entry that each lane goes on from, for those that have yet to.
func (r *Recovery) Resumed() map[model.LaneID]wal.Entry { return r.resumed }

func (r *Recovery) decide(ctx context.Context, s survey) (done bool, _ error) {
	if slices.Contains(s.topology.Removed, uint32(r.Node)) {
		return true, nil // The node finds that out as it starts.
	}
	if refusal := s.answers[r.own.Follows].GetRefusal(); refusal != "" {
		return false, errors.New(refusal)
	}
	plan, fulfilled := s.plan()
	led := s.everyLane((*historypb.LaneStanding).GetLeads)
	if plan != nil && (!fulfilled || led) {
		return true, r.takeUp(ctx, s, plan, fulfilled)
	} else if led {
		r.Log.Warn("every lane has a leader, so there is no loss to accept")
		return true, nil
	}
	if !r.mayPlan(s) {
		return false, nil
	}
	plan, err := r.makePlan(ctx, s)
	if err == nil {
		return true, r.takeUp(ctx, s, plan, false)
	} else if errors.As(err, new(refusal)) {
		r.change(func(own *historypb.StandResponse) { own.Refusal = err.Error() })
		return false, err
	}
	r.wait(fmt.Sprintf("cannot compare the logs: %v", err))
	return false, nil
}

// catchUp brings the folder into the lineage of a plan that other nodes carried out before all were stopped, so that its log counts in the next.
func (r *Recovery) catchUp(ctx context.Context, plan *historypb.RecoveryPlan) error {
	r.change(func(own *historypb.StandResponse) { own.Run, own.Follows = own.Run+2, 0 }) // Nobody reads its log meanwhile.
	err := errors.Join(r.carryOut(ctx, plan), r.still.Close())
	if err == nil {
		err = Finish(r.FS, r.Cluster)
	}
	if err != nil {
		return err
	}
	r.Topology = plan.Topology
	return r.Open()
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

// takeUp readies the log that is planned for the node, unless it has that already.
func (r *Recovery) takeUp(ctx context.Context, s survey, plan *historypb.RecoveryPlan, fulfilled bool) error {
	due := r.Cluster.Lineage() != plan.Lineage && (!fulfilled || holds(r.own))
	if due && !wasSeen(plan, r.own) {
		return errors.New("the cluster has recovered without this node's log, which may be better than those that it had; " +
			"keep a copy of this node's data folder, then start the node with an empty one")
	}
	r.change(func(own *historypb.StandResponse) { own.Plan, own.Fulfilled = plan, fulfilled })
	// If every folder was empty, nothing else would keep a mount point from passing for a new archive.
	if plan.FromArchive {
		r.Cluster.NoteArchive()
	}
	if r.Topology = plan.Topology; due {
		if err := r.carryOut(ctx, plan); err != nil {
			return err
		}
	}
	r.resumed, s = map[model.LaneID]wal.Entry{}, s.in(plan)
	for lane := range plan.Topology.Lanes {
		if !fulfilled && !s.runs(lane, resumed(plan)) {
			r.resumed[model.LaneID(lane)] = lastPlanned(plan, model.LaneID(lane))
		}
	}
	return nil
}

// wasSeen reports whether a plan was made in knowledge of all that a node holds.
func wasSeen(plan *historypb.RecoveryPlan, node *historypb.StandResponse) bool {
	for id, lane := range node.Lanes {
		if node.Name.GetLineage() == plan.Parent && int(id) < len(plan.Lanes) && archive.CompareEntries(lane.Last, plan.Lanes[id].Best) > 0 {
			return false
		}
	}
	return !holds(node) || slices.Contains(plan.Parties, node.Node)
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
		s := r.ask(ctx).in(own.Plan)
		if _, fulfilled := s.plan(); fulfilled || s.everyLane(resumed(own.Plan)) {
			r.change(func(own *historypb.StandResponse) { own.Fulfilled = true })
			return
		}
	}
}
