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

// run is some consecutive messages of one stream.
type run struct {
	stream *partStream
	// It follows the message with that number. At the time, acknowledged was the highest known to be saved.
	after, acknowledged uint64
	messages            []queuedMessage
	bytes               int
	// interrupt ends the present attempt to send it. Like settled, it needs the session's lock.
	interrupt context.CancelFunc
	settled   bool
}

// offer lists a stream that can send, and sees that somebody does. It needs the lock, as recruit does.
func (s *Session) offer(stream *partStream) {
	if !stream.listed && len(stream.waiting) > 0 && s.maySend(stream) {
		stream.listed, s.ready = true, append(s.ready, stream)
		s.recruit()
	}
}

func (s *Session) maySend(stream *partStream) bool {
	return len(stream.underWay) == 0 || stream.bytes <= maxAheadBytes && s.overtakers == 0
}

func (s *Session) recruit() {
	if len(s.ready) > 0 && s.requests < maxRequests && !s.starting {
		var wait time.Duration
		if s.requests >= freeRequests {
			wait = time.Until(s.startedAt.Add(time.Duration(s.requests) * requestGap))
		}
		s.requests, s.starting = s.requests+1, true
		s.tasks.Go(func() { s.request(wait) })
	}
}

// request sends what is ready after a wait.
func (s *Session) request(wait time.Duration) {
	time.Sleep(wait)
	now, err := s.client.recent(s.ctx)
	if runs := s.take(); err != nil {
		s.settle(runs, cmp.Or(s.Err(), err))
	} else {
		// Every attempt states the same epoch, or a retry could pass for a new message.
		s.send(runs, max(now.passed(), s.epoch.Load()))
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.requests--
	s.recruit()
}

func (s *Session) take() (runs []*run) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.starting, s.startedAt = false, time.Now()
	for size := 0; len(s.ready) > 0 && size < maxRequestBytes; s.ready = s.ready[1:] {
		stream := s.ready[0]
		if stream.listed = false; len(stream.waiting) == 0 || !s.maySend(stream) {
			continue
		}
		r, n := &run{stream: stream, after: stream.numbered, acknowledged: stream.acknowledged}, 0
		for ; n < len(stream.waiting) && size+r.bytes < maxRequestBytes; n++ {
			r.bytes += stream.waiting[n].size()
		}
		r.messages, stream.waiting = stream.waiting[:n:n], stream.waiting[n:]
		stream.underWay, stream.bytes, stream.numbered = append(stream.underWay, r), stream.bytes+r.bytes, stream.numbered+uint64(n)
		runs, size = append(runs, r), size+r.bytes
	}
	if len(runs) > 0 {
		s.offer(runs[len(runs)-1].stream)
	}
	s.recruit()
	return runs
}

func (s *Session) send(runs []*run, epoch uint64) {
	ctx, interrupt := context.WithCancel(s.ctx)
	defer interrupt()
	s.mu.Lock()
	runs = slices.DeleteFunc(runs, func(r *run) bool { return r.settled })
	for _, r := range runs {
		r.interrupt = interrupt
	}
	// HTTP/1.1 costs less, but takes a connection for each request, and others would overtake one that has to make it.
	call := callPlain[reprisev1.SendRequest, reprisev1.SendResponse]
	if s.requests > 1 {
		call = Call
	}
	s.mu.Unlock()
	if len(runs) == 0 {
		return
	}
	switch err := s.save(ctx, call, runs, epoch); {
	case err != nil && s.ctx.Err() != nil:
		s.settle(runs, s.Err())
	case err != nil && ctx.Err() != nil:
		s.send(runs, epoch)
	case errors.Is(err, errOvertook):
		s.sendInTurn(runs, epoch)
	case err == nil || len(runs) == 1 || !connect.IsWireError(err) || transient(err):
		s.settle(runs, err)
	default:
		// One refused job must not fail the messages to others.
		for _, r := range runs {
			s.send([]*run{r}, epoch)
		}
	}
}

// sendInTurn sends runs again once all before them are saved. Sending ahead meanwhile would only make more gaps.
func (s *Session) sendInTurn(runs []*run, epoch uint64) {
	s.mu.Lock()
	s.overtakers++
	for _, r := range runs {
		for !r.settled && r.stream.underWay[0] != r {
			s.room.Wait()
		}
		r.acknowledged = r.after
	}
	s.mu.Unlock()
	s.send(runs, epoch)
	s.mu.Lock()
	s.overtakers--
	s.mu.Unlock()
}

var errOvertook = connect.NewError(connect.CodeFailedPrecondition, errors.New("a request came before an earlier one"))

// sendAhead is API.Send for a request that would gain nothing from a retry before its predecessors are saved.
func sendAhead(api API, ctx context.Context, req *connect.Request[reprisev1.SendRequest]) (*connect.Response[reprisev1.SendResponse], error) {
	response, err := api.Send(ctx, req)
	if err != nil && connect.CodeOf(err) == connect.CodeAborted {
		err = errOvertook
	}
	return response, err
}

type sendCall = func(context.Context, *Client, Method[reprisev1.SendRequest, reprisev1.SendResponse], *reprisev1.SendRequest) (*reprisev1.SendResponse, error)

func (s *Session) save(ctx context.Context, call sendCall, runs []*run, epoch uint64) error {
	req := &reprisev1.SendRequest{Session: s.name, AfterEpoch: epoch}
	method := API.Send
	for _, r := range runs {
		if r.after > r.acknowledged {
			method = sendAhead
		}
		messages := make([]reprisev1.ClientMessage, len(r.messages))
		for i, m := range r.messages {
			messages[i] = reprisev1.ClientMessage{
				Job: m.Job, Part: m.Part, Seq: r.after + uint64(i) + 1, Acknowledged: r.acknowledged,
				Key: m.Key, Tag: m.Tag, WantReply: m.WantReply, Payload: m.Payload,
			}
			req.Messages = append(req.Messages, &messages[i])
		}
	}
	response, err := call(ctx, s.client, method, req)
	raise(&s.epoch, response.GetEpoch())
	return err
}

// settle reports the outcome of runs. A success also tells that of the runs before it, and a failure that of all after it.
func (s *Session) settle(runs []*run, err error) {
	var settled [][]queuedMessage
	s.mu.Lock()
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
		}
		for _, over := range stream.underWay[from:to] {
			settled, over.settled = append(settled, over.messages), true
			stream.bytes, s.queued = stream.bytes-over.bytes, s.queued-over.bytes
			// It can never be saved, and would hold up the rest of its request.
			if err != nil && over != r && over.interrupt != nil {
				over.interrupt()
			}
		}
		stream.underWay = slices.Delete(stream.underWay, from, to)
		if err != nil {
			for i := range stream.waiting {
				s.queued -= stream.waiting[i].size()
			}
			settled, stream.waiting, stream.failed = append(settled, stream.waiting), nil, err
		} else if len(stream.waiting) == 0 {
			stream.waiting = nil
		}
		s.offer(stream)
	}
	s.mu.Unlock()
	s.room.Broadcast()
	for _, messages := range settled {
		for i := range messages {
			messages[i].saved(err)
		}
	}
}
