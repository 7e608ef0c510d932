package client

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"connectrpc.com/connect"

	"github.com/reprise-grid/reprise/api/reprisev1"
)

// run is some consecutive messages of one stream, in one request.
type run struct {
	stream *partStream
	// It follows the message with that number. At the time, acknowledged was the highest known to be saved.
	after, acknowledged uint64
	messages            []queuedMessage
	bytes               int
	// blocked counts the callers of Send who wait for them.
	blocked int
}

// offer lists a stream that can send, and sees that somebody does. It needs the lock, as recruit does.
func (s *Session) offer(stream *partStream) {
	if !stream.listed && s.maySend(stream) {
		stream.listed, s.ready = true, append(s.ready, stream)
		s.recruit()
	}
}

func (s *Session) maySend(p *partStream) bool {
	return len(p.waiting) > 0 && !p.resting && (len(p.underWay) == 0 || p.bytes <= maxAheadBytes && !p.rewound && p.most == 0 && s.setBackAt.IsZero())
}

func (s *Session) recruit() {
	if len(s.ready) > 0 && s.requests < maxRequests && !s.starting {
		var wait time.Duration
		if s.requests >= freeRequests {
			wait = time.Until(s.startedAt.Add(time.Duration(s.requests) * requestGap))
		}
		if s.moreToCome() {
			wait = max(wait, time.Until(s.releasedAt.Add(returnWithin)))
		}
		s.requests, s.starting = s.requests+1, true
		s.tasks.Add(1)
		s.client.hands.Go(func() {
			defer s.tasks.Done()
			s.request(wait)
		})
	}
}

// request sends what is ready after a wait.
func (s *Session) request(wait time.Duration) {
	if wait > 0 {
		select {
		case <-time.After(wait):
		case <-s.returned:
		}
	}
	now, err := s.reading()
	if runs, few := s.take(s.epochAt(now)); err != nil {
		s.settle(runs, cmp.Or(s.Err(), err))
	} else if len(runs) > 0 {
		s.send(runs, few, reprisev1.SendRequest_PARTLY_FOR_LANES_TOO)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.requests--
	s.recruit()
}

// epochAt returns an epoch before which nothing that the session sends now has been saved.
func (s *Session) epochAt(now *reading) uint64 {
	if s.resumed {
		return 1
	}
	return max(now.passed(), s.epoch.Load(), 1)
}

// reading returns the cluster's time. It first learns the session's history, or a retry could reach another job with the same id.
func (s *Session) reading() (*reading, error) {
	if own := historyOf(s.ctx); own.recovery.Load() == nil {
		if time.Since(s.client.now.Load().taken) > rereadAfter {
			_, err := Call(s.ctx, s.client, API.WhoAmI, &reprisev1.WhoAmIRequest{})
			return s.client.now.Load(), err
		} else if recovery, known := s.client.history.Load().known(); known {
			own.recovery.CompareAndSwap(nil, &recovery)
		}
	}
	return s.client.recent(s.ctx)
}

// take gives the epoch to those messages that are sent for the first time.
func (s *Session) take(epoch uint64) (runs []*run, few bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.starting, s.startedAt = false, time.Now()
	if s.startedAt.Sub(s.setBackAt) > waryFor {
		s.setBackAt = time.Time{}
	}
	select {
	case <-s.returned:
	default:
	}
	for size := 0; len(s.ready) > 0 && size < maxRequestBytes; s.ready = s.ready[1:] {
		stream := s.ready[0]
		if stream.listed = false; !s.maySend(stream) {
			continue
		}
		r := s.takeRun(stream, epoch, maxRequestBytes-size)
		runs, size = append(runs, r), size+r.bytes
	}
	if len(runs) > 0 {
		s.offer(runs[len(runs)-1].stream)
	}
	s.recruit()
	return runs, s.requests <= freeRequests
}

// takeRun takes a stream's next messages, until they fill some room. It needs the lock.
func (s *Session) takeRun(stream *partStream, epoch uint64, room int) *run {
	r, n := &run{stream: stream, after: stream.numbered, acknowledged: stream.acknowledged}, 0
	for ; n < len(stream.waiting) && r.bytes < room && (stream.most == 0 || n < stream.most); n++ {
		m := &stream.waiting[n]
		if r.bytes += m.size(); m.epoch == 0 { // or else an earlier request may still be reading it
			m.epoch = epoch
		}
		if m.sent != nil {
			r.blocked++
		}
		if s.replies != nil && s.replies.write(m.Job, m.epoch) {
			s.readEarlier(m.Job)
		}
	}
	r.messages, stream.waiting = stream.waiting[:n], stream.waiting[n:]
	stream.underWay, stream.bytes, stream.numbered = append(stream.underWay, r), stream.bytes+r.bytes, stream.numbered+uint64(n)
	s.sending[stream] = true
	return r
}

func (s *Session) send(runs []*run, few bool, partly reprisev1.SendRequest_Partly) {
	response, err := s.save(runs, few, partly)
	if len(response.GetUnsaved()) > 0 {
		runs = s.holdBack(runs, response)
	}
	switch {
	case err != nil && s.ctx.Err() != nil:
		s.settle(runs, s.Err())
	case errors.Is(err, errOvertook):
		s.rewind(runs)
	case err == nil || len(runs) == 1 || !connect.IsWireError(err) || transient(err):
		s.settle(runs, err)
	default:
		// One refused job must not fail the messages to others.
		for i := range runs {
			s.send(runs[i:i+1], few, partly)
		}
	}
}

// rewind follows a request that came before an earlier one. Those behind it will have done so too, so
// all that is under way goes again in one round, and the cluster drops what it has.
func (s *Session) rewind(early []*run) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !slices.ContainsFunc(early, func(r *run) bool { return slices.Contains(r.stream.underWay, r) }) {
		return
	}
	wasted := 0
	for stream := range s.sending {
		if stream.resting || stream.rewound && !slices.Contains(early, stream.underWay[0]) {
			continue // It is being sent again already.
		}
		if wasted += stream.bytes; wasted > maxRequestBytes {
			s.setBackAt = time.Now()
		}
		s.putBack(stream, 0)
		stream.rewound = true
		s.offer(stream)
	}
}

