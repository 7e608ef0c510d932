package client

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"unicode/utf8"

	"connectrpc.com/connect"

	"github.com/reprise-grid/reprise/api/reprisev1"
)

const (
	// MaxPayload is the largest payload of a message.
	MaxPayload = 4 << 20

	maxRequests     = 16
	maxRequestBytes = 1 << 20
	maxQueuedBytes  = 64 << 20
	// messageOverhead is charged on top of a payload, so that empty messages are bounded too.
	messageOverhead = 128
)

// ErrSessionClosed is the error of messages that were unacknowledged when their session was closed.
var ErrSessionClosed = errors.New("the session is closed")

// Message is one client message.
type Message struct {
	Job  uint64
	Part uint32
	// Key picks one of the part's listening processes.
	Key uint64
	// Tag is logged with the delivery, and a reply usually repeats it.
	Tag       int64
	WantReply bool
	Payload   *reprisev1.Payload
}

func (m *Message) size() int {
	return messageOverhead + len(m.Payload.GetRaw()) + len(m.Payload.GetJson())
}

// Session sends messages to jobs and receives their replies. Messages to one
// part are saved exactly once and in order. It is safe for concurrent use.
//
// Messages are batched by load. Several requests travel at once, but only one for
// each part, so that none can overtake its predecessor and be sent back.
type Session struct {
	client *Client
	name   string
	ctx    context.Context
	close  context.CancelCauseFunc
	tasks  sync.WaitGroup
	// epoch is the latest that the session has seen. No later message is placed before it.
	epoch   atomic.Uint64
	replies *inbox

	mu       sync.Mutex
	room     sync.Cond
	streams  map[uint64]map[uint32]*partStream
	ready    []*partStream
	queued   int
	requests int
}

// partStream holds the unacknowledged messages for one part.
type partStream struct {
	waiting      []queuedMessage
	acknowledged uint64
	// active is set while the stream is in the ready list or in a request.
	active bool
	// failed is final: whether the failed messages were saved is unknown, so numbering cannot go on.
	failed error
}

type queuedMessage struct {
	Message
	saved func(error)
}

// OpenSession starts a session. With onReply it listens on two nodes, returns
// once they listen, and calls onReply once for each reply, never concurrently.
// The context bounds only the opening.
func (c *Client) OpenSession(ctx context.Context, onReply func(*reprisev1.Reply)) (*Session, error) {
	s := &Session{client: c, name: rand.Text(), streams: map[uint64]map[uint32]*partStream{}}
	s.room.L = &s.mu
	s.ctx, s.close = context.WithCancelCause(context.WithoutCancel(ctx))
	if onReply != nil {
		if err := s.listen(ctx, onReply); err != nil {
			s.Close()
			return nil, err
		}
	}
	return s, nil
}

