package client

import (
	"context"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/reprise-grid/reprise/api/reprisev1"
)

func (n *node) RevokeToken(ctx context.Context, _ *connect.Request[reprisev1.RevokeTokenRequest]) (*connect.Response[reprisev1.RevokeTokenResponse], error) {
	return connect.NewResponse(&reprisev1.RevokeTokenResponse{}), n.submit(ctx, nil)
}

func TestARevocationOfTheCallersOwnTokenIsHeardToWork(t *testing.T) {
	refused := make(chan struct{}, 100)
	slow := &node{submit: func(context.Context, *connect.Request[reprisev1.SubmitRequest]) error {
		<-refused
		time.Sleep(200 * time.Millisecond)
		return nil
	}}
	informed := &node{submit: func(context.Context, *connect.Request[reprisev1.SubmitRequest]) error {
		refused <- struct{}{}
		return failure(connect.CodeUnauthenticated)
	}}
	c, _ := serve(t, slow, informed)
	if _, err := Call(t.Context(), c, API.RevokeToken, &reprisev1.RevokeTokenRequest{}); err != nil {
		t.Error(err)
	}
	c, _ = serve(t, informed, informed)
	if _, err := Call(t.Context(), c, API.RevokeToken, &reprisev1.RevokeTokenRequest{}); connect.CodeOf(err) != connect.CodeUnauthenticated {
		t.Errorf("a token that was revoked before gets %v", err)
	}
}
