package client

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"
	"unicode/utf8"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/platform/hands"
)

const (
	// MaxPayload is the largest payload of a message.
	MaxPayload = 4 << 20

	// Requests start requestGap apart for each that is under way, so however long they take, their number grows
	// only as its square root, and a message waits for company but never for an answer. The first few need no gap.
	requestGap                = 50 * time.Microsecond
	freeRequests, maxRequests = 2, 256
	// A request of maxRequestBytes enters the journal in one piece.
	maxRequestBytes = 512 << 10
	// Behind so many unacknowledged bytes of one part, the next wait.
	maxAheadBytes  = 2 << 20
	maxQueuedBytes = 64 << 20
	// Whatever is sent behind a refused or overtaken request is wasted, and still counts against the
	// researcher's limit. So after a setback, nothing is sent ahead for waryFor.
	waryFor = 2 * time.Second
	// messageOverhead is charged on top of a payload, so that empty messages are bounded too.
	messageOverhead = 128
)

// ErrSessionClosed is the error of messages that were unacknowledged when their session was closed.
var ErrSessionClosed = errors.New("the session is closed")

// ErrFull is the error of TryPost for a message that has to wait. Nothing was queued.
var ErrFull = errors.New("the session holds too many unacknowledged messages; try again once some are saved")

// Message is one client message.
type Message struct {
	Job  uint64
	Part uint32
	// Key picks one of the part's listening processes.
	Key uint64
	// Tag is logged with the delivery, and a reply usually repeats it.
	Tag int64
	// WantReply gives the job an address to answer. It is off, as many messages need no answer: set it to get one. Gain not measured
	// (journal/replies.md).
	WantReply bool
	Payload   *reprisev1.Payload
}

func (m *Message) size() int {
	return messageOverhead + len(m.Payload.GetRaw()) + len(m.Payload.GetJson())
}

// Session sends messages to jobs and receives their replies. Messages to one
// part are saved exactly once and in order. It is safe for concurrent use.
//
// Messages are batched by load, and several requests travel at once. A node puts those
// that overtake each other back in order.
//
// Messages to a part with a backlog wait here for as long as that lasts, and those to a lane that is down
// until the client gives up. Neither holds up the messages to other parts.
type Session struct {
	client *Client
	name   string
	// named are the jobs that it hears without writing to them.
	named []uint64
	// resumed says that its messages may have been sent before, at any time.
	resumed        bool
	readingEarlier sync.Mutex
	ctx            context.Context
	close          context.CancelCauseFunc
	tasks          sync.WaitGroup
	// epoch is the latest that the session has seen. No later message is placed before it.
	epoch   atomic.Uint64
	replies *inbox

	mu       sync.Mutex
	room     sync.Cond
	streams  map[uint64]map[uint32]*partStream
	ready    []*partStream
	queued   int
	requests int
	// starting says that one of those requests has yet to take its messages.
	starting  bool
	startedAt time.Time
	// setBackAt is when a node last refused a request for overload, or much had to be sent again. It is zero if that was long ago.
	setBackAt time.Time
	// returning counts the callers of Send who were answered at releasedAt or just before, and have not sent again.
	// returned has a value once they all have.
	returning  int
	releasedAt time.Time
	returned   chan struct{}
	// sending has the streams with runs under way.
	sending map[*partStream]bool
	// resting has the streams that wait for each lane, and under 0 those whose parts have backlogs.
	resting map[uint32][]*partStream
}

// partStream holds the unacknowledged messages for one part.
type partStream struct {
	waiting []queuedMessage
	// underWay are the runs in requests, which hold that many bytes. numbered counts every message that has left waiting.
	underWay               []*run
	bytes                  int
	numbered, acknowledged uint64
	// listed is set while the stream is in the ready list.
	listed bool
	// rewound says that its messages are being sent again. It sends nothing ahead until they are saved.
	rewound bool
	// failed stays until the messages that are in doubt have been sent again: only they can have their numbers.
	failed   error
	doubtful []doubtfulMessage
	// resuming says that the first of them has been.
	resuming bool
	// abandoned are the Sends that have returned early since the last message was queued.
	abandoned []*PendingError
	rest
}

type queuedMessage struct {
	Message
	saved func(error)
	// sent is set if its caller waits in Send.
	sent *outcome
	// epoch is its first attempt's. With a later one, a retry could pass for a new message.
	epoch uint64
}

// OpenSession starts a session. With onReply it returns once a node listens, and calls onReply
// once for each reply, in each part's order and never concurrently, whichever nodes fail.
// It hears the jobs that it writes to, those named in hear, and the services that any of them has called.
// It ends if replies that have left the nodes' memory cannot be read from the logs.
// It also ends, with ErrRecovered, once it finds that the cluster has been recovered.
// The context bounds only the opening.
func (c *Client) OpenSession(ctx context.Context, onReply func(*reprisev1.Reply), hear ...uint64) (*Session, error) {
	return c.openSession(ctx, rand.Text(), false, onReply, hear)
}

