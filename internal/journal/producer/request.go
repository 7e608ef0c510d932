package producer

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
)

const (
	// Patience is how long a request waits while its lane shows no sign of a majority.
	Patience = time.Second
	// Vouched is how long a leader's word counts as such a sign. One without a majority steps down in the rest of Patience.
	Vouched = Patience / 2
	// LongestWait bounds a request to a lane that is slow but making progress.
	LongestWait = 10 * time.Second
	// RetryAfter a BusyError, half of what its owner had waiting has had its turn.
	RetryAfter = 250 * time.Millisecond
)

// The ways in which a request fails. After any of them, its inputs may yet be saved.
var (
	ErrGap        = errors.New("a message came before the one numbered before it")
	ErrBusy       = errors.New("the journal is not taking new inputs")
	ErrNoMajority = errors.New("this node cannot reach a majority")
	ErrUnwanted   = errors.New("the caller has gone")
)

// NoRoomError says why a submission has to wait for the workers. It matches ErrBusy.
type NoRoomError string

func (e NoRoomError) Error() string { return "the cluster has no room for another job: " + string(e) }
func (NoRoomError) Unwrap() error   { return ErrBusy }

// BusyError says that the request's owner has too much waiting for its turn. Nothing of it was saved. It matches ErrBusy.
type BusyError struct {
	Detail string
	// The owner's line has room again after RetryAfter, and then takes one such request in each RetryGap.
	RetryGap time.Duration
}

func (e BusyError) Error() string { return e.Detail }
func (BusyError) Unwrap() error   { return ErrBusy }

// BacklogError has the number of the first message that was refused, for each cell with a backlog.
// All other inputs of the request are saved. It matches ErrBusy.
type BacklogError map[uint64]uint64

func (e BacklogError) Error() string {
	return fmt.Sprintf("%v is sent more than it gets through", model.CellID(slices.Min(slices.Collect(maps.Keys(e)))))
}
func (BacklogError) Unwrap() error { return ErrBusy }

// NoMajority returns the error of a call whose lane did not answer.
func NoMajority(lane model.LaneID) error {
	return fmt.Errorf("%w of lane %d; retry the same request at another node, and see `reprise cluster`", ErrNoMajority, lane)
}

// TooSlow returns the error of a call whose lane has a majority, and did not answer within LongestWait.
func TooSlow(lane model.LaneID) error {
	return fmt.Errorf("%w in lane %d (no answer in %v; see `reprise cluster`)", ErrBusy, lane, LongestWait)
}

// Request is one caller's inputs for one lane. Requests never share an offer, so that a
// gap in one client's messages holds up nobody else.
type Request struct {
	Lane model.LaneID
	// Inputs are packed, and not empty.
	Inputs []byte
	// Sender is the researcher in whose turn messages go, and to whom new sessions are charged.
	Sender string
	// Longest, if set, replaces LongestWait.
	Longest time.Duration
	// Wanted reports whether the caller still waits. Nothing is sent once it does not.
	Wanted func() bool
	// Done is called once: with an epoch that no saved input lies after, or with an error, or for a BacklogError with both.
	// It must not block, or use the producer.
	Done func(model.Epoch, error)
	// Repeated is set before Done if the lane had some of the inputs already.
	Repeated bool

	began time.Duration
}

// Offer queues a request, which leaves at the next Flush.
func (p *Producer) Offer(r *Request) {
	r.began = p.env.Uptime()
	p.buffered += len(r.Inputs)
	p.enqueue(p.stream(r.Lane), r.Inputs, offer{request: r})
}

func (r *Request) refusal(reply *meshpb.OfferReply) error {
	switch reply.Status {
	case meshpb.OfferReply_STATUS_GAP:
		return ErrGap
	case meshpb.OfferReply_STATUS_FORGOTTEN:
		return &ForgottenError{model.CellID(reply.ForgottenCell), model.Epoch(reply.Epoch), model.Time(reply.ForgottenTime)}
	case meshpb.OfferReply_STATUS_BUSY:
		if reply.NoRoom {
			return NoRoomError(reply.Detail)
		} else if reply.Gap > 0 {
			return BusyError{reply.Detail, time.Duration(reply.Gap)}
		}
		return fmt.Errorf("%w in lane %d (%s)", ErrBusy, r.Lane, reply.Detail)
	default:
		return fmt.Errorf("lane %d refused the input: %s", r.Lane, reply.Detail)
	}
}

// expire fails the requests that have waited too long. One in a lane that is saving others, or that has a leader, is slow and not cut off.
func (p *Producer) expire(s *stream, now time.Duration) {
	for i := range s.offers {
		o := &s.offers[i]
		switch r := o.request; {
		case r == nil:
		case !r.Wanted():
			p.end(o, 0, ErrUnwanted)
		case now-max(r.began, s.progressAt) > Patience && !p.led(r.Lane):
			p.Refresh() // The lane may have moved, and nothing may be left to stall for long enough to ask.
			p.end(o, 0, NoMajority(r.Lane))
		case now-r.began > cmp.Or(r.Longest, LongestWait):
			p.end(o, 0, TooSlow(r.Lane))
		}
	}
	s.retire()
}

// ForgottenError refuses a client's message that may repeat one of a stream which its lane has forgotten.
type ForgottenError struct {
	Cell model.CellID
	// Such a stream was last used no later than Through, and unless that is 0, than Before.
	Through model.Epoch
	Before  model.Time
}

func (e *ForgottenError) Error() string {
	return fmt.Sprintf("the journal cannot tell whether it has this message already, since %s has forgotten sessions of the epochs through %d", e.Cell, e.Through)
}
