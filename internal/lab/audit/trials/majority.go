package trials

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/client"
	"github.com/reprise-grid/reprise/internal/core/grid"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/history/archive"
	"github.com/reprise-grid/reprise/internal/history/cluster"
	"github.com/reprise-grid/reprise/internal/history/keeper"
	"github.com/reprise-grid/reprise/internal/history/rederive"
	"github.com/reprise-grid/reprise/internal/lab/audit/load"
	"github.com/reprise-grid/reprise/internal/lab/audit/trace"
	"github.com/reprise-grid/reprise/internal/node/local"
	"github.com/reprise-grid/reprise/internal/replay"
)

// echo has a part in each lane, so the lanes must fit together.
const echo = `
def main(args):
    if part() == 0:
        send(pid(1, 0), 1)
    send(pid(0, 0), recv().value) if part() == 1 else recv()
`

// lostMajority is a cluster of three journal nodes, and the names of the jobs that it must keep.
type lostMajority struct {
	*local.Cluster
	api   *client.Client
	names []string
}

// LostMajority destroys two of three journal nodes in a cluster of its own, whose third is behind the archive, and
// follows the operator's manual; then it destroys all three. All that was archived must survive, and the archive must follow the cluster from there.
func LostMajority(ctx context.Context, r *trace.Recorder, dir, binary string) {
	created, err := local.Create(dir, local.Shape{Archive: "archive", Lanes: 2, Workers: 2, CheckpointEvery: 300 * time.Millisecond})
	if !r.Must(trace.Recovery, "making a cluster that will lose its majority", err) {
		return
	}
	c := &lostMajority{Cluster: created}
	c.Binary = binary
	if r.Must(trace.Recovery, "going on after a lost majority", c.lose(ctx)) {
		live, err := jobNames(ctx, cluster.Dial(c.api.HTTP(), c.api.Endpoints()))
		r.Try(trace.Saved, "the jobs after a lost majority", fmt.Sprint(c.names, nil), fmt.Sprint(live, err))
		archived, err := c.archivedNames(ctx)
		r.Try(trace.Saved, "the jobs in the archive after a lost majority", fmt.Sprint(c.names, nil), fmt.Sprint(archived, err))
	}
	if c.api != nil {
		c.api.Close()
	}
	r.Must(trace.Recovery, "stopping the cluster that lost its majority", c.Stop())
}

func (c *lostMajority) lose(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, 3*load.Patience)
	defer cancel()
	api, err := c.Client()
	if err != nil {
		return err
	}
	c.api = api.RetryingFor(load.Patience)
	first, second, survivor := model.NodeOf(model.Journal, 1), model.NodeOf(model.Journal, 2), model.NodeOf(model.Journal, 3)
	for _, step := range []func() error{
		func() error { return c.Start(ctx) },
		func() error { return c.archiveJob(ctx, "early") },
		func() error { return c.Kill(survivor) },
		func() error { return c.archiveJob(ctx, "only archived") },
		c.Stop,
		func() error { return errors.Join(os.RemoveAll(c.DataDir(first)), os.RemoveAll(c.DataDir(second))) },
		func() error {
			c.Flags = acceptLoss
			return c.Start(ctx)
		},
		func() error { return c.archiveJob(ctx, "new") },
		c.Stop,
		func() error {
			return errors.Join(os.RemoveAll(c.DataDir(first)), os.RemoveAll(c.DataDir(second)), os.RemoveAll(c.DataDir(survivor)))
		},
		func() error { return c.Start(ctx) },
		func() error { return c.archiveJob(ctx, "after every disk") },
	} {
		if err := step(); err != nil {
			return err
		}
	}
	return nil
}

func acceptLoss(id model.NodeID) []string {
	return []string{fmt.Sprint("--accept-loss=", id.Role() == model.Journal)}
}

// archiveJob runs a job, and waits until a restore would have it.
func (c *lostMajority) archiveJob(ctx context.Context, name string) error {
	c.names = append(c.names, name)
	job, err := c.api.Submit(ctx, &reprisev1.SubmitRequest{Filename: "echo.star", Source: echo, Spec: &reprisev1.JobSpec{Name: name, Parts: 2}})
	if err == nil {
		job, err = c.api.Wait(ctx, job.Id)
	}
	if err != nil {
		return err
	}
	return awaitArchived(ctx, c.api, c.ArchiveLocation(), job.EndEpoch)
}

// awaitArchived waits until a restore would go past an epoch.
func awaitArchived(ctx context.Context, api *client.Client, location string, epoch uint64) error {
	return load.Await(ctx, func() error {
		if _, err := client.CallSlow(ctx, api, time.Second, client.API.Checkpoint, &reprisev1.CheckpointRequest{}); err != nil {
			return err
		}
		kept, at, err := archive.OpenAt(ctx, location, nil)
		if err != nil {
			return err
		}
		if at.Epoch <= epoch {
			err = fmt.Errorf("the archive ends at epoch %d, not after %d", at.Epoch, epoch)
		}
		return errors.Join(err, kept.Close())
	})
}

func (c *lostMajority) archivedNames(ctx context.Context) ([]string, error) {
	archived, err := keeper.OpenArchive(ctx, c.ArchiveLocation(), c.Resolve("archive-index"))
	if err != nil {
		return nil, err
	}
	defer archived.Close()
	return jobNames(ctx, archived.Source())
}

// jobNames replays a history, and lists the jobs that succeeded in it.
func jobNames(ctx context.Context, src *cluster.Source) (names []string, _ error) {
	report, err := replay.Grid(ctx, src, replay.Options{})
	if err != nil {
		return nil, err
	}
	if report.Divergence != nil {
		return nil, errors.New(report.Divergence.String())
	}
	err = rederive.Grid(ctx, src, 1, report.Through, func(_ model.Seal, outcome *grid.Outcome) error {
		for _, job := range outcome.Jobs {
			if job.State == reprisev1.JobState_JOB_STATE_SUCCEEDED && !slices.Contains(names, job.Spec.GetName()) {
				names = append(names, job.Spec.GetName())
			}
		}
		return nil
	})
	return names, err
}
