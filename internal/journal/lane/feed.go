package lane

import (
	"cmp"
	"slices"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/journal/wal"
	"github.com/reprise-grid/reprise/internal/platform/actor"
)

const (
	feedLease = 3 * time.Second
	// feedBytes closes one feed message.
	feedBytes = 1 << 20
	// A copy within nearEntries of the end is served from memory by the lane
	// itself, since it would never catch up through the reader's round trips.
	nearEntries = 256
)

// feeds are the copies that this replica feeds.
type feeds struct {
	subscribers []*subscriber
	// These hold the messages being filled for the subscribers that have every entry so far: as it commits, or as it is proposed.
	committed, proposed fanout
	// aheadOn names, on a leader, the worker whose copy of each shard runs ahead of the commit.
	aheadOn [model.ShardsPerLane]model.NodeID
	// unsent says that some subscriber may need attention.
	unsent bool
	// dueAt is the earliest turn of a standby that has inputs waiting, or 0.
	dueAt time.Duration
}

type subscriber struct {
	addr             actor.Addr
	shard            int
	session, attempt uint64
	sent, limit      uint64
	expires          time.Duration
	// out holds what has not been sent; out.Next is the first entry that it lacks.
	out *meshpb.Feed
	// usual is a recent size of out, which spares the next one from growing.
	usual int
	// stateEpoch is that of the latest agreed checkpoint that it has been told of.
	stateEpoch uint64
	// live is the fanout that fills out, if one does.
	live *fanout
	// ahead says that it gets entries before they commit, and unconfirmed holds the last entry of each feed that it has had so.
	ahead       bool
	unconfirmed []uint64
	// owed says that a renewal awaits its answer.
	reading, owed bool
	standby
}

// fanout splits entries among the shards' feeds.
type fanout [model.ShardsPerLane][]*subscriber

func (f *fanout) add(lane model.LaneID, index uint64, entry []byte) {
	for in, packed := range model.Inputs(entry) {
		seal := in.Kind == model.KindSeal || in.Kind == model.KindMarker
		shards := f[:lane.Shards()]
		switch {
		case seal || in.Kind == model.KindEviction || in.Kind == model.KindPiece:
		case !in.Kind.ForMachines():
			continue
		case lane != model.ControlLane:
			shard := in.Cell.Shard()
			shards = f[shard : shard+1]
		}
		for _, subscribers := range shards {
			for _, s := range subscribers {
				if s.out.Inputs == nil {
					s.out.Inputs = make([]byte, 0, s.usual)
				}
				s.out.Inputs = append(s.out.Inputs, packed...)
				if seal {
					s.out.SealIndexes = append(s.out.SealIndexes, index)
				}
			}
		}
	}
}

// fill adds consecutive entries to one subscriber's message.
func (s *subscriber) fill(lane model.LaneID, entries []wal.Entry) {
	var f fanout
	f[s.shard] = []*subscriber{s}
	for _, e := range entries {
		if len(s.out.Inputs) >= feedBytes {
			return
		}
		f.add(lane, e.Index, e.Data)
		s.out.Next = e.Index + 1
	}
}

func (s *subscriber) setLive(live *fanout) {
	if s.live != nil {
		s.live[s.shard] = slices.DeleteFunc(s.live[s.shard], func(other *subscriber) bool { return other == s })
	}
	if s.live = live; live != nil {
		live[s.shard] = append(live[s.shard], s)
	}
}

// setAhead changes which entries a subscriber gets from now on.
func (s *subscriber) setAhead(ahead bool) {
	if ahead == s.ahead {
		return
	}
	if s.ahead && !s.reading {
		s.out = &meshpb.Feed{From: s.out.From, Next: s.out.From} // what it held may not commit
	}
	s.ahead = ahead
	s.setLive(nil)
}

// feedAhead lets the copy of a shard on that worker run ahead, and no other.
func (l *Lane) feedAhead(shard int, worker model.NodeID) {
	f := &l.feeds
	if f.aheadOn[shard] == worker {
		return
	}
	f.aheadOn[shard], f.unsent = worker, true
	for _, s := range f.subscribers {
		s.setAhead(f.aheadOn[s.shard] == s.addr.Node)
	}
}

func (f *feeds) remove(gone func(*subscriber) bool) {
	f.subscribers = slices.DeleteFunc(f.subscribers, func(s *subscriber) bool {
		if gone(s) {
			s.setLive(nil)
			return true
		}
		return false
	})
}

func (l *Lane) expireFeeds() {
	now := l.env.Uptime()
	l.feeds.remove(func(s *subscriber) bool { return now > s.expires })
}

// mayFeed lets the node's own grid catch up meanwhile. That keeps what it decides to itself.
func (l *Lane) mayFeed(to actor.Addr) bool { return !l.unvouched || to.Node == l.env.Self().Node }

func (l *Lane) findCheckpoint(from actor.Addr, m *meshpb.FindCheckpoint) {
	if int(m.Shard) < l.ID.Shards() && l.mayFeed(from) {
		l.env.Send(from, &meshpb.FoundCheckpoint{
			Session: m.Session, Checkpoint: l.ledger.Checkpoints[m.Shard], VerifiedEpoch: uint64(l.ledger.Verified), DeliveredEpoch: uint64(l.ledger.Delivered),
		})
	}
}

