package trials

import (
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/client"
	"github.com/reprise-grid/reprise/internal/lab/audit/load"
	"github.com/reprise-grid/reprise/internal/lab/audit/trace"
)

const (
	// grower holds nothing until its time has come, so that all are admitted. It ends with a count of what it kept intact.
	grower = `
def main(args):
    sleep(2)
    kept = [word.stream(131072, i) for i in range(args["mib"])]
    recv(kind = "finish")
    return len([i for i in range(len(kept)) if kept[i] == word.stream(131072, i)])
`
	// CrowdedMiB is the budget of the workers, which have room for half of what the growers hold.
	CrowdedMiB            = 1024
	growerJobs, growerMiB = 16, 25
)

// Crowd has one researcher's jobs outgrow the workers, each within its limit. Only that researcher's submissions must then
// wait and say why, and no job may end when a worker is lost or drained.
func Crowd(ctx context.Context, recorder *trace.Recorder, operator *client.Client, loseWorker func() error) {
	ctx, stop := context.WithTimeout(ctx, 2*load.Patience)
	defer stop()
	recorder.Must(trace.Limits, "crowding the workers", crowd(ctx, recorder, operator, loseWorker))
}

func crowd(ctx context.Context, recorder *trace.Recorder, operator *client.Client, loseWorker func() error) error {
	user := operator.As(newName("crowd"))
	var jobs []uint64
	for range growerJobs {
		job, err := user.Submit(ctx, &reprisev1.SubmitRequest{Source: grower, Spec: &reprisev1.JobSpec{ArgsJson: fmt.Sprintf(`{"mib": %d}`, growerMiB)}})
		if err != nil {
			return err
		}
		jobs = append(jobs, job.Id)
	}
	status, err := clusterStatus(ctx, operator)
	for began := time.Now(); err == nil && status.Shortage == "" && time.Since(began) < load.Patience/4; load.Sleep(ctx, 100*time.Millisecond) {
		status, err = clusterStatus(ctx, operator)
	}
	asking, giveUp := context.WithCancel(ctx)
	defer giveUp()
	reason := ""
	_, _ = user.Waiting(func(why string) { reason = why; giveUp() }).Submit(asking, &reprisev1.SubmitRequest{Source: counter})
	recorder.Try(trace.Limits, "a submission to a full cluster waits, and is told why", true, strings.Contains(reason, "MiB"))
	soon, tooLate := context.WithTimeout(ctx, load.Patience/2)
	defer tooLate()
	stranger := operator.As(newName("modest"))
	job, err := stranger.Submit(soon, &reprisev1.SubmitRequest{Source: "def main(args):\n    return 7\n"})
	if err == nil {
		job, err = stranger.Wait(soon, job.Id)
	}
	recorder.Try(trace.Limits, fmt.Sprintf("the result of another owner's job on the full cluster (%v)", err), 7, job.GetResult().GetJson())

	if err := loseWorker(); err != nil {
		return err
	}
	if err := drainWorker(ctx, operator); err != nil {
		return err
	}
	for _, id := range jobs {
		job, err := user.Finish(ctx, id)
		if err == nil {
			job, err = user.Wait(ctx, id)
		}
		if err != nil {
			return err
		}
		recorder.Try(trace.Limits, fmt.Sprintf("the result of a job that was within its limits (%.200s)", job.Error), growerMiB, job.Result.GetJson())
	}
	return nil
}

func clusterStatus(ctx context.Context, operator *client.Client) (*reprisev1.GetClusterResponse, error) {
	return client.CallSlow(ctx, operator, time.Second, client.API.GetCluster, &reprisev1.GetClusterRequest{})
}

// drainWorker empties a worker, and then lets it take work again.
func drainWorker(ctx context.Context, operator *client.Client) error {
	const node = "worker-1"
	for _, change := range []*reprisev1.ChangeTopologyRequest{
		{Change: &reprisev1.ChangeTopologyRequest_Drain{Drain: &reprisev1.DrainNode{Node: node}}},
		{Change: &reprisev1.ChangeTopologyRequest_Resume{Resume: node}},
	} {
		for pending := true; pending; load.Sleep(ctx, 100*time.Millisecond) {
			changed, err := client.CallSlow(ctx, operator, time.Second, client.API.ChangeTopology, change)
			if err != nil {
				return err
			}
			pending = changed.Pending != ""
		}
	}
	return nil
}
