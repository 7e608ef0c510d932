package gateway

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"connectrpc.com/connect"
	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/sync/singleflight"
	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/replay/debugger"
	"github.com/reprise-grid/reprise/internal/script/record"
)

const (
	// A look at a script's state waits this long for the present epoch to be verified, and its caller this long for the look.
	presentWait, stateWait = 500 * time.Millisecond, time.Second
	// longestLook bounds one that goes on for later callers.
	longestLook = 5 * time.Minute
)

// scriptStates remembers how far each job's log has been searched for its script's state and notices, which the grid does not know.
type scriptStates struct {
	known *lru.Cache[uint64, scriptState]
	looks singleflight.Group
	// left has the warnings of each job's record.Left.
	left *lru.Cache[uint64, []string]
}

type scriptState struct {
	record.State
	warnings       []string
	unusedOutcomes uint32
	through        model.Epoch
	// trueAt is the last time at which the log is known to have had no more. endedAt is the job's, if the look went that far.
	trueAt, endedAt time.Time
	noScript        bool
	// reachedEnd says that the log has the script's own end.
	reachedEnd bool
}

func newScriptStates() *scriptStates {
	known, _ := lru.New[uint64, scriptState](liveJobs) // The size is positive.
	left, _ := lru.New[uint64, []string](1 << 10)
	return &scriptStates{known: known, left: left}
}

// mayHave reports whether a job is a script's, or its arguments have yet to be looked up.
func (s *scriptStates) mayHave(job *reprisev1.Job) bool {
	if !job.ArgsOmitted {
		return record.ManifestOf(job.Spec) != nil
	}
	last, _ := s.known.Get(job.Id)
	return !last.noScript
}

// scriptState returns the last look at a job's log, and whether that is confirmed. It is not if the log is slow to read.
func (g *Gateway) scriptState(ctx context.Context, job *reprisev1.Job) (_ scriptState, confirmed bool) {
	asked := time.Now()
	last, _ := g.scripts.known.Get(job.Id)
	if !last.isThrough(job) {
		select {
		case look := <-g.scripts.looks.DoChan(fmt.Sprint(job.Id, job.EndEpoch), func() (any, error) { return g.lookAtScript(ctx, job) }):
			if look.Err == nil {
				last = look.Val.(scriptState)
			}
		case <-ctx.Done():
		}
	}
	return last, last.noScript || last.isThrough(job) || !final(job) && asked.Sub(last.trueAt) < stateWait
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
		last, confirmed = g.scriptState(ctx, job)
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
	began, wanted, patience := time.Now(), model.Epoch(job.EndEpoch), longestLook
	if !final(job) {
		present, err := g.uplink.Query(ctx, &journalpb.Query{})
		if err != nil {
			return last, err
		}
		found, err := g.history.Catalog(ctx, &journalpb.Query{Kind: &journalpb.Query_Job{Job: job.Id}}, model.Epoch(present.Epoch))
		if err != nil || len(found.Jobs) == 0 {
			return last, err
		}
		job, wanted, patience = found.Jobs[0], model.Epoch(present.Epoch)+1, presentWait
	}
	if last.noScript = record.ManifestOf(job.Spec) == nil; last.noScript {
		g.scripts.known.Add(job.Id, last)
		return last, nil
	}
	brief, stop := context.WithTimeout(ctx, patience)
	defer stop()
	own := g.historyOf(job)
	head, err := own.Await(brief, wanted)
	if err != nil {
		if head, err = own.Head(ctx); err != nil {
			return last, err
		}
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
	if head.Chained >= wanted {
		last.trueAt = began
	}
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
	if err := g.awaitLeft(ctx, job, func() error { return stream.Send(progress()) }); err != nil {
		return err
	}
	return runReplay(ctx, g, g.records.replays, stream, progress, func(ctx context.Context) (*reprisev1.GetScriptResponse, error) {
		summary, err := session.Script(ctx, job)
		g.addLeft(ctx, job, summary)
		record.AddSources(summary, func(sha256 string, size int64) ([]byte, error) { return g.readSource(ctx, job.Id, sha256, size) })
		return &reprisev1.GetScriptResponse{Script: summary}, err
	})
}
