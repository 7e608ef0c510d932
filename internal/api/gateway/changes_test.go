package gateway

import (
	"context"
	"maps"
	"testing"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/client"
	"github.com/reprise-grid/reprise/test/knownbug"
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

// An earlier client, or plain HTTP, names no epoch. A node cannot tell its late attempt from a new request.
func TestASlowAttemptWithoutAnEpochUndoesNoLaterChange(t *testing.T) {
	knownbug.Fails(t, `the late attempt has set 1h`)
	c := startCluster(t)
	setQuota := func(allowance time.Duration) {
		call(t, c.operator, func(api client.API, ctx context.Context, r *connect.Request[reprisev1.SetQuotaRequest]) (*connect.Response[reprisev1.SetQuotaResponse], error) {
			plain := connect.NewRequest(&reprisev1.SetQuotaRequest{Quota: r.Msg.Quota})
			maps.Copy(plain.Header(), r.Header())
			return api.SetQuota(ctx, plain)
		}, &reprisev1.SetQuotaRequest{Quota: &reprisev1.Quota{Project: "p", Allowance: durationpb.New(allowance)}})
	}
	attempt := func() { setQuota(time.Hour) }
	attempt()
	setQuota(time.Minute)
	attempt()
	if got := call(t, c.operator, client.API.ListUsage, &reprisev1.ListUsageRequest{}).Usage[0].Quota.Allowance.AsDuration(); got != time.Minute {
		t.Errorf("the late attempt has set %v", got)
	}
}
