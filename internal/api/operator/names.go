package operator

import (
	"context"
	"fmt"
	"math/rand/v2"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/client"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/journal/reshape"
)

// StatusWithNames is Status, and needs a majority.
func (c Cluster) StatusWithNames(ctx context.Context) (*reprisev1.GetClusterResponse, error) {
	return client.CallSlow(ctx, c.API, surveyTime, client.API.GetCluster, &reprisev1.GetClusterRequest{WithNodes: true, WithNames: true})
}

// NextName returns the first name from that one on which the cluster does not know.
func NextName(status *reprisev1.GetClusterResponse, least model.NodeID) model.NodeID {
	return max(least, reshape.LastNames(nil, status)[least.Role()]+1)
}

// ClaimNames is NextName for so many nodes that have yet to start, and returns the first. Nobody else is given those names.
func (c Cluster) ClaimNames(ctx context.Context, status *reprisev1.GetClusterResponse, least model.NodeID, count uint32) (model.NodeID, error) {
	id := NextName(status, least)
	if count == 0 {
		return id, nil
	}
	claim := &reprisev1.ClaimNames{First: id.String(), Last: fmt.Sprintf("%s-%d", id.Role(), id.Number()+int(count)-1), Ticket: rand.Uint64()}
	return id, c.Change(ctx, &reprisev1.ChangeTopologyRequest{Change: &reprisev1.ChangeTopologyRequest_Claim{Claim: claim}})
}

// CheckName refuses a name that the cluster has never had, so that a typing error does not pass for a success.
func (c Cluster) CheckName(ctx context.Context, id model.NodeID) error {
	status, err := c.StatusWithNames(ctx)
	if err == nil && NextName(status, id) == id {
		err = noSuchNode(id)
	}
	return err
}

func noSuchNode(id model.NodeID) error {
	return fmt.Errorf("the cluster has no %s; see `reprise cluster`", id)
}
