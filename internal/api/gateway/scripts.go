package gateway

import (
	"context"
	"fmt"
	"strconv"
	"strings"
	"time"

	"connectrpc.com/connect"
	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/sync/singleflight"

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

// scriptStates remembers how far each running job's log has been searched for its script's state, which the grid does not know.
type scriptStates struct {
	known *lru.Cache[uint64, scriptState]
	looks singleflight.Group
}

type scriptState struct {
	record.State
	through  model.Epoch
	noScript bool
}

func newScriptStates() *scriptStates {
	known, _ := lru.New[uint64, scriptState](liveJobs) // The size is positive.
	return &scriptStates{known: known}
}

// mayHave reports whether a job is a script's, or its arguments have yet to be looked up.
func (s *scriptStates) mayHave(job *reprisev1.Job) bool {
	if !job.ArgsOmitted {
		return record.ManifestOf(job.Spec) != nil
	}
	last, _ := s.known.Get(job.Id)
	return !last.noScript
}

// interruption says what a running job waits for if its script has died, and otherwise returns "". If the log is slow to read, it goes by the last look.
func (g *Gateway) interruption(ctx context.Context, job *reprisev1.Job) string {
	select {
	case <-g.scripts.looks.DoChan(strconv.FormatUint(job.Id, 10), func() (any, error) { return nil, g.lookAtScript(ctx, job.Id) }):
	case <-ctx.Done():
	}
	last, _ := g.scripts.known.Get(job.Id)
	if last.State.State != record.Interrupted {
		return ""
	}
	why, _, _ := strings.Cut(last.Why, "\n")
	return fmt.Sprintf("`reprise run --resume %d`, since %s", job.Id, why)
}

// lookAtScript may outlast the request whose access was checked, so it asks in nobody's name.
func (g *Gateway) lookAtScript(ctx context.Context, id uint64) error {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), longestLook)
	defer cancel()
	present, err := g.uplink.Query(ctx, &journalpb.Query{})
	if err != nil {
		return err
	}
	found, err := g.history.Catalog(ctx, &journalpb.Query{Kind: &journalpb.Query_Job{Job: id}}, model.Epoch(present.Epoch))
	if err != nil || len(found.Jobs) == 0 {
		return err
	}
	if record.ManifestOf(found.Jobs[0].Spec) == nil {
		g.scripts.known.Add(id, scriptState{noScript: true})
		return nil
	}
	brief, stop := context.WithTimeout(ctx, presentWait)
	defer stop()
	own := g.historyOf(found.Jobs[0])
	head, err := own.Await(brief, model.Epoch(present.Epoch)+1)
	if err != nil {
		if head, err = own.Head(ctx); err != nil {
			return err
		}
	}
	last, _ := g.scripts.known.Get(id)
	state, err := debugger.NewSession(own, g.records.logs, nil).ScriptState(ctx, found.Jobs[0], last.through, head.Chained)
	if err != nil {
		return err
	}
	if last.through = max(last.through, head.Chained); state != nil {
		last.State, last.Why = *state, fmt.Sprintf("%.200s", state.Why)
	}
	g.scripts.known.Add(id, last)
	return nil
}

// GetScript summarises the record of a Python script's job.
func (g *Gateway) GetScript(ctx context.Context, r *connect.Request[reprisev1.GetScriptRequest], stream *connect.ServerStream[reprisev1.GetScriptResponse]) error {
	job, err := unlessExpired(g.wholeJob(ctx, r.Msg.Job))
	if err != nil {
		return err
	}
	session := g.debugger()
	progress := func() *reprisev1.GetScriptResponse { return &reprisev1.GetScriptResponse{Progress: session.Progress()} }
	return runReplay(ctx, g, g.records.replays, stream, progress, func(ctx context.Context) (*reprisev1.GetScriptResponse, error) {
		summary, err := session.Script(ctx, job)
		record.AddSources(summary, func(sha256 string, size int64) ([]byte, error) { return g.readSource(ctx, job.Id, sha256, size) })
		return &reprisev1.GetScriptResponse{Script: summary}, err
	})
}
