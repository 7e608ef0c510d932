package gateway

import (
	"context"
	"testing"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/client"
)

// callWithSlowAttempt makes a call, and returns a function that lets one more of its attempts arrive.
func callWithSlowAttempt[Req, Res any](t *testing.T, c *client.Client, method client.Method[Req, Res], req *Req) (arrive func()) {
	attempts := make(chan *Req, 1)
	call(t, c, func(api client.API, ctx context.Context, r *connect.Request[Req]) (*connect.Response[Res], error) {
		select {
		case attempts <- r.Msg:
		default:
		}
		return method(api, ctx, r)
	}, req)
	return func() { call(t, c, method, <-attempts) }
}

func TestASlowAttemptUndoesNoLaterChange(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	quota := func(allowance time.Duration) *reprisev1.SetQuotaRequest {
		return &reprisev1.SetQuotaRequest{Quota: &reprisev1.Quota{Project: "p", Allowance: durationpb.New(allowance)}}
	}
	lateQuota := callWithSlowAttempt(t, c.operator, client.API.SetQuota, quota(time.Hour))
	lateMaintenance := callWithSlowAttempt(t, c.operator, client.API.SetMaintenance, &reprisev1.SetMaintenanceRequest{
		RequestId: "m", Device: "alpha", Start: timestamppb.Now(), End: timestamppb.New(time.Now().Add(time.Hour)),
	})
	call(t, c.operator, client.API.SetQuota, quota(time.Minute))
	call(t, c.operator, client.API.SetMaintenance, &reprisev1.SetMaintenanceRequest{RequestId: "m", Device: "alpha"})
	lateQuota()
	lateMaintenance()
	if usage := call(t, c.operator, client.API.ListUsage, &reprisev1.ListUsageRequest{}).Usage; usage[0].Quota.Allowance.AsDuration() != time.Minute {
		t.Errorf("the quota is %v", usage)
	}
	if windows := call(t, c.operator, client.API.ListReservations, &reprisev1.ListReservationsRequest{}).Reservations; len(windows) > 0 {
		t.Errorf("the calendar has %v", windows)
	}
	refused(t, connect.CodeInvalidArgument, c.operator, client.API.SetQuota, &reprisev1.SetQuotaRequest{Quota: quota(0).Quota, SeenEpoch: 1 << 40})
}
