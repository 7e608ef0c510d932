package load

import (
	"context"
	"fmt"
	"time"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/client"
)

// RoomPatience is how long a submission may wait for room. The jobs that hold it are ended only after the submission returns.
const RoomPatience = 30 * time.Second

// Submit starts a job, or says that the cluster has had no room for it for that long.
func Submit(ctx context.Context, api *client.Client, req *reprisev1.SubmitRequest, patience time.Duration) (*reprisev1.Job, error) {
	ctx, giveUp := context.WithCancelCause(ctx)
	defer giveUp(nil)
	began := time.Now()
	job, err := api.Waiting(func(reason string) {
		if time.Since(began) >= patience {
			giveUp(fmt.Errorf("the workload does not fit this cluster; use a lower --scale, or larger nodes: %s", reason))
		}
	}).Submit(ctx, req)
	if err != nil && ctx.Err() != nil {
		return nil, context.Cause(ctx)
	}
	return job, err
}
