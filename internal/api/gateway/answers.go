package gateway

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"sync"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/api/gateway/uplink"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/history/records"
	"github.com/reprise-grid/reprise/internal/journal/history"
)

const (
	// lookAfter without a pushed reply, the job's log is read too. That finds one whose push was lost, and the job's end.
	lookAfter = 250 * time.Millisecond
	// parallelLogs of one call are read at once, out of the few that its caller may have open.
	parallelLogs = 16
)

// saveAndAnswer saves messages, and waits for the reply to each question.
func (g *Gateway) saveAndAnswer(ctx context.Context, req *reprisev1.SendRequest, jobs map[uint64]*outline, inputs pieces, questions []uplink.Question) (*reprisev1.SendResponse, error) {
	awaited := g.uplink.Await(questions, exchangeOf(ctx), uplink.PushedOrLogged)
	saved, err := g.save(ctx, inputs)
	savedAt := time.Now()
	if err == nil && !saved.Repeated {
		err = g.awaitReplies(ctx, req, questions, awaited, saved, savedAt, lookAfter)
	}
	replies, overflow := awaited.Close()
	if err == nil && (saved.Repeated || !g.uplink.PushedAllFrom(saved.First) || !surelyFirst(replies, req, jobs, saved.First)) {
		// A job may reply again and again, and only its log says which reply was the first.
		awaited = g.uplink.Await(questions, exchangeOf(ctx), uplink.Logged)
		err = g.awaitReplies(ctx, req, questions, awaited, saved, savedAt, 0)
		replies, overflow = awaited.Close()
	}
	if errors.Is(overflow, uplink.ErrTooMuch) {
		overflow = connect.NewError(connect.CodeFailedPrecondition, overflow)
	}
	return &reprisev1.SendResponse{Epoch: uint64(saved.Last), Replies: replies}, cmp.Or(err, overflow)
}

// surelyFirst judges the first pushes for new messages, none of which was saved before an epoch. Within an epoch, the part that was asked
// comes first. After the message's, another part may have learnt the address: from a message, a service, a device or a client.
func surelyFirst(replies []*reprisev1.Reply, req *reprisev1.SendRequest, jobs map[uint64]*outline, saved model.Epoch) bool {
	for _, m := range req.Messages {
		if !m.WantReply || len(replies) == 0 {
			continue
		}
		if epoch := model.Epoch(replies[0].Epoch); replies[0].Part != m.Part || epoch < saved || epoch > saved && jobs[m.Job].parts > 1 {
			return false
		}
		replies = replies[1:]
	}
	return true
}

// awaitReplies also reads the log, once it has been quiet for so long.
func (g *Gateway) awaitReplies(ctx context.Context, req *reprisev1.SendRequest, questions []uplink.Question, awaited *uplink.Awaited,
	saved uplink.Saved, savedAt time.Time, quiet time.Duration,
) error {
	done := awaited.Done
	wait, from := min(time.Duration(req.WaitMs)*time.Millisecond, maxJobWait), uint64(saved.First)
	if saved.Repeated {
		// The reply may have been sent long ago.
		from = req.AfterEpoch
		for _, m := range req.Messages {
			from = min(from, cmp.Or(m.AfterEpoch, from))
		}
	}
	timer := time.NewTimer(min(wait, quiet))
	defer timer.Stop()
	select {
	case <-done:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	case <-timer.C:
	}

	looking, stop := context.WithDeadline(ctx, savedAt.Add(wait))
	ended := make(chan error, 1)
	var looker sync.WaitGroup
	looker.Go(func() { ended <- g.findReplies(looking, req, questions, from) })
	defer looker.Wait()
	defer stop()
	var unreadable error
	for failure := error(nil); ; {
		select {
		case <-done:
			return nil
		case <-looking.Done():
			failure = refuse(connect.CodeDeadlineExceeded, "the messages are saved, but no reply came within %v; repeat the request to go on waiting", wait)
			if unreadable != nil {
				failure = refuse(connect.CodeDeadlineExceeded, "the messages are saved, but no reply came within %v, and the log cannot be read: %v", wait, unreadable)
			} else if from == 0 {
				failure = refuse(connect.CodeDeadlineExceeded, "the messages are saved, but no reply came within %v; repeat the request to go on waiting, "+
					"and if the job's log is long, with a longer wait_ms, or an after_epoch from before the first try", wait)
			}
		case err := <-ended:
			// Pushes go on although the log cannot be read.
			if errors.Is(err, errUnanswered) {
				failure = connect.NewError(connect.CodeFailedPrecondition, err)
			} else if looking.Err() == nil {
				unreadable = err
			}
		}
		select {
		case <-done:
			return nil
		default:
			if failure != nil {
				return failure
			}
		}
	}
}

