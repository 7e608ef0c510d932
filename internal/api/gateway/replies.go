package gateway

import (
	"context"
	"errors"
	"math"
	"slices"
	"time"

	"connectrpc.com/connect"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/api/access"
	"github.com/reprise-grid/reprise/internal/api/gateway/tail"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/journal/history"
)

const (
	// A node that has just started gives the lanes so long to elect their leaders, before it opens a stream without having heard them all.
	lanePatience = 2 * time.Second
	// A stream looks after itself at its heartbeat, or else every longestRest.
	leastHeartbeat, longestRest = 50 * time.Millisecond, time.Second
	// A request lists up to maxWritten jobs, and its caller holds writtenBytes for each while their logs are read.
	maxWritten, writtenBytes = 1 << 19, 128
)

// Replies streams the replies that a session hears, from a cursor on. What the tail lacks when the stream opens comes from the logs.
// If it lacks any later, the stream ends, since only the client knows which jobs it has written to by then.
func (g *Gateway) Replies(ctx context.Context, r *connect.Request[reprisev1.RepliesRequest], stream *connect.ServerStream[reprisev1.RepliesResponse]) error {
	ctx, req := judgingEachItem(ctx), r.Msg
	addresses, err := sessionAddresses(ctx, append([]string{req.Session}, req.OtherSessions...))
	if err != nil {
		return err
	} else if err := firstInvalid(atMost("the number of jobs", len(req.Jobs), maxNames), atMost("the number of written jobs", len(req.Written), maxWritten),
		atMost("the number of received replies", len(req.Received), maxNames)); err != nil {
		return err
	} else if _, err := g.outlines(ctx, req.Jobs, func(error) bool { return false }); err != nil {
		return err
	}
	s := &replyStream{g: g, lineage: g.lineageNumber(), send: g.untilUnshared(ctx, withoutReceived(req.Received, stream.Send)), hearing: g.newHearing(req.Jobs), sieves: map[uint64]*sieve{}}
	if s.taken, err = g.cursorOf(ctx, req, addresses); err != nil {
		return err
	}
	// The session could as well name these, and their first replies here then need no search.
	s.hearing.written = map[uint64]bool{}
	for _, id := range req.Written[max(0, len(req.Written)-maxNames):] {
		s.hearing.written[id] = true
		s.hearing.named[id] = s.hearing.named[id] || g.known.get(access.CallerOf(ctx), id) != nil
	}
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	s.reader, s.gaps = g.uplink.Replies.Read(ctx, addresses, s.taken, len(req.Cursor) > 0 || req.Resume, exchangeOf(ctx))
	g.uplink.Hasten(addresses...)
	now, _ := g.uplink.Replies.Now(0)
	s.taken = s.taken.Widened(len(now))

	first := &reprisev1.RepliesResponse{Address: addresses[0], Cursor: s.taken.Encode(s.lineage)}
	if s.told = slices.Clone(s.taken); len(s.gaps) == 0 {
		req.Written = nil // The stream may last for days.
	} else {
		for _, gap := range s.gaps {
			first.LoggedThroughEpoch = max(first.LoggedThroughEpoch, uint64(gap.Through))
		}
		s.logged, s.filled = make(chan *reprisev1.RepliesResponse), make(chan error, 1)
		go func() { s.filled <- g.fillGaps(ctx, req, addresses, s.gaps, s.logged) }()
	}
	if err := s.send(first); err != nil {
		return err
	}
	return s.run(ctx, time.Duration(req.HeartbeatMs)*time.Millisecond)
}

// withoutReceived has send leave out the replies that the client says it has.
func withoutReceived(received []*reprisev1.ReceivedReply, send func(*reprisev1.RepliesResponse) error) func(*reprisev1.RepliesResponse) error {
	if len(received) == 0 {
		return send
	}
	last := map[[3]uint64]uint64{}
	for _, r := range received {
		last[[3]uint64{r.Address, r.Job, uint64(r.Part)}] = r.Number
	}
	return func(response *reprisev1.RepliesResponse) error {
		response.Replies = slices.DeleteFunc(slices.Clone(response.Replies), func(r *reprisev1.Reply) bool {
			return r.Number <= last[[3]uint64{response.Address, r.Job, uint64(r.Part)}]
		})
		return send(response)
	}
}

func sessionAddresses(ctx context.Context, sessions []string) (addresses []uint64, err error) {
	err = firstInvalid(atMost("the number of sessions", len(sessions), maxMessages))
	for i := 0; i < len(sessions) && err == nil; i++ {
		addresses = append(addresses, 0)
		addresses[i], err = sessionAddress(ctx, sessions[i])
	}
	return addresses, err
}

