package lane

import (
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
	// live holds the subscribers that have every committed entry so far.
	live fanout
	// unsent says that some subscriber may need attention.
	unsent bool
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
	// live says that the fanout fills out.
	live bool
	// owed says that a renewal awaits its answer.
	reading, owed bool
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

func (f *feeds) setLive(s *subscriber, live bool) {
	f.live[s.shard] = slices.DeleteFunc(f.live[s.shard], func(other *subscriber) bool { return other == s })
	if s.live = live; live {
		f.live[s.shard] = append(f.live[s.shard], s)
	}
}

func (f *feeds) remove(gone func(*subscriber) bool) {
	f.subscribers = slices.DeleteFunc(f.subscribers, func(s *subscriber) bool {
		if gone(s) {
			f.setLive(s, false)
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
	if int(m.Shard) < l.log.Lane.Shards() && l.mayFeed(from) {
		l.env.Send(from, &meshpb.FoundCheckpoint{
			Session: m.Session, Checkpoint: l.log.Ledger.Checkpoints[m.Shard], VerifiedEpoch: uint64(l.log.Ledger.Verified), DeliveredEpoch: uint64(l.log.Ledger.Delivered),
		})
	}
}

func (l *Lane) subscribe(from actor.Addr, m *meshpb.Subscribe) {
	f := &l.feeds
	if int(m.Shard) >= l.log.Lane.Shards() || m.Next == 0 {
		return
	}
	f.remove(func(s *subscriber) bool { return s.addr == from && (s.session != m.Session || s.attempt < m.Attempt) })
	at := slices.IndexFunc(f.subscribers, func(s *subscriber) bool { return s.addr == from })
	if at < 0 {
		at, f.subscribers = len(f.subscribers), append(f.subscribers, &subscriber{
			addr: from, shard: int(m.Shard), session: m.Session, attempt: m.Attempt, sent: m.Received,
			out: &meshpb.Feed{From: m.Next, Next: m.Next},
		})
	}
	if s := f.subscribers[at]; s.attempt == m.Attempt {
		s.limit, s.expires, s.owed = max(s.limit, m.Limit), l.env.Uptime()+feedLease, true
		f.unsent = true
	}
}

// feedEntry adds a committed entry to the messages of the live subscribers.
func (l *Lane) feedEntry(index uint64, entry []byte) {
	l.feeds.unsent = true
	if !slices.ContainsFunc(l.feeds.subscribers, func(s *subscriber) bool { return s.live }) {
		return
	}
	l.feeds.live.add(l.log.Lane, index, entry)
	for _, s := range l.feeds.subscribers {
		if !s.live {
			continue
		}
		if s.out.Next = index + 1; len(s.out.Inputs) >= feedBytes {
			l.sendFeed(s)
		}
	}
}

func (l *Lane) sendFeeds() {
	f := &l.feeds
	if !f.unsent {
		return
	}
	f.unsent = false
	for _, s := range f.subscribers {
		if !l.mayFeed(s.addr) {
			continue
		}
		if !s.live && !s.reading && s.sent < s.limit {
			l.catchUp(s)
		}
		// The grid host must see every index, to know when a read barrier is behind it.
		if s.owed || len(s.out.Inputs) > 0 || l.log.Lane == model.ControlLane && s.out.Next > s.out.From {
			l.sendFeed(s)
		}
	}
}

func (l *Lane) catchUp(s *subscriber) {
	end := l.log.Ledger.Index + 1
	if s.out.Next < end && end-s.out.Next <= nearEntries {
		s.fill(l.log.Lane, l.log.Store.Cached(l.log.Lane, s.out.Next, end, 4*feedBytes))
	}
	switch {
	case s.out.Next < end:
		s.reading = true
		l.env.Send(l.log.Local(actor.ReaderPort(l.log.Lane)), &feedRead{of: s, shard: s.shard, from: s.out.Next, end: end})
	case s.out.Next == end:
		l.feeds.setLive(s, true)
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
	out.VerifiedEpoch, out.SettledEpoch = uint64(l.log.Ledger.Verified), uint64(l.log.Ledger.Seal.Settled)
	out.DeliveredEpoch = uint64(l.log.Ledger.Delivered)
	out.CheckpointEpoch = l.log.Ledger.Checkpoints[s.shard].GetEpoch()
	if states := l.log.Ledger.States[s.shard]; len(states) > 0 && (s.owed || states[len(states)-1].Epoch != s.stateEpoch) {
		out.States, s.stateEpoch = states, states[len(states)-1].Epoch
	}
	s.usual = (s.usual + min(2*len(out.Inputs), feedBytes/16)) / 2
	s.out, s.owed = &meshpb.Feed{From: out.Next, Next: out.Next}, false
	if s.sent += uint64(len(out.Inputs)); s.sent >= s.limit {
		l.feeds.setLive(s, false)
	}
	l.env.Send(s.addr, out)
}
