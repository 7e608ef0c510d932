package runner

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"time"

	"github.com/reprise-grid/reprise/internal/core/hosting"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/platform/pki"
	"github.com/reprise-grid/reprise/internal/script"
	"github.com/reprise-grid/reprise/internal/script/process"
	"github.com/reprise-grid/reprise/internal/script/workspace"
)

var errGivenUp = errors.New("its runner gave it up")

// turn is one placement of a script here.
type turn struct {
	script           *journalpb.HostedScript
	stop             func()
	progressed, gone atomic.Bool
	// crash is set if the turn has ended by itself. It is empty if the script needs no other.
	crash atomic.Pointer[string]
}

func (t *turn) report() *journalpb.TurnReport {
	crash := t.crash.Load()
	report := &journalpb.TurnReport{Job: t.script.Job, Turn: t.script.Turn, Progressed: t.progressed.Load()}
	if crash != nil {
		report.Over, report.Crash = true, *crash
	}
	return report
}

func (r *Runner) start(serving context.Context, s *journalpb.HostedScript) *turn {
	ctx, stop := context.WithCancelCause(context.WithoutCancel(serving))
	t := &turn{script: s, stop: func() { stop(errGivenUp) }}
	r.running.Add(1)
	r.tasks.Go(func() {
		defer context.AfterFunc(serving, t.stop)()
		var crash string
		if err := r.take(ctx, t); err != nil && !errors.Is(err, script.ErrResumedElsewhere) {
			first, _, _ := strings.Cut(err.Error(), "\n")
			crash = strings.ToValidUTF8(fmt.Sprintf("%.200s", first), "?")
			r.Log.Warn("a script was interrupted", "job", s.Job, "turn", s.Turn, "error", err)
		}
		if ctx.Err() == nil {
			t.crash.Store(&crash)
		}
		t.gone.Store(true)
		r.running.Add(-1)
		select {
		case r.ended <- struct{}{}:
		default:
		}
	})
	return t
}

// take runs a turn, in a folder that no script has had before.
func (r *Runner) take(ctx context.Context, t *turn) error {
	s := t.script
	api, err := r.Connect(pki.JobToken(s.Job, r.secret))
	if err != nil {
		return err
	}
	api = r.shared.like(api)
	job, err := api.Job(ctx, s.Job)
	if err != nil {
		return err
	}
	folder, err := os.MkdirTemp(r.Folder, fmt.Sprintf("job-%d-", s.Job))
	if err != nil {
		return err
	}
	defer r.remove(folder)

	e, limit := r.environments[s.Needs.Environment], time.Duration(s.Needs.Seconds)*time.Second
	if e.python == nil {
		return fmt.Errorf("its runner no longer has the environment %q", s.Needs.Environment)
	}
	hosted := script.Hosted{
		Turn: s.Turn, Folder: filepath.Join(folder, "work"), Base: e.Installation, MemoryMiB: int64(s.Needs.MemoryMib), Cores: int(s.Needs.Cores),
		Progress: func() { t.progressed.Store(true) },
		LastTry:  s.Crashes+1 >= hosting.MaxCrashes,
		TimeLeft: limit - time.Duration(s.Seconds)*time.Second,
		Verdict:  process.Exceeded(fmt.Sprintf("the script passed its time limit of %v; submit it with a longer --time", limit)),
	}
	if s.Turn == 1 {
		hosted.TimeLeft = limit // The grid counts a second that has only begun.
	}
	if s.Crashes >= hosting.MaxCrashes {
		hosted.TimeLeft = 0
		hosted.Verdict = process.Exceeded(fmt.Sprintf("the script was interrupted %d times in a row without getting further; the last time, %s", s.Crashes, s.Crash))
	}
	if r.offer.OnlyFor == "" {
		hosted.Isolation = &process.Isolation{Shown: e.Folders, Hidden: r.Secrets}
	}
	_, err = script.Run(ctx, api, job, nil, script.Options{Python: e.python.Executable(), Stdout: io.Discard, Stderr: io.Discard, Hosted: hosted, Installer: r.installer})
	return err
}

func (r *Runner) remove(folder string) {
	if err := workspace.RemoveAll(folder); err != nil {
		r.Log.Warn("a script's folder stays", "error", err)
	}
}
