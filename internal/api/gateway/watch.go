package gateway

import (
	"cmp"
	"context"
	"slices"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/api/access"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/journal/history"
)

// responseBytes closes one response of a stream, well inside the 4 MiB that gRPC clients take by default.
const responseBytes = 1 << 20

type jobStream = connect.ServerStream[reprisev1.WatchJobsResponse]

// WatchJobs streams the caller's jobs as they change.
func (g *Gateway) WatchJobs(ctx context.Context, r *connect.Request[reprisev1.WatchJobsRequest], stream *jobStream) error {
	ctx, caller := judgingEachItem(ctx), access.CallerOf(ctx)
	if err := g.door.hold(caller, openWatches, 1); err != nil {
		return err
	}
	defer g.door.release(caller, openWatches, 1)
	now, err := g.query(ctx, &journalpb.Query{})
	if err != nil {
		return err
	}
	if r.Msg.AfterEpoch > now.Epoch {
		return futureEpoch(r.Msg.AfterEpoch, now.Epoch)
	}
	epoch := cmp.Or(r.Msg.AfterEpoch, now.Epoch)
	if err := stream.Send(&reprisev1.WatchJobsResponse{Epoch: epoch}); err != nil {
		return err
	}
	for {
		// A stream that was cut, or a list of what was missed, may have told states of up to now, ahead of the epoch that it named.
		for ; epoch < now.Epoch && g.uplink.Jobs.Epoch() < now.Epoch; history.Sleep(ctx, epochPoll) {
			if err := cmp.Or(ctx.Err(), g.uplink.Jobs.Stalled()); err != nil {
				return err
			}
		}
		updates, whole, more := g.uplink.Jobs.After(epoch)
		if !whole {
			if epoch, err = g.resync(ctx, stream, epoch); err != nil {
				return err
			} else if now, err = g.query(ctx, &journalpb.Query{}); err != nil {
				return err
			}
			continue
		}
		if updates, err = g.visibleIn(ctx, updates); err != nil {
			return err
		}
		dropSuperseded(updates, now.Epoch)
		if epoch, err = g.sendUpdates(ctx, stream, updates, epoch); err != nil {
			return err
		}
		if err := g.await(ctx, more); err != nil {
			return err
		}
	}
}

// visibleIn returns the caller's part of each update, so that a watcher which stops reading keeps no more than that.
// The updates reach to the present. A state counts only if the caller had a right to it then, and has one to its job now.
func (g *Gateway) visibleIn(ctx context.Context, updates []*meshpb.GridUpdate) ([]*meshpb.GridUpdate, error) {
	routing := context.WithValue(ctx, routingKey{}, true) // An owner is told of the repetition as of any other change.
	caller, parts := access.CallerOf(ctx), make([]*meshpb.GridUpdate, len(updates))
	// shared has the right that each job's latest state gives. changed has those whose sharing may since have changed with no state to show it.
	shared, changed := map[uint64]bool{}, map[uint64]bool{}
	var unsure []uint64
	for i, update := range slices.Backward(updates) {
		part := &meshpb.GridUpdate{Epoch: update.Epoch, Amended: update.Amended}
		for _, id := range update.Amended {
			changed[id] = true
		}
		for _, job := range update.Jobs {
			right, err := g.rightTo(ctx, &outline{owner: job.Owner, sharedWith: job.Spec.GetSharedWith(), readableBy: job.Spec.GetReadableBy()})
			if err != nil {
				return nil, err
			} else if _, later := shared[job.Id]; !later && job.Revision > 0 {
				shared[job.Id] = right > noRight
			}
			if still, amended := shared[job.Id]; right == noRight || amended && !still {
				continue
			} else if g.known.doubts.present.Load().bars(routing, job) {
				return nil, connect.NewError(connect.CodeUnavailable, errInDoubt)
			}
			part.Jobs = append(part.Jobs, job)
		}
		for _, job := range part.Jobs {
			still, amended := shared[job.Parent]
			if !caller.Operator && job.Owner != caller.User && (changed[job.Id] || changed[job.Parent] || amended && !still) {
				unsure = append(unsure, job.Id)
			}
		}
		parts[i] = part
	}
	return parts, g.dropUnshared(ctx, parts, unsure)
}

// dropUnshared looks some jobs up, and leaves out the states of those that the caller may not see.
func (g *Gateway) dropUnshared(ctx context.Context, updates []*meshpb.GridUpdate, ids []uint64) error {
	if len(ids) == 0 {
		return nil
	}
	slices.Sort(ids)
	ids = slices.Compact(ids)
	found, err := lookUpAll(ctx, ids, g.freshOutline, func(err error) bool { return connect.CodeOf(err) == connect.CodeNotFound })
	for _, update := range updates {
		update.Jobs = slices.DeleteFunc(update.Jobs, func(job *reprisev1.Job) bool {
			at, asked := slices.BinarySearch(ids, job.Id)
			return asked && found[at] == nil
		})
	}
	return err
}

// dropSuperseded leaves each job only the last of its states through an epoch.
func dropSuperseded(updates []*meshpb.GridUpdate, through uint64) {
	later := map[uint64]bool{}
	for _, update := range slices.Backward(updates) {
		if update.Epoch <= through {
			update.Jobs = slices.DeleteFunc(update.Jobs, func(job *reprisev1.Job) bool { return later[job.Id] })
			for _, job := range update.Jobs {
				later[job.Id] = true
			}
		}
	}
}

// sendUpdates returns the epoch through which the watcher is then current.
func (g *Gateway) sendUpdates(ctx context.Context, stream *jobStream, updates []*meshpb.GridUpdate, epoch uint64) (uint64, error) {
	account, size := exchangeOf(ctx), 0
	for _, update := range updates {
		size += proto.Size(update)
	}
	if size = min(size, largestCharge/2); size >= smallAnswer {
		if err := account.Hold(size); err != nil {
			return 0, err
		}
		defer account.Release(size)
	}
	for _, update := range updates {
		if err := g.sendAmended(ctx, stream, update, epoch); err != nil {
			return 0, err
		} else if err := sendJobs(stream, update.Jobs, epoch, update.Epoch); err != nil {
			return 0, err
		}
		epoch = update.Epoch
	}
	return epoch, nil
}

// sendJobs names the new epoch only in the last response, so that a client that resumes misses none.
func sendJobs(stream *jobStream, jobs []*reprisev1.Job, oldEpoch, newEpoch uint64) error {
	return inBatches(jobs, func(batch []*reprisev1.Job, last bool) error {
		response := &reprisev1.WatchJobsResponse{Epoch: oldEpoch, Jobs: batch}
		if last {
			response.Epoch = newEpoch
		}
		return stream.Send(response)
	})
}

func inBatches[T proto.Message](items []T, send func(batch []T, last bool) error) error {
	first, size := 0, 0
	for i, item := range items {
		if size += proto.Size(item); size >= responseBytes || i == len(items)-1 {
			if err := send(items[first:i+1], i == len(items)-1); err != nil {
				return err
			}
			first, size = i+1, 0
		}
	}
	return nil
}

// await waits for news. It fails if this node has lost the cluster, so that the client moves to another.
func (g *Gateway) await(ctx context.Context, news <-chan struct{}) error {
	for {
		select {
		case <-news:
			return nil
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(time.Second):
			if err := g.uplink.Jobs.Stalled(); err != nil {
				return err
			}
		}
	}
}

func futureEpoch(asked, now uint64) error {
	return invalid("after_epoch is %d, but the cluster is at epoch %d; give an epoch from one of its responses, or 0", asked, now)
}
