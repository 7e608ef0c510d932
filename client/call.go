package client

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"connectrpc.com/connect"

	"github.com/reprise-grid/reprise/api/reprisev1"
)

// plainPatience is as long as pings take to show that a connection is dead.
const plainPatience = 3 * time.Second

// Method is a unary method of the API, such as API.ListJobs.
type Method[Req, Res any] func(API, context.Context, *connect.Request[Req]) (*connect.Response[Res], error)

// Call makes a unary call with failover:
//
//	jobs, err := client.Call(ctx, c, client.API.ListJobs, &reprisev1.ListJobsRequest{})
//
// The call may reach several nodes, so the request must not change afterwards.
func Call[Req, Res any](ctx context.Context, c *Client, method Method[Req, Res], req *Req) (*Res, error) {
	return CallSlow(ctx, c, 0, method, req)
}

// CallSlow is Call for a request that a healthy node may take that long to answer.
func CallSlow[Req, Res any](ctx context.Context, c *Client, expected time.Duration, method Method[Req, Res], req *Req) (*Res, error) {
	req, err := withVersion(ctx, c, req)
	if err != nil {
		return nil, err
	}
	all := c.endpoints.Load()
	return callAny(ctx, c, all.apis, all.standings, expected, method, req)
}

// callPlain is Call over HTTP/1.1. That cannot tell a slow answer from a dead connection, and
// the idle ones may have died with it. So a call that takes long goes on over HTTP/2.
func callPlain[Req, Res any](ctx context.Context, c *Client, method Method[Req, Res], req *Req) (*Res, error) {
	patience, cancel := context.WithTimeout(ctx, plainPatience)
	defer cancel()
	all := c.endpoints.Load()
	response, err := callAny(patience, c, all.plain, all.standings, 0, method, req)
	if err == nil || patience.Err() == nil || ctx.Err() != nil {
		return response, err
	}
	c.plainTransport.CloseIdleConnections()
	return Call(ctx, c, method, req)
}

func callAny[Req, Res any](ctx context.Context, c *Client, apis []API, nodes []standing, expected time.Duration,
	method Method[Req, Res], req *Req,
) (*Res, error) {
	type answer struct {
		endpoint int
		took     time.Duration
		response *connect.Response[Res]
		err      error
	}
	attempts, cancel := context.WithTimeout(ctx, c.retryFor+expected)
	defer cancel()
	var own *line
	if _, submits := any(req).(*reprisev1.SubmitRequest); submits {
		var cause error
		if own, cause = c.submissions.enter(attempts, caller{c.token, c.user}); cause != nil {
			return nil, cmp.Or(ctx.Err(), c.gaveUp(cause))
		}
		defer own.leave()
	}
	var (
		answers  = make(chan answer, len(apis))
		moved    = c.preference.Load().ended()
		course   = c.newCourse(nodes, expected)
		retries  = retries{client: c}
		launch   = time.NewTimer(0)
		lastSeen = errors.New("no node answered")
	)
	defer launch.Stop()
	c.watchGateways(apis)
	for {
		select {
		case <-moved:
			if moved = c.preference.Load().ended(); course.mayFollow() {
				launch.Reset(followAfter)
			}
		case <-launch.C:
			endpoint, wait := course.next()
			if launch.Reset(wait); endpoint >= 0 {
				c.hands.Go(func() {
					began := time.Now()
					response, err := method(apis[endpoint], attempts, request(c, req))
					answers <- answer{endpoint, time.Since(began), response, err}
				})
			}
		case a := <-answers:
			if course.ended(a.endpoint, a.took, a.err); a.err == nil {
				return a.response.Msg, nil
			} else if attempts.Err() != nil {
				continue
			}
			retries.awaited = slices.Contains(course.open, true)
			// An attempt that is still under way may be what has revoked the caller's token.
			if _, revokes := any(req).(*reprisev1.RevokeTokenRequest); revokes && retries.awaited && connect.CodeOf(a.err) == connect.CodeUnauthenticated {
				lastSeen, moved = a.err, nil
				launch.Stop()
				continue
			}
			pause, err := retries.after(a.endpoint, a.err)
			if err != nil {
				return nil, err
			}
			if _, refused := retryHint(a.err); refused && own != nil {
				own.refused(a.err)
			}
			// What a node says is of more use than that another is down.
			if connect.IsWireError(a.err) || !connect.IsWireError(lastSeen) {
				lastSeen = a.err
			}
			launch.Reset(course.rest(pause))
		case <-attempts.Done():
			if ctx.Err() != nil {
				return nil, ctx.Err()
			}
			return nil, c.gaveUp(lastSeen)
		}
	}
}
