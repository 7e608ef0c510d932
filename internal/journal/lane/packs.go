package lane

import (
	"errors"
	"slices"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/journal/lane/ledger"
	"github.com/reprise-grid/reprise/internal/journal/packs"
	"github.com/reprise-grid/reprise/internal/platform/actor"
)

// startPacks starts the store that keeps the bytes of the checkpoints that this replica names.
func (l *Lane) startPacks() {
	id, log, fs := l.ID, l.Log, l.Disk
	l.env.Spawn(actor.PacksPort(id), func(env actor.Env) actor.Actor { return packs.NewStore(env, id, log, fs) })
	l.raft.PromoteOnly(l.hasPacks)
	l.tellRoles()
	l.tellLedger()
}

func (l *Lane) tellRoles() {
	l.env.Send(l.local(actor.PacksPort(l.ID)), packs.Roles{
		Replicas: nodeIDs(l.Topology.Lanes[l.ID].Replicas), Members: l.raft.Members(), Leader: l.knownLeader, Verified: l.ledger.Verified,
		Delivered: l.ledger.Delivered, Current: l.knownLeader != 0 && l.raft.Waiting() == "", Lanes: len(l.Topology.Lanes),
	})
}

// tellLedger is for a ledger that was loaded, and so has not told of each checkpoint as it came.
func (l *Lane) tellLedger() {
	l.told = slices.Clone(l.ledger.Checkpoints)
	l.env.Send(l.local(actor.PacksPort(l.ID)), packs.Loaded{Latest: slices.Clone(l.told), Lasting: slices.Clone(l.ledger.Lasting)})
}

func (l *Lane) tellCheckpoints() {
	for shard, latest := range l.ledger.Checkpoints {
		if latest == l.told[shard] {
			continue
		}
		// One entry may hold two.
		if lasting := l.ledger.Lasting[shard]; lasting != latest && lasting.GetEpoch() > l.told[shard].GetEpoch() {
			l.env.Send(l.local(actor.PacksPort(l.ID)), packs.Committed{CheckpointRef: lasting})
		}
		l.told[shard] = latest
		l.env.Send(l.local(actor.PacksPort(l.ID)), packs.Committed{CheckpointRef: latest})
	}
}

// filling is what a leader has asked a learner to hold, and whether it does.
type filling struct {
	*meshpb.AwaitPacks
	askAt time.Duration
	done  bool
}

// hasPacks is asked about a learner that has the log. The replica that it replaces may hold the last copy of a pack.
func (l *Lane) hasPacks(node model.NodeID) bool {
	if l.leader == nil {
		return false
	}
	f, now := l.leader.fillings[node], l.env.Uptime()
	// After a gap, this is another stint as a learner, or the node has restarted.
	if f == nil || now > f.askAt+slowTickEvery {
		f = &filling{AwaitPacks: &meshpb.AwaitPacks{Index: l.ledger.Index, Epoch: uint64(l.ledger.Seal.Epoch)}}
		l.leader.fillings[node] = f
	}
	if now >= f.askAt {
		f.askAt = now + leaderTickEvery
		l.env.Send(actor.Addr{Node: node, Port: actor.LanePort(l.ID)}, f.AwaitPacks)
	}
	return f.done
}

// checkChunk takes a checkpoint only under a digest that the lane has journaled. The ledger ignores one that is no later than the latest.
func (l *Lane) checkChunk(in *model.Input) error {
	c, err := ledger.ReadChunk(in.Body)
	if err != nil || int(c.Shard) >= l.ID.Shards() || c.Total != 1 || !packs.WellFormed(c) {
		return errors.New("a checkpoint's chunk is malformed")
	}
	agreed := func(s *journalpb.StateDigest) bool { return s.Epoch == c.Epoch && s.Digest == c.Digest }
	if c.Epoch > l.ledger.Checkpoints[c.Shard].GetEpoch() && !slices.ContainsFunc(l.ledger.States[c.Shard], agreed) {
		return errors.New("no two copies have agreed on this checkpoint")
	}
	return nil
}

// areAMajority is asked of those that hold an offered checkpoint. The offer may be older than a move, after which a leaver deletes its packs.
func (l *Lane) areAMajority(holders []uint32) bool {
	replicas := l.Topology.Lanes[l.ID].Replicas
	others := slices.DeleteFunc(slices.Clone(replicas), func(node uint32) bool { return slices.Contains(holders, node) })
	return 2*len(others) < len(replicas)
}

func (l *Lane) receiveAboutPacks(from actor.Addr, msg any) bool {
	switch m := msg.(type) {
	case *meshpb.AwaitPacks:
		// The store hears of this after the checkpoints that it is about.
		if from.Node.Role() == model.Journal && l.ledger.Index >= m.Index {
			l.env.Send(l.local(actor.PacksPort(l.ID)), packs.Await{Leader: from, AwaitPacks: m})
		}
	case *meshpb.Offer:
		if l.leader == nil || len(m.Holders) == 0 || l.areAMajority(m.Holders) {
			return false
		}
		l.env.Send(from, &meshpb.OfferReply{Id: m.Id, Status: meshpb.OfferReply_STATUS_INVALID, Detail: "the replicas that held the packs have left the lane"})
	case *meshpb.HasPacks:
		if l.leader != nil {
			if f := l.leader.fillings[from.Node]; f != nil && m.Asked.GetIndex() >= f.Index {
				f.done = true
			}
		}
	default:
		return false
	}
	return true
}
