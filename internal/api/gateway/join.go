package gateway

import (
	"context"
	"crypto/sha256"
	"errors"
	"slices"
	"sync"

	"connectrpc.com/connect"
	"golang.org/x/sync/singleflight"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/api/reprisev1/reprisev1connect"
	"github.com/reprise-grid/reprise/internal/api/access"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/journal/producer"
	"github.com/reprise-grid/reprise/internal/journal/reshape"
	"github.com/reprise-grid/reprise/internal/platform/pki"
	"github.com/reprise-grid/reprise/internal/platform/serving"
)

const maxJoinBytes = 1 << 10

// joins lets machines in. Racks start together, so all that wait with one token share one change of the topology.
type joins struct {
	*Gateway
	settings string
	// waiting has the id of its token for each *reshape.Joiner.
	waiting sync.Map
	rounds  singleflight.Group
}

// ServeJoins lets the holders of join tokens become nodes with these settings. Call it before Serve.
func (g *Gateway) ServeJoins(settings string) {
	path, service := reprisev1connect.NewJoinServiceHandler(&joins{Gateway: g, settings: settings},
		serving.Options(maxJoinBytes), connect.WithInterceptors(errorCodes{g.explain}))
	g.mux.Handle(path, g.Authenticated(service))
}

// roleToJoin returns the role of that name, and whether a token can make nodes of it.
func roleToJoin(name string) (model.Role, bool) {
	first, err := model.ParseNode(name + "-1")
	return first.Role(), err == nil && pki.MayJoin(first.Role())
}

func checkJoinToken(r *reprisev1.CreateTokenRequest) error {
	switch _, may := roleToJoin(r.Joins); {
	case r.Joins == "":
	case !may:
		return errors.New("only a worker or a runner can join by token; use `reprise cluster add-journal` or `add-agent` for the others")
	case r.Operator || r.Maintainer || r.ExpiresAt == nil:
		return errors.New("a join token must expire, and can have no other role")
	}
	return nil
}

func (j *joins) Join(ctx context.Context, r *connect.Request[reprisev1.JoinRequest]) (*connect.Response[reprisev1.JoinResponse], error) {
	role, may := roleToJoin(access.CallerOf(ctx).Joins)
	if !may {
		return nil, refuse(connect.CodePermissionDenied, "this is no join token; make one with `reprise token create NAME --join worker`")
	} else if len(r.Msg.Key) != sha256.Size {
		return nil, invalid("key has %d bytes; give the SHA-256 of the public key", len(r.Msg.Key))
	}
	joiner, token := &reshape.Joiner{Role: role, Key: r.Msg.Key}, access.AuthorOf(ctx).TokenId
	if j.Rules().SpendsTokensOfRemovedNodes() {
		joiner.Token = token
	}
	j.waiting.Store(joiner, token)
	defer j.waiting.Delete(joiner)
	// A round may have begun without this machine, or lose to another change.
	for ctx.Err() == nil {
		saved, err, _ := j.rounds.Do(token, func() (any, error) { return j.admit(context.WithoutCancel(ctx), token) })
		if err != nil {
			return nil, err
		}
		topology := saved.(*journalpb.Topology)
		if id := reshape.JoinedAs(topology, joiner.Key); slices.Contains(topology.Removed, uint32(id)) {
			return nil, refuse(connect.CodeFailedPrecondition, "that is the key of %s, which has been removed", id)
		} else if id != 0 {
			return respond(&reprisev1.JoinResponse{Node: id.String(), Settings: j.settings, Authorities: string(j.node.Credentials().Authorities())}, nil)
		} else if removed := reshape.RemovedWith(topology, joiner.Token); removed != 0 {
			return nil, refuse(connect.CodePermissionDenied, "%s had this token and has been removed, so it lets no more machines in; make another with `reprise token create`", removed)
		}
	}
	return nil, ctx.Err()
}

// admit offers a topology with all who wait with a token, and returns the one in force afterwards.
func (j *joins) admit(ctx context.Context, token string) (*journalpb.Topology, error) {
	status, current := j.survey(ctx, true)
	if current == nil {
		return nil, producer.NoMajority(model.ControlLane)
	}
	if err := j.addNames(ctx, status); err != nil {
		return nil, err
	}
	var joiners []reshape.Joiner
	for joiner, shown := range j.waiting.Range {
		if shown == token {
			joiners = append(joiners, *joiner.(*reshape.Joiner))
		}
	}
	wanted := reshape.Join(current, status, joiners)
	if wanted == nil {
		return current, nil
	}
	request := "join"
	for _, node := range wanted.Joined[len(current.Joined):] {
		request += " " + model.NodeID(node.Node).String()
	}
	return j.setTopology(ctx, &meshpb.SetTopology{Topology: wanted, Author: access.AuthorOf(ctx), Request: request})
}
