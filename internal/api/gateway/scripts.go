package gateway

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"connectrpc.com/connect"
	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/sync/singleflight"
	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/history/debugger"
	"github.com/reprise-grid/reprise/internal/journal/lane/logbook"
	"github.com/reprise-grid/reprise/internal/script/record"
)

const (
	// A caller waits this long for a look at a script's log that reaches the present epoch.
	// That epoch is verified up to four epochs later, and those are long on an idle cluster.
	stateWait = 5 * logbook.IdleEpoch
	// longestLook bounds one that goes on for later callers.
	longestLook = 5 * time.Minute
)

// scriptStates remembers how far each job's log has been searched for its script's state and notices, which the grid does not know.
type scriptStates struct {
	known *lru.Cache[uint64, scriptState]
	looks singleflight.Group
	// left has the warnings of each job's record.Left.
	left   *lru.Cache[uint64, []string]
	shared *lru.Cache[jobKey, sharedFiles]
}

type scriptState struct {
	record.State
	warnings       []string
	unusedOutcomes uint32
	through        model.Epoch
	// trueIn is the last epoch in which the log is known to have had no more.
	trueIn model.Epoch
	// endedAt is the job's, if the look went that far.
	endedAt  time.Time
	noScript bool
	// reachedEnd says that the log has the script's own end.
	reachedEnd bool
}

func newScriptStates() *scriptStates {
	known, _ := lru.New[uint64, scriptState](liveJobs) // The size is positive.
	left, _ := lru.New[uint64, []string](1 << 10)
	shared, _ := lru.New[jobKey, sharedFiles](sharedJobs)
	return &scriptStates{known: known, left: left, shared: shared}
}

// mayHave reports whether a job is a script's, or its arguments have yet to be looked up.
func (s *scriptStates) mayHave(job *reprisev1.Job) bool {
	if !job.ArgsOmitted {
		return record.ManifestOf(job.Spec) != nil
	}
	last, _ := s.known.Get(job.Id)
	return !last.noScript
}

// presentEpoch returns a function that gives an epoch which is later than all that was saved by now. It asks the grid only once.
func (g *Gateway) presentEpoch(ctx context.Context) func() (model.Epoch, error) {
	return sync.OnceValues(func() (model.Epoch, error) {
		answer, err := g.uplink.Query(ctx, &journalpb.Query{})
		return model.Epoch(answer.GetEpoch()) + 1, err
	})
}

// runningScript returns the last look at a job's log, and whether that reached the present. It does not if the log is slow to read.
func (g *Gateway) runningScript(ctx context.Context, job *reprisev1.Job, present func() (model.Epoch, error)) (_ scriptState, confirmed bool) {
	wanted, err := present()
	for {
		// Callers share a look, which may thus have begun before this one asked.
		last, looked := g.shareLook(ctx, job)
		if last.noScript || err == nil && last.trueIn >= wanted {
			return last, true
		}
		if err != nil || !looked {
			return last, false
		}
		if _, err := g.historyOf(job).Await(ctx, wanted); err != nil {
			return last, false
		}
	}
}

// endedScript returns the last look at the log of a job that has ended, and whether that was at all of it.
func (g *Gateway) endedScript(ctx context.Context, job *reprisev1.Job) (_ scriptState, confirmed bool) {
	last, _ := g.scripts.known.Get(job.Id)
	if !last.isThrough(job) {
		last, _ = g.shareLook(ctx, job)
	}
	return last, last.noScript || last.isThrough(job)
}

// shareLook begins a look at a job's log, or joins the one that is under way. If that fails or is slow, it returns an earlier one.
func (g *Gateway) shareLook(ctx context.Context, job *reprisev1.Job) (last scriptState, looked bool) {
	select {
	case look := <-g.scripts.looks.DoChan(fmt.Sprint(job.Id, job.EndEpoch), func() (any, error) { return g.lookAtScript(ctx, job) }):
		if look.Err == nil {
			return look.Val.(scriptState), true
		}
	case <-ctx.Done():
	}
	last, _ = g.scripts.known.Get(job.Id)
	return last, false
}

// isThrough reports whether the look was at all of a job that has ended.
func (s *scriptState) isThrough(job *reprisev1.Job) bool {
	return final(job) && s.endedAt.Equal(job.EndedAt.AsTime())
}

// interruption says what a running job waits for if its script has died, and otherwise returns "".
func (s *scriptState) interruption(job uint64) string {
	if s.State.State != record.Interrupted {
		return ""
	}
	why, _, _ := strings.Cut(s.Why, "\n")
	return fmt.Sprintf("`reprise run --resume %d`, since %s", job, why)
}

