// Package feed sends a replica's entries to those who run them. A worker has one subscription for all its shards
// of a lane, and so gets one message for each of the lane's beats. Each subscriber is sent only as much as it has given
// credit for, and nothing waits for one that is slow.
package feed

import (
	"errors"
	"slices"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/journal/fence"
	"github.com/reprise-grid/reprise/internal/journal/lane/logbook"
	"github.com/reprise-grid/reprise/internal/journal/wal"
	"github.com/reprise-grid/reprise/internal/platform/actor"
)

const (
	lease = 3 * time.Second
	// News of a commit rides on the next entry, unless proposals are quietGap apart.
	quietGap = 100 * time.Millisecond
	// messageBytes closes one message, for which readBytes of the lane are searched.
	messageBytes, readBytes = 1 << 20, 4 << 20
	// A subscriber within NearEntries of the end is served from memory by the lane
	// itself, since it would never catch up through the reader's round trips.
	NearEntries = 256
)

// Feeder serves the subscribers of one replica.
type Feeder struct {
	log         *logbook.Log
	subscribers []*subscriber
	// fresh are the entries that have been committed since the last Flush.
	fresh []wal.Entry
	news  *meshpb.LaneNews
	// The replica has sent its taps the entries through proposed, of which those through committed were. checks has one for each of the rest.
	term, proposed, committed uint64
	checks                    []uint64
	proposedAt                time.Duration
	quiet                     bool
	// unsent says that some subscriber may need attention.
	unsent bool
}

type subscriber struct {
	addr             actor.Addr
	shards           Shards
	session, attempt uint64
	sent, limit      uint64
	expires          time.Duration

	// entries have not been sent. They begin at first, and hold so many bytes.
	first   uint64
	entries [][]byte
	bytes   int
	// told is the news that it has. A renewal clears that, and is thereby answered.
	told                         *meshpb.LaneNews
	reading, gone, committedOnly bool
}

func (s *subscriber) next() uint64 { return s.first + uint64(len(s.entries)) }

// add takes those of some consecutive entries that come next, as far as one message holds them.
func (s *subscriber) add(lane model.LaneID, entries []wal.Entry) {
	for _, e := range entries {
		if e.Index == s.next() && s.bytes < messageBytes {
			sifted := s.shards.sift(lane, e.Data)
			s.entries, s.bytes = append(s.entries, sifted), s.bytes+len(sifted)
		}
	}
}

// New returns a feeder without subscribers.
func New(log *logbook.Log) *Feeder { return &Feeder{log: log} }

// Subscribe begins, renews or ends a subscription.
func (f *Feeder) Subscribe(from actor.Addr, m *meshpb.Subscribe) {
	shards := Shards(m.Shards) & All(f.log.Lane)
	f.subscribers = slices.DeleteFunc(f.subscribers, func(s *subscriber) bool {
		return s.addr == from && (s.session != m.Session || s.attempt < m.Attempt)
	})
	if shards == 0 || m.Next == 0 {
		return
	}
	at := slices.IndexFunc(f.subscribers, func(s *subscriber) bool { return s.addr == from })
	if at < 0 {
		at, f.subscribers = len(f.subscribers), append(f.subscribers, &subscriber{
			addr: from, session: m.Session, attempt: m.Attempt, sent: m.Received, first: m.Next,
		})
	}
	if s := f.subscribers[at]; s.attempt == m.Attempt {
		if shards != s.shards {
			s.shards, s.entries, s.bytes = shards, nil, 0
		}
		s.limit, s.expires, s.told = max(s.limit, m.Limit), f.log.Env.Uptime()+lease, nil
		s.committedOnly, f.unsent = m.CommittedOnly, true
	}
}

// Expire is called each second.
func (f *Feeder) Expire() {
	now := f.log.Env.Uptime()
	f.subscribers = slices.DeleteFunc(f.subscribers, func(s *subscriber) bool { return now > s.expires })
}

// Committed takes each entry, which must never change, once the ledger has it.
func (f *Feeder) Committed(index uint64, entry []byte) {
	if len(f.subscribers) > 0 {
		f.fresh, f.unsent = append(f.fresh, wal.Entry{Index: index, Data: entry}), true
	}
}

// Flush sends what is due. If only is not 0, other nodes get nothing yet.
func (f *Feeder) Flush(only model.NodeID) {
	if f.lookAhead(); !f.unsent {
		return
	}
	f.unsent = false
	f.updateNews()
	for _, s := range f.subscribers {
		if only == 0 || s.addr.Node == only {
			f.serve(s)
		} else {
			f.unsent = true
		}
	}
	clear(f.fresh)
	f.fresh = f.fresh[:0]
}

