package client

import (
	"context"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/reprise-grid/reprise/api/reprisev1"
)

// change is a request whose effect a later one replaces, such as that of a quota.
type change interface {
	proto.Message
	GetSeenEpoch() uint64
}

// inOrder returns a change with the epoch that the cluster has now, so that a slow attempt cannot
// undo a later change. Any other request, and one that names an epoch, is returned as it is.
func inOrder[Req any](ctx context.Context, c *Client, req *Req) (*Req, error) {
	asked, isChange := any(req).(change)
	if !isChange || req == nil || asked.GetSeenEpoch() != 0 {
		return req, nil
	}
	now, err := callAny(ctx, c, c.apis(), nil, 0, API.ListDevices, &reprisev1.ListDevicesRequest{})
	if err != nil {
		return nil, err
	}
	dated := proto.Clone(asked).ProtoReflect()
	dated.Set(dated.Descriptor().Fields().ByName("seen_epoch"), protoreflect.ValueOfUint64(now.Epoch))
	return any(dated.Interface()).(*Req), nil
}
