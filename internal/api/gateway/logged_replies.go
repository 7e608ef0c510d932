package gateway

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"math"
	"slices"
	"sync"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/api/access"
	"github.com/reprise-grid/reprise/internal/api/gateway/tail"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/core/record"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/history/records"
	"github.com/reprise-grid/reprise/internal/journal/history"
)

// parallelReplyLogs are read at once for one request.
const parallelReplyLogs = 4

// ReadReplies streams from the logs what some jobs and their services have replied to some sessions.
func (g *Gateway) ReadReplies(ctx context.Context, r *connect.Request[reprisev1.ReadRepliesRequest], stream *connect.ServerStream[reprisev1.RepliesResponse]) error {
	ctx, req := judgingEachItem(ctx), r.Msg
	addresses, err := sessionAddresses(ctx, req.Sessions)
	if err = cmp.Or(err, firstInvalid(atMost("the number of jobs", len(req.Jobs), maxNames))); err != nil {
		return err
	}
	if req.FindSpent {
		spent, err := g.findSpent(ctx, req.Jobs)
		if err != nil {
			return err
		}
		return stream.Send(&reprisev1.RepliesResponse{Spent: spent})
	}
	reading := &replyReading{g: g, through: req.ThroughEpoch, send: g.untilUnshared(ctx, stream.Send)}
	if req.ThroughNow {
		now, err := g.query(ctx, &journalpb.Query{})
		if err != nil {
			return err
		}
		reading.through = now.Epoch + 1
	}
	return reading.run(ctx, addresses, req.Jobs)
}

// fillGaps reads the replies that a stream is owed, and that the tail lacks. Each response says through which epoch it has read.
func (g *Gateway) fillGaps(ctx context.Context, req *reprisev1.RepliesRequest, addresses []uint64, gaps map[model.LaneID]tail.Gap, found chan<- *reprisev1.RepliesResponse) error {
	reading, after := &replyReading{g: g, gaps: gaps, pruned: req.WrittenIsPruned}, uint64(math.MaxUint64)
	for lane, gap := range gaps {
		after, reading.through = min(after, uint64(gap.After)), max(reading.through, uint64(gap.Through))
		// While the gap's last epoch is open, a job that is not listed may yet be asked in it.
		for now, _ := g.uplink.Replies.Now(0); now[lane-1] < gap.Through && ctx.Err() == nil; now, _ = g.uplink.Replies.Now(0) {
			history.Sleep(ctx, epochPoll)
		}
	}
	account, held := exchangeOf(ctx), len(req.Written)*writtenBytes
	if err := account.Hold(held); err != nil {
		return err
	}
	defer account.Release(held)
	reading.send = func(response *reprisev1.RepliesResponse) error {
		select {
		case found <- response:
		case <-ctx.Done():
		}
		return ctx.Err()
	}
	var jobs []*reprisev1.ReadRepliesRequest_Job
	// A long session has many jobs, and those that it still talks to should not wait for the others.
	for _, id := range slices.Backward(slices.Concat(req.Written, req.Jobs)) {
		jobs = append(jobs, &reprisev1.ReadRepliesRequest_Job{Id: id, AfterEpoch: max(after, req.AfterEpoch)})
	}
	req.Written = nil
	if s, _ := g.door.shareOf(ctx, connect.Spec{}); s != nil {
		turn, err := s.takeTurn(ctx, s.heavy, workLease)
		defer turn.end()
		if err != nil {
			return err
		}
	}
	if err := reading.run(ctx, addresses, jobs); err != nil {
		return err
	}
	return reading.send(&reprisev1.RepliesResponse{ThroughEpoch: reading.through})
}

func (r *replyReading) run(ctx context.Context, addresses []uint64, jobs []*reprisev1.ReadRepliesRequest_Job) error {
	r.sessions = map[uint64]bool{}
	for _, address := range addresses {
		r.sessions[address] = true
	}
	caller := access.CallerOf(ctx)
	if err := r.g.door.hold(caller, openLogs, 1); err != nil {
		return err
	}
	defer r.g.door.release(caller, openLogs, 1)
	if err := r.findLogs(ctx, jobs); err != nil {
		return err
	}
	readers, ctx := errgroup.WithContext(ctx)
	readers.SetLimit(parallelReplyLogs)
	for _, log := range r.logs {
		readers.Go(func() error {
			if err := r.read(ctx, log); err != nil && !r.passOver(ctx, log) {
				return err
			}
			return nil
		})
	}
	return readers.Wait()
}

