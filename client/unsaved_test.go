package client

import (
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/reprise-grid/reprise/api/reprisev1"
)

// partLanes saves messages as lanes do. refuses returns whether to leave one unsaved, and in which lane's name.
type partLanes struct {
	mu      sync.Mutex
	saved   map[uint64]uint64
	refuses func(job uint64) (lane uint32, refused bool)
}

func (l *partLanes) open(t *testing.T, retryFor time.Duration) *Session {
	l.saved = map[uint64]uint64{}
	c, _ := serve(t, &node{answerSend: func(r *reprisev1.SendRequest) (*reprisev1.SendResponse, error) {
		l.mu.Lock()
		defer l.mu.Unlock()
		response, left := &reprisev1.SendResponse{RetryAfterMs: 1}, map[uint64]bool{}
		for _, m := range r.Messages {
			if int64(m.Seq) != m.Tag {
				t.Errorf("message %d has number %d", m.Tag, m.Seq)
			}
			switch lane, refused := l.refuses(m.Job); {
			case left[m.Job] || m.Seq <= l.saved[m.Job]:
			case refused && lane != 0 && r.Partly != reprisev1.SendRequest_PARTLY_FOR_LANES_TOO:
				return nil, failure(connect.CodeUnavailable)
			case refused:
				left[m.Job], response.Unsaved = true, append(response.Unsaved, &reprisev1.Unsaved{Job: m.Job, Seq: m.Seq, Lane: lane})
			case m.Seq > l.saved[m.Job]+1:
				return nil, failure(connect.CodeAborted)
			default:
				l.saved[m.Job]++
			}
		}
		return response, nil
	}})
	s, err := c.RetryingFor(retryFor).OpenSession(t.Context(), nil)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(s.Close)
	return s
}

func TestMessagesThatAreLeftUnsavedFollowOnceAndInOrder(t *testing.T) {
	const jobs, each = 5, 2000
	lanes := &partLanes{refuses: func(job uint64) (uint32, bool) { return uint32(job) * rand.Uint32N(2), rand.N(100) == 0 }}
	s := lanes.open(t, time.Minute)
	var unsaved sync.WaitGroup
	for i := range uint64(jobs * each) {
		job, number := 1+i%jobs, 1+i/jobs
		if unsaved.Add(1); i%100 == 0 {
			time.Sleep(100 * time.Microsecond)
		}
		if err := s.Post(Message{Job: job, Tag: int64(number)}, func(err error) {
			lanes.mu.Lock()
			defer lanes.mu.Unlock()
			defer unsaved.Done()
			if err != nil || lanes.saved[job] < number {
				t.Errorf("message %d to job %d ends in %v, with %d saved", number, job, err, lanes.saved[job])
			}
		}); err != nil {
			t.Fatal(err)
		}
	}
	unsaved.Wait()
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.queued != 0 || len(s.sending) != 0 {
		t.Errorf("%d bytes and %d streams are left", s.queued, len(s.sending))
	}
}

func TestADeadLaneOrABacklogTakesNeitherAllRequestsNorAllRoom(t *testing.T) {
	const sound = 1
	for _, lane := range []uint32{0, 2} {
		s := (&partLanes{refuses: func(job uint64) (uint32, bool) { return lane, job != sound }}).open(t, time.Minute)
		payload := &reprisev1.Payload{Value: &reprisev1.Payload_Raw{Raw: make([]byte, 64<<10)}}
		post := func(m Message) {
			if err := s.Post(m, func(error) {}); err != nil {
				t.Fatal(err)
			}
		}
		const small = 2 * maxRequests
		for job := range uint64(small) {
			post(Message{Job: 3 + job, Tag: 1})
			time.Sleep(100 * time.Microsecond)
		}
		for tag := range int64(maxQueuedBytes-small*messageOverhead)/(64<<10+messageOverhead) + 1 {
			post(Message{Job: 2, Tag: tag + 1, Payload: payload})
		}
		for tag := range int64(10) {
			if err := s.Send(t.Context(), Message{Job: sound, Tag: tag + 1}); err != nil {
				t.Fatal(err)
			}
		}
		s.mu.Lock()
		if s.queued <= maxQueuedBytes {
			t.Errorf("lane %d: the sound job had to wait until only %d bytes were queued", lane, s.queued)
		}
		s.mu.Unlock()
		s.Close()
	}
}

func TestAStreamThatRestsForLongStillSends(t *testing.T) {
	stream := partStream{rest: rest{resting: true, most: 1}}
	for range 100 {
		if stream.widen(); stream.most < 0 {
			t.Fatalf("its next run may have %d messages", stream.most)
		}
	}
}

func TestASessionGivesUpOnADeadLaneButNotOnABacklog(t *testing.T) {
	var drained atomic.Bool
	s := (&partLanes{refuses: func(job uint64) (uint32, bool) { return uint32(job - 1), !drained.Load() }}).open(t, time.Second)
	backlogged := make(chan error, 1)
	if err := s.Post(Message{Job: 1, Tag: 1}, func(err error) { backlogged <- err }); err != nil {
		t.Fatal(err)
	}
	if err := s.Send(t.Context(), Message{Job: 2, Tag: 1}); connect.CodeOf(err) != connect.CodeUnavailable {
		t.Errorf("the message to the dead lane ends in %v", err)
	}
	drained.Store(true)
	if err := <-backlogged; err != nil {
		t.Error(err)
	}
	if err := s.Send(t.Context(), Message{Job: 2, Tag: 1}); err != nil {
		t.Errorf("its repeat ends in %v", err)
	}
}
