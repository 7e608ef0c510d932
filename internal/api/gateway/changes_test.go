package gateway

import (
	"context"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"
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
	lateShare := callWithSlowAttempt(t, c.operator, client.API.SetShare, &reprisev1.SetShareRequest{Name: "p", Share: new(2.0)})
	call(t, c.operator, client.API.SetShare, &reprisev1.SetShareRequest{Name: "p", Share: new(3.0), Stated: durationpb.New(time.Hour)})
	lateShare()
	if s := call(t, c.operator, client.API.ListShares, &reprisev1.ListSharesRequest{}).Shares[0]; s.Use.Share != 3 || s.Stated.AsDuration() != time.Hour {
		t.Errorf("the share is %v", s)
	}
	lateQuota()
	lateMaintenance()
	if usage := call(t, c.operator, client.API.ListUsage, &reprisev1.ListUsageRequest{}).Usage; usage[0].Quota.Allowance.AsDuration() != time.Minute {
		t.Errorf("the quota is %v", usage)
	}
	if windows := call(t, c.operator, client.API.ListReservations, &reprisev1.ListReservationsRequest{}).Reservations; len(windows) > 0 {
		t.Errorf("the calendar has %v", windows)
	}
}

// A node could not tell its late attempt from a new request.
func TestAChangeThatNamesNoVersionIsRefused(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	refused(t, connect.CodeInvalidArgument, c.operator, plain(client.API.SetQuota), &reprisev1.SetQuotaRequest{Quota: &reprisev1.Quota{Project: "p", Allowance: durationpb.New(1)}})
	refused(t, connect.CodeInvalidArgument, c.operator, plain(client.API.SetMaintenance), &reprisev1.SetMaintenanceRequest{RequestId: "m", Device: "alpha"})
	refused(t, connect.CodeInvalidArgument, c.operator, plain(client.API.ControlDevice), setting(0.1, ""))
	if usage := call(t, c.operator, client.API.ListUsage, &reprisev1.ListUsageRequest{}).Usage; len(usage) > 0 {
		t.Errorf("the quota is %v", usage)
	}
	call(t, c.operator, plain(client.API.ControlDevice), &reprisev1.ControlDeviceRequest{Target: "alpha", Action: "fail"})
	eventually(t, "the failure", func() bool {
		return call(t, c.operator, client.API.ListDevices, &reprisev1.ListDevicesRequest{}).Devices[0].Down
	})
}

// plain takes out the version that the client has put in.
func plain[Req, Res any](method client.Method[Req, Res]) client.Method[Req, Res] {
	return func(api client.API, ctx context.Context, r *connect.Request[Req]) (*connect.Response[Res], error) {
		bare := proto.Clone(r.Any().(proto.Message)).ProtoReflect()
		bare.Clear(bare.Descriptor().Fields().ByName("replaces"))
		r.Msg = any(bare.Interface()).(*Req)
		return method(api, ctx, r)
	}
}

func setting(value float64, replaces string) *reprisev1.ControlDeviceRequest {
	return &reprisev1.ControlDeviceRequest{Target: "alpha", Action: "set", Settings: map[string]float64{"readout_error": value}, Replaces: replaces}
}

func TestOfChangesToOneVersionOnlyTheOneThatTookEffectIsAcknowledged(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	version := call(t, c.operator, client.API.GetVersion, &reprisev1.GetVersionRequest{Change: &reprisev1.GetVersionRequest_Quota{
		Quota: &reprisev1.SetQuotaRequest{Quota: &reprisev1.Quota{Project: "p"}},
	}}).Version
	var rivals sync.WaitGroup
	acknowledged := make(chan time.Duration, 6)
	for hours := range time.Duration(cap(acknowledged)) {
		rivals.Go(func() {
			quota := &reprisev1.Quota{Project: "p", Allowance: durationpb.New(hours * time.Hour)}
			if _, err := client.Call(t.Context(), c.operator, client.API.SetQuota, &reprisev1.SetQuotaRequest{Quota: quota, Replaces: version}); err == nil {
				acknowledged <- hours * time.Hour
			} else if connect.CodeOf(err) != connect.CodeFailedPrecondition {
				t.Error(err)
			}
		})
	}
	rivals.Wait()
	if usage := call(t, c.operator, client.API.ListUsage, &reprisev1.ListUsageRequest{}).Usage; len(acknowledged) != 1 || usage[0].Quota.Allowance.AsDuration() != <-acknowledged {
		t.Errorf("%d more changes were acknowledged, and the quota is %v", len(acknowledged), usage)
	}

	version = call(t, c.operator, client.API.GetVersion, &reprisev1.GetVersionRequest{Change: &reprisev1.GetVersionRequest_Device{Device: setting(0, "")}}).Version
	call(t, c.operator, client.API.ControlDevice, setting(0.1, version))
	refused(t, connect.CodeFailedPrecondition, c.operator, client.API.ControlDevice, setting(0.2, version))
	call(t, c.operator, client.API.ControlDevice, setting(0.1, version))
}
