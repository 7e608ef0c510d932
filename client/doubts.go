package client

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
)

// A message that has had a number may be saved, whatever its sender was told. So its retry must take that number.

// outcome is what became of the message of a Send.
type outcome struct {
	done chan struct{}
	err  error
}

func (o *outcome) set(err error) {
	o.err = err
	close(o.done)
}

// PendingError is the error of a Send whose context ended while its message was on its way. The session goes on sending it.
type PendingError struct {
	cause   error
	message fingerprint
	sent    *outcome
	session *Session
	// One caller alone may be told that the message is saved: whoever waits, or whoever sends it again. The session's lock guards these.
	waited, repeated bool
}

var errRepeated = errors.New("a later Send of an equal message has taken this one's place; unless that was its retry, send it again")

func (e *PendingError) Error() string {
	return fmt.Sprintf("%v while the message was on its way", e.cause)
}

// Unwrap returns the context's error.
func (e *PendingError) Unwrap() error { return e.cause }

// Wait returns what Send would have, or this error again if the context ends first.
// It fails if an equal message has been sent meanwhile, and was taken for the retry.
func (e *PendingError) Wait(ctx context.Context) error {
	select {
	case <-e.sent.done:
	case <-ctx.Done():
		return e
	}
	e.session.mu.Lock()
	defer e.session.mu.Unlock()
	if e.waited = true; e.repeated {
		return cmp.Or(e.sent.err, errRepeated)
	}
	return e.sent.err
}

// fingerprint tells the messages to one part apart.
type fingerprint struct {
	key       uint64
	tag       int64
	wantReply bool
	raw, json [sha256.Size]byte
}

func (m *Message) fingerprint() fingerprint {
	return fingerprint{m.Key, m.Tag, m.WantReply, sha256.Sum256(m.Payload.GetRaw()), sha256.Sum256([]byte(m.Payload.GetJson()))}
}

// abandon takes a message back, or if it is too late for that, keeps its place for a retry.
func (s *Session) abandon(m *Message, sent *outcome, cause error) error {
	pending := &PendingError{cause: cause, message: m.fingerprint(), sent: sent, session: s}
	s.mu.Lock()
	defer s.mu.Unlock()
	stream := s.streams[m.Job][m.Part]
	if stream == nil {
		return pending
	}
	if at := slices.IndexFunc(stream.waiting, func(q queuedMessage) bool { return q.sent == sent && q.epoch == 0 }); at >= 0 {
		stream.waiting, s.queued = slices.Delete(stream.waiting, at, at+1), s.queued-m.size()
		s.room.Broadcast()
		return cause
	}
	stream.abandoned = append(stream.abandoned, pending)
	return pending
}

// abandonedLike returns the outcome of the Send that a message repeats, unless there is none or it has failed.
func (s *Session) abandonedLike(m *Message) *outcome {
	s.mu.Lock()
	defer s.mu.Unlock()
	stream := s.streams[m.Job][m.Part]
	if stream == nil || len(stream.abandoned) == 0 {
		return nil
	}
	message := m.fingerprint()
	at := slices.IndexFunc(stream.abandoned, func(e *PendingError) bool { return e.message == message && !e.waited })
	if at < 0 {
		return nil
	}
	sent := stream.abandoned[at].sent
	stream.abandoned[at].repeated = true
	stream.abandoned = slices.Delete(stream.abandoned, at, at+1)
	select {
	case <-sent.done:
		if sent.err != nil {
			return nil
		}
	default:
	}
	return sent
}

type doubtfulMessage struct {
	fingerprint
	epoch uint64
}

// doubt remembers those of some failed messages that have had numbers. They come before any that failed earlier.
func (p *partStream) doubt(failed []queuedMessage) {
	var numbered []doubtfulMessage
	for i := range failed {
		if m := &failed[i]; m.epoch != 0 {
			numbered = append(numbered, doubtfulMessage{m.fingerprint(), m.epoch})
		}
	}
	p.doubtful, p.resuming = append(numbered, p.doubtful...), false
}

// resume reports whether a message repeats the first that is in doubt, and if so gives it that one's place.
func (p *partStream) resume(m *queuedMessage) bool {
	if !p.resuming && len(p.underWay) > 0 || p.doubtful[0].fingerprint != m.fingerprint() {
		return false
	}
	if !p.resuming {
		p.numbered = p.acknowledged
	}
	m.epoch, p.doubtful = p.doubtful[0].epoch, p.doubtful[1:]
	if p.resuming = len(p.doubtful) > 0; !p.resuming {
		p.failed = nil
	}
	return true
}
