package client

import (
	"context"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/reprise-grid/reprise/api/reprisev1"
)

// change is a request that names the version which it replaces, such as that of a quota.
type change interface {
	proto.Message
	GetReplaces() string
}

// withVersion returns a change that replaces what stands now, so that no slow attempt of it can
// undo a later change. Any other request, and a change that names a version, is returned as it is.
func withVersion[Req any](ctx context.Context, c *Client, req *Req) (*Req, error) {
	asked, isChange := any(req).(change)
	if !isChange || req == nil || asked.GetReplaces() != "" {
		return req, nil
	}
	question := new(reprisev1.GetVersionRequest)
	switch asked := asked.(type) {
	case *reprisev1.SetQuotaRequest:
		question.Change = &reprisev1.GetVersionRequest_Quota{Quota: asked}
	case *reprisev1.SetShareRequest:
		question.Change = &reprisev1.GetVersionRequest_Share{Share: asked}
	case *reprisev1.SetRetentionRequest:
		question.Change = &reprisev1.GetVersionRequest_Retention{Retention: asked}
	case *reprisev1.SetMaintenanceRequest:
		question.Change = &reprisev1.GetVersionRequest_Maintenance{Maintenance: asked}
	case *reprisev1.RevokeTokenRequest:
		if asked.User == "" {
			return req, nil
		}
		question.Change = &reprisev1.GetVersionRequest_Revoke{Revoke: asked}
	case *reprisev1.ControlDeviceRequest:
		question.Change = &reprisev1.GetVersionRequest_Device{Device: asked}
	}
	all := c.endpoints.Load()
	now, err := callAny(ctx, c, all.apis, all.standings, 0, API.GetVersion, question)
	if question.GetRevoke() != nil && connect.CodeOf(err) == connect.CodeInvalidArgument { // The node's release has no such version.
		return req, nil
	} else if err != nil {
		return nil, err
	}
	named := proto.Clone(asked).ProtoReflect()
	named.Set(named.Descriptor().Fields().ByName("replaces"), protoreflect.ValueOfString(now.Version))
	return any(named.Interface()).(*Req), nil
}
