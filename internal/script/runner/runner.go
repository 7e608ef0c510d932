// Package runner runs the scripts that the grid has placed on this node.
//
// A runner keeps nothing but a cache. It tells a journal node its whole state, is told which turns are its own, and starts or ends scripts to match.
package runner

import (
	"cmp"
	"context"
	"log/slog"
	"maps"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/client"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/platform/pki"
	"github.com/reprise-grid/reprise/internal/script/packages"
	"github.com/reprise-grid/reprise/internal/script/record"
)

const (
	pollEvery = 200 * time.Millisecond
	// While it has scripts, a runner journals a report at every beat. That is also how long one journal node has to answer.
	beat = time.Second
)

// Config connects a runner to its node.
type Config struct {
	Settings
	Node uint32
	// Folder is for the scripts' own, and is emptied. Secrets are folders that no script may see.
	Folder  string
	Secrets []string
	// PackageFolder has the cache of scripts' packages, which outlasts a restart.
	PackageFolder string
	// Poll asks one journal node, and after a failure, another.
	Poll func(context.Context, *journalpb.RunnerPoll) (*journalpb.Placements, error)
	// Connect returns a new client that has a token.
	Connect func(token string) (*client.Client, error)
	Log     *slog.Logger
}

// Runner is one start of such a node.
type Runner struct {
	Config
	secret       string
	offer        *journalpb.RunnerOffer
	environments map[string]environment
	installer    *packages.Installer
	// turns has each job's, until it is over and the grid has let it go.
	turns map[uint64]*turn
	// offered are those that it accepts, and starts once the grid has that on record. So a script that kills it is known to have begun.
	offered []*journalpb.TurnReport
	tasks   sync.WaitGroup
	// ended has word that a turn is over.
	ended   chan struct{}
	running atomic.Int32
	shared  sharedClient
}

// New looks at the machine, and clears away what an earlier start has left.
func New(ctx context.Context, config Config) (*Runner, error) {
	r := &Runner{Config: config, secret: pki.NewToken(), environments: map[string]environment{}, turns: map[uint64]*turn{}, ended: make(chan struct{}, 1)}
	r.remove(r.Folder)
	return r, cmp.Or(os.MkdirAll(r.Folder, 0o700), r.survey(ctx))
}

// Running returns the number of scripts that have processes here, or are about to.
func (r *Runner) Running() int { return int(r.running.Load()) }

// Run serves until the context ends. It then ends its scripts, and hands them back.
func (r *Runner) Run(ctx context.Context) {
	for name, e := range r.environments {
		if !strings.HasSuffix(name, record.InstallingMark) {
			r.tasks.Go(func() { e.python.Precompile(ctx) })
		}
	}
	var (
		saved          *journalpb.RunnerReport
		savedAt        time.Time
		known, failing bool
	)
	for ctx.Err() == nil {
		report, now := r.report(), time.Now()
		save := !proto.Equal(report, saved) || (!known || len(report.Turns) > 0) && now.Sub(savedAt) >= beat
		placed, err := r.poll(ctx, report, save)
		if err == nil {
			if known = len(placed.Runners) > 0 && placed.Runners[0].Silent == 0; save {
				saved, savedAt = report, now
			}
			r.follow(ctx, placed.Scripts)
		} else if !failing && ctx.Err() == nil {
			r.Log.Warn("waiting for the cluster", "error", err)
		}
		if failing = err != nil; !failing && len(r.offered) > 0 && !proto.Equal(r.report(), saved) {
			continue
		}
		select {
		case <-time.After(pollEvery):
		case <-r.ended:
		case <-ctx.Done():
		}
	}
	r.tasks.Wait()
	r.shared.close()
	last := r.report()
	last.Leaving = true
	_, _ = r.poll(context.WithoutCancel(ctx), last, true) // Otherwise its silence says the same.
}

func (r *Runner) poll(ctx context.Context, report *journalpb.RunnerReport, save bool) (*journalpb.Placements, error) {
	ctx, cancel := context.WithTimeout(ctx, beat)
	defer cancel()
	return r.Poll(ctx, &journalpb.RunnerPoll{Report: report, Save: save})
}

func (r *Runner) report() *journalpb.RunnerReport {
	report := &journalpb.RunnerReport{Offer: r.offer, Turns: slices.Clone(r.offered)}
	for _, job := range slices.Sorted(maps.Keys(r.turns)) {
		report.Turns = append(report.Turns, r.turns[job].report())
	}
	return report
}

// follow ends the turns that are no longer this runner's, and starts the new ones. A job's next waits until its last has no processes.
func (r *Runner) follow(ctx context.Context, placed []*journalpb.HostedScript) {
	current := map[uint64]uint32{}
	for _, s := range placed {
		current[s.Job] = s.Turn
	}
	for job, t := range r.turns {
		if current[job] != t.script.Turn {
			t.stop()
		}
		// One that was ended on the word of a grid that lagged has nothing to report, and so begins again.
		if t.gone.Load() && (current[job] != t.script.Turn || t.crash.Load() == nil) {
			delete(r.turns, job)
		}
	}
	r.offered = nil
	for _, s := range placed {
		if s.Offered {
			r.offered = append(r.offered, &journalpb.TurnReport{Job: s.Job, Turn: s.Turn})
		} else if r.turns[s.Job] == nil {
			r.turns[s.Job] = r.start(ctx, s)
		}
	}
}
