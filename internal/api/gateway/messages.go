package gateway

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"strconv"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/api/access"
	"github.com/reprise-grid/reprise/internal/api/gateway/uplink"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/platform/pki"
)

const (
	// packedOverhead is about what a message takes besides its payload.
	packedOverhead = 64
	// parallelLookups bounds the questions that one request puts to the grid at once.
	parallelLookups = 64
	// lookupPatience is how long the messages to known jobs wait for those.
	lookupPatience = 2 * time.Millisecond
)

// sessionAddress keeps the sessions of a job's token apart from its owner's, which carry the replies of other jobs.
func sessionAddress(ctx context.Context, session string) (uint64, error) {
	caller := access.CallerOf(ctx)
	if caller.Job != 0 {
		caller.User += "\n" + strconv.FormatUint(caller.Job, 10) // No name has a second line.
	}
	return pki.SessionAddress(caller.User, session), firstInvalid(access.CheckName("session", session))
}

// Send saves messages to jobs.
func (g *Gateway) Send(ctx context.Context, r *connect.Request[reprisev1.SendRequest]) (*connect.Response[reprisev1.SendResponse], error) {
	req := r.Msg
	source, err := sessionAddress(ctx, req.Session)
	if err != nil {
		return nil, err
	}
	if err := firstInvalid(atMost("the number of messages", len(req.Messages), maxMessages)); err != nil {
		return nil, err
	}
	if req.WaitMs > 0 && req.Partly != reprisev1.SendRequest_PARTLY_NEVER {
		return nil, invalid("wait_ms and partly are both set; a request that waits for replies is saved whole")
	}
	size := 0
	for _, m := range req.Messages {
		size += len(m.Payload.GetRaw()) + len(m.Payload.GetJson())
	}
	if err := g.door.spend(access.CallerOf(ctx), messages, len(req.Messages), size); err != nil {
		return nil, unexamined(err)
	}
	if err := g.awaitEpoch(ctx, req.AfterEpoch, size+len(req.Messages)*packedOverhead); err != nil {
		return nil, err
	}
	jobs, unknown := g.knownOutlines(ctx, req.Messages)
	if len(unknown) > 0 {
		var ahead *time.Timer
		if len(jobs) > 0 && req.WaitMs == 0 {
			// A look-up can be slow, and the other jobs' messages do not wait for it. They are repeats afterwards.
			known, forgotten := maps.Clone(jobs), g.mayHaveForgotten()
			maps.DeleteFunc(known, func(_ uint64, job *outline) bool { return forgotten(job) })
			ahead = time.AfterFunc(lookupPatience, func() {
				if inputs, _, err := pack(req, source, known); err == nil {
					_, _ = g.save(ctx, inputs) // The whole request's outcome is the one that counts.
				}
			})
		}
		err := g.lookUp(ctx, unknown, jobs)
		if ahead != nil {
			ahead.Stop()
		}
		if err != nil {
			return nil, err
		}
	}
	inputs, questions, err := pack(req, source, jobs)
	if err == nil {
		err = g.recallEnded(ctx, inputs, jobs)
	}
	if err != nil {
		return nil, err
	}
	for id := range jobs {
		g.heard.note(source, id, 0) // A reply can come before the lane has said that the message is saved.
	}
	if len(questions) > 0 {
		answered, err := g.saveAndAnswer(ctx, req, jobs, inputs, questions)
		return respond(answered, afterOffer(err))
	} else if req.WaitMs > 0 {
		return nil, invalid("wait_ms is set, but no message has want_reply")
	}
	left := &leftovers{partly: req.Partly}
	saved, err := g.saveBut(ctx, inputs, left)
	return respond(left.response(saved), afterOffer(err))
}

// pack turns the messages to those jobs into inputs.
func pack(req *reprisev1.SendRequest, source uint64, jobs map[uint64]*outline) (inputs pieces, questions []uplink.Question, _ error) {
	var body []byte
	for i, m := range req.Messages {
		job := jobs[m.Job]
		if job == nil {
			continue
		}
		item, err := itemOf(m, job)
		if err != nil {
			return nil, nil, invalid("message %d of the request, to job %d: %w", i+1, m.Job, err)
		}
		if m.WantReply && req.WaitMs > 0 {
			item.Reservation = model.OwnAddress(source, model.JobID(m.Job), int(m.Part), m.Seq)
			questions = append(questions, uplink.Question{Job: m.Job, Address: item.Reservation})
		}
		body = item.Append(body[:0])
		after := min(cmp.Or(m.AfterEpoch, req.AfterEpoch), req.AfterEpoch)
		inputs.add(&model.Input{
			Kind: model.KindClient, Cell: model.CellOf(model.JobID(m.Job), int(m.Part), job.lanes),
			Source: source, Seq: m.Seq, Prev: m.Acknowledged, Epoch: max(model.Epoch(after), job.start), Body: body,
		})
	}
	return inputs, questions, nil
}

