package gateway

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/api/access"
	"github.com/reprise-grid/reprise/internal/api/gateway/uplink"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/core/rules"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/journal/producer"
)

// verifiedEvery paces the question how far epochs are verified, while replies flow.
const verifiedEvery = 2 * time.Second

// replyStreams is what the streams of replies share.
type replyStreams struct {
	// askAt is when to ask again how far epochs are verified.
	askAt atomic.Pointer[time.Time]

	mu sync.Mutex
	// written holds sessions, with jobs of others that they are known to have written to.
	written *uplink.Recent[uplink.Question, bool]
}

func newReplyStreams() *replyStreams {
	return &replyStreams{written: uplink.NewRecent[uplink.Question, bool](1 << 16)}
}

// Replies streams what jobs reply to a session.
func (g *Gateway) Replies(ctx context.Context, r *connect.Request[reprisev1.RepliesRequest], stream *connect.ServerStream[reprisev1.RepliesResponse]) error {
	address, err := sessionAddress(ctx, r.Msg.Session)
	if err != nil {
		return err
	}
	sealed := g.uplink.Jobs.Epoch()
	if sealed == 0 {
		// This node has just started. If all have, word may follow of replies that were lost before.
		now, err := g.query(ctx, &journalpb.Query{})
		if err != nil {
			return err
		}
		sealed = now.Epoch
	}
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	listener := g.uplink.Listen(ctx, address, g.uplink.Ended(model.Epoch(sealed)), exchangeOf(ctx))
	if err := stream.Send(&reprisev1.RepliesResponse{Address: address}); err != nil {
		return err
	}
	linked := map[uint64]bool{}
	for {
		if err := g.await(ctx, listener.Ready); err != nil {
			return err
		}
		replies, through, err := listener.Take(responseBytes)
		if err != nil {
			return err
		}
		fates, err := g.fates(ctx, address, replies)
		if err == nil && !r.Msg.TellWithheld {
			err = g.pushLinked(ctx, address, replies, fates, linked)
		}
		if err != nil {
			return err
		}
		response := &reprisev1.RepliesResponse{ThroughEpoch: uint64(through)}
		for _, reply := range replies {
			if its := *fates[reply.Job]; its == pushed {
				response.Replies = append(response.Replies, reply)
			} else if its == withheld && r.Msg.TellWithheld {
				response.Withheld = append(response.Withheld, &reprisev1.Withheld{Job: reply.Job, Epoch: reply.Epoch})
			}
		}
		if len(response.Replies)+len(response.Withheld) > 0 {
			g.learnVerified(ctx)
			if err := stream.Send(response); err != nil {
				return err
			}
		}
	}
}

func (g *Gateway) learnVerified(ctx context.Context) {
	at := g.replies.askAt.Load()
	if at != nil && time.Now().Before(*at) || !g.replies.askAt.CompareAndSwap(at, new(time.Now().Add(verifiedEvery))) {
		return
	}
	go func() {
		ctx, cancel := context.WithTimeout(ctx, verifiedEvery)
		defer cancel()
		if head, err := g.history.Await(ctx, 0); err == nil { // Without it, clients only remember more.
			g.uplink.Verified(head.Chained)
		}
	}()
}

// fate is what becomes of a job's replies to a session.
type fate int

const (
	dropped fate = iota
	// withheld are those of a service that may have been given the address. Only the logs can say whether it was.
	withheld
	pushed
)

// fates pushes no reply of another's job that a session has never written to. A program may name any address, and share itself with anyone.
func (g *Gateway) fates(ctx context.Context, address uint64, replies []*reprisev1.Reply) (map[uint64]*fate, error) {
	caller, byJob := access.CallerOf(ctx), map[uint64]*fate{}
	checks, ctx := errgroup.WithContext(ctx)
	checks.SetLimit(parallelLookups)
	for _, reply := range replies {
		if byJob[reply.Job] != nil {
			continue
		}
		its, pair := new(fate), uplink.Question{Job: reply.Job, Address: address}
		byJob[reply.Job] = its
		g.replies.mu.Lock()
		written, _ := g.replies.written.Get(pair)
		g.replies.mu.Unlock()
		if job := g.known.get(caller, reply.Job); written || job != nil && job.owner == caller.User {
			*its = pushed
			continue
		}
		checks.Go(func() (err error) {
			if *its, err = g.fateOf(ctx, reply, address); *its == pushed {
				g.replies.mu.Lock()
				defer g.replies.mu.Unlock()
				g.replies.written.Put(pair, true)
			}
			return err
		})
	}
	return byJob, checks.Wait()
}

func (g *Gateway) fateOf(ctx context.Context, reply *reprisev1.Reply, session uint64) (fate, error) {
	job, err := g.outline(ctx, reply.Job)
	if connect.CodeOf(err) == connect.CodeNotFound {
		return dropped, nil
	} else if err != nil {
		return dropped, err
	}
	if inForce, err := rules.For(g.uplink.Topology().Semantics); job.owner == access.CallerOf(ctx).User || err == nil && !inForce.KeepsStreams() {
		return pushed, nil
	}
	// The part that replies is most likely the one that was asked.
	switch written, err := g.hasWrittenTo(ctx, session, reply.Job, job, int(reply.Part)); {
	case err != nil:
		return dropped, err
	case written:
		return pushed, nil
	case job.serves:
		return withheld, nil
	}
	return dropped, nil
}

// hasWrittenTo tries each part of a job, from a given one on.
func (g *Gateway) hasWrittenTo(ctx context.Context, session, id uint64, job *outline, first int) (written bool, err error) {
	for i := 0; i < job.parts && !written && err == nil; i++ {
		written, err = g.hasWritten(ctx, session, model.CellOf(model.JobID(id), (first+i)%job.parts, job.lanes), job.start)
	}
	return written, err
}

// hasWritten offers a message that is numbered as its own predecessor. A lane never saves that: it is a repeat, or it follows a gap.
func (g *Gateway) hasWritten(ctx context.Context, session uint64, cell model.CellID, since model.Epoch) (bool, error) {
	probe := (&model.Input{Kind: model.KindClient, Cell: cell, Source: session, Seq: 1, Prev: 1, Epoch: since}).Append(nil)
	_, err := g.uplink.Offer(map[model.LaneID][]byte{cell.Lane(): probe}).Wait(ctx)
	if doubt, forgotten := errors.AsType[*producer.ForgottenError](err); forgotten {
		last, err := g.recall(ctx, time.Now().Add(recallFor), doubt, probe)
		return last > 0 || err != nil, nil // To drop it in doubt would be a silent loss.
	} else if errors.Is(err, producer.ErrGap) {
		return false, nil
	}
	return err == nil, err
}
