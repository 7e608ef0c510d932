package gateway

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/api/access"
	"github.com/reprise-grid/reprise/internal/api/gateway/uplink"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

const (
	// epochSlack is how far beyond the feed an after_epoch may lie without being checked.
	// A lane holds a message until that epoch, so it must not be invented.
	epochSlack = 100
	// parallelLookups bounds the questions that one request puts to the grid at once.
	parallelLookups = 64
)

// sessionAddress includes the caller, so nobody can use or listen to another's session.
func sessionAddress(ctx context.Context, session string) (uint64, error) {
	sum := sha256.Sum256([]byte(access.CallerOf(ctx).User + "\x00" + session))
	return model.SessionAddress(binary.LittleEndian.Uint64(sum[:])), firstInvalid(access.CheckName("session", session))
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
	size := 0
	for _, m := range req.Messages {
		size += len(m.Payload.GetRaw()) + len(m.Payload.GetJson())
	}
	if err := g.door.spend(access.CallerOf(ctx), messages, len(req.Messages), size); err != nil {
		return nil, err
	}
	if req.AfterEpoch > g.uplink.Jobs.Epoch()+epochSlack {
		now, err := g.query(ctx, &journalpb.Query{})
		if err != nil {
			return nil, err
		} else if req.AfterEpoch > now.Epoch+1 {
			return nil, futureEpoch(req.AfterEpoch, now.Epoch)
		}
	}
	jobs, err := g.outlines(ctx, req.Messages)
	if err != nil {
		return nil, err
	}
	var inputs pieces
	var body []byte
	var questions []uplink.Question
	for i, m := range req.Messages {
		job := jobs[m.Job]
		item, err := itemOf(m, job)
		if err != nil {
			return nil, invalid("message %d of the request, to job %d: %w", i+1, m.Job, err)
		}
		if m.WantReply && req.WaitMs > 0 {
			item.Reservation = model.OwnAddress(source, int(m.Part), m.Seq)
			questions = append(questions, uplink.Question{Job: m.Job, Address: item.Reservation})
		}
		body = item.Append(body[:0])
		in := model.Input{
			Kind: model.KindClient, Cell: model.CellOf(model.JobID(m.Job), int(m.Part), job.lanes),
			Source: source, Seq: m.Seq, Prev: m.Acknowledged, Epoch: max(model.Epoch(req.AfterEpoch), job.start), Body: body,
		}
		inputs.add(&in)
	}
	if len(questions) > 0 {
		return respond(g.saveAndAnswer(ctx, req, inputs, questions))
	} else if req.WaitMs > 0 {
		return nil, invalid("wait_ms is set, but no message has want_reply")
	}
	saved, err := g.save(ctx, inputs)
	return respond(&reprisev1.SendResponse{Epoch: uint64(saved.Last)}, err)
}

// outlines returns the job of each message, if the caller may use them all.
func (g *Gateway) outlines(ctx context.Context, messages []*reprisev1.ClientMessage) (map[uint64]*outline, error) {
	jobs, caller := map[uint64]*outline{}, access.CallerOf(ctx)
	var unknown []uint64
	for _, m := range messages {
		if _, seen := jobs[m.Job]; !seen {
			if jobs[m.Job] = g.known.get(caller, m.Job); jobs[m.Job] == nil {
				unknown = append(unknown, m.Job)
			}
		}
	}
	if len(unknown) == 0 {
		return jobs, nil
	}
	found := make([]*outline, len(unknown))
	lookups, ctx := errgroup.WithContext(ctx)
	lookups.SetLimit(parallelLookups)
	for i, id := range unknown {
		lookups.Go(func() (err error) {
			if err = ctx.Err(); err == nil {
				found[i], err = g.outline(ctx, id)
			}
			return err
		})
	}
	err := lookups.Wait()
	for i, id := range unknown {
		jobs[id] = found[i]
	}
	return jobs, err
}

func itemOf(m *reprisev1.ClientMessage, job *outline) (model.Item, error) {
	item := model.Item{Key: m.Key, Tag: m.Tag, Payload: m.Payload.GetRaw()}
	if m.WantReply {
		item.Flags |= model.FlagWantReply
	}
	switch {
	case job.refused:
		return item, errors.New("the job was refused, and never ran; `reprise status` says why")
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

// Replies streams what jobs reply to a session.
func (g *Gateway) Replies(ctx context.Context, r *connect.Request[reprisev1.RepliesRequest], stream *connect.ServerStream[reprisev1.RepliesResponse]) error {
	address, err := sessionAddress(ctx, r.Msg.Session)
	if err != nil {
		return err
	}
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	listener := g.uplink.Listen(ctx, address)
	err = stream.Send(&reprisev1.RepliesResponse{Address: address})
	for err == nil {
		if err = g.await(ctx, listener.Ready); err != nil {
			break
		}
		var replies []*reprisev1.Reply
		if replies, err = listener.Take(); err != nil {
			break
		}
		err = inBatches(replies, func(batch []*reprisev1.Reply, _ bool) error {
			return stream.Send(&reprisev1.RepliesResponse{Replies: batch})
		})
	}
	return err
}
