package script

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"connectrpc.com/connect"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/client"
	"github.com/reprise-grid/reprise/internal/platform/backoff"
	"github.com/reprise-grid/reprise/internal/platform/pki"
	"github.com/reprise-grid/reprise/internal/script/record"
)

// A receiver that finds nothing looks again, ever more rarely.
var lookWaits = backoff.Waits[time.Duration]{First: 5 * time.Millisecond, Most: 500 * time.Millisecond}

// sender answers a send: it is the API's session in which one strand numbers its messages. A resume repeats them under the same numbers.
type sender struct {
	Session    string `json:"session"`
	AfterEpoch uint64 `json:"afterEpoch"`
}

// received answers a receive. It is empty if the timeout has passed.
type received struct {
	ID    string          `json:"id,omitempty"`
	Reply json.RawMessage `json:"reply,omitempty"`
	Ended json.RawMessage `json:"ended,omitempty"`

	session string
	epoch   uint64
	number  uint64
}

// connection is a script's way to other jobs and back. Each sender's AfterEpoch says how far its replies have been read.
type connection struct {
	mu      sync.Mutex
	senders []sender
	// seen has the replies that are waiting, or that any incarnation has taken.
	seen    map[string]bool
	waiting []received
}

// connections has those of a script, by the Session of their entries.
type connections struct {
	api *client.Client
	job *reprisev1.Job
	all sync.Map
}

func newConnections(ctx context.Context, api *client.Client, r *record.Record) (*connections, error) {
	s := &connections{api: api, job: r.Job}
	for _, e := range r.Entries {
		if e.Op == record.OpSend || e.Op == record.OpReceive {
			answer, err := r.AnswerOf(ctx, &e)
			if err != nil {
				return nil, err
			}
			s.recall(&e, answer)
		}
	}
	return s, nil
}

// recall takes an answer that was given elsewhere.
func (s *connections) recall(e *record.Entry, answer []byte) {
	var given struct {
		sender
		ID string `json:"id"`
	}
	if json.Unmarshal(answer, &given) != nil {
		return
	}
	c := s.get(e.Session)
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.seen[given.ID] = true; e.Op == record.OpSend {
		c.senders = append(c.senders, given.sender)
	}
}

func (s *connections) get(id int64) *connection {
	c, _ := s.all.LoadOrStore(id, &connection{seen: map[string]bool{}})
	return c.(*connection)
}

func (s *connections) newSender(asked *request, epoch uint64) sender {
	made := sender{fmt.Sprintf("script-%d-%d-%x", s.job.Id, s.job.SubmittedAt.AsTime().UnixNano(), asked.Tag()), epoch}
	s.recall(&asked.Entry, encode(made))
	return made
}

// receive takes the next reply to the sender that is named, or to any. The body lists the jobs that are heard.
func (s *connections) receive(ctx context.Context, asked *request) (received, error) {
	var jobs []uint64
	if err := json.Unmarshal(asked.Body, &jobs); err != nil {
		return received{}, err
	} else if len(jobs) == 0 && asked.Name != "" {
		return received{}, connect.NewError(connect.CodeInvalidArgument, errors.New("a wait for an answer must name the job that was asked"))
	}
	patience, cancel := asked.within(ctx, 0)
	defer cancel()
	c := s.get(asked.Session)
	var ended json.RawMessage
	for pause := lookWaits.First; ; pause = lookWaits.After(pause) {
		next, err := c.next(ctx, s.api, jobs, asked.Name)
		if err != nil || next.Reply != nil {
			return next, err
		}
		if ended != nil {
			return received{Ended: ended}, nil
		}
		if pause == lookWaits.Most && asked.Name != "" {
			if err := s.checkTaken(ctx, jobs[0], asked); err != nil {
				return next, err
			}
		}
		if ended, err = s.endOf(ctx, jobs); err != nil {
			return next, err
		}
		if ended == nil {
			select {
			case <-time.After(pause):
			case <-patience.Done():
				return next, ctx.Err()
			}
		}
	}
}

// checkTaken returns a refusal if a job has rejected a message of the sender that is named, after the epoch that the request Has.
func (s *connections) checkTaken(ctx context.Context, job uint64, asked *request) error {
	address := pki.SessionAddress(s.job.Owner, asked.Name)
	var refused error
	request := &reprisev1.LogsRequest{Job: job, FromEpoch: uint64(asked.Has) + 1, Kinds: []string{"rejection"}}
	err := s.api.Logs(ctx, request, func(response *reprisev1.LogsResponse) error {
		for _, block := range response.Blocks {
			for _, each := range block.Records {
				if r := each.GetRejection(); r.GetSender() == address && r.Reason != reprisev1.Reason_REASON_JOB_ENDED {
					reason := strings.ToLower(strings.TrimPrefix(r.Reason.String(), "REASON_"))
					refused = connect.NewError(connect.CodeFailedPrecondition, fmt.Errorf("job %d rejected the message as %s; its records say more", job, reason))
				}
			}
		}
		return nil
	})
	return cmp.Or(refused, err)
}

// endOf returns the first job if all have ended.
func (s *connections) endOf(ctx context.Context, jobs []uint64) (first json.RawMessage, err error) {
	for _, id := range slices.Backward(jobs) {
		job, err := s.api.Job(ctx, id)
		if err != nil || !client.Final(job.State) {
			return nil, err
		}
		first = jsonOf(job)
	}
	return first, nil
}

func (c *connection) next(ctx context.Context, api *client.Client, jobs []uint64, session string) (next received, err error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	wanted := func(r received) bool { return session == "" || r.session == session }
	if !slices.ContainsFunc(c.waiting, wanted) {
		err = c.read(ctx, api, jobs, session)
	}
	if at := slices.IndexFunc(c.waiting, wanted); at >= 0 && err == nil {
		next = c.waiting[at]
		c.waiting = slices.Delete(c.waiting, at, at+1)
	}
	return next, err
}

// read brings the replies to one sender, or to all, up to one recent epoch.
func (c *connection) read(ctx context.Context, api *client.Client, jobs []uint64, session string) error {
	var through uint64
	for i := range c.senders {
		from := &c.senders[i]
		if session != "" && from.Session != session {
			continue
		}
		request := func() *reprisev1.ReadRepliesRequest {
			request := &reprisev1.ReadRepliesRequest{Sessions: []string{from.Session}, ThroughEpoch: through, ThroughNow: through == 0}
			for _, id := range jobs {
				request.Jobs = append(request.Jobs, &reprisev1.ReadRepliesRequest_Job{Id: id, AfterEpoch: max(from.AfterEpoch, 1) - 1})
			}
			return request
		}
		err := client.Stream(ctx, api, client.API.ReadReplies, request, func(response *reprisev1.RepliesResponse) error {
			for _, reply := range response.Replies {
				if id := fmt.Sprintf("%d.%d.%d", reply.Job, reply.Part, reply.Number); !c.seen[id] {
					c.seen[id] = true
					c.waiting = append(c.waiting, received{ID: id, Reply: jsonOf(reply), session: from.Session, epoch: reply.Epoch, number: reply.Number})
				}
			}
			from.AfterEpoch = max(from.AfterEpoch, response.ThroughEpoch)
			return nil
		})
		if err != nil {
			return err
		}
		through = cmp.Or(through, from.AfterEpoch)
	}
	slices.SortStableFunc(c.waiting, func(a, b received) int { return cmp.Or(cmp.Compare(a.epoch, b.epoch), cmp.Compare(a.number, b.number)) })
	return nil
}