// wants reports whether a cell's replies are wanted in some epoch after one and through another.
func (r *replyReading) wants(cell model.CellID, after, through model.Epoch) bool {
	gap := r.gaps[cell.Lane()]
	return r.gaps == nil || after < gap.Through && gap.After < through
}

func (r *replyReading) needs(log *replyLog) bool {
	if log.job.endedBy(log.through) || r.through != 0 && log.through >= r.through {
		return false
	}
	for part := range log.job.parts {
		if r.wants(model.CellOf(model.JobID(log.id), part, log.job.lanes), model.Epoch(log.through), math.MaxUint64) {
			return true
		}
	}
	return false
}

// replyReading is one search of the logs.
type replyReading struct {
	g        *Gateway
	hearing  *hearing
	sessions map[uint64]bool
	through  uint64
	// gaps, if set, has the only lanes and epochs that are wanted.
	gaps map[model.LaneID]tail.Gap
	// pruned says that a service's caller may be none of the listed jobs.
	pruned bool
	logs   []*replyLog

	// mu guards send, said, and how far each log has been read.
	mu   sync.Mutex
	send func(*reprisev1.RepliesResponse) error
	said uint64
}

// replyLog is a job's log, which has been read through an epoch.
type replyLog struct {
	id, through uint64
	job         *outline
}

// findLogs lists the jobs that the caller may see, and then every service that links lead to from those.
// Whether a service was called is asked only if it has replied.
func (r *replyReading) findLogs(ctx context.Context, jobs []*reprisev1.ReadRepliesRequest_Job) error {
	r.hearing = r.g.newHearing(nil)
	r.hearing.linked = map[uint64]model.Epoch{}
	byID := map[uint64]*replyLog{}
	var add func(uint64, *outline, uint64, model.Epoch) error
	add = func(id uint64, job *outline, after uint64, callerStart model.Epoch) error {
		if earliest, known := r.hearing.linked[id]; !known || callerStart < earliest {
			r.hearing.linked[id] = callerStart
		}
		// What a service replied before its caller started is owed to some other job's client.
		after = max(after, uint64(max(job.start, 1))-1)
		if byID[id] == nil {
			byID[id] = &replyLog{id: id, job: job}
			r.logs = append(r.logs, byID[id])
		} else if byID[id].through <= after {
			return nil
		}
		byID[id].through = after
		services, err := r.g.servicesOf(ctx, id, job)
		if err != nil {
			return err
		}
		for _, id := range services {
			service, err := r.g.outline(access.SeeingAll(ctx), id)
			if err == nil {
				err = add(id, service, after, job.start)
			}
			if err != nil {
				return err
			}
		}
		return nil
	}
	visible, err := r.g.visibleAmong(ctx, jobs)
	for i := 0; i < len(jobs) && err == nil; i++ {
		if visible[i] == nil { // The stream is to end at its first reply.
			visible[i], err = r.g.writtenUnshared(ctx, r.sessions, jobs[i].Id)
		}
		if visible[i] != nil {
			visible[i], err = r.awaitStart(ctx, jobs[i].Id, visible[i])
		}
		if visible[i] != nil {
			r.hearing.named[jobs[i].Id], err = true, add(jobs[i].Id, visible[i], jobs[i].AfterEpoch, 0)
		}
	}
	if err != nil {
		return err
	} else if r.pruned {
		r.hearing.linked = nil
	}
	r.logs = slices.DeleteFunc(r.logs, func(log *replyLog) bool { return !r.needs(log) })
	if len(r.logs) == 0 {
		return r.send(&reprisev1.RepliesResponse{ThroughEpoch: r.through})
	}
	return nil
}

