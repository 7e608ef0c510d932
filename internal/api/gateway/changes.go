package gateway

import (
	"context"
	"slices"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/api/access"
	"github.com/reprise-grid/reprise/internal/api/gateway/uplink"
	"github.com/reprise-grid/reprise/internal/core/grid"
	"github.com/reprise-grid/reprise/internal/core/versions"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
)

// GetVersion returns the version that a change would replace now.
func (g *Gateway) GetVersion(ctx context.Context, r *connect.Request[reprisev1.GetVersionRequest]) (*connect.Response[reprisev1.GetVersionResponse], error) {
	if revoke := r.Msg.GetRevoke(); revoke != nil {
		tokens, err := g.tokensWith(ctx, "")
		return respond(&reprisev1.GetVersionResponse{Version: versionOfUser(revoke.User, tokens)}, err)
	} else if err := operatorOnly(ctx, "change quotas, shares, maintenance or devices"); err != nil {
		return nil, err
	}
	var standing *journalpb.Standing
	err := invalid("the request is empty; set one of quota, share, maintenance, device and revoke")
	switch change := r.Msg.Change.(type) {
	case *reprisev1.GetVersionRequest_Quota:
		standing, err = g.standing(ctx, "", change.Quota.GetQuota().GetProject())
	case *reprisev1.GetVersionRequest_Share:
		standing, err = g.standing(ctx, "", grid.AllotmentName(change.Share.GetName()))
	case *reprisev1.GetVersionRequest_Retention:
		standing, err = g.standing(ctx, "", grid.RetentionName)
	case *reprisev1.GetVersionRequest_Maintenance:
		standing, err = g.standing(ctx, change.Maintenance.GetDevice(), change.Maintenance.GetRequestId())
	case *reprisev1.GetVersionRequest_Device:
		standing, err = g.tellAgent(ctx, &reprisev1.ControlDeviceRequest{Target: change.Device.GetTarget(), Action: change.Device.GetAction()})
	}
	return respond(&reprisev1.GetVersionResponse{Version: standing.GetVersion()}, err)
}

func (g *Gateway) standing(ctx context.Context, target, name string) (*journalpb.Standing, error) {
	answer, err := g.uplink.Query(ctx, &journalpb.Query{Kind: &journalpb.Query_Standing{Standing: &journalpb.Versions{Target: target, Name: name}}})
	return answer.GetStanding(), err
}

// tellAgent passes a change to its device's agent, and returns what stands afterwards. One that names no version changes nothing.
func (g *Gateway) tellAgent(ctx context.Context, change *reprisev1.ControlDeviceRequest) (*journalpb.Standing, error) {
	agent, err := g.agentOf(ctx, change.Target)
	if err != nil {
		return nil, err
	}
	reply, err := uplink.AskAgent[*meshpb.DeviceControlled](ctx, g.uplink, agent, &meshpb.ControlDevice{Request: change})
	if reply.GetError() != "" {
		err = invalid("%s", reply.Error)
	}
	return reply.GetStanding(), err
}

func checkReplaces(version string) error {
	if version == "" {
		return invalid("replaces is missing; set it to what GetVersion returns for this change, or use a newer client")
	}
	return firstInvalid(access.CheckName("replaces", version))
}

// replace saves a control input that holds a change to a thing, and returns the grid's verdict.
func (g *Gateway) replace(ctx context.Context, target, name string, change proto.Message, control *journalpb.Control) error {
	if err := checkReplaces(control.Replaces); err != nil {
		return err
	} else if err := g.control(ctx, control); err != nil {
		return err
	}
	standing, err := g.standing(ctx, target, name)
	if err != nil {
		return err
	}
	return verdictOn(control.Replaces, change, standing)
}

// verdictOn returns nil only if a change has taken effect, by this attempt or another.
func verdictOn(replaces string, change proto.Message, after *journalpb.Standing) error {
	if slices.Contains(after.GetMarks(), versions.Mark(replaces, change)) {
		return nil
	}
	return refuse(connect.CodeFailedPrecondition,
		"the change does not stand, since another has replaced version %q; see what is set now, and ask again if need be", replaces)
}
