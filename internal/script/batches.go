package script

import (
	"context"
	"encoding/json"
	"errors"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/client"
	"github.com/reprise-grid/reprise/internal/script/record"
)

const (
	// queueBytes of commands may wait in a job: three eighths of its default memory, as in a session.
	queueBytes = 96 << 20
	// requestOverhead is as REQUEST_BYTES in session.star.
	requestOverhead = 1024
)

// batch has the replies to a submit or a hold.
type batch struct {
	replies  []string
	outcomes int
	complete bool
	// These are set for a submit that is running.
	session int64
	key     int
	bytes   int
	done    chan struct{}
}

func newBatch() *batch { return &batch{done: make(chan struct{})} }

// add takes a reply of session.star.
func (b *batch) add(reply string) {
	var body struct {
		Index *int `json:"index"`
		Total int  `json:"total"`
	}
	if b.complete || json.Unmarshal([]byte(reply), &body) != nil {
		return
	}
	if b.replies = append(b.replies, reply); body.Total > 0 {
		b.outcomes++
	}
	if body.Index == nil || body.Total > 0 && b.outcomes == body.Total {
		b.complete = true
		close(b.done)
	}
}

// batches has those of a script's job, by tag. It is safe for concurrent use.
type batches struct {
	mu  sync.Mutex
	all map[int64]*batch
	// running are the submits that are not complete. They hold so many bytes, and shrunk is closed when one is no longer among them.
	running map[int64]*batch
	bytes   int
	shrunk  chan struct{}
	// heardAt is when the latest reply came.
	heardAt time.Time
	// weight is the bytes of all replies.
	weight atomic.Int64
}

func newBatches() *batches {
	return &batches{all: map[int64]*batch{}, running: map[int64]*batch{}, shrunk: make(chan struct{})}
}

// open has the replies under a tag kept.
func (s *batches) open(tag int64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.all[tag] = newBatch()
}

// expect notes that an open submit is running, unless the others leave no room for it.
func (s *batches) expect(e *record.Entry) (roomMayCome <-chan struct{}) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.bytes > 0 && e.Bytes > 0 && s.bytes+e.Bytes > queueBytes {
		return s.shrunk
	}
	if b := s.all[e.Tag()]; e.Op == record.OpSubmit {
		b.session, b.key, b.bytes = e.Session, e.Key, e.Bytes
		s.running[e.Tag()], s.bytes = b, s.bytes+e.Bytes
	}
	return nil
}

func (s *batches) add(tag int64, reply string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.heardAt = time.Now()
	b := s.all[tag]
	if b == nil {
		return
	}
	s.weight.Add(int64(len(reply)))
	if b.add(reply); b.complete && s.running[tag] != nil {
		delete(s.running, tag)
		close(s.shrunk)
		s.bytes, s.shrunk = s.bytes-b.bytes, make(chan struct{})
	}
}

// rested reports whether no command has been open for so long.
func (s *batches) rested(long time.Duration) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return len(s.running) == 0 && time.Since(s.heardAt) > long
}

// get returns a batch as it is now.
func (s *batches) get(tag int64) (batch, bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if b := s.all[tag]; b != nil {
		return *b, true
	}
	return batch{}, false
}

// admit notes a submit or a hold, once the job has room for it.
func (s *batches) admit(ctx context.Context, e *record.Entry) error {
	s.open(e.Tag())
	for ctx.Err() == nil {
		roomMayCome := s.expect(e)
		if roomMayCome == nil {
			return nil
		}
		select {
		case <-roomMayCome:
		case <-ctx.Done():
		}
	}
	return ctx.Err()
}

// meantBy returns the tag that a request names, or else those of its session's unfinished submits, or with no session, of all.
func (s *batches) meantBy(asked *request) []int64 {
	if asked.Batch != 0 {
		return []int64{asked.Batch}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.DeleteFunc(slices.Sorted(maps.Keys(s.running)), func(tag int64) bool {
		return asked.Session != 0 && s.running[tag].session != asked.Session
	})
}

// await reports whether the batches that a request means were complete before the context ended.
func (s *batches) await(ctx context.Context, asked *request) bool {
	for _, tag := range s.meantBy(asked) {
		if b, _ := s.get(tag); !b.complete {
			select {
			case <-b.done:
			case <-ctx.Done():
				return false
			}
		}
	}
	return true
}

var errEnough = errors.New("enough has been read")

// followReplies passes a job's logged replies to take, until that has enough or the job ends. A request that does not follow ends at the present.
func followReplies(ctx context.Context, api *client.Client, request *reprisev1.LogsRequest, take func(tag int64, reply string) (enough bool)) error {
	request.Kinds = []string{"sent"}
	err := api.Logs(ctx, request, func(response *reprisev1.LogsResponse) error {
		for _, block := range response.Blocks {
			for _, each := range block.Records {
				if sent := each.GetSent(); sent.GetPayload() != nil && take(sent.Tag, sent.Payload.GetJson()) {
					return errEnough
				}
			}
		}
		return nil
	})
	if errors.Is(err, errEnough) {
		return nil
	}
	return err
}
