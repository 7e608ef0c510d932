package copies

import (
	"fmt"
	"math"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/journal/packs"
	"github.com/reprise-grid/reprise/internal/platform/actor"
)

const (
	// creditBytes of feed may be on the way or waiting in the machine's backlog.
	creditBytes = 4 << 20
	// TickEvery is how often the embedding actor calls Tick.
	TickEvery = 250 * time.Millisecond
	// renewEvery keeps a subscription alive. The replica answers each renewal,
	// so a lost feed message is noticed within this time even on a quiet lane.
	renewEvery = 450 * time.Millisecond
	// rewindGap spaces out requests to start the feed again.
	rewindGap = 20 * time.Millisecond
)

// Machine is the state machine that a copy runs.
type Machine interface {
	// Restore discards all state and starts from the end of an epoch. An empty
	// checkpoint is the start of the lane.
	Restore(epoch model.Epoch, checkpoint *journalpb.ShardCheckpoint) error
	// Advance passes a seal or marker, with its input.
	Advance(seal model.Seal, in *model.Input) error
	// Push passes any other input. Its body may be kept.
	Push(in *model.Input) error
	// Backlog returns the bytes pushed and not yet worked through.
	Backlog() int
}

// Subscriber is embedded in the actor that runs a copy.
type Subscriber struct {
	env     actor.Env
	lane    model.LaneID
	shard   int
	machine Machine
	// leader sends to the lane's leader.
	leader func(msg any)

	replica model.NodeID
	session uint64
	restore *restore // until the machine has its checkpoint

	next, attempt    uint64
	received, limit  uint64
	renewAt, rewound time.Duration

	epoch model.Epoch
	// lag is how far the copy was behind the lane's latest checkpoint when that came.
	lag model.Epoch
	// cutPending says that the latest marker asked for a checkpoint.
	cutPending bool
	// deciding says that more of its decisions are to come.
	deciding bool
	// News is what the replica last said about the lane's present.
	News News
	// Troubles are for the machine to set.
	Troubles Troubles

	reporter reporter
	uploads  uploads
	setbacks setbacks
}

// News is the state of the lane, which may be far ahead of the copy.
type News struct {
	Verified, Checkpoint, Settled model.Epoch
	// VerifiedAtStart was Verified when this copy began. Other copies have run the epochs through it.
	VerifiedAtStart model.Epoch
	// Delivered is the epoch through which the lane knows the replies to be delivered.
	Delivered model.Epoch
	// Origin is the epoch of the checkpoint that this copy began from.
	Origin model.Epoch
}

// New starts a copy that is fed by replica.
func New(env actor.Env, lane model.LaneID, shard int, replica model.NodeID, machine Machine, leader func(msg any)) *Subscriber {
	f := &Subscriber{env: env, lane: lane, shard: shard, machine: machine, leader: leader, replica: replica}
	f.Begin()
	return f
}

// Begin starts a new session from the latest checkpoint.
func (f *Subscriber) Begin() {
	f.session = f.env.Rand().Uint64()
	f.restore, f.reporter, f.uploads, f.cutPending = &restore{}, reporter{}, uploads{}, false
	f.deciding = false
	f.askRestore()
}

// Deciding reports whether the machine has only some of the latest marker's decisions, and so must not run.
func (f *Subscriber) Deciding() bool { return f.deciding }

// Restored reports whether the machine has a state.
func (f *Subscriber) Restored() bool { return f.restore == nil }

// Session names this run of the copy, from one checkpoint on.
func (f *Subscriber) Session() uint64 { return f.session }

// Next returns the first entry that has not been passed to the machine.
func (f *Subscriber) Next() uint64 { return f.next }

// Replica returns the node that feeds the copy.
func (f *Subscriber) Replica() model.NodeID { return f.replica }

// SetReplica moves the feed to another replica.
func (f *Subscriber) SetReplica(replica model.NodeID) {
	if replica == f.replica {
		return
	}
	f.replica = replica
	if f.Restored() {
		f.rewind()
	} else {
		f.askRestore()
	}
}

// Receive handles msg and returns true if it is the subscriber's.
func (f *Subscriber) Receive(from actor.Addr, msg any) bool {
	if m, ok := msg.(packs.Uploaded); ok {
		f.uploaded(m)
		return true
	}
	if from.Node.Role() != model.Journal {
		return false
	}
	var err error
	switch m := msg.(type) {
	case *meshpb.Feed:
		err = f.feed(m)
	case *meshpb.FoundCheckpoint:
		f.found(from, m)
	case *meshpb.GotChunk:
		f.gotChunk(m)
	case *meshpb.GotPiece:
		f.gotPiece(from.Node, m)
	case *meshpb.ReportAck:
		f.acknowledged(m)
	case *meshpb.OfferReply:
		return f.chunkAnswered(m)
	default:
		return false
	}
	if err != nil {
		f.env.Fail(fmt.Errorf("lane %d, shard %d: %w", f.lane, f.shard, err))
	}
	return true
}

