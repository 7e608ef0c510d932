package client

import (
	"context"
	"strings"
	"time"

	"connectrpc.com/connect"

	"github.com/reprise-grid/reprise/api/reprisev1/reprisev1connect"
)

// SignOn is the generated client of the calls that need no token. Its method expressions are the arguments of CallSignOn.
type SignOn = reprisev1connect.SignOnServiceClient

// CallSignOn is Call for those. It asks one node at a time, since each may have to ask the identity provider.
func CallSignOn[Req, Res any](ctx context.Context, c *Client, method func(SignOn, context.Context, *connect.Request[Req]) (*connect.Response[Res], error), req *Req) (*Res, error) {
	endpoints, retries, began := c.Endpoints(), retries{client: c}, time.Now()
	for i := 0; ; i = (i + 1) % len(endpoints) {
		response, err := method(reprisev1connect.NewSignOnServiceClient(c.http, strings.TrimRight(endpoints[i], "/")), ctx, connect.NewRequest(req))
		if err == nil {
			return response.Msg, nil
		}
		pause, final := retries.after(i, err)
		if final != nil {
			return nil, final
		} else if time.Since(began) > c.retryFor {
			return nil, c.gaveUp(err)
		}
		select {
		case <-time.After(pause):
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}
