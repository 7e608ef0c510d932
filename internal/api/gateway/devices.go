package gateway

import (
	"context"
	"errors"
	"slices"
	"strings"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/api/access"
	"github.com/reprise-grid/reprise/internal/api/gateway/uplink"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
)

// ListDevices returns every device.
func (g *Gateway) ListDevices(ctx context.Context, r *connect.Request[reprisev1.ListDevicesRequest]) (*connect.Response[reprisev1.ListDevicesResponse], error) {
	answer, err := g.query(ctx, &journalpb.Query{Kind: &journalpb.Query_Devices{Devices: r.Msg}})
	return respond(&reprisev1.ListDevicesResponse{Devices: answer.GetDevices()}, err)
}

// DescribeDevice asks a device's agent what the device can run.
func (g *Gateway) DescribeDevice(ctx context.Context, r *connect.Request[reprisev1.DescribeDeviceRequest]) (*connect.Response[reprisev1.DescribeDeviceResponse], error) {
	if !strings.Contains(r.Msg.Device, "/") {
		return nil, invalid("%q is not a device's name, which is like PROVIDER/NAME", r.Msg.Device)
	}
	agent, err := g.agentOf(ctx, r.Msg.Device)
	if err != nil {
		return nil, err
	}
	request := &reprisev1.ControlDeviceRequest{Target: r.Msg.Device, Action: "describe"}
	reply, err := uplink.AskAgent[*meshpb.DeviceControlled](ctx, g.uplink, agent, &meshpb.ControlDevice{Request: request})
	if errors.Is(err, uplink.ErrNoAgent) { // No other node would do better.
		return nil, refuse(connect.CodeFailedPrecondition, "%v", err)
	}
	return respond(&reprisev1.DescribeDeviceResponse{Target: reply.GetTarget()}, err)
}

// ListReservations returns windows of device time. A researcher is not told who holds the others.
func (g *Gateway) ListReservations(ctx context.Context, r *connect.Request[reprisev1.ListReservationsRequest]) (*connect.Response[reprisev1.ListReservationsResponse], error) {
	r.Msg.Limit = page(r.Msg.Limit)
	if r.Msg.Job != 0 {
		if _, err := g.outline(ctx, r.Msg.Job); err != nil {
			return nil, err
		}
	}
	answer, err := g.query(ctx, &journalpb.Query{Kind: &journalpb.Query_Reservations{Reservations: r.Msg}})
	return respond(&reprisev1.ListReservationsResponse{Reservations: answer.GetReservations()}, err)
}

func (g *Gateway) agentOf(ctx context.Context, target string) (model.NodeID, error) {
	answer, err := g.query(ctx, &journalpb.Query{Kind: &journalpb.Query_AgentOf{AgentOf: target}})
	if err == nil && answer.Agent == 0 {
		err = refuse(connect.CodeNotFound, "there is no device or provider %q; `reprise devices` lists them", target)
	}
	return model.NodeID(answer.GetAgent()), err
}

// ControlDevice passes a command to a simulated device's agent.
func (g *Gateway) ControlDevice(ctx context.Context, r *connect.Request[reprisev1.ControlDeviceRequest]) (*connect.Response[reprisev1.ControlDeviceResponse], error) {
	if err := operatorOnly(ctx, "control devices"); err != nil {
		return nil, err
	}
	change := r.Msg
	if change.Replaces == "" && change.Action != "set" {
		// Anyone's script can inject a failure. This node's own repeats then still count once.
		now, err := g.tellAgent(ctx, proto.CloneOf(change))
		if err != nil {
			return nil, err
		}
		change.Replaces = now.GetVersion()
	}
	if err := checkReplaces(change.Replaces); err != nil {
		return nil, err
	} else if err := g.control(ctx, &journalpb.Control{Kind: &journalpb.Control_ControlDevice{ControlDevice: describeRequest(change)}}); err != nil {
		return nil, err
	}
	standing, err := g.tellAgent(ctx, change)
	if err != nil {
		return nil, err
	}
	return respond(&reprisev1.ControlDeviceResponse{}, verdictOn(change.Replaces, change, standing))
}