// Tick retries whatever has gone unanswered.
func (f *Subscriber) Tick() {
	f.tellSetbacks()
	f.Troubles.Tell(f)
	if !f.Restored() {
		f.retryRestore()
	} else if f.env.Uptime() >= f.renewAt {
		f.subscribe()
	}
}

// Flush gives the replica more credit once half is used.
func (f *Subscriber) Flush() {
	if f.Restored() && f.allowed() >= f.limit+creditBytes/2 {
		f.subscribe()
	}
}

func (f *Subscriber) allowed() uint64 {
	if f.deciding {
		return f.received + creditBytes // the backlog cannot shrink meanwhile
	}
	return f.received + uint64(max(0, creditBytes-f.machine.Backlog()))
}

func (f *Subscriber) rewind() {
	f.attempt++
	f.received, f.limit, f.rewound = 0, 0, f.env.Uptime()
	f.subscribe()
}

func (f *Subscriber) subscribe() {
	f.limit, f.renewAt = max(f.limit, f.allowed()), f.env.Uptime()+renewEvery
	f.env.Send(actor.Addr{Node: f.replica, Port: actor.LanePort(f.lane)}, &meshpb.Subscribe{
		Shard: uint32(f.shard), Session: f.session, Attempt: f.attempt, Next: f.next, Limit: f.limit, Received: f.received,
	})
}

func (f *Subscriber) expects(m *meshpb.Feed) bool {
	return m.Session == f.session && m.Attempt == f.attempt && f.Restored()
}

func (f *Subscriber) feed(m *meshpb.Feed) error {
	if !f.expects(m) {
		return nil
	}
	lapped := f.lapped(model.Epoch(m.CheckpointEpoch))
	f.News.Verified = max(f.News.Verified, model.Epoch(m.VerifiedEpoch))
	f.News.Checkpoint = max(f.News.Checkpoint, model.Epoch(m.CheckpointEpoch))
	f.News.Settled = max(f.News.Settled, model.Epoch(m.SettledEpoch))
	f.News.Delivered = max(f.News.Delivered, model.Epoch(m.DeliveredEpoch))
	if len(m.States) > 0 {
		f.uploads.agreed = m.States
	}
	switch {
	case m.Gone:
		f.gone()
		return nil
	case lapped:
		f.env.Log().Warn("this copy is two checkpoints behind and does not gain; starting again from the latest", "lane", f.lane, "shard", f.shard)
		f.Begin()
		return nil
	case m.From > f.next && f.env.Uptime() >= f.rewound+rewindGap:
		f.rewind()
		return nil
	case m.From != f.next:
		return nil
	}
	f.next = m.Next
	f.received += uint64(len(m.Inputs))
	f.uploads.worth.earned += float64(len(m.Inputs))
	indexes, unread := m.SealIndexes, m.Inputs
	for in, packed := range model.Inputs(m.Inputs) {
		unread = unread[len(packed):]
		switch {
		case in.Kind == model.KindSeal || in.Kind == model.KindMarker:
			if err := f.advance(in, indexes[0]); err != nil {
				return err
			}
			indexes = indexes[1:]
		case in.Kind.ForMachines():
			if err := f.machine.Push(in); err != nil {
				return err
			}
		case in.Kind == model.KindPiece:
			f.deciding = in.Cell != 0
		case in.Kind == model.KindEviction && in.Source == f.session:
			// Stopping here bounds the epochs in which this copy can have sent wrong crossings.
			f.env.Log().Error("this copy was outvoted by two others; starting again from a checkpoint",
				"lane", f.lane, "shard", f.shard)
			f.Begin()
			return nil
		}
	}
	return model.Validate(unread)
}

// lapped takes the lane's latest checkpoint, and reports whether the copy is two behind and has not gained since the last. Nothing waits
// for the third copy, so a slow one could fall too far behind to stand in for another. One that gains may only have been long in loading.
func (f *Subscriber) lapped(latest model.Epoch) bool {
	if f.lane == model.ControlLane || latest <= f.News.Checkpoint {
		return false
	}
	before := f.lag
	if f.lag = math.MaxUint64; f.epoch > f.News.Origin { // The first news after a load may be old.
		f.lag = latest - min(latest, f.epoch)
	}
	return f.epoch < f.News.Checkpoint && f.lag >= before
}

func (f *Subscriber) advance(in *model.Input, index uint64) error {
	seal, err := in.Seal()
	if err != nil {
		return err
	}
	// The grid's checkpoint lies just after a seal, so its feed resumes with
	// that seal again. A data lane's lies just before the next marker.
	if seal.Epoch <= f.epoch {
		return nil
	}
	if f.epoch == 0 {
		f.reporter.start(seal.Epoch - 1)
	}
	if f.lane != model.ControlLane && f.cutPending {
		f.uploads.cut(f.epoch, index)
	}
	if f.uploads.worth.pass(f.lane, seal); f.lane == model.ControlLane && seal.Checkpoint {
		f.uploads.cut(seal.Epoch, index)
	}
	f.epoch, f.cutPending = seal.Epoch, seal.Checkpoint
	return f.machine.Advance(seal, in)
}
