package cluster

import (
	"context"
	"fmt"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/historypb"
)

// StatusOn asks one other journal node how far its replica of a lane is.
func (s *Source) StatusOn(ctx context.Context, node model.NodeID, lane model.LaneID) (*historypb.Status, error) {
	for _, listed := range s.topology().GetNodes() {
		if model.NodeID(listed.Id) == node && s.client != nil {
			status := new(historypb.Status)
			_, err := s.whole(ctx, replica{"https://" + listed.ApiAddress, lane}, &historypb.ReadRequest{Topic: historypb.Topic_TOPIC_STATUS, Lane: uint32(lane)}, status)
			return status, err
		}
	}
	return nil, fmt.Errorf("%s cannot be reached from this node", node)
}
