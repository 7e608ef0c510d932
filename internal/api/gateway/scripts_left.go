package gateway

import (
	"cmp"
	"context"
	"encoding/hex"
	"fmt"
	"slices"
	"time"

	"connectrpc.com/connect"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/script/record"
)

// The files of a script whose job was ended under it are listed by a record.Left, and not in its log.

const (
	maxLeftBytes = 32 << 20
	leftPoll     = 100 * time.Millisecond
)

// mayHaveLeft reports whether a job has ended on a runner, perhaps before its script had.
func mayHaveLeft(job *reprisev1.Job) bool {
	return final(job) && job.State != reprisev1.JobState_JOB_STATE_SUCCEEDED && job.Spec.GetHosting() != nil && job.Spec.Hosting.Helps == 0
}

func (g *Gateway) isOnRunner(ctx context.Context, job uint64) (bool, error) {
	placed, err := g.placements(ctx, 0)
	return slices.ContainsFunc(placed.GetScripts(), func(s *journalpb.HostedScript) bool { return s.Job == job }), err
}

// awaitLeft returns once a job's runner has stored all that it will, or with a doubt if it cannot tell. It calls tick meanwhile.
func (g *Gateway) awaitLeft(ctx context.Context, job *reprisev1.Job, tick func() error) (doubt, err error) {
	for mayHaveLeft(job) {
		if isThere, doubt := g.isOnRunner(ctx, job.Id); !isThere {
			return doubt, ctx.Err()
		}
		if err := tick(); err != nil {
			return nil, err
		}
		select {
		case <-time.After(leftPoll):
		case <-ctx.Done():
		}
	}
	return nil, nil
}

// readLeft returns a job's list, in which the files that the job lacks count as not kept. It is nil if there is none.
func (g *Gateway) readLeft(ctx context.Context, job *reprisev1.Job) (*record.Left, error) {
	holder, _, err := g.filesOf(ctx, job.Id)
	if err != nil {
		return nil, err
	}
	list, err := g.files.Find(ctx, holder, record.LeftKey[:])
	if connect.CodeOf(err) == connect.CodeNotFound {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	account, held := exchangeOf(ctx), 0
	defer func() { account.Release(held) }()
	hold := func(bytes int) (err error) {
		if err = account.Hold(bytes); err == nil {
			held += bytes
		}
		return err
	}
	// The names in the text are copied.
	if err := hold(2 * int(min(list.Size(), maxLeftBytes))); err != nil {
		return nil, err
	}
	text, err := list.ReadKeyed(ctx, maxLeftBytes)
	if err != nil {
		return nil, err
	}
	left, err := record.DecodeLeft(text, hold)
	if err != nil {
		return nil, err
	}
	for i, file := range left.Files {
		sum, _ := hex.DecodeString(file.SHA256) // Then it is not found.
		if _, err = g.files.Find(ctx, holder, sum); err == nil {
			continue
		}
		for _, file := range left.Files[i:] {
			left.NoteUnkept(record.Unkept{Name: file.Name, Why: "it is beyond its owner's files_mib or a disk's room, or the runner was lost"})
		}
		left.Files = left.Files[:i]
		if connect.CodeOf(err) == connect.CodeNotFound {
			err = nil
		}
		break
	}
	return left, err
}

// warningsOfLeft is for a job whose log lacks its script's end. It reports whether the answer is certain.
func (g *Gateway) warningsOfLeft(ctx context.Context, job *reprisev1.Job) (warnings []string, confirmed bool) {
	if warnings, known := g.scripts.left.Get(job.Id); known {
		return warnings, true
	} else if isThere, err := g.isOnRunner(ctx, job.Id); isThere || err != nil {
		return nil, false
	}
	left, err := g.readLeft(ctx, job)
	if left != nil {
		warnings = left.Warnings()
	}
	if err == nil && left != nil {
		g.scripts.left.Add(job.Id, warnings)
	}
	return warnings, err == nil
}

// addLeft adds a job's left files to its outputs. It fails if there may be more, as also after a doubt of awaitLeft.
func (g *Gateway) addLeft(ctx context.Context, job *reprisev1.Job, summary *reprisev1.Script, doubt error) error {
	if len(summary.GetIncarnations()) == 0 || !mayHaveLeft(job) {
		return nil
	}
	left, err := g.readLeft(ctx, job)
	left.AddTo(summary)
	if err = cmp.Or(err, doubt); err == nil {
		return nil
	} else if last, confirmed := g.endedScript(ctx, job); confirmed && last.reachedEnd { // Then its log has all its files.
		return nil
	}
	return connect.NewError(connect.CodeUnavailable, fmt.Errorf("the files that job %d left on its runner cannot all be listed now: %w", job.Id, err))
}
