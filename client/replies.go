package client

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"

	"github.com/reprise-grid/reprise/api/reprisev1"
)

const (
	// A stream that misses its heartbeats for firstPatience moves to the next node.
	heartbeat, firstPatience = 200 * time.Millisecond, 600 * time.Millisecond
	// A request lists the latestJobs that the session has written to. It needs them all only if the node goes to the logs.
	latestJobs = 1024
	// A request names the last reply of so many parts.
	latestParts = 64
	// So many sessions listen on a connection each, which costs both ends much less for each reply. The rest share one.
	plainStreams = 16
)

// inbox passes on each reply once.
type inbox struct {
	mu      sync.Mutex
	onReply func(*reprisev1.Reply)
	// Every reply through this epoch has come. seen has the later ones, which the next stream may repeat.
	through uint64
	seen    map[jobPart]seenReplies

	// state guards the rest. It is free during onReply, which may therefore send.
	state   sync.Mutex
	written writtenJobs
	// address names the session in the jobs' logs.
	address uint64
}

type jobPart struct {
	job  uint64
	part uint32
}

// follower keeps one Replies stream open, at the node that the client prefers.
type follower struct {
	*Session
	// An earlier release gives no cursor. A stream then goes on from afterEpoch, once the cluster is upgraded.
	cursor     []byte
	afterEpoch uint64
	opened     bool
	listening  chan struct{}
	// received has the last reply that a stream brought from each of the latest parts to reply.
	received []*reprisev1.ReceivedReply
	// listsAll says that the next request needs every job.
	listsAll bool
	next     func() int
	patience time.Duration
	plain    bool
	endpoint int

	// The present stream began then, when the session had written to so many jobs. listedAll says that its request had all that can still reply.
	began     time.Time
	listedOf  uint64
	listedAll bool
	// Through that epoch, it has yet to bring replies from the logs of those jobs.
	loggedThrough uint64
	// whole says that it began where the last one ended.
	whole   bool
	leave   context.CancelFunc
	silence *time.Timer
	// It follows a change of the preference, but only once it has passed an epoch, or one that moved often would bring nothing.
	preference  context.Context
	stayThrough uint64
	unfollow    func() bool
}

func (s *Session) listen(ctx context.Context, onReply func(*reprisev1.Reply)) error {
	s.replies = &inbox{onReply: onReply, seen: map[jobPart]seenReplies{}}
	f := &follower{Session: s, listening: make(chan struct{})}
	s.tasks.Go(func() {
		defer f.rest()
		defer s.client.listening.Add(-1)
		f.plain = s.client.listening.Add(1) <= plainStreams
		err := subscription[reprisev1.RepliesRequest, reprisev1.RepliesResponse]{
			method: f.open, pick: f.pick, resume: f.request, yield: f.take, advances: f.follows, endless: true,
			patient: true, // A node ends every stream while it has no majority, and jobs may go on replying.
		}.run(s.ctx, s.client)
		if f.cursor != nil {
			err = fmt.Errorf("replies may have been missed: %w", err)
		} else if f.opened {
			err = fmt.Errorf("replies may have been missed, as the cluster runs an earlier release; upgrade it: %w", err)
		}
		s.close(err)
	})
	select {
	case <-f.listening:
		s.readEarlier(s.named...)
		return nil
	case <-s.ctx.Done():
		return s.Err()
	case <-ctx.Done():
		return ctx.Err()
	}
}

// rest follows each stream, and reports whether it had fallen silent.
func (f *follower) rest() (silent bool) {
	if f.unfollow != nil {
		f.unfollow()
		f.unfollow = nil
	}
	return f.silence != nil && !f.silence.Stop()
}

func (f *follower) pick() int {
	// A large reply on a slow link is silence too, and must get through in the end.
	if silent := f.rest(); time.Since(f.began) > 10*f.patience {
		f.patience = firstPatience
	} else if silent {
		f.patience *= 2
	}
	if f.preference == nil || f.preference.Err() != nil {
		f.preference = f.client.preference.Load().Context
		f.next = f.client.rotation()
	}
	f.endpoint = f.next()
	return f.endpoint
}

func (f *follower) request() *reprisev1.RepliesRequest {
	b := f.replies
	b.state.Lock()
	defer b.state.Unlock()
	listed := b.written.jobs
	if !f.listsAll {
		listed = listed[max(0, len(listed)-latestJobs):]
	}
	f.listsAll, f.listedOf, f.listedAll = false, b.written.count, len(listed) == len(b.written.jobs)
	return &reprisev1.RepliesRequest{
		Session: f.name, Jobs: f.named, Cursor: f.cursor, Written: idsOf(listed), WrittenIsPruned: b.written.pruned(), AfterEpoch: f.afterEpoch,
		Resume: f.opened, HeartbeatMs: uint32(heartbeat.Milliseconds()), Received: slices.Clone(f.received),
	}
}