// Send returns once the message is saved.
func (s *Session) Send(ctx context.Context, m Message) error {
	result := make(chan error, 1)
	if err := s.Post(m, func(err error) { result <- err }); err != nil {
		return err
	}
	select {
	case err := <-result:
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}

// Post queues a message, waiting only while 64 MiB are unacknowledged. Unless it
// returns an error, saved is called once: with nil when the message is saved.
// saved must not block.
func (s *Session) Post(m Message, saved func(error)) error {
	if size := m.size() - messageOverhead; size > MaxPayload {
		return fmt.Errorf("a message of %d bytes is over the limit of %d; split it", size, MaxPayload)
	}
	if !utf8.ValidString(m.Payload.GetJson()) {
		return errors.New("the message's JSON is not UTF-8 text; send bytes as a raw payload")
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	for s.queued > maxQueuedBytes {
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
	if stream.failed != nil {
		return fmt.Errorf("an earlier message to job %d failed, so open a new session: %w", m.Job, stream.failed)
	}
	stream.waiting = append(stream.waiting, queuedMessage{m, saved})
	s.queued += m.size()
	if !stream.active {
		stream.active = true
		s.ready = append(s.ready, stream)
	}
	if s.requests < maxRequests {
		s.requests++
		s.tasks.Go(s.drain)
	}
	return nil
}

// Forget frees what the session remembers about a job. Never post to that job afterwards.
func (s *Session) Forget(job uint64) {
	s.mu.Lock()
	delete(s.streams, job)
	s.mu.Unlock()
	if s.replies != nil {
		s.replies.forget(job)
	}
}

// Done is closed when the session is closed, or can no longer listen for replies.
func (s *Session) Done() <-chan struct{} { return s.ctx.Done() }

// Err says why Done is closed, and is nil before.
func (s *Session) Err() error { return context.Cause(s.ctx) }

// Close ends the session. Messages that are not yet acknowledged may or may not be saved.
func (s *Session) Close() {
	s.mu.Lock()
	s.close(ErrSessionClosed)
	s.mu.Unlock()
	s.tasks.Wait()
}

// run is some consecutive messages of one stream.
type run struct {
	stream       *partStream
	acknowledged uint64
	messages     []queuedMessage
}

// drain sends one request after another while any stream is ready.
func (s *Session) drain() {
	for runs := s.take(); len(runs) > 0; runs = s.take() {
		// Every attempt states the same epoch, or a retry could pass for a new message.
		now, err := s.client.recent(s.ctx)
		if err != nil {
			s.settle(runs, cmp.Or(s.Err(), err))
			continue
		}
		epoch := max(now.passed(), s.epoch.Load())
		err = s.save(runs, epoch)
		if err == nil || len(runs) == 1 || !connect.IsWireError(err) || transient(err) {
			s.settle(runs, err)
			continue
		}
		// One refused job must not fail the messages to others.
		for i := range runs {
			s.settle(runs[i:i+1], s.save(runs[i:i+1], epoch))
		}
	}
}

func (s *Session) take() []run {
	s.mu.Lock()
	defer s.mu.Unlock()
	var runs []run
	for size := 0; len(s.ready) > 0 && size < maxRequestBytes; s.ready = s.ready[1:] {
		stream, n := s.ready[0], 0
		for ; n < len(stream.waiting) && size < maxRequestBytes; n++ {
			size += stream.waiting[n].size()
		}
		runs = append(runs, run{stream, stream.acknowledged, stream.waiting[:n:n]})
		stream.waiting = stream.waiting[n:]
	}
	if len(runs) == 0 {
		s.requests--
	}
	return runs
}

func (s *Session) save(runs []run, epoch uint64) error {
	req := &reprisev1.SendRequest{Session: s.name, AfterEpoch: epoch}
	for _, r := range runs {
		for i, m := range r.messages {
			req.Messages = append(req.Messages, &reprisev1.ClientMessage{
				Job: m.Job, Part: m.Part, Seq: r.acknowledged + uint64(i) + 1, Acknowledged: r.acknowledged,
				Key: m.Key, Tag: m.Tag, WantReply: m.WantReply, Payload: m.Payload,
			})
		}
	}
	response, err := callPlain(s.ctx, s.client, API.Send, req)
	if err != nil && s.ctx.Err() != nil {
		return s.Err()
	}
	raise(&s.epoch, response.GetEpoch())
	return err
}

func (s *Session) settle(runs []run, err error) {
	var settled []queuedMessage
	s.mu.Lock()
	for _, r := range runs {
		stream := r.stream
		settled = append(settled, r.messages...)
		stream.acknowledged += uint64(len(r.messages))
		if err != nil {
			settled = append(settled, stream.waiting...)
			stream.waiting, stream.failed = nil, err
		}
		if stream.active = len(stream.waiting) > 0; stream.active {
			s.ready = append(s.ready, stream)
		} else {
			stream.waiting = nil
		}
	}
	for i := range settled {
		s.queued -= settled[i].size()
	}
	s.mu.Unlock()
	s.room.Broadcast()
	for i := range settled {
		settled[i].saved(err)
	}
}