func (g *Gateway) cursorOf(ctx context.Context, req *reprisev1.RepliesRequest, addresses []uint64) (tail.Cursor, error) {
	for ; ctx.Err() == nil; history.Sleep(ctx, lookupPatience) {
		stale := g.uplink.Replies.Stale()
		switch now, whole := g.uplink.Replies.Now(len(g.uplink.Topology().Lanes) - 1); {
		case !whole && g.uplink.Uptime() < lanePatience:
		case len(req.Cursor) == 0 && req.Resume:
			return slices.Repeat(tail.Cursor{model.Epoch(req.AfterEpoch)}, len(now)), nil
		case len(req.Cursor) == 0 && stale:
			g.uplink.Hasten(addresses...)
		case len(req.Cursor) == 0:
			return now, nil
		default:
			cursor, err := tail.DecodeCursor(req.Cursor, g.lineageNumber())
			if errors.Is(err, tail.ErrForeign) {
				return nil, connect.NewError(connect.CodeDataLoss, err)
			}
			return cursor, firstInvalid(err)
		}
	}
	return nil, ctx.Err()
}

// replyStream is one call of Replies.
type replyStream struct {
	g       *Gateway
	lineage uint64
	send    func(*reprisev1.RepliesResponse) error
	reader  *tail.Reader
	hearing *hearing
	sieves  map[uint64]*sieve
	// The reader has come to one cursor, and the client has been told the other.
	taken, told tail.Cursor
	// logged brings the replies of the gaps, and filled then says whether that was all.
	gaps   map[model.LaneID]tail.Gap
	logged chan *reprisev1.RepliesResponse
	filled chan error
}

func (s *replyStream) run(ctx context.Context, heartbeat time.Duration) (err error) {
	rest := longestRest
	if heartbeat > 0 {
		rest = min(max(heartbeat, leastHeartbeat), longestRest)
	}
	ticker := time.NewTicker(rest)
	defer ticker.Stop()
	for err == nil {
		select {
		case <-s.reader.Ready:
			var sent bool
			if sent, err = s.pass(ctx, false); sent {
				ticker.Reset(rest)
			}
		case response := <-s.logged:
			// If the tail moves on meanwhile, the next stream need not read these epochs again.
			for lane, gap := range s.gaps {
				s.taken[lane-1] = min(gap.Through, model.Epoch(response.ThroughEpoch))
			}
			err = s.sendWithCursor(response)
		case err = <-s.filled:
			s.reader.Filled()
		case <-ticker.C:
			// A node that has lost the cluster sends its clients to another.
			if err = s.g.uplink.Jobs.Stalled(); err == nil && heartbeat > 0 {
				_, err = s.pass(ctx, true)
			}
		case <-ctx.Done():
			err = ctx.Err()
		}
	}
	return err
}

// pass sends the next replies that are heard, and reports whether there were any. The last response has the cursor.
func (s *replyStream) pass(ctx context.Context, evenIfEmpty bool) (sent bool, _ error) {
	address, fresh, err := s.reader.Take(responseBytes, &s.taken)
	if err != nil {
		return false, err
	} else if len(fresh) > 0 && s.sieves[address] == nil {
		s.sieves[address] = newSieve(ctx, s.hearing, address, exchangeOf(ctx), s.reader.Ready)
	}
	last := new(reprisev1.RepliesResponse)
	for session, sieve := range s.sieves {
		var heard []*reprisev1.Reply
		if session == address {
			heard = fresh
		}
		if heard, err = sieve.pass(heard); err == nil {
			err = inBatches(heard, func(some []*reprisev1.Reply, _ bool) (err error) {
				if sent {
					err = s.send(last)
				}
				last.Replies, last.Address, sent = some, session, true
				return err
			})
		}
		if err != nil {
			return sent, err
		}
	}
	if !sent && !evenIfEmpty {
		return false, nil
	}
	return sent, s.sendWithCursor(last)
}

// sendWithCursor moves the client's cursor after the reader's, but past no reply that waits in a sieve.
func (s *replyStream) sendWithCursor(response *reprisev1.RepliesResponse) error {
	unheld, moved := uint64(math.MaxUint64), false
	for _, sieve := range s.sieves {
		unheld = sieve.vouch(unheld)
	}
	s.told = s.told.Widened(len(s.taken))
	for lane, epoch := range s.taken {
		if epoch = min(epoch, model.Epoch(unheld)); epoch > s.told[lane] {
			s.told[lane], moved = epoch, true
		}
	}
	if response.ThroughEpoch = uint64(slices.Min(s.told)); moved {
		response.Cursor = s.told.Encode(s.lineage)
	}
	return s.send(response)
}