// awaitStart returns a job once it has its lanes and services, or nil if it has not started by the last epoch that is wanted.
func (r *replyReading) awaitStart(ctx context.Context, id uint64, job *outline) (*outline, error) {
	if job.unstarted && r.through == 0 { // The other logs must not pass the epoch at which this job is looked at.
		head, err := r.g.history.Head(ctx)
		if err != nil {
			return nil, err
		}
		r.through = max(uint64(head.Chained), 1)
	}
	for job.unstarted && !job.ended {
		now, err := r.g.query(ctx, &journalpb.Query{})
		if err == nil {
			job, err = r.g.outline(access.SeeingAll(ctx), id)
		}
		if err != nil || job.unstarted && now.Epoch >= r.through {
			return nil, err
		} else if job.unstarted {
			history.Sleep(ctx, lookAfter)
		}
	}
	return job, nil
}

func (r *replyReading) read(ctx context.Context, log *replyLog) error {
	// found are consecutive replies to one session.
	var (
		found         []*reprisev1.Reply
		session, size uint64
	)
	flush := func(through uint64) (err error) {
		response := new(reprisev1.RepliesResponse)
		if len(found) > 0 {
			if response.Replies, err = r.hearing.sift(ctx, session, found); err != nil {
				return err
			}
			response.Address, found, size = session, nil, 0
		}
		return r.respond(response, log, through)
	}
	return r.g.streamLogs(ctx, records.Query{
		Request: &reprisev1.LogsRequest{FromEpoch: log.through + 1, ThroughEpoch: r.through, Kinds: []string{"sent"}},
		Job: &reprisev1.Job{
			Id: log.id, StartEpoch: uint64(log.job.start), Lanes: uint32(log.job.lanes), Spec: &reprisev1.JobSpec{Parts: uint32(log.job.parts)},
		},
		Raw: func(d model.CellDigest, block []byte) error {
			if !r.wants(d.Cell, d.Epoch-1, d.Epoch) {
				return nil
			}
			return r.eachReply(block, func(sent *reprisev1.Sent) (err error) {
				if sent.GetAddress() != session || size > responseBytes {
					err = flush(0)
				}
				session, size = sent.GetAddress(), size+uint64(proto.Size(sent))
				found = append(found, &reprisev1.Reply{
					Job: log.id, Part: uint32(d.Cell.Part()), Number: sent.Number, Epoch: uint64(d.Epoch), Tag: sent.Tag, Payload: sent.Payload,
				})
				return err
			})
		},
	}, func(progress *reprisev1.LogsResponse) error { return flush(progress.ThroughEpoch) })
}

// passOver does without a log that cannot be read, if no session hears that job, and reports whether it did.
func (r *replyReading) passOver(ctx context.Context, log *replyLog) bool {
	head, err := r.g.history.Head(ctx)
	if err != nil {
		return false
	}
	last := &reprisev1.Reply{Job: log.id, Epoch: cmp.Or(r.through, uint64(head.Chained))}
	for session := range r.sessions {
		if heard, err := r.hearing.sift(ctx, session, []*reprisev1.Reply{last}); err != nil || len(heard) > 0 {
			return false
		}
	}
	return r.respond(new(reprisev1.RepliesResponse), log, last.Epoch) == nil
}

// eachReply yields a block's replies to the sessions.
func (r *replyReading) eachReply(block []byte, yield func(*reprisev1.Sent) error) error {
	if len(r.sessions) == 1 { // Most of a busy service's blocks then need no decoding.
		for session := range r.sessions {
			if !bytes.Contains(block, binary.LittleEndian.AppendUint64(nil, session)) {
				return nil
			}
		}
	}
	for packed := range record.All(block) {
		if packed.Kind() != record.KindSent {
			continue
		}
		decoded, err := packed.Decode()
		if err == nil && r.sessions[decoded.GetSent().GetAddress()] {
			err = yield(decoded.GetSent())
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// respond sends a response, after which a log has been read through an epoch, unless it has nothing new to say.
func (r *replyReading) respond(response *reprisev1.RepliesResponse, log *replyLog, through uint64) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	log.through = max(log.through, through)
	response.ThroughEpoch = log.through
	for _, other := range slices.Backward(r.logs) { // The last are read last, so one of those mostly ends this at once.
		if response.ThroughEpoch = min(response.ThroughEpoch, other.through); response.ThroughEpoch <= r.said {
			break
		}
	}
	if len(response.Replies) == 0 && response.ThroughEpoch <= r.said {
		return nil
	}
	r.said = response.ThroughEpoch
	return r.send(response)
}
