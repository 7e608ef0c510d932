package uplink

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/journal/producer"
	"github.com/reprise-grid/reprise/internal/platform/actor"
	"github.com/reprise-grid/reprise/internal/platform/actor/live"
)

const (
	retryEvery = 10 * time.Millisecond
	// suspectAfter is the silence after which a lane's replicas are asked who leads.
	suspectAfter = 40 * time.Millisecond
	// firstResend doubles each time, so that a slow leader is not buried in repeats.
	firstResend = 200 * time.Millisecond
)

// The ways in which a lane refuses an offer.
var (
	ErrGap  = errors.New("a message came before the one numbered before it")
	ErrBusy = errors.New("the journal is not taking new inputs")
)

// Save puts packed inputs on a majority of each lane, and returns an epoch that none is
// later than. After an error, any of them may yet be saved; but nothing is sent again
// once Save has returned.
func (u *Uplink) Save(ctx context.Context, inputs map[model.LaneID][]byte) (model.Epoch, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	results := make(chan result, len(inputs))
	for lane, packed := range inputs {
		u.node.Post(u.self, &offer{ctx: ctx, lane: lane, msg: &meshpb.Offer{Inputs: packed}, results: results})
	}
	var latest model.Epoch
	for range inputs {
		select {
		case r := <-results:
			if r.err != nil {
				return 0, r.err
			}
			latest = max(latest, r.epoch)
		case <-ctx.Done():
			return 0, ctx.Err()
		case <-u.node.Done():
			return 0, live.ErrClosed
		}
	}
	return latest, nil
}

type result struct {
	epoch model.Epoch
	err   error
}

// offer is one request's inputs for one lane. Requests never share one, so that a
// gap in one client's messages holds up nobody else.
type offer struct {
	ctx     context.Context
	lane    model.LaneID
	msg     *meshpb.Offer
	results chan<- result

	began, resendAt, backoff time.Duration
	sentTo                   model.NodeID
}

type retry struct{}

// progress is when a lane last saved an offer, and the highest id that it has saved.
type progress struct {
	at time.Duration
	id uint64
}

type offers struct {
	env     actor.Env
	router  *producer.Router
	pending map[uint64]*offer
	saved   map[model.LaneID]progress
	lastID  uint64
	ticking bool
}

func newOffers(env actor.Env, router *producer.Router) *offers {
	// Ids start at random, so that an answer to the process before this one matches nothing.
	return &offers{env: env, router: router, pending: map[uint64]*offer{}, saved: map[model.LaneID]progress{}, lastID: env.Rand().Uint64() >> 1}
}

func (s *offers) add(o *offer) {
	s.lastID++
	o.msg.Id, o.began, o.backoff = s.lastID, s.env.Uptime(), firstResend
	s.pending[s.lastID] = o
	s.send(o, o.began)
	s.tick()
}

func (s *offers) tick() {
	if !s.ticking && len(s.pending) > 0 {
		s.ticking = true
		s.env.After(retryEvery, retry{})
	}
}

func (s *offers) send(o *offer, now time.Duration) {
	if o.ctx.Err() == nil {
		o.sentTo, o.resendAt = s.router.Leader(o.lane), now+o.backoff
		s.router.Send(o.lane, o.msg)
	}
}

func (s *offers) finish(o *offer, epoch model.Epoch, err error) {
	delete(s.pending, o.msg.Id)
	o.results <- result{epoch, err}
}

func (s *offers) answer(reply *meshpb.OfferReply) {
	o := s.pending[reply.Id]
	if o == nil {
		return
	}
	switch now := s.env.Uptime(); reply.Status {
	case meshpb.OfferReply_STATUS_SAVED:
		s.saved[o.lane] = progress{now, max(reply.Id, s.saved[o.lane].id)}
		s.finish(o, model.Epoch(reply.Epoch), nil)
	case meshpb.OfferReply_STATUS_NOT_LEADER:
		// The next retry follows the hint. Following it at once would spin while two replicas name each other.
		o.resendAt = min(o.resendAt, now+suspectAfter)
	case meshpb.OfferReply_STATUS_GAP:
		s.finish(o, 0, ErrGap)
	case meshpb.OfferReply_STATUS_BUSY:
		s.finish(o, 0, fmt.Errorf("%w in lane %d (%s)", ErrBusy, o.lane, reply.Detail))
	default:
		s.finish(o, 0, fmt.Errorf("lane %d refused the input: %s", o.lane, reply.Detail))
	}
}

func (s *offers) retry() {
	now := s.env.Uptime()
	for _, o := range s.pending {
		saved := s.saved[o.lane]
		silence := now - max(o.began, saved.at)
		// An offer behind others that the lane is working through is not lost, and a repeat would lengthen the queue.
		queued := saved.id < o.msg.Id && now-saved.at < firstResend
		switch {
		case o.ctx.Err() != nil:
			s.finish(o, 0, o.ctx.Err())
		case silence > patience:
			s.finish(o, 0, noMajority(o.lane))
		case now-o.began > longestWait:
			s.finish(o, 0, fmt.Errorf("%w in lane %d (no answer in %v)", ErrBusy, o.lane, longestWait))
		case s.router.Leader(o.lane) != o.sentTo:
			s.send(o, now)
		case now >= o.resendAt && !queued:
			o.backoff = min(2*o.backoff, patience)
			s.send(o, now)
		case silence > suspectAfter:
			s.router.Suspect(o.lane)
		}
	}
	s.ticking = false
	s.tick()
}