// knownOutlines returns those of the messages' jobs that the caller is known to be allowed, and the ids of the others.
func (g *Gateway) knownOutlines(ctx context.Context, messages []*reprisev1.ClientMessage) (jobs map[uint64]*outline, unknown []uint64) {
	jobs, caller := map[uint64]*outline{}, access.CallerOf(ctx)
	for _, m := range messages {
		if _, seen := jobs[m.Job]; !seen {
			if jobs[m.Job] = g.known.get(caller, m.Job); !jobs[m.Job].takesFrom(caller) {
				unknown = append(unknown, m.Job)
			} else {
				g.endIfUnshared(ctx, m.Job, jobs[m.Job].owner)
			}
		}
	}
	for _, id := range unknown {
		delete(jobs, id)
	}
	return jobs, unknown
}

// lookUp adds jobs, if the caller may use them all.
func (g *Gateway) lookUp(ctx context.Context, unknown []uint64, jobs map[uint64]*outline) error {
	found, err := g.outlines(ctx, unknown, func(error) bool { return false })
	if err != nil {
		return err
	}
	caller := access.CallerOf(ctx)
	for i, id := range unknown {
		if jobs[id] = found[i]; jobs[id].takesFrom(caller) {
			continue
		} else if err := g.mustControl(ctx, id, jobs[id]); err != nil {
			return err
		} else if !jobs[id].mayBeScript {
			continue
		}
		whole, err := g.wholeJob(ctx, id)
		if err != nil {
			return err
		}
		if g.known.note(whole).mayBeScript {
			return refuse(connect.CodePermissionDenied, "job %d is a script's, so only its owner can resume it or send to it", id)
		}
	}
	return nil
}

// outlines looks jobs up side by side. One whose error is harmless is left nil.
func (g *Gateway) outlines(ctx context.Context, ids []uint64, harmless func(error) bool) ([]*outline, error) {
	return lookUpAll(ctx, ids, g.knownOutline, harmless)
}

func lookUpAll(ctx context.Context, ids []uint64, find func(context.Context, uint64) (*outline, error), harmless func(error) bool) ([]*outline, error) {
	found := make([]*outline, len(ids))
	lookups, ctx := errgroup.WithContext(ctx)
	lookups.SetLimit(parallelLookups)
	for i, id := range ids {
		lookups.Go(func() (err error) {
			if err = ctx.Err(); err == nil {
				found[i], err = find(ctx, id)
			}
			if harmless(err) {
				return nil
			}
			return err
		})
	}
	return found, lookups.Wait()
}

func itemOf(m *reprisev1.ClientMessage, job *outline) (model.Item, error) {
	item := model.Item{Key: m.Key, Tag: m.Tag, Payload: m.Payload.GetRaw()}
	if m.WantReply {
		item.Flags |= model.FlagWantReply
	}
	switch {
	case job.refused:
		return item, errors.New("the job was refused, and never ran; `reprise status` says why")
	case job.unstarted:
		return item, errors.New("the job has not started, or is an array or a schedule, so it takes no messages")
	case int(m.Part) >= job.parts:
		return item, fmt.Errorf("there is no part %d; the job has parts 0 to %d", m.Part, job.parts-1)
	case m.Seq <= m.Acknowledged:
		return item, fmt.Errorf("seq is %d and acknowledged is %d; count seq from 1, and keep acknowledged below it", m.Seq, m.Acknowledged)
	}
	if text, ok := m.Payload.GetValue().(*reprisev1.Payload_Json); ok {
		item.Flags, item.Payload = item.Flags|model.FlagJSON, []byte(text.Json)
	}
	err := atMost("the size of the payload", len(item.Payload), model.MaxPayload)
	if err == nil && item.Flags&model.FlagJSON != 0 {
		err = checkJSON("the payload", m.Payload.GetJson())
	}
	return item, err
}