// ResumeSession is OpenSession for a program that repeats the messages of an earlier session with that Name, from the first.
// Those that were saved are not saved again, and their replies are read from the jobs' logs.
func (c *Client) ResumeSession(ctx context.Context, name string, onReply func(*reprisev1.Reply), hear ...uint64) (*Session, error) {
	return c.openSession(ctx, name, true, onReply, hear)
}

// Name returns what ResumeSession needs.
func (s *Session) Name() string { return s.name }

func (c *Client) openSession(ctx context.Context, name string, resumed bool, onReply func(*reprisev1.Reply), named []uint64) (*Session, error) {
	s := &Session{client: new(*c), name: name, named: slices.Clone(named), resumed: resumed, streams: map[uint64]map[uint32]*partStream{}, sending: map[*partStream]bool{}}
	s.room.L, s.returned, s.resting = &s.mu, make(chan struct{}, 1), map[uint32][]*partStream{}
	s.ctx, s.close = context.WithCancelCause(inOneHistory(context.WithoutCancel(ctx)))
	s.client.hands = hands.New(s.ctx)
	if onReply != nil {
		if err := s.listen(ctx, onReply); err != nil {
			s.Close()
			return nil, err
		}
	}
	return s, nil
}

// Send returns once the message is saved. After an error it is safe to send the same message again, before any other
// to that part. If the context ends while the message is on its way, the error is a *PendingError, which can be waited on at any time.
func (s *Session) Send(ctx context.Context, m Message) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	sent := s.abandonedLike(&m)
	if sent == nil {
		sent = &outcome{done: make(chan struct{})}
		if err := s.post(queuedMessage{Message: m, saved: sent.set, sent: sent}, true); err != nil {
			return err
		}
	}
	select {
	case <-sent.done:
		return sent.err
	case <-ctx.Done():
		return s.abandon(&m, sent, ctx.Err())
	}
}

// Post queues a message, waiting only while 64 MiB are unacknowledged. Unless it
// returns an error, saved is called once: with nil when the message is saved.
// saved must not block.
func (s *Session) Post(m Message, saved func(error)) error {
	return s.post(queuedMessage{Message: m, saved: saved}, true)
}

// TryPost is Post, but returns ErrFull in place of waiting. A part with a backlog, or in a lane that is down, leaves
// room for the others, so one goroutine can go on writing to those.
func (s *Session) TryPost(m Message, saved func(error)) error {
	return s.post(queuedMessage{Message: m, saved: saved}, false)
}

func (s *Session) post(m queuedMessage, waits bool) error {
	if size := m.size() - messageOverhead; size > MaxPayload {
		return fmt.Errorf("a message of %d bytes is over the limit of %d; split it", size, MaxPayload)
	}
	if !utf8.ValidString(m.Payload.GetJson()) {
		return errors.New("the message's JSON is not UTF-8 text; send bytes as a raw payload")
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	for s.queued > maxQueuedBytes && s.queued > s.roomFor(s.streams[m.Job][m.Part]) {
		if !waits {
			return cmp.Or(context.Cause(s.ctx), ErrFull)
		}
		s.room.Wait()
	}
	if err := context.Cause(s.ctx); err != nil {
		return err
	}
	if s.streams[m.Job] == nil {
		s.streams[m.Job] = map[uint32]*partStream{}
	}
	stream := s.streams[m.Job][m.Part]
	if stream == nil {
		stream = &partStream{}
		s.streams[m.Job][m.Part] = stream
	}
	if stream.failed != nil && !stream.resume(&m) {
		return fmt.Errorf("an earlier message to job %d failed, and may be saved; send it again first, or open a new session: %w", m.Job, stream.failed)
	}
	stream.waiting, stream.abandoned = append(stream.waiting, m), nil
	s.queued += m.size()
	if m.sent != nil {
		s.noteReturn()
	}
	s.offer(stream)
	return nil
}

// Forget frees what the session needs to write to a job. Never post to that job afterwards.
// The session still hears the job and its services, and loses none of their replies, for which it keeps a few numbers until the job has ended.
func (s *Session) Forget(job uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.streams, job)
}

// Done is closed when the session is closed, can no longer listen for replies, or has met a recovery.
func (s *Session) Done() <-chan struct{} { return s.ctx.Done() }

// Err says why Done is closed, and is nil before.
func (s *Session) Err() error { return context.Cause(s.ctx) }

// Close ends the session. Messages that are not yet acknowledged may or may not be saved.
// It waits for the session's callbacks to return, unless it is called from one.
func (s *Session) Close() {
	s.mu.Lock()
	s.close(ErrSessionClosed)
	s.mu.Unlock()
	if !inCallback() {
		s.tasks.Wait()
	}
}