// withNotices adds what only a script's log tells. For a running job, showState has just looked at that.
func (g *Gateway) withNotices(ctx context.Context, job *reprisev1.Job) *reprisev1.Job {
	m := record.ManifestOf(job.GetSpec())
	if m == nil || m.Helps != nil || job.Expired || mustHaveRun(job) != nil {
		return job
	}
	job = proto.CloneOf(job)
	last, _ := g.scripts.known.Get(job.Id)
	if final(job) {
		ctx, cancel := context.WithTimeout(ctx, stateWait)
		defer cancel()
		var confirmed bool
		last, confirmed = g.endedScript(ctx, job)
		if confirmed && !last.reachedEnd && mayHaveLeft(job) {
			var more []string
			more, confirmed = g.warningsOfLeft(ctx, job)
			last.warnings = slices.Concat(last.warnings, more)
		}
		job.Unconfirmed = !confirmed
	}
	job.Warnings, job.UnusedOutcomes = last.warnings, last.unusedOutcomes
	return job
}

// lookAtScript may outlast the request whose access was checked, so it asks in nobody's name.
func (g *Gateway) lookAtScript(ctx context.Context, job *reprisev1.Job) (last scriptState, _ error) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), longestLook)
	defer cancel()
	wanted := model.Epoch(job.EndEpoch) // For a running job that is 0, and its callers do the waiting.
	if !final(job) {
		present, err := g.uplink.Query(ctx, &journalpb.Query{})
		if err != nil {
			return last, err
		}
		found, err := g.history.Catalog(ctx, &journalpb.Query{Kind: &journalpb.Query_Job{Job: job.Id}}, model.Epoch(present.Epoch))
		if err != nil || len(found.Jobs) == 0 {
			return last, cmp.Or(err, errors.New("the catalog lacks the job"))
		}
		job = found.Jobs[0]
	}
	if last.noScript = record.ManifestOf(job.Spec) == nil; last.noScript {
		g.scripts.known.Add(job.Id, last)
		return last, nil
	}
	own := g.historyOf(job)
	head, err := own.Await(ctx, wanted)
	if err != nil {
		return last, err
	}
	if known, _ := g.scripts.known.Get(job.Id); known.endedAt.IsZero() { // Otherwise a recovery may have set the job back.
		last = known
	}
	through := min(head.Chained, cmp.Or(model.Epoch(job.EndEpoch), head.Chained))
	if err := last.readOn(ctx, debugger.NewSession(own, g.records.logs, nil), job, through); err != nil {
		return last, err
	}
	if final(job) && uint64(through) == job.EndEpoch {
		last.endedAt = job.EndedAt.AsTime()
	}
	last.trueIn = head.Chained
	g.scripts.known.Add(job.Id, last)
	return last, nil
}

func (s *scriptState) readOn(ctx context.Context, session *debugger.Session, job *reprisev1.Job, through model.Epoch) error {
	if !final(job) {
		if state, err := session.ScriptState(ctx, job, s.through, through); err != nil {
			return err
		} else if state != nil {
			s.State, s.Why = *state, fmt.Sprintf("%.200s", state.Why)
		}
	}
	notices, err := session.ScriptNotices(ctx, job, s.through, through)
	if s.through = max(s.through, through); notices != nil {
		s.warnings, s.unusedOutcomes, s.reachedEnd = notices.Warnings(), notices.UnusedOutcomes, notices.AtEnd
	}
	return err
}

// GetScript summarises the record of a Python script's job.
func (g *Gateway) GetScript(ctx context.Context, r *connect.Request[reprisev1.GetScriptRequest], stream *connect.ServerStream[reprisev1.GetScriptResponse]) error {
	job, err := unlessExpired(g.wholeJob(ctx, r.Msg.Job))
	if err != nil {
		return err
	}
	session := g.debugger()
	progress := func() *reprisev1.GetScriptResponse { return &reprisev1.GetScriptResponse{Progress: session.Progress()} }
	doubt, err := g.awaitLeft(ctx, job, func() error { return stream.Send(progress()) })
	if err != nil {
		return err
	}
	return runReplay(ctx, g, g.records.replays, stream, progress, func(ctx context.Context) (*reprisev1.GetScriptResponse, error) {
		summary, err := session.Script(ctx, job)
		if err == nil {
			err = g.addLeft(ctx, job, summary, doubt)
		}
		record.AddSources(summary, func(sha256 string, size int64) ([]byte, error) { return g.readSource(ctx, job.Id, sha256, size) })
		return &reprisev1.GetScriptResponse{Script: summary}, err
	})
}
