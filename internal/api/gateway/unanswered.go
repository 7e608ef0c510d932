package gateway

import (
	"context"
	"strconv"
	"strings"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/sync/semaphore"
	"golang.org/x/sync/singleflight"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/replay"
)

const (
	// quietBeforeWaiting is how long a job must have had no record before it is said to wait for a service. So a busy job is never replayed.
	quietBeforeWaiting = time.Second
	// An answer leaves no record until a process takes it. So a job that waits is replayed again, after a rest of this many times as long as that took.
	restPerReplay = 20
)

// owedAnswers remembers which services owe each quiet job an answer. Only the job's own state knows, so finding out takes a replay.
type owedAnswers struct {
	known *lru.Cache[uint64, callState]
	looks singleflight.Group
	// turn keeps these replays to one core, and out of the turns of those that users ask for.
	turn *semaphore.Weighted
}

type callState struct {
	lookedAt time.Time
	// active is the job's last epoch with a record, as far as its log has been searched.
	active, searched model.Epoch
	// replayed says that services was found out since then. Unless it is empty, that holds only until stale.
	replayed bool
	services []string
	stale    time.Time
}

func newOwedAnswers() *owedAnswers {
	known, _ := lru.New[uint64, callState](liveJobs) // The size is positive.
	return &owedAnswers{known: known, turn: semaphore.NewWeighted(1)}
}

// awaitedAnswer says which services a running job waits for, or returns "". If finding out is slow, it goes by the last look.
func (g *Gateway) awaitedAnswer(ctx context.Context, job *reprisev1.Job) string {
	calls := g.owed
	last, _ := calls.known.Get(job.Id)
	if len(last.services) > 0 || time.Since(last.lookedAt) > quietBeforeWaiting/2 {
		select {
		case <-calls.looks.DoChan(strconv.FormatUint(job.Id, 10), func() (any, error) { return nil, g.lookAtCalls(ctx, job) }):
		case <-ctx.Done():
		}
		last, _ = calls.known.Get(job.Id)
	}
	if len(last.services) == 0 {
		return ""
	}
	return "an answer from " + strings.Join(last.services, " and ")
}

// lookAtCalls goes on for later callers if its own has left.
func (g *Gateway) lookAtCalls(ctx context.Context, job *reprisev1.Job) error {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), longestLook)
	defer cancel()
	head, err := g.history.Head(ctx)
	if err != nil || uint64(head.Chained) < job.StartEpoch {
		return err
	}
	calls, session := g.owed, g.debugger()
	state, _ := calls.known.Get(job.Id)
	active, err := session.LastActive(ctx, job, state.searched, head.Chained)
	if err != nil {
		return err
	} else if active = max(active, model.Epoch(job.StartEpoch)); active > state.active {
		state = callState{active: active}
	}
	state.searched, state.lookedAt = max(state.searched, head.Chained), time.Now()
	calls.known.Add(job.Id, state)
	if state.replayed && (len(state.services) == 0 || time.Now().Before(state.stale)) {
		return nil
	}
	if quiet, err := session.TimeBetween(ctx, state.active, state.searched); err != nil || quiet < quietBeforeWaiting {
		return err
	}
	if err := calls.turn.Acquire(ctx, 1); err != nil {
		return err
	}
	defer calls.turn.Release(1)
	began := time.Now()
	state.services, err = session.Unanswered(replay.WithRoom(ctx, g.records.room), job, state.searched)
	state.replayed, state.stale = err == nil, time.Now().Add(max(quietBeforeWaiting, restPerReplay*time.Since(began)))
	calls.known.Add(job.Id, state)
	return err
}