var errUnanswered = errors.New("the messages are saved, but a job has ended without replying; `reprise logs JOB` shows what became of them")

// findReplies follows the logs of the questions' jobs until each question has its reply there.
func (g *Gateway) findReplies(ctx context.Context, req *reprisev1.SendRequest, questions []uplink.Question, from uint64) error {
	source, err := sessionAddress(ctx, req.Session)
	if err != nil {
		return err
	}
	open, former := map[uint64]map[uplink.Question]uint32{}, map[uplink.Question]uplink.Question{}
	for _, m := range req.Messages {
		if !m.WantReply {
			continue
		} else if open[m.Job] == nil {
			open[m.Job] = map[uplink.Question]uint32{}
		}
		former[uplink.Question{Job: m.Job, Address: model.OwnAddress(source, 0, int(m.Part), m.Seq)}] = questions[0]
		open[m.Job][questions[0]], questions = m.Part, questions[1:]
	}
	readers, ctx := errgroup.WithContext(ctx)
	readers.SetLimit(parallelLogs)
	for id, unanswered := range open {
		readers.Go(func() error {
			for ; ctx.Err() == nil; history.Sleep(ctx, busyHint) {
				err := g.findRepliesOf(ctx, id, unanswered, former, from)
				if code := connect.CodeOf(public(ctx, err)); errors.Is(err, errUnanswered) || code != connect.CodeUnavailable && code != connect.CodeResourceExhausted {
					return err
				}
			}
			return ctx.Err()
		})
	}
	return readers.Wait()
}

var errAnswered = errors.New("answered")

// findRepliesOf is given the part that each question was put to. Of the replies in one epoch, that part's come first.
// A message that an earlier release saved has its former address.
func (g *Gateway) findRepliesOf(ctx context.Context, id uint64, unanswered map[uplink.Question]uint32, former map[uplink.Question]uplink.Question, from uint64) error {
	// found holds the best reply so far, until its epoch has been read whole.
	found := map[uplink.Question]*reprisev1.Reply{}
	request := &reprisev1.LogsRequest{Job: id, FromEpoch: from, Kinds: []string{"sent"}, Follow: true}
	var through uint64
	if from == 0 { // A later start would say nothing of the epochs before it.
		request.FromEpoch = g.uplink.Searched.Earliest(maps.Keys(unanswered))
		defer func() { g.uplink.Searched.Set(maps.Keys(unanswered), through) }()
	}
	err := g.readLogs(ctx, records.Query{Request: request}, func(response *reprisev1.LogsResponse) error {
		for _, block := range response.Blocks {
			for _, record := range block.Records {
				sent := record.GetSent()
				q := uplink.Question{Job: id, Address: sent.GetAddress()}
				if part, open := unanswered[former[q]]; open {
					if has, err := g.hasAddress(ctx, q, part, from, block.Epoch); err != nil {
						return err
					} else if has {
						q = former[q]
					}
				}
				asked, open := unanswered[q]
				if best := found[q]; open && (best == nil || best.Epoch == block.Epoch && best.Part != asked && block.Part == asked) {
					found[q] = &reprisev1.Reply{Job: id, Part: block.Part, Number: sent.Number, Epoch: block.Epoch, Tag: sent.Tag, Payload: sent.Payload}
				}
			}
		}
		for q, best := range found {
			if best.Epoch <= response.ThroughEpoch || best.Part == unanswered[q] {
				delete(found, q)
				delete(unanswered, q)
				g.uplink.Replied(q, best)
			}
		}
		if through = response.ThroughEpoch; len(unanswered) == 0 {
			return errAnswered
		}
		return nil
	})
	switch {
	case len(unanswered) == 0:
		return nil
	case err == nil:
		return errUnanswered
	}
	return err
}

// hasAddress reports whether a client's message to a part, in some epochs, has a question's address.
func (g *Gateway) hasAddress(ctx context.Context, q uplink.Question, part uint32, from, through uint64) (has bool, _ error) {
	job, err := g.outline(ctx, q.Job)
	if err != nil {
		return false, err
	}
	cell := model.CellOf(model.JobID(q.Job), int(part), job.lanes)
	err = g.history.SparseTape(ctx, cell, max(model.Epoch(from), job.start), model.Epoch(through), func(inputs []byte) error {
		for in := range model.Inputs(inputs) {
			if in.Kind == model.KindClient {
				for item := range model.Items(in.Body) {
					has = has || item.Reservation == q.Address
				}
			}
		}
		return nil
	})
	return has, err
}
