// Package demo shows the whole system on a temporary cluster of real processes:
// two hybrid jobs run through a provider's outage and a worker's death, and the
// run is then replayed and tested for containment. Every claim that it prints
// is checked, and a failed check is an error.
package demo

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/client"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/node/local"
	"github.com/reprise-grid/reprise/internal/platform/format"
)

const (
	liveWorkers   = 3
	replayWorkers = 5
	// limit is far above what the demo takes, and turns a hang into an error.
	limit = 3 * time.Minute
)

// Options describe a run.
type Options struct {
	// ReplayWorker is the command that starts a process which calls replay.ServeWorker.
	ReplayWorker []string
	// Story takes the account of each step.
	Story io.Writer
}

// Report is what the demo found.
type Report struct {
	Energy       float64 `json:"energy"`
	Cut          int     `json:"cut"`
	Fault        uint64  `json:"fault"`
	KilledWorker string  `json:"killed_worker"`
	// The replay started at Checkpoint, on ReplayWorkers processes.
	Checkpoint     model.Epoch `json:"checkpoint"`
	LiveWorkers    int         `json:"live_workers"`
	ReplayWorkers  int         `json:"replay_workers"`
	EpochsVerified uint64      `json:"epochs_verified"`
	Divergences    int         `json:"divergences"`
	// FaultsContained counts the faults that passed both containment tests.
	FaultsContained int `json:"faults_contained"`
	// OutsidersCompared is the least number of jobs that one of those tests found unchanged.
	OutsidersCompared int     `json:"outsiders_compared"`
	Seconds           float64 `json:"seconds"`
	// Error says which check failed, if one did.
	Error string `json:"error,omitempty"`
}

type demo struct {
	Options
	began   time.Time
	cluster *local.Cluster
	api     *client.Client
	report  Report

	vqe, maxcut, outsider *reprisev1.Job
	fault                 *reprisev1.Fault
	// lastEpoch is that of the last job's end.
	lastEpoch model.Epoch
}

// Run runs the demo, and leaves no process behind. Its folder is removed, unless
// a check fails: then the nodes' logs and journal are what explains it.
func Run(ctx context.Context, options Options) (Report, error) {
	d := &demo{Options: options, began: time.Now(), report: Report{LiveWorkers: liveWorkers, ReplayWorkers: replayWorkers}}
	dir, err := os.MkdirTemp("", "reprise-demo-")
	if err == nil {
		if err = d.runIn(ctx, dir); err == nil {
			err = os.RemoveAll(dir)
		} else if ctx.Err() != nil {
			err = errors.Join(errors.New("the demo was interrupted"), os.RemoveAll(dir))
		} else {
			err = fmt.Errorf("%w\nThe cluster's logs and journal are kept; `%s` starts it again", err, format.Command("reprise up --dir", dir))
		}
	}
	if d.report.Seconds = time.Since(d.began).Round(time.Millisecond).Seconds(); err != nil {
		d.report.Error = err.Error()
	}
	return d.report, err
}

func (d *demo) runIn(ctx context.Context, dir string) (err error) {
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	if d.cluster, err = local.Create(dir, local.Shape{Workers: liveWorkers, Providers: local.DefaultProviders}); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, d.cluster.Stop()) }()
	if d.api, err = d.cluster.Client(); err != nil {
		return err
	}
	defer d.api.Close()
	for _, step := range []func(context.Context) error{
		d.start, d.submit, d.checkpoint, d.failProvider, d.killWorker, d.answers, d.scope, d.replay, d.containment,
	} {
		if err := step(ctx); err != nil {
			return err
		}
	}
	d.step("Every check passed. To start a cluster of your own: reprise up --detach")
	return nil
}

// step starts a paragraph of the story, and say continues it.
func (d *demo) step(format string, args ...any) {
	fmt.Fprintf(d.Story, "%5.1f s  %s\n", time.Since(d.began).Seconds(), fmt.Sprintf(format, args...))
}

func (d *demo) say(format string, args ...any) {
	fmt.Fprintf(d.Story, "           %s\n", fmt.Sprintf(format, args...))
}

// result waits for a job to succeed, and reads what it returned.
func (d *demo) result(ctx context.Context, job *reprisev1.Job, into any) error {
	job, err := d.api.Wait(ctx, job.Id)
	if err != nil {
		return err
	} else if job.State != reprisev1.JobState_JOB_STATE_SUCCEEDED {
		return fmt.Errorf("%s did not succeed: %v %s", d.name(job.Id), job.State, job.Error)
	}
	d.lastEpoch = max(d.lastEpoch, model.Epoch(job.EndEpoch))
	return json.Unmarshal([]byte(job.Result.GetJson()), into)
}

func (d *demo) name(id uint64) string {
	for _, job := range []*reprisev1.Job{d.vqe, d.maxcut, d.outsider} {
		if job.GetId() == id {
			return fmt.Sprintf("job %d (%s)", id, job.Spec.GetName())
		}
	}
	return fmt.Sprintf("job %d", id)
}