// lookAhead takes in the leader's new proposals.
func (f *Feeder) lookAhead() {
	raft := f.log.Raft
	if term := raft.AheadTerm(); term != f.term {
		f.term, f.proposed, f.checks = term, 0, nil
	}
	if f.committed = f.log.Ledger.Index; f.term != 0 {
		f.committed = raft.Committed()
	}
	f.checks = f.checks[len(f.checks)-int(min(max(f.proposed, f.committed)-f.committed, uint64(len(f.checks)))):]
	for _, e := range raft.Ahead() {
		if e.Index > f.proposed {
			f.proposed, f.checks, f.unsent = e.Index, append(f.checks, fence.Check(e.Term, e.Index, e.Data)), true
			now := f.log.Env.Uptime()
			f.quiet, f.proposedAt = f.quiet || now-f.proposedAt > quietGap, now
		}
	}
	if f.quiet && f.committed >= f.proposed {
		f.quiet, f.unsent = false, true
		for _, s := range f.subscribers {
			s.told = nil
		}
	}
}

func (f *Feeder) serve(s *subscriber) {
	lane, end := f.log.Lane, f.log.Ledger.Index+1
	for s.next() < end && s.sent < s.limit && !s.reading && !s.gone {
		next := s.next()
		if s.add(lane, f.fresh); s.next() == next && end-next <= NearEntries {
			s.add(lane, f.log.Store.Cached(lane, next, end, readBytes))
		}
		if s.bytes >= messageBytes {
			f.send(s)
		} else if s.next() == next {
			s.reading = true
			f.log.Env.Send(f.log.Local(actor.ReaderPort(lane)), &Read{of: s, end: end, got: subscriber{shards: s.shards, first: next}})
		}
	}
	// Only a tap can undo what it has run, and only whole entries can be handed back.
	for s.addr.Port == actor.TapPort(lane) && s.shards == All(lane) && !s.committedOnly && s.sent < s.limit {
		if s.add(lane, f.log.Raft.Ahead()); s.bytes < messageBytes {
			break
		}
		f.send(s)
	}
	// The grid host must see every index, to know when a read barrier is behind it.
	if s.told == nil || s.gone || s.bytes > 0 || lane == model.ControlLane && len(s.entries) > 0 {
		f.send(s)
	}
}

func (f *Feeder) send(s *subscriber) {
	m := &meshpb.Feed{
		Session: s.session, Attempt: s.attempt, First: s.first, Entries: s.entries, Shards: uint32(s.shards), Gone: s.gone,
		Term: f.term, Committed: f.committed,
	}
	if from := max(s.first, f.committed+1); from < s.next() {
		m.Checks = f.checks[len(f.checks)-int(f.proposed+1-from):][:s.next()-from]
	}
	if s.told != f.news {
		s.told, m.News = f.news, f.news
	}
	for _, entry := range s.entries {
		s.sent += Weight(entry)
	}
	if s.gone {
		s.limit = 0
	}
	s.first, s.entries, s.bytes, s.gone = s.next(), nil, 0, false
	f.log.Env.Send(s.addr, m)
}

// updateNews replaces the news only if it has changed, which is how subscribers tell.
func (f *Feeder) updateNews() {
	books, old := f.log.Ledger, f.news
	sameEpoch := func(ref *journalpb.CheckpointRef, epoch uint64) bool { return ref.GetEpoch() == epoch }
	// The agreed checkpoints change only with the verified epoch or the latest checkpoints.
	if old != nil && old.VerifiedEpoch == uint64(books.Verified) && old.SettledEpoch == uint64(books.Seal.Settled) &&
		old.DeliveredEpoch == uint64(books.Delivered) && slices.EqualFunc(books.Checkpoints, old.CheckpointEpochs, sameEpoch) {
		return
	}
	f.news = &meshpb.LaneNews{VerifiedEpoch: uint64(books.Verified), SettledEpoch: uint64(books.Seal.Settled), DeliveredEpoch: uint64(books.Delivered)}
	for shard, ref := range books.Checkpoints {
		f.news.CheckpointEpochs, f.news.States = append(f.news.CheckpointEpochs, ref.GetEpoch()), append(f.news.States, books.States[shard]...)
	}
}

// Read asks the lane's reader for committed entries that have left memory.
type Read struct {
	of  *subscriber // only a name for the lane; never read by the reader
	end uint64
	got subscriber
}

// Do waits for the disk, and returns the answer for Fetched.
func (r Read) Do(store *wal.Log, lane model.LaneID) *Read {
	bytes := readBytes
	if r.got.shards == All(lane) {
		bytes = messageBytes
	}
	entries, err := store.Entries(lane, r.got.first, r.end, bytes)
	r.got.gone = errors.Is(err, wal.ErrCompacted)
	r.got.add(lane, entries)
	return &r
}

// Fetched takes the reader's answer.
func (f *Feeder) Fetched(r *Read) {
	s, got := r.of, &r.got
	// A damaged entry is tried again on the next commit or renewal.
	if s.reading = false; len(got.entries) == 0 && !got.gone {
		return
	}
	if f.unsent = true; got.shards == s.shards && got.first == s.next() {
		s.entries, s.bytes, s.gone = append(s.entries, got.entries...), s.bytes+got.bytes, got.gone
	}
}
