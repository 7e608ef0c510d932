package client

import (
	"context"
	"time"

	"connectrpc.com/connect"

	"github.com/reprise-grid/reprise/api/reprisev1"
)

// surveyTime is how long a node may take to survey a cluster in which others are down.
const surveyTime = 2 * time.Second

// Cluster returns the cluster's state. A node that is cut off sees only part of it, so the others are then asked too, and the fullest answer counts.
func (c *Client) Cluster(ctx context.Context, req *reprisev1.GetClusterRequest) (*reprisev1.GetClusterResponse, error) {
	fullest, err := CallSlow(ctx, c, surveyTime, API.GetCluster, req)
	if !fullest.GetCutOff() {
		return fullest, err
	}
	ctx, cancel := context.WithTimeout(ctx, surveyTime)
	defer cancel()
	apis := c.apis()
	answers := make(chan *connect.Response[reprisev1.GetClusterResponse], len(apis))
	for endpoint, api := range apis {
		go func() {
			answer, err := api.GetCluster(ctx, request(c, req))
			if err == nil && !answer.Msg.CutOff {
				c.preferred.Store(int32(endpoint))
			}
			answers <- answer
		}()
	}
	for range apis {
		switch answer := <-answers; {
		case answer == nil:
		case !answer.Msg.CutOff:
			return answer.Msg, nil
		case len(answer.Msg.Unreached) < len(fullest.Unreached):
			fullest = answer.Msg
		}
	}
	return fullest, nil
}
