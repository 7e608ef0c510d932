package gateway

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"strings"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/semaphore"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/api/access"
	"github.com/reprise-grid/reprise/internal/core/stored"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/history/cluster"
	"github.com/reprise-grid/reprise/internal/history/debugger"
	"github.com/reprise-grid/reprise/internal/history/records"
	"github.com/reprise-grid/reprise/internal/journal/history"
	"github.com/reprise-grid/reprise/internal/journal/producer"
	"github.com/reprise-grid/reprise/internal/platform/contain"
	"github.com/reprise-grid/reprise/internal/replay"
	"github.com/reprise-grid/reprise/internal/replay/rerun"
	"github.com/reprise-grid/reprise/internal/script/record"
)

// progressEvery paces the responses of a replay.
const progressEvery = 200 * time.Millisecond

// recordReaders holds what reads the past. Replays take turns, so that they cannot starve the journal.
type recordReaders struct {
	logs    *records.Service
	replays *semaphore.Weighted
	// threads keep the replays of split jobs from taking all of the node's.
	threads *replay.Threads
	// whatIfs has one turn, since each runs every job.
	whatIfs *semaphore.Weighted
	room    func(allocating int64) error
	files   func(bytes int64) (stored.File, error)
}

func newRecordReaders(src records.Source, room func(int64) error) *recordReaders {
	return &recordReaders{
		logs: records.New(src), replays: semaphore.NewWeighted(max(2, spareCores())), whatIfs: semaphore.NewWeighted(1), room: room,
		threads: replay.NewThreads(max(1, runtime.GOMAXPROCS(0)*2/3)),
	}
}

// Logs streams verified records in their original order.
func (g *Gateway) Logs(ctx context.Context, r *connect.Request[reprisev1.LogsRequest], stream *connect.ServerStream[reprisev1.LogsResponse]) error {
	binary := !strings.Contains(strings.ToLower(r.Header().Get("Content-Type")), "json")
	return g.readLogs(ctx, records.Query{Request: r.Msg, Binary: binary}, stream.Send)
}

// readLogs answers a query if the caller may ask it, and sets its Job.
func (g *Gateway) readLogs(ctx context.Context, query records.Query, send func(*reprisev1.LogsResponse) error) error {
	caller := access.CallerOf(ctx)
	if err := g.door.hold(caller, openLogs, 1); err != nil {
		return err
	}
	defer g.door.release(caller, openLogs, 1)
	var err error
	if query.Request.Job == 0 {
		if err = operatorOnly(ctx, "read the whole grid's logs"); err == nil {
			noteRead(ctx, 0, "")
		}
	} else {
		query.Job, err = g.job(ctx, query.Request.Job)
	}
	if err != nil {
		return err
	}
	return g.streamLogs(ctx, query, send)
}

// logLagPatience is how long a node waits to verify what another may have shown.
const logLagPatience = 3 * time.Second

// readTelemetrySoFar reads what a job has logged after an epoch, for an answer that rests on what it has not.
// A log ends at the epoch that this node knows to be verified, so it then follows the log up to the present. It does not outwait a stall.
func (g *Gateway) readTelemetrySoFar(ctx context.Context, job *reprisev1.Job, after uint64, take func(*reprisev1.LogsResponse) error) error {
	read := func(ctx context.Context, through uint64) error {
		request := &reprisev1.LogsRequest{Job: job.Id, Kinds: []string{"telemetry"}, ThroughEpoch: through, Follow: through > 0}
		if after > 0 {
			request.FromEpoch = after + 1
		}
		return g.readLogs(ctx, records.Query{Request: request}, func(response *reprisev1.LogsResponse) error {
			after = max(after, response.ThroughEpoch)
			return take(response)
		})
	}
	present, err := g.query(ctx, &journalpb.Query{})
	if err != nil {
		return err
	}
	through := present.Epoch
	if final(job) {
		through = job.EndEpoch
	}
	if err := read(ctx, 0); err != nil || after >= through {
		return err
	}
	waiting, stop := context.WithTimeout(ctx, logLagPatience)
	defer stop()
	if err := read(waiting, through); waiting.Err() == nil {
		return err
	}
	return ctx.Err()
}

// streamLogs answers a query whose access has been checked.
func (g *Gateway) streamLogs(ctx context.Context, query records.Query, send func(*reprisev1.LogsResponse) error) (err error) {
	if err := g.mustBeKept(ctx, query.Job); err != nil {
		return err
	} else if query.Job != nil {
		query.Source = g.historyOf(query.Job)
	}
	query.Charge = exchangeOf(ctx).holdOrEnd
	if err = g.records.logs.Stream(replay.WithRoom(ctx, g.records.room), query, send); errors.Is(err, records.ErrBadQuery) {
		return firstInvalid(err)
	} else if errors.Is(err, records.ErrDiverged) || cluster.Damaged(err) {
		return connect.NewError(connect.CodeDataLoss, err)
	} else if errors.Is(err, cluster.ErrUnavailable) {
		return connect.NewError(connect.CodeUnavailable, err)
	} else if lacksRoom(err) || g.logBug(err) {
		return replayError(err)
	}
	return err
}