// SetMaintenance adds or removes a maintenance window.
func (g *Gateway) SetMaintenance(ctx context.Context, r *connect.Request[reprisev1.SetMaintenanceRequest]) (*connect.Response[reprisev1.SetMaintenanceResponse], error) {
	req := r.Msg
	if err := operatorOnly(ctx, "plan maintenance"); err != nil {
		return nil, err
	}
	if err := firstInvalid(access.CheckName("request_id", req.RequestId), access.CheckName("device", req.Device)); err != nil {
		return nil, err
	}
	if _, err := g.agentOf(ctx, req.Device); err != nil {
		return nil, err
	}
	window := &journalpb.Maintenance{RequestId: req.RequestId, Device: req.Device}
	if req.Start != nil || req.End != nil {
		start, end := req.Start.AsTime(), req.End.AsTime()
		if req.Start == nil || start.Year() < 1970 || end.Year() > 2200 || !end.After(start) || !end.After(g.uplink.Jobs.Now()) {
			return nil, invalid("a maintenance window needs a start, and a later end that is still to come; leave out both to remove it")
		}
		window.Start, window.End = start.UnixNano(), end.UnixNano()
	}
	control := &journalpb.Control{Kind: &journalpb.Control_Maintenance{Maintenance: window}, Replaces: req.Replaces}
	if err := g.replace(ctx, req.Device, req.RequestId, window, control); err != nil || req.Start == nil {
		return respond(&reprisev1.SetMaintenanceResponse{}, err)
	}
	// No window enters the span from now on, so the list is complete.
	overlapping := &reprisev1.ListReservationsRequest{Device: req.Device, From: req.Start, Until: req.End, Limit: page(0)}
	answer, err := g.query(ctx, &journalpb.Query{Kind: &journalpb.Query_Reservations{Reservations: overlapping}})
	response := &reprisev1.SetMaintenanceResponse{More: len(answer.GetReservations()) == int(overlapping.Limit)}
	response.Overlapped = slices.DeleteFunc(answer.GetReservations(), func(r *reprisev1.Reservation) bool { return r.Job == 0 })
	return respond(response, err)
}

// SetQuota sets or removes a project's quota.
func (g *Gateway) SetQuota(ctx context.Context, r *connect.Request[reprisev1.SetQuotaRequest]) (*connect.Response[reprisev1.SetQuotaResponse], error) {
	if err := operatorOnly(ctx, "set quotas"); err != nil {
		return nil, err
	}
	q := r.Msg.Quota
	quota := &journalpb.Quota{
		Project: q.GetProject(), Members: q.GetMembers(),
		Allowance: int64(q.GetAllowance().AsDuration()), Period: int64(q.GetPeriod().AsDuration()),
	}
	var amounts error
	if r.Msg.Remove {
		quota.Allowance, quota.Period = -1, 0
	} else if q.GetAllowance() == nil || quota.Allowance < 0 || quota.Period < 0 {
		amounts = errors.New("a quota needs an allowance, and neither that nor its period can be negative; set remove to end it")
	}
	if err := firstInvalid(access.CheckName("project", quota.Project), checkNames("members", quota.Members, access.CheckUser), amounts); err != nil {
		return nil, err
	} else if err := g.checkMembers(ctx, quota); err != nil {
		return nil, err
	}
	control := &journalpb.Control{Kind: &journalpb.Control_Quota{Quota: quota}, Replaces: r.Msg.Replaces}
	return respond(&reprisev1.SetQuotaResponse{}, g.replace(ctx, "", quota.Project, quota, control))
}

// ListUsage returns the caller's quotas and their use.
func (g *Gateway) ListUsage(ctx context.Context, _ *connect.Request[reprisev1.ListUsageRequest]) (*connect.Response[reprisev1.ListUsageResponse], error) {
	answer, err := g.query(ctx, &journalpb.Query{Kind: &journalpb.Query_Usage{Usage: true}})
	response := &reprisev1.ListUsageResponse{}
	for _, u := range answer.GetUsage() {
		usage := &reprisev1.Usage{
			Quota: &reprisev1.Quota{
				Project: u.Quota.GetProject(), Members: u.Quota.GetMembers(),
				Allowance: durationpb.New(time.Duration(u.Quota.GetAllowance())), Period: durationpb.New(time.Duration(u.Quota.GetPeriod())),
			},
			Used: durationpb.New(time.Duration(u.Used)),
		}
		if u.PeriodEnd != 0 {
			usage.PeriodEnd = timestamppb.New(time.Unix(0, u.PeriodEnd))
		}
		response.Usage = append(response.Usage, usage)
	}
	return respond(response, err)
}
