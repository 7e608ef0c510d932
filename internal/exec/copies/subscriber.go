package copies

import (
	"fmt"
	"slices"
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
	// A copy gives up its state for a later checkpoint only to save at least worthSkipping.
	worthSkipping = 500 * time.Millisecond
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
	// These are the uptimes at which the session began, and at which its machine had a state.
	beganAt, restoredAt time.Duration

	// The entries from next come through the window, or else through a feed of the copy's own.
	next   uint64
	window *Window
	own    subscription
	ahead  ahead
	// heard is the last news that it took, and input is the one that the machine is being given.
	heard *meshpb.LaneNews
	input model.Input

	epoch model.Epoch
	// cutPending says that the latest marker asked for a checkpoint.
	cutPending bool
	// deciding says that more of its decisions are to come.
	deciding bool
	// News is what the replica last said about the lane's present.
	News News
	// Troubles are for the machine to set, as is Hurried while another copy waits for its checkpoint, and Coming while the others store one for it.
	Troubles        Troubles
	Hurried, Coming bool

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

// New starts a copy that reads a window. While it is behind that, or if the window is nil, replica feeds it.
func New(env actor.Env, lane model.LaneID, shard int, window *Window, replica model.NodeID, machine Machine, leader func(msg any)) *Subscriber {
	f := &Subscriber{env: env, lane: lane, shard: shard, machine: machine, leader: leader, replica: replica, window: window}
	f.own = subscription{env: env, lane: lane, shards: 1 << shard}
	f.Begin()
	return f
}

// Begin starts a new session from the latest checkpoint.
func (f *Subscriber) Begin() {
	f.own.stop()
	f.session, f.beganAt = f.env.Rand().Uint64(), f.env.Uptime()
	f.restore, f.reporter, f.uploads, f.cutPending = &restore{}, reporter{}, uploads{}, false
	f.deciding, f.heard, f.own.session, f.ahead = false, nil, f.session, ahead{}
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

// SetReplica names the replica that the copy loads checkpoints from, and is fed by while it is behind.
func (f *Subscriber) SetReplica(replica model.NodeID) {
	if replica == f.replica {
		return
	}
	if f.replica = replica; f.Restored() {
		f.look()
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
	switch m := msg.(type) {
	case *meshpb.Feed:
		f.feed(m)
	case *meshpb.FoundCheckpoint:
		f.found(from, m)
	case *meshpb.GotChunk:
		f.gotChunk(m)
	case *meshpb.GotPiece:
		f.gotPiece(from.Node, m)
	case *meshpb.ReportAck:
		f.Acknowledged(m)
	case *meshpb.OfferReply:
		return f.chunkAnswered(m)
	default:
		return false
	}
	return true
}

// Tick retries whatever has gone unanswered.
func (f *Subscriber) Tick() {
	f.tellSetbacks()
	f.Troubles.Tell(f)
	if !f.Restored() {
		f.retryRestore()
	} else if f.overtaken() {
		f.env.Log().Info("this copy is far behind the latest checkpoint; going on from that", "lane", f.lane, "shard", f.shard)
		f.setbacks.try(f.News.Checkpoint, f.env.Uptime()-f.restoredAt)
		f.Begin()
	}
}

// Flush gives a feed of the copy's own more credit.
func (f *Subscriber) Flush() {
	if f.own.open() {
		f.own.allow(f.room())
	}
}

// room returns how many more bytes the machine may be given.
func (f *Subscriber) room() uint64 {
	if f.deciding {
		return creditBytes // the backlog cannot shrink meanwhile
	}
	return uint64(max(0, creditBytes-f.machine.Backlog()))
}

// look finds the copy's next entry in the window, and sees to it that the copy has a feed of its own only while it is behind.
func (f *Subscriber) look() reading {
	r := f.window.read(f.shard, f.next, f.ahead.tip)
	if r.undone {
		f.env.Log().Warn("this copy has run entries that the lane did without; starting again from a checkpoint", "lane", f.lane, "shard", f.shard)
		f.Begin()
		return r
	}
	if !r.behind {
		f.own.stop()
	} else if f.own.replica != f.replica {
		f.own.start(f.replica, f.next, f.room())
	}
	if r.ahead {
		f.env.Send(actor.Addr{Node: f.env.Self().Node, Port: actor.TapPort(f.lane)}, Stir{})
	}
	return r
}

// Draw gives the machine what the window has for it. It reports whether some is left for lack of room.
func (f *Subscriber) Draw() (left bool) {
	for room := 0; f.Restored(); {
		r := f.look()
		if r.news != f.heard {
			f.hear(r.news)
		}
		if r.entry == nil {
			break
		}
		if room <= 0 {
			if room = int(f.room()); room == 0 {
				return true
			}
		}
		bytes, err := f.run(r.entry)
		if room -= bytes; f.failed(err) {
			break
		}
	}
	return false
}

// HasRoom reports whether the machine may be given more.
func (f *Subscriber) HasRoom() bool { return f.Restored() && f.room() > 0 }

// feed takes a message of the copy's own feed, up to the first entry that the window has too.
func (f *Subscriber) feed(m *meshpb.Feed) {
	if !f.own.expects(m) {
		return
	}
	if f.hear(m.News); m.Gone {
		f.gone()
		return
	}
	for _, data := range f.own.take(m) {
		if _, err := f.run(readEntry(f.lane, data, f.own.shards)); f.failed(err) || !f.Restored() || !f.look().behind {
			return
		}
	}
}

func (f *Subscriber) failed(err error) bool {
	if err != nil {
		f.env.Fail(fmt.Errorf("lane %d, shard %d: %w", f.lane, f.shard, err))
	}
	return err != nil
}

// hear takes the lane's news, if there is any.
func (f *Subscriber) hear(m *meshpb.LaneNews) {
	if f.heard = m; m == nil {
		return
	}
	var checkpoint model.Epoch
	if f.shard < len(m.CheckpointEpochs) {
		checkpoint = model.Epoch(m.CheckpointEpochs[f.shard])
	}
	f.News.Verified = max(f.News.Verified, model.Epoch(m.VerifiedEpoch))
	f.News.Checkpoint = max(f.News.Checkpoint, checkpoint)
	f.News.Settled = max(f.News.Settled, model.Epoch(m.SettledEpoch))
	f.News.Delivered = max(f.News.Delivered, model.Epoch(m.DeliveredEpoch))
	if slices.ContainsFunc(m.States, func(s *journalpb.StateDigest) bool { return int(s.Shard) == f.shard }) {
		f.uploads.agreed = m.States
	}
}

// run gives the machine the shard's inputs in its next entry, and returns their size.
func (f *Subscriber) run(e *entry) (bytes int, err error) {
	index, in := f.next, &f.input
	f.next, f.ahead.tip = index+1, e
	defer func() { *in = model.Input{} }()
	for _, p := range e.inputs {
		if !p.shards.Has(f.shard) {
			continue
		}
		size, _ := in.Read(e.data[p.at:])
		bytes, f.uploads.worth.earned = bytes+size, f.uploads.worth.earned+float64(size)
		switch {
		case in.Kind == model.KindSeal || in.Kind == model.KindMarker:
			err = f.advance(in, index)
		case in.Kind.ForMachines():
			err = f.machine.Push(in)
		case in.Kind == model.KindPiece:
			f.deciding = in.Cell != 0
		case in.Kind == model.KindEviction && in.Source == f.session:
			// Stopping here bounds the epochs in which this copy can have sent wrong crossings.
			f.env.Log().Error("this copy was outvoted by two others; starting again from a checkpoint",
				"lane", f.lane, "shard", f.shard)
			f.Begin()
			return bytes, nil
		}
		if err != nil {
			return bytes, err
		}
	}
	return bytes, e.err
}

// overtaken reports whether the copy would reach the lane's latest checkpoint clearly sooner by loading it than at its pace so far.
// Two other copies have agreed on that checkpoint, so no output waits for the epochs that it skips.
func (f *Subscriber) overtaken() bool {
	reached, ran := f.reporter.through, f.env.Uptime()-f.restoredAt
	if f.lane == model.ControlLane || reached >= f.News.Checkpoint || ran < TickEvery/2 || !f.setbacks.mayTry(f.News.Checkpoint, ran) {
		return false
	}
	loading := 2*(f.restoredAt-f.beganAt) + worthSkipping
	return float64(f.News.Checkpoint-reached)*ran.Seconds() > float64(reached-f.News.Origin)*loading.Seconds()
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
	if f.uploads.worth.pass(f.lane, seal, f.News.Checkpoint); f.lane == model.ControlLane && seal.Checkpoint {
		f.uploads.cut(seal.Epoch, index)
	}
	f.epoch, f.cutPending = seal.Epoch, seal.Checkpoint
	f.ahead.mark(seal.Epoch, f.env.Uptime())
	return f.machine.Advance(seal, in)
}