// ReplayJob runs a job again, and streams the progress and the verdict.
func (g *Gateway) ReplayJob(ctx context.Context, r *connect.Request[reprisev1.ReplayJobRequest], stream *connect.ServerStream[reprisev1.ReplayJobResponse]) error {
	job, err := unlessExpired(g.wholeJob(ctx, r.Msg.Job))
	if err != nil {
		return err
	}
	if err := mustHaveRun(job); err != nil {
		return err
	}
	var progress atomic.Pointer[reprisev1.ReplayJobResponse]
	progress.Store(&reprisev1.ReplayJobResponse{})
	return runReplay(ctx, g, g.records.replays, stream, progress.Load, func(ctx context.Context) (*reprisev1.ReplayJobResponse, error) {
		report, err := replay.Job(ctx, g.historyOf(job), job, replay.JobOptions{Late: true, Threads: g.records.threads, Progress: func(verified, total uint64) {
			progress.Store(&reprisev1.ReplayJobResponse{EpochsVerified: verified, EpochsTotal: total})
		}})
		if err != nil {
			return nil, fmt.Errorf("job %d cannot be replayed: %w", job.Id, err)
		}
		response := verdict(report)
		response.Basis = record.ReplayBasis(job)
		return response, nil
	})
}

// runReplay waits for a turn and does the work, streaming its progress and then its result.
func runReplay[Response any](ctx context.Context, g *Gateway, turns *semaphore.Weighted, stream *connect.ServerStream[Response],
	progress func() *Response, work func(context.Context) (*Response, error),
) error {
	caller := access.CallerOf(ctx)
	if err := g.door.hold(caller, openReplays, 1); err != nil {
		return err
	}
	defer g.door.release(caller, openReplays, 1)

	// The work has its own goroutine, so that a client that stops reading holds no turn.
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var result *Response
	done := make(chan error, 1)
	go func() {
		end, err := g.door.takeReplayTurn(ctx, turns)
		if err == nil {
			defer end()
			err = contain.Run(func() (err error) {
				result, err = work(replay.WithRoom(ctx, g.records.room))
				return err
			})
		}
		done <- err
	}()
	for {
		select {
		case <-time.After(progressEvery):
			if err := stream.Send(progress()); err != nil {
				return err
			}
		case err := <-done:
			if err != nil {
				g.logBug(err)
				return replayError(err)
			}
			return stream.Send(result)
		}
	}
}

// logBug reports whether an error is a contained panic.
func (g *Gateway) logBug(err error) bool {
	bug, isBug := errors.AsType[*contain.Bug](err)
	if isBug {
		g.log.Error("a replay has panicked", "cause", bug.Cause, "stack", bug.Stack)
	}
	return isBug
}

func lacksRoom(err error) bool {
	_, lacks := errors.AsType[replay.NoRoomError](err)
	return lacks
}

func replayError(err error) error {
	_, diverged := errors.AsType[replay.DivergedError](err)
	switch {
	case errors.Is(err, history.ErrExpired):
		return connect.NewError(connect.CodeFailedPrecondition, err)
	case cluster.Damaged(err):
		return connect.NewError(connect.CodeDataLoss, err)
	case errors.Is(err, cluster.ErrUnavailable), errors.Is(err, producer.ErrNoMajority), connect.CodeOf(err) == connect.CodeUnavailable:
		return connect.NewError(connect.CodeUnavailable, err)
	case errors.Is(err, debugger.ErrBadRequest), errors.Is(err, records.ErrBadQuery):
		return firstInvalid(err)
	case lacksRoom(err), errors.Is(err, history.ErrArchiveDown), errors.Is(err, rerun.ErrUntrusted): // a code that clients do not retry, at this node or the next
		return connect.NewError(connect.CodeFailedPrecondition, err)
	case errors.Is(err, debugger.ErrNotFound):
		return connect.NewError(connect.CodeNotFound, err)
	case diverged, errors.Is(err, records.ErrDiverged):
		return connect.NewError(connect.CodeDataLoss, err)
	}
	// A client would otherwise start the same failing replay again at node after node.
	return connect.NewError(connect.CodeInternal, err)
}

func verdict(report *replay.Report) *reprisev1.ReplayJobResponse {
	response := &reprisev1.ReplayJobResponse{
		EpochsVerified: report.EpochsVerified, EpochsTotal: uint64(report.Through - report.From), Done: true, Hash: report.Hash[:],
	}
	if report.Divergence != nil {
		response.Divergences = []*reprisev1.Divergence{report.Divergence}
	}
	return response
}
