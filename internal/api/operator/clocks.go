package operator

import (
	"context"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/reprise-grid/reprise/api/reprisev1"
)

// ClocksAhead returns the problem that says that logical time is waiting to jump, if there is one.
func ClocksAhead(status *reprisev1.GetClusterResponse) []string {
	return slices.DeleteFunc(slices.Clone(status.GetProblems()), func(problem string) bool { return !strings.Contains(problem, "accept-clocks") })
}

// AcceptClocks vouches for a time, and waits until logical time has jumped to the clocks that agree with it.
func (c Cluster) AcceptClocks(ctx context.Context, now time.Time) error {
	if err := c.Change(ctx, &reprisev1.ChangeTopologyRequest{Change: &reprisev1.ChangeTopologyRequest_TrueTime{TrueTime: timestamppb.New(now)}}); err != nil {
		return err
	}
	return c.await(ctx, ClocksAhead, nothing)
}