var errOvertook = connect.NewError(connect.CodeFailedPrecondition, errors.New("a request came before an earlier one"))

// attempt is API.Send. A request that is ahead would gain nothing from a retry before its predecessors are saved.
func (s *Session) attempt(ahead bool) Method[reprisev1.SendRequest, reprisev1.SendResponse] {
	return func(api API, ctx context.Context, req *connect.Request[reprisev1.SendRequest]) (*connect.Response[reprisev1.SendResponse], error) {
		response, err := api.Send(ctx, req)
		switch {
		case err == nil:
		case ahead && connect.CodeOf(err) == connect.CodeAborted:
			err = errOvertook
		case connect.CodeOf(err) == connect.CodeResourceExhausted:
			s.mu.Lock()
			s.setBackAt = time.Now()
			s.mu.Unlock()
		}
		return response, err
	}
}

func (s *Session) save(runs []*run, few bool, partly reprisev1.SendRequest_Partly) (*reprisev1.SendResponse, error) {
	req, ahead := &reprisev1.SendRequest{Session: s.name, Partly: partly}, false
	for _, r := range runs {
		ahead = ahead || r.after > r.acknowledged
		for i := range r.messages {
			req.AfterEpoch = max(req.AfterEpoch, r.messages[i].epoch)
		}
	}
	for _, r := range runs {
		messages := make([]reprisev1.ClientMessage, len(r.messages))
		for i, m := range r.messages {
			messages[i] = reprisev1.ClientMessage{
				Job: m.Job, Part: m.Part, Seq: r.after + uint64(i) + 1, Acknowledged: r.acknowledged,
				Key: m.Key, Tag: m.Tag, WantReply: m.WantReply, Payload: m.Payload,
			}
			if m.epoch < req.AfterEpoch {
				messages[i].AfterEpoch = m.epoch
			}
			req.Messages = append(req.Messages, &messages[i])
		}
	}
	// HTTP/1.1 costs less, but takes a connection for each request, and others would overtake one that has to make it.
	call := Call[reprisev1.SendRequest, reprisev1.SendResponse]
	if few {
		call = callPlain
	}
	response, err := call(s.ctx, s.client, s.attempt(ahead), req)
	raise(&s.epoch, response.GetEpoch())
	return response, err
}

// settle reports the outcome of runs. A success also tells that of the runs before it, and a failure that of all after it.
func (s *Session) settle(runs []*run, err error) {
	var settled [][]queuedMessage
	released := 0
	s.mu.Lock()
	if errors.Is(err, ErrRecovered) {
		s.close(err)
	}
	for _, r := range runs {
		stream := r.stream
		at := slices.Index(stream.underWay, r)
		if at < 0 {
			continue
		}
		from, to := 0, at+1
		if err != nil {
			from, to = at, len(stream.underWay)
		} else {
			stream.acknowledged = r.after + uint64(len(r.messages))
			stream.widen()
		}
		earlier := len(settled)
		for _, over := range stream.underWay[from:to] {
			settled = append(settled, over.messages)
			released += over.blocked
			stream.bytes, s.queued = stream.bytes-over.bytes, s.queued-over.bytes
		}
		if stream.underWay, stream.rewound = slices.Delete(stream.underWay, from, to), false; len(stream.underWay) == 0 {
			delete(s.sending, stream)
		}
		if err != nil {
			for i := range stream.waiting {
				s.queued -= stream.waiting[i].size()
			}
			settled, stream.waiting, stream.failed = append(settled, stream.waiting), nil, err
			stream.doubt(slices.Concat(settled[earlier:]...))
		} else if len(stream.waiting) == 0 {
			stream.waiting = nil
		}
		s.offer(stream)
	}
	s.expect(released)
	s.mu.Unlock()
	s.room.Broadcast()
	callBack(func() {
		for _, messages := range settled {
			for i := range messages {
				messages[i].saved(err)
			}
		}
	})
}
