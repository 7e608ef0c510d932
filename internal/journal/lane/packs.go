package lane

import (
	"slices"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/journal/lane/logbook"
	"github.com/reprise-grid/reprise/internal/journal/packs"
	"github.com/reprise-grid/reprise/internal/platform/actor"
)

// startPacks starts the store that keeps the bytes of the checkpoints that this replica names.
func (l *Lane) startPacks() {
	id, log, fs := l.log.Lane, l.log.Store, l.config.Disk
	l.env.Spawn(actor.PacksPort(id), func(env actor.Env) actor.Actor { return packs.NewStore(env, id, log, fs) })
	l.log.Raft.PromoteOnly(l.hasPacks)
	l.tellRoles()
	l.tellLedger()
}

func (l *Lane) tellRoles() {
	l.env.Send(l.log.Local(actor.PacksPort(l.log.Lane)), packs.Roles{
		Replicas: logbook.NodeIDs(l.log.Replicas()), Members: l.log.Raft.Members(), Leader: l.log.Leader, Verified: l.log.Ledger.Verified,
		Delivered: l.log.Ledger.Delivered, Current: l.log.Leader != 0 && l.log.Raft.Waiting() == "", Lanes: len(l.log.Topology.Lanes),
	})
}

// tellLedger is for a ledger that was loaded, and so has not told of each checkpoint as it came.
func (l *Lane) tellLedger() {
	l.told = slices.Clone(l.log.Ledger.Checkpoints)
	l.env.Send(l.log.Local(actor.PacksPort(l.log.Lane)), packs.Loaded{Latest: slices.Clone(l.told), Lasting: slices.Clone(l.log.Ledger.Lasting)})
}

func (l *Lane) tellCheckpoints() {
	for shard, latest := range l.log.Ledger.Checkpoints {
		if latest == l.told[shard] {
			continue
		}
		// One entry may hold two.
		if lasting := l.log.Ledger.Lasting[shard]; lasting != latest && lasting.GetEpoch() > l.told[shard].GetEpoch() {
			l.env.Send(l.log.Local(actor.PacksPort(l.log.Lane)), packs.Committed{CheckpointRef: lasting})
		}
		l.told[shard] = latest
		l.env.Send(l.log.Local(actor.PacksPort(l.log.Lane)), packs.Committed{CheckpointRef: latest})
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
		f = &filling{AwaitPacks: &meshpb.AwaitPacks{Index: l.log.Ledger.Index, Epoch: uint64(l.log.Ledger.Seal.Epoch)}}
		l.leader.fillings[node] = f
	}
	if now >= f.askAt {
		f.askAt = now + logbook.TickEvery
		l.env.Send(actor.Addr{Node: node, Port: actor.LanePort(l.log.Lane)}, f.AwaitPacks)
	}
	return f.done
}

// areAMajority is asked of those that hold an offered checkpoint. The offer may be older than a move, after which a leaver deletes its packs.
func (l *Lane) areAMajority(holders []uint32) bool {
	replicas := l.log.Replicas()
	others := slices.DeleteFunc(slices.Clone(replicas), func(node uint32) bool { return slices.Contains(holders, node) })
	return 2*len(others) < len(replicas)
}

func (l *Lane) receiveAboutPacks(from actor.Addr, msg any) bool {
	switch m := msg.(type) {
	case *meshpb.AwaitPacks:
		// The store hears of this after the checkpoints that it is about.
		if from.Node.Role() == model.Journal && l.log.Ledger.Index >= m.Index {
			l.env.Send(l.log.Local(actor.PacksPort(l.log.Lane)), packs.Await{Leader: from, AwaitPacks: m})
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

func (l *Lane) findCheckpoint(from actor.Addr, m *meshpb.FindCheckpoint) {
	if int(m.Shard) < l.log.Lane.Shards() && (!l.unvouched || from.Node == l.env.Self().Node) {
		l.env.Send(from, &meshpb.FoundCheckpoint{
			Session: m.Session, Checkpoint: l.log.Ledger.Checkpoints[m.Shard], VerifiedEpoch: uint64(l.log.Ledger.Verified), DeliveredEpoch: uint64(l.log.Ledger.Delivered),
		})
	}
}