func (f *follower) open(api API, ctx context.Context, r *connect.Request[reprisev1.RepliesRequest]) (*connect.ServerStreamForClient[reprisev1.RepliesResponse], error) {
	ctx, f.leave = context.WithCancel(ctx)
	f.began, f.silence, f.stayThrough, f.loggedThrough = time.Now(), time.AfterFunc(f.patience, f.leave), 0, 0
	f.whole = !f.opened
	if plain := f.client.endpoints.Load().plain; f.plain {
		api = plain[f.endpoint%len(plain)]
	}
	return api.Replies(ctx, r)
}

// follows reports whether a response's stream leaves out no reply.
func (f *follower) follows(response *reprisev1.RepliesResponse) bool {
	f.whole = f.whole || response.Cursor != nil
	return f.whole
}

func (f *follower) take(response *reprisev1.RepliesResponse) error {
	f.loggedThrough = cmp.Or(response.LoggedThroughEpoch, f.loggedThrough)
	if f.listsAll = f.listsAll || f.hasUnlisted(f.loggedThrough); f.listsAll || !f.whole {
		f.leave()
		return nil
	} else if response.ThroughEpoch >= f.loggedThrough {
		f.loggedThrough = 0
	}
	if !f.opened {
		f.replies.state.Lock()
		f.replies.address, f.afterEpoch = response.Address, f.epochAt(f.client.now.Load())-1
		f.replies.state.Unlock()
		raise(&f.epoch, f.afterEpoch+1)
		f.opened = true
		close(f.listening)
	}
	if f.silence.Stop() {
		defer f.silence.Reset(f.patience)
	}
	if f.pass(response.Replies); !f.resumed { // Its old replies come beside the stream.
		f.replies.reach(response.ThroughEpoch)
	}
	f.noteReceived(response)
	if response.Cursor != nil {
		f.cursor = response.Cursor
	} else if f.cursor == nil {
		f.afterEpoch = max(f.afterEpoch, response.ThroughEpoch)
	}
	if f.cursor != nil {
		f.pruneIfDue(response.ThroughEpoch)
	}
	if f.stayThrough = cmp.Or(f.stayThrough, response.LoggedThroughEpoch, response.ThroughEpoch); f.unfollow == nil && response.ThroughEpoch > f.stayThrough {
		f.unfollow = context.AfterFunc(f.preference, f.leave)
	}
	return nil
}

// noteReceived lets streams that keep breaking get on, although the cursor moves only by whole epochs.
func (f *follower) noteReceived(response *reprisev1.RepliesResponse) {
	if len(response.Replies) == 0 {
		return
	}
	last := response.Replies[len(response.Replies)-1]
	others := slices.DeleteFunc(f.received, func(r *reprisev1.ReceivedReply) bool { return r.Job == last.Job && r.Part == last.Part })
	f.received = append(others[max(0, len(others)-latestParts+1):], &reprisev1.ReceivedReply{Address: response.Address, Job: last.Job, Part: last.Part, Number: last.Number})
}

// hasUnlisted reports whether a job that the request does not list may have replied by an epoch.
func (f *follower) hasUnlisted(epoch uint64) bool {
	if epoch == 0 {
		return false
	}
	b := f.replies
	b.state.Lock()
	defer b.state.Unlock()
	return !f.listedAll || slices.ContainsFunc(b.written.since(f.listedOf), func(job writtenJob) bool { return job.firstEpoch <= epoch })
}

// write notes that a job may reply from an epoch on, and reports whether it is a new one.
func (b *inbox) write(job, epoch uint64) (first bool) {
	b.state.Lock()
	defer b.state.Unlock()
	return b.written.add(job, epoch)
}

func (s *Session) pass(replies []*reprisev1.Reply) {
	b := s.replies
	b.mu.Lock()
	defer b.mu.Unlock()
	callBack(func() {
		for _, reply := range replies {
			if raise(&s.epoch, reply.Epoch); b.fresh(reply) && s.ctx.Err() == nil {
				b.onReply(reply)
			}
		}
	})
}

func (b *inbox) fresh(reply *reprisev1.Reply) (fresh bool) {
	if part := (jobPart{reply.Job, reply.Part}); reply.Epoch > b.through {
		b.seen[part], fresh = b.seen[part].with(reply)
	}
	return fresh
}

func (b *inbox) reach(epoch uint64) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if epoch <= b.through {
		return
	}
	b.through = epoch
	for part, seen := range b.seen {
		for len(seen) > 0 && seen[0].lastEpoch <= epoch {
			seen = seen[1:]
		}
		if b.seen[part] = seen; len(seen) == 0 {
			delete(b.seen, part)
		}
	}
}

// seenReplies holds the numbers of a part's replies that have come, in order.
type seenReplies []replyRun

// replyRun is some consecutive numbers.
type replyRun struct{ first, last, lastEpoch uint64 }

func (s seenReplies) with(reply *reprisev1.Reply) (_ seenReplies, fresh bool) {
	n := reply.Number
	at, _ := slices.BinarySearchFunc(s, n, func(r replyRun, n uint64) int { return cmp.Compare(r.last, n) })
	switch {
	case at < len(s) && s[at].first <= n:
		return s, false
	case at > 0 && s[at-1].last == n-1:
		s[at-1].last, s[at-1].lastEpoch = n, reply.Epoch
		return s, true
	}
	return slices.Insert(s, at, replyRun{n, n, reply.Epoch}), true
}
