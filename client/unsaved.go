package client

import (
	"slices"
	"time"

	"github.com/reprise-grid/reprise/api/reprisev1"
)

// A node may leave some parts' messages unsaved. Those streams then rest, so that they take none of the requests of the others.

// rest is what a stream has while its part has a backlog, or its lane is in trouble.
type rest struct {
	resting bool
	// most, unless 0, bounds the messages of its next run, as the others would be sent in vain.
	most int
}

// widen follows a run that was saved.
func (p *partStream) widen() {
	if p.most = min(2*p.most, maxQueuedBytes); p.most > len(p.waiting) && !p.resting {
		p.most = 0
	}
}

// putBack has the runs from the given one on sent again. It needs the lock.
func (s *Session) putBack(stream *partStream, from int) {
	var again []queuedMessage
	for _, r := range stream.underWay[from:] {
		again, stream.bytes = rejoin(again, r.messages), stream.bytes-r.bytes
	}
	stream.waiting, stream.numbered = rejoin(again, stream.waiting), stream.underWay[from].after
	if stream.underWay = slices.Delete(stream.underWay, from, len(stream.underWay)); from == 0 {
		delete(s.sending, stream)
	}
}

// rejoin copies nothing if the two still lie side by side. A long queue would otherwise be copied at each refusal.
func rejoin(front, back []queuedMessage) []queuedMessage {
	if n := len(front); len(back) > 0 && cap(front) >= n+len(back) && &front[:n+1][n] == &back[0] {
		return front[:n+len(back)]
	} else if n == 0 {
		return back
	}
	return slices.Concat(front, back)
}

// holdBack takes what is unsaved out of some runs, and returns what is left of them.
func (s *Session) holdBack(runs []*run, response *reprisev1.SendResponse) []*run {
	unsaved := map[[2]uint64]*reprisev1.Unsaved{}
	for _, u := range response.Unsaved {
		unsaved[[2]uint64{u.Job, uint64(u.Part)}] = u
	}
	s.client.counters.refusals.Add(uint64(len(response.Unsaved)))
	pause := jittered(time.Duration(response.RetryAfterMs) * time.Millisecond)
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.DeleteFunc(slices.Clone(runs), func(r *run) bool {
		stream, u := r.stream, unsaved[[2]uint64{r.messages[0].Job, uint64(r.messages[0].Part)}]
		at := slices.Index(stream.underWay, r)
		if u == nil || at < 0 {
			return at < 0
		}
		saved := int(min(max(u.Seq, r.after+1)-r.after, uint64(len(r.messages)))) - 1
		if saved == 0 {
			s.putBack(stream, 0) // Nothing is known of the runs before it.
		} else {
			stream.underWay = slices.Insert(stream.underWay, at+1, r.cut(saved))
			s.putBack(stream, at+1)
		}
		if u.Lane == 0 {
			stream.most = max(saved, stream.most/2, 1)
		}
		s.sideline(stream, u.Lane, pause)
		return saved == 0
	})
}

// cut leaves a run its first n messages, and returns the others.
func (r *run) cut(n int) *run {
	tail := &run{after: r.after + uint64(n), messages: r.messages[n:]}
	for i := range tail.messages {
		tail.bytes += tail.messages[i].size()
	}
	r.messages, r.bytes = r.messages[:n], r.bytes-tail.bytes
	return tail
}

// sideline has a stream rest along with the others of a lane, or with 0, with those whose parts have backlogs. It needs the lock.
func (s *Session) sideline(stream *partStream, lane uint32, pause time.Duration) {
	if stream.resting {
		return
	}
	if s.resting[lane] == nil {
		s.tasks.Go(func() { s.rouse(lane, pause) })
	}
	stream.resting, s.resting[lane] = true, append(s.resting[lane], stream)
}

// rouse ends a rest after a pause. A lane must first answer one request of its own, which fails over and gives up as any call does.
func (s *Session) rouse(lane uint32, pause time.Duration) {
	select {
	case <-time.After(pause):
	case <-s.ctx.Done():
	}
	if lane != 0 {
		if runs := s.takeResting(lane); len(runs) > 0 {
			s.send(runs, false, reprisev1.SendRequest_PARTLY_FOR_BACKLOGS)
		}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, stream := range s.resting[lane] {
		stream.resting = false
		s.offer(stream)
	}
	delete(s.resting, lane)
}

func (s *Session) takeResting(lane uint32) (runs []*run) {
	epoch := s.epochAt(s.client.now.Load())
	s.mu.Lock()
	defer s.mu.Unlock()
	size, streams := 0, s.resting[lane]
	for _, stream := range streams {
		if len(stream.waiting) > 0 && len(stream.underWay) == 0 && size < maxRequestBytes {
			r := s.takeRun(stream, epoch, max(1, maxRequestBytes/len(streams)))
			runs, size = append(runs, r), size+r.bytes
		}
	}
	return runs
}

// roomFor returns how much may be queued before a message to a stream, which may be nil, has to wait. Those that rest cannot take it all.
func (s *Session) roomFor(stream *partStream) int {
	if len(s.resting) == 0 || stream != nil && stream.rest != (rest{}) {
		return maxQueuedBytes
	}
	return 2 * maxQueuedBytes
}
