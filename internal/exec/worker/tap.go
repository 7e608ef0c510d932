package worker

import (
	"cmp"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/exec/copies"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/journal/lane/feed"
	"github.com/reprise-grid/reprise/internal/journal/lane/shortcut"
	"github.com/reprise-grid/reprise/internal/platform/actor"
)

// tapOrders tell a tap whom it serves, and are sent again when they change.
type tapOrders struct {
	shards          feed.Shards
	leader, replica model.NodeID
	// feeder, unless 0, feeds the tap in the leader's place.
	feeder     model.NodeID
	accountGap time.Duration
	whole      bool
}

type tapTick struct{}

// tap is the actor through which all of a worker's copies in one lane deal with that lane. It fills their window from one feed,
// and gathers what they have to say into one account. It never waits for a copy: an account has what is ready.
type tap struct {
	env    actor.Env
	lane   model.LaneID
	leader model.NodeID
	filler *copies.Filler
	ways   shortcut.Ways

	// account is nil until a copy says something, and then holds about so many bytes.
	account *meshpb.Account
	bytes   int
	// Accounts leave gap apart, and a timer is set for stirAt.
	spacing     actor.Spacing
	gap, stirAt time.Duration
}

func newTap(env actor.Env, lane model.LaneID, window *copies.Window) *tap {
	actor.OnBeat(env, copies.TickEvery, tapTick{})
	return &tap{env: env, lane: lane, filler: copies.NewFiller(env, lane, window)}
}

func (t *tap) Receive(from actor.Addr, msg any) {
	if from.Node.Role() == model.Journal {
		t.receiveFromLane(from, msg)
		return
	}
	switch m := msg.(type) {
	case *meshpb.Vouch:
		a := t.accountFor(vouchSize(m))
		a.Vouches = append(a.Vouches, m)
	case *meshpb.Report:
		a := t.accountFor(len(m.Digests))
		a.Reports = append(a.Reports, m)
	case tapOrders:
		t.leader, t.gap, t.filler.Whole = m.leader, m.accountGap, m.whole
		t.filler.Follow(m.shards, cmp.Or(m.feeder, m.leader), m.replica)
	case tapTick:
		actor.OnBeat(t.env, copies.TickEvery, m)
		t.filler.Tick()
	case dismiss:
		t.env.Stop()
	}
}

func (t *tap) receiveFromLane(from actor.Addr, msg any) {
	switch m := msg.(type) {
	case *meshpb.Feed:
		t.filler.Take(m)
	case *meshpb.Shortcuts:
		t.ways.Set(t.env, m)
	case *meshpb.Fence:
		t.env.Send(from, t.filler.Answer(m))
	case *meshpb.Answers:
		if from.Node != t.leader {
			return
		}
		for _, passed := range m.Passed {
			t.toCopy(passed.Shard, passed)
		}
		for _, ack := range m.Acks {
			t.toCopy(ack.Shard, ack)
		}
	}
}

func (t *tap) toCopy(shard uint32, msg any) {
	t.env.Send(actor.Addr{Node: t.env.Self().Node, Port: actor.ShardPort(t.lane, int(shard%model.ShardsPerLane))}, msg)
}

// accountFor returns the account that so many more bytes go into.
func (t *tap) accountFor(bytes int) *meshpb.Account {
	if t.bytes >= vouchBytes {
		t.sendAccount()
	}
	if t.bytes += bytes; t.account == nil {
		t.account = new(meshpb.Account)
	}
	return t.account
}

func (t *tap) sendAccount() {
	if t.account != nil {
		t.ways.Vouch(t.env, t.lane, t.account.Vouches)
		t.env.Send(actor.Addr{Node: t.leader, Port: actor.LanePort(t.lane)}, t.account)
		t.account, t.bytes = nil, 0
	}
}

func (t *tap) Flush() {
	t.filler.Flush()
	if t.account == nil {
		return
	}
	if now, due := t.env.Uptime(), t.spacing.Due(t.gap); now >= due {
		t.spacing.Note(now, max(t.gap, time.Nanosecond))
		t.sendAccount()
	} else if t.stirAt <= now {
		t.stirAt = due
		t.env.After(due-now, copies.Stir{})
	}
}

// Brief implements actor.Brief.
func (*tap) Brief() bool { return true }
