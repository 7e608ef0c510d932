package cluster

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/historypb"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/journal/history"
)

const (
	// giveUpAfter is how long a call goes on while every replica of its lane fails.
	giveUpAfter = 15 * time.Second
	// avoidFor is how long a replica that failed or was behind is asked last.
	avoidFor = 5 * time.Second
	// damagedAfter is how long it goes on while the archive is damaged, in case a mended object has just been written.
	damagedAfter = time.Second
	// outageAfter is how long it goes on while no replica can read the archive, whose client has retried already.
	outageAfter = 5 * time.Second
	roundPause  = 20 * time.Millisecond
)

// ErrUnavailable marks the failure of every replica of a lane.
var ErrUnavailable = errors.New("history is unavailable")

// replica is a lane on the node with a base URL, or on this node if that is empty.
type replica struct {
	url  string
	lane model.LaneID
}

// Source is the history of a cluster. It is safe for concurrent use.
type Source struct {
	client connect.HTTPClient
	seeds  []string
	// These are set on a journal node.
	self    model.NodeID
	local   Node
	journal history.Journal

	mu sync.Mutex
	// control is the furthest status of the control lane seen so far.
	control *historypb.Status
	horizon model.Epoch
	// reached holds for each lane an entry that the caller has been told about.
	reached map[model.LaneID]uint64
	failed  map[replica]time.Time
}

var _ history.Source = (*Source)(nil)

// Dial returns the history of the cluster that has a journal node at any of the
// base URLs. The client must present an operator's token.
func Dial(client connect.HTTPClient, urls []string) *Source {
	return &Source{client: client, seeds: urls, reached: map[model.LaneID]uint64{}, failed: map[replica]time.Time{}}
}

// OnNode returns the history as a journal node reads it: from its own replicas where it can.
func OnNode(self model.NodeID, journal history.Journal, local Node, client connect.HTTPClient) *Source {
	s := Dial(client, nil)
	s.self, s.journal, s.local = self, journal, local
	return s
}

func (s *Source) topology() *journalpb.Topology {
	s.mu.Lock()
	known := s.control.GetTopology()
	s.mu.Unlock()
	if s.journal != nil {
		if own := s.journal.Topology(); own.GetVersion() >= known.GetVersion() {
			return own
		}
	}
	return known
}

