package copies

import (
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/journal/lane/feed"
	"github.com/reprise-grid/reprise/internal/platform/actor"
)

const (
	// renewEvery keeps a subscription alive. The replica answers each renewal,
	// so a lost feed message is noticed within this time even on a quiet lane.
	renewEvery = 450 * time.Millisecond
	// rewindGap spaces out requests to start the feed again.
	rewindGap = 20 * time.Millisecond
	// More credit is given in steps of at least creditStep.
	creditStep = 1 << 20
)

// subscription gets a replica to send a lane's entries in order, over a network that may lose or repeat them.
type subscription struct {
	env           actor.Env
	lane          model.LaneID
	shards        feed.Shards
	session       uint64
	committedOnly bool
	// replica is 0 while nothing is subscribed to.
	replica model.NodeID

	next, attempt    uint64
	received, limit  uint64
	renewAt, rewound time.Duration
}

func (s *subscription) open() bool { return s.replica != 0 }

// start asks a replica for the entries from next, with credit for so many bytes.
func (s *subscription) start(replica model.NodeID, next, room uint64) {
	if replica != s.replica {
		s.stop()
	}
	s.attempt++
	s.replica, s.next, s.received, s.limit, s.rewound = replica, next, 0, room, s.env.Uptime()
	s.renew()
}

func (s *subscription) stop() {
	if s.open() {
		s.attempt++
		s.send(&meshpb.Subscribe{Session: s.session, Attempt: s.attempt})
		s.replica = 0
	}
}

func (s *subscription) renew() {
	s.renewAt = s.env.Uptime() + renewEvery
	s.send(&meshpb.Subscribe{
		Shards: uint32(s.shards), Session: s.session, Attempt: s.attempt, Next: s.next, Limit: s.limit, Received: s.received, CommittedOnly: s.committedOnly,
	})
}

func (s *subscription) send(m *meshpb.Subscribe) {
	s.env.Send(actor.Addr{Node: s.replica, Port: actor.LanePort(s.lane)}, m)
}

// allow gives credit for so many bytes beyond those that have come, if that is worth a message or a renewal is due.
func (s *subscription) allow(room uint64) {
	if limit := s.received + room; s.open() && (limit >= s.limit+creditStep || s.env.Uptime() >= s.renewAt) {
		s.limit = max(s.limit, limit)
		s.renew()
	}
}

func (s *subscription) expects(m *meshpb.Feed) bool {
	return s.open() && m.Session == s.session && m.Attempt == s.attempt
}

// rewind asks for the entries from next again. If it has only just done so, it leaves that to the next message.
func (s *subscription) rewind(next uint64) {
	if s.next = next; s.env.Uptime() >= s.rewound+rewindGap {
		s.start(s.replica, next, s.limit-min(s.limit, s.received))
	}
}

// take returns the entries of an expected message, unless they are out of turn.
func (s *subscription) take(m *meshpb.Feed) [][]byte {
	if m.First > s.next {
		s.rewind(s.next)
	}
	if m.First != s.next {
		return nil
	}
	for _, data := range m.Entries {
		s.next, s.received = s.next+1, s.received+feed.Weight(data)
	}
	return m.Entries
}