func (l *Lane) subscribe(from actor.Addr, m *meshpb.Subscribe) {
	f := &l.feeds
	if int(m.Shard) >= l.ID.Shards() || m.Next == 0 {
		return
	}
	f.remove(func(s *subscriber) bool { return s.addr == from && (s.session != m.Session || s.attempt < m.Attempt) })
	at := slices.IndexFunc(f.subscribers, func(s *subscriber) bool { return s.addr == from })
	if at < 0 {
		at, f.subscribers = len(f.subscribers), append(f.subscribers, &subscriber{
			addr: from, shard: int(m.Shard), session: m.Session, attempt: m.Attempt, sent: m.Received,
			out: &meshpb.Feed{From: m.Next, Next: m.Next}, ahead: f.aheadOn[m.Shard] == from.Node,
		})
	}
	if s := f.subscribers[at]; s.attempt == m.Attempt {
		s.limit, s.expires, s.owed = max(s.limit, m.Limit), l.env.Uptime()+feedLease, true
		s.standsBy, f.unsent = m.Standby, true
	}
}

// feedEntry adds an entry to the messages of one fanout.
func (l *Lane) feedEntry(live *fanout, index uint64, entry []byte) {
	l.feeds.unsent = true
	if !slices.ContainsFunc(l.feeds.subscribers, func(s *subscriber) bool { return s.live == live }) {
		return
	}
	live.add(l.ID, index, entry)
	for _, s := range l.feeds.subscribers {
		if s.live != live {
			continue
		}
		if s.out.Next = index + 1; len(s.out.Inputs) >= feedBytes {
			l.sendFeed(s)
		}
	}
}

func (l *Lane) sendFeeds() {
	f := &l.feeds
	now := l.env.Uptime()
	if !f.unsent && (f.dueAt == 0 || now < f.dueAt) {
		if f.dueAt != 0 {
			l.wakeBy(f.dueAt)
		}
		return
	}
	f.unsent, f.dueAt = false, 0
	for _, s := range f.subscribers {
		if !l.mayFeed(s.addr) {
			continue
		}
		if s.live == nil && !s.reading && s.sent < s.limit {
			l.catchUp(s)
		}
		switch {
		case s.waitsForTurn(now):
			f.dueAt = min(cmp.Or(f.dueAt, s.turnAt), s.turnAt)
		// The grid host must see every index, to know when a read barrier is behind it.
		case s.owed, len(s.out.Inputs) > 0, l.ID == model.ControlLane && s.out.Next > s.out.From:
			l.sendFeed(s)
		// News of a commit goes with the next entry, if one is being filled.
		case len(s.unconfirmed) > 0 && s.unconfirmed[0] <= l.ledger.Index && (l.leader == nil || len(l.leader.entry) == 0):
			l.sendFeed(s)
		}
	}
	if f.dueAt != 0 {
		l.wakeBy(f.dueAt)
	}
}

func (l *Lane) catchUp(s *subscriber) {
	end := l.ledger.Index + 1
	if s.out.Next < end && end-s.out.Next <= nearEntries {
		s.fill(l.ID, l.Log.Cached(l.ID, s.out.Next, end, 4*feedBytes))
	}
	switch {
	case s.out.Next < end:
		s.reading = true
		l.env.Send(l.local(actor.ReaderPort(l.ID)), &feedRead{of: s, shard: s.shard, from: s.out.Next, end: end})
	case s.ahead:
		rest := l.leader.uncommitted
		for len(rest) > 0 && rest[0].Index < s.out.Next {
			rest = rest[1:]
		}
		if s.fill(l.ID, rest); s.out.Next == max(end, l.leader.proposed+1) {
			s.setLive(&l.feeds.proposed)
		}
	case s.out.Next == end:
		s.setLive(&l.feeds.committed)
	}
}

func (l *Lane) feedFromDisk(read *feedRead) {
	s := read.of
	s.reading = false
	if read.feed == nil || !slices.Contains(l.feeds.subscribers, s) {
		// A damaged entry is tried again on the next commit or renewal.
		return
	}
	s.out.Inputs, s.out.SealIndexes, s.out.Next, s.out.Gone = read.feed.Inputs, read.feed.SealIndexes, read.feed.Next, read.feed.Gone
	if s.out.Gone {
		s.limit = 0
	}
	l.sendFeed(s)
	l.feeds.unsent = true
}

func (l *Lane) sendFeed(s *subscriber) {
	out := s.out
	out.Session, out.Attempt = s.session, s.attempt
	out.VerifiedEpoch, out.SettledEpoch = uint64(l.ledger.Verified), uint64(l.ledger.Seal.Settled)
	out.Committed, out.CommittedTerm, out.FromTerm = l.ledger.Index, l.committedTerm(l.ledger.Index), l.committedTerm(out.From-1)
	if s.ahead {
		if out.AheadTerm, out.HealthyAt = l.leader.term, int64(l.leader.healthyAt()); len(out.Inputs) > 0 {
			s.unconfirmed = append(s.unconfirmed, out.Next-1)
		}
	}
	s.unconfirmed = slices.DeleteFunc(s.unconfirmed, func(index uint64) bool { return index <= out.Committed })
	out.CheckpointEpoch = l.ledger.Checkpoints[s.shard].GetEpoch()
	if states := l.ledger.States[s.shard]; len(states) > 0 && (s.owed || states[len(states)-1].Epoch != s.stateEpoch) {
		out.States, s.stateEpoch = states, states[len(states)-1].Epoch
	}
	s.usual = (s.usual + min(2*len(out.Inputs), feedBytes/16)) / 2
	s.takeTurn(l.env.Uptime())
	s.out, s.owed = &meshpb.Feed{From: out.Next, Next: out.Next}, false
	if s.sent += uint64(len(out.Inputs)); s.sent >= s.limit {
		s.setLive(nil)
	}
	l.env.Send(s.addr, out)
}