// replicas lists where a lane may be read, best first.
func (s *Source) replicas(lane model.LaneID) []replica {
	var found []replica
	if s.local != nil && slices.Contains(s.journal.Lanes(), lane) {
		found = append(found, replica{lane: lane})
	}
	var urls []string
	if topology := s.topology(); int(lane) < len(topology.GetLanes()) {
		for _, node := range topology.Nodes {
			if model.NodeID(node.Id) != s.self && slices.Contains(topology.Lanes[lane].Replicas, node.Id) {
				urls = append(urls, "https://"+node.ApiAddress)
			}
		}
	}
	// Starting each lane at another node spreads a full replay over the cluster, and
	// starting each node at another spreads the catalog's queries, which would all go to the control lane's leader.
	if len(urls) > 0 {
		turn := (int(lane) + int(s.self)) % len(urls)
		urls = slices.Concat(urls[turn:], urls[:turn])
	}
	for _, url := range append(urls, s.seeds...) {
		if r := (replica{url, lane}); !slices.Contains(found, r) {
			found = append(found, r)
		}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	for r, at := range s.failed {
		if time.Since(at) > avoidFor {
			delete(s.failed, r)
		}
	}
	slices.SortStableFunc(found, func(a, b replica) int { return s.failed[a].Compare(s.failed[b]) })
	return found
}

func (s *Source) read(ctx context.Context, r replica, request *historypb.ReadRequest, emit Emit) error {
	if r.url == "" {
		return readOn(ctx, s.local, request, emit)
	}
	return readRemote(ctx, s.client, r.url, s.patience(r, request), request, emit)
}

// patience is how long a replica has to begin its answer. Calls wait for a journal node's reads, so it soon
// passes on to the next. One that has failed is asked last, and then in earnest: it may only be far away.
// So is any for its status, since Head asks each only once.
func (s *Source) patience(r replica, request *historypb.ReadRequest) time.Duration {
	s.mu.Lock()
	defer s.mu.Unlock()
	if _, failed := s.failed[r]; failed || s.local == nil || request.Topic == historypb.Topic_TOPIC_STATUS {
		return silentAfter
	}
	return promptWithin
}

// callerError is an error of the caller's own callback, which no other replica would cure.
type callerError struct{ error }

// damageError is the failure of a lane whose every replica finds the archive damaged.
type damageError struct{ error }

func (e damageError) Unwrap() error { return e.error }

// archiveError is the failure of another node to read the archive.
type archiveError struct{ error }

func (e archiveError) Unwrap() []error { return []error{e.error, history.ErrNoArchive} }

// expiredError is another node's history.ErrExpired.
type expiredError string

func (e expiredError) Error() string { return string(e) }
func (expiredError) Unwrap() error   { return history.ErrExpired }

// outageError is that of every replica of a lane.
type outageError struct{ error }

// Damaged reports whether a read failed, here or on another node, because of a damaged object in the archive.
func Damaged(err error) bool {
	return errors.Is(err, history.ErrDamaged) || connect.CodeOf(err) == connect.CodeDataLoss
}

// hopeless reports whether every replica would fail in the same way.
func hopeless(err error) bool {
	switch connect.CodeOf(err) {
	case connect.CodeUnauthenticated, connect.CodePermissionDenied, connect.CodeInvalidArgument:
		return true
	}
	return errors.Is(err, ErrBadRequest)
}

// round tries each replica of a lane once, until one succeeds. Unless final is
// set, another round may do better.
func (s *Source) round(ctx context.Context, request *historypb.ReadRequest, try func(replica) error) (final bool, err error) {
	var failures []error
	fail := func(r replica, err error) {
		failures = append(failures, err)
		s.mu.Lock()
		defer s.mu.Unlock()
		s.failed[r] = time.Now()
	}
	for left := s.replicas(model.LaneID(request.Lane)); len(left) > 0; {
		r := left[0]
		err := try(r)
		var own callerError
		switch {
		case errors.As(err, &own):
			return true, own.error
		case err == nil || hopeless(err):
			return true, err
		case ctx.Err() != nil:
			return true, ctx.Err()
		}
		fail(r, err)
		if left = left[1:]; len(left) > 1 && errors.Is(err, history.ErrNoArchive) {
			if left = s.scout(ctx, left, request, fail); ctx.Err() != nil {
				return true, ctx.Err()
			}
		}
	}
	if len(failures) == 0 {
		return false, errors.New("no journal node is known to hold it")
	} else if !slices.ContainsFunc(failures, func(err error) bool { return !Damaged(err) }) {
		return false, damageError{failures[0]}
	} else if at := slices.IndexFunc(failures, func(err error) bool { return errors.Is(err, history.ErrExpired) }); at >= 0 && !errors.Is(errors.Join(failures...), history.ErrBehind) {
		return true, failures[at]
	} else if !slices.ContainsFunc(failures, func(err error) bool { return !errors.Is(err, history.ErrNoArchive) }) {
		return false, outageError{failures[0]}
	}
	return false, errors.Join(failures...)
}

// scout asks replicas all at once, since each in turn would wait for a silent archive. It returns
// those that have not failed by the time that one begins its answer, with that one first.
func (s *Source) scout(ctx context.Context, left []replica, request *historypb.ReadRequest, fail func(replica, error)) []replica {
	type outcome struct {
		replica
		err error
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	outcomes := make(chan outcome, len(left))
	for _, r := range left {
		request := proto.CloneOf(request)
		go func() {
			began := false
			err := s.read(ctx, r, request, func([]byte, model.Epoch) error {
				began = true
				return context.Canceled
			})
			if began {
				err = nil
			}
			outcomes <- outcome{r, err}
		}()
	}
	for len(left) > 0 {
		o := <-outcomes
		left = slices.DeleteFunc(left, func(r replica) bool { return r == o.replica })
		if o.err == nil || ctx.Err() != nil {
			return slices.Insert(left, 0, o.replica)
		}
		fail(o.replica, o.err)
	}
	return nil
}

// persist makes rounds for as long as some replica is merely behind, or sets
// progressed, and for giveUpAfter beyond that.
func (s *Source) persist(ctx context.Context, request *historypb.ReadRequest, try func(r replica, progressed *bool) error) error {
	lane := model.LaneID(request.Lane)
	for hopeAt := time.Now(); ; {
		if lane != model.ControlLane && int(lane) >= len(s.topology().GetLanes()) {
			if _, err := s.Head(ctx); err != nil {
				return err
			}
		}
		var progressed bool
		final, err := s.round(ctx, request, func(r replica) error { return try(r, &progressed) })
		switch {
		case final:
			return err
		case progressed || errors.Is(err, history.ErrBehind):
			hopeAt = time.Now()
		case errors.As(err, new(damageError)) && time.Since(hopeAt) > damagedAfter:
			return err
		case errors.As(err, new(outageError)) && time.Since(hopeAt) > outageAfter:
			return fmt.Errorf("%w, and the journal nodes no longer hold this part of the history; try again once it is back: %s", history.ErrArchiveDown, err.Error())
		case time.Since(hopeAt) > giveUpAfter:
			return fmt.Errorf("%w: no replica of lane %d could answer; see `reprise cluster`: %w", ErrUnavailable, lane, err)
		}
		if history.Sleep(ctx, roundPause); ctx.Err() != nil {
			return ctx.Err()
		}
	}
}

// stream yields the answer to a request for a range of epochs. It changes the request as it goes.
func (s *Source) stream(ctx context.Context, request *historypb.ReadRequest, from, through model.Epoch, yield func([]byte) error) error {
	request.FromEpoch, request.ThroughEpoch = uint64(max(from, 1)), uint64(through)
	if request.FromEpoch > request.ThroughEpoch {
		return nil
	}
	return s.persist(ctx, request, func(r replica, progressed *bool) error {
		return s.read(ctx, r, proto.CloneOf(request), func(data []byte, whole model.Epoch) error {
			*progressed = true
			if request.Skip += uint64(len(data)); whole > 0 {
				request.FromEpoch, request.Skip = uint64(whole)+1, 0
			}
			if len(data) > 0 {
				if err := yield(data); err != nil {
					return callerError{err}
				}
			}
			return nil
		})
	})
}

// whole reads all of one replica's answer into a message, and returns the epoch of its last piece.
func (s *Source) whole(ctx context.Context, r replica, request *historypb.ReadRequest, into proto.Message) (model.Epoch, error) {
	var (
		pieces [][]byte
		last   model.Epoch
	)
	err := s.read(ctx, r, request, func(data []byte, epoch model.Epoch) error {
		pieces, last = append(pieces, data), epoch
		return nil
	})
	if err != nil {
		return 0, err
	}
	encoded := slices.Concat(pieces...)
	checkpoint, large := into.(*journalpb.ShardCheckpoint)
	if !large {
		return last, proto.Unmarshal(encoded, into)
	}
	const stateField = 1
	state, err := model.UnmarshalAround(encoded, stateField, checkpoint)
	if len(state) > 0 {
		checkpoint.State = state[len(state)-1]
	}
	return last, err
}

// ask reads the answer to a request without a range, from whichever replica can give it.
func (s *Source) ask(ctx context.Context, request *historypb.ReadRequest, into proto.Message) (epoch model.Epoch, err error) {
	err = s.persist(ctx, request, func(r replica, _ *bool) (err error) {
		epoch, err = s.whole(ctx, r, request, into)
		return err
	})
	return epoch, err
}
