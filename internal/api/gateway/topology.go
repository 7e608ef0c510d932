package gateway

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/api/reprisev1/reprisev1connect"
	"github.com/reprise-grid/reprise/internal/api/access"
	"github.com/reprise-grid/reprise/internal/api/gateway/uplink"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/journal/history"
	"github.com/reprise-grid/reprise/internal/journal/identity"
	"github.com/reprise-grid/reprise/internal/journal/lane/logbook"
	"github.com/reprise-grid/reprise/internal/journal/producer"
	"github.com/reprise-grid/reprise/internal/journal/reshape"
	"github.com/reprise-grid/reprise/internal/journal/upgrade"
)

// EndpointsHeader, once the topology has changed, holds its version and each journal node's URL.
const EndpointsHeader = "Reprise-Endpoints"

// RecoveryHeader holds a number that stands for the cluster's lineage, which each recovery and restore draws anew.
// Epochs and the numbers of replies that a client saw in another may be given out again.
// A request that has it, with the number that its sender knows, is refused by a node that has another.
const RecoveryHeader = "Reprise-Recovery"

// ChangeTopology takes the next step of a change, and says what is still awaited.
func (g *Gateway) ChangeTopology(ctx context.Context, req *connect.Request[reprisev1.ChangeTopologyRequest]) (*connect.Response[reprisev1.ChangeTopologyResponse], error) {
	if err := mayChange(ctx, req.Msg); err != nil {
		return nil, err
	}
	for began := time.Now(); ; history.Sleep(ctx, statusWait/2) {
		isLast := time.Since(began) > startWait
		if response, err := g.stepTopology(ctx, req); !errors.Is(err, reshape.ErrUnfit) && !errors.Is(err, upgrade.ErrDown) || isLast || ctx.Err() != nil {
			return response, err
		}
	}
}

// startWait is how long a node that an operator names may take to appear.
const startWait = 3 * time.Second

func (g *Gateway) stepTopology(ctx context.Context, req *connect.Request[reprisev1.ChangeTopologyRequest]) (*connect.Response[reprisev1.ChangeTopologyResponse], error) {
	status, current := g.survey(ctx, true)
	if current == nil {
		return nil, fmt.Errorf("%w of the control lane; see `reprise cluster`", producer.ErrNoMajority)
	}
	if drain := reshape.AgentDrainOf(req.Msg); drain != nil {
		return g.stepAgent(ctx, current, drain, status, req.Msg.FromVersion)
	}
	wanted, pending, err := g.planChange(current, status, req.Msg)
	var expected *journalpb.Topology
	if err == nil && wanted != nil {
		expected, err = logbook.NextTopology(current, wanted, 0)
	}
	if err != nil {
		return nil, connect.NewError(connect.CodeFailedPrecondition, err)
	}
	if wanted == nil {
		return respond(&reprisev1.ChangeTopologyResponse{TopologyVersion: current.Version, Pending: pending}, nil)
	}
	if from := req.Msg.FromVersion; from == nil {
		if err := g.pauses.refuseHeldUp(ctx); err != nil {
			return nil, err
		}
	} else if *from != current.Version {
		return respond(&reprisev1.ChangeTopologyResponse{TopologyVersion: current.Version, Pending: "the request names another version of the topology", Stale: true}, nil)
	}
	change := proto.CloneOf(req.Msg)
	change.FromVersion = nil
	saved, err := g.setTopology(ctx, &meshpb.SetTopology{
		Topology: wanted, Author: access.AuthorOf(ctx), Request: describeRequest(change), Finalize: req.Msg.GetFinalize() != nil,
	})
	if err != nil {
		return nil, err
	}
	// Another change may have been saved in this one's place. The next request finds out.
	if !proto.Equal(saved, current) {
		g.log.Info("changed the topology", "version", saved.Version, "request", change.String())
	}
	if !reshape.IsGrant(req.Msg) || !proto.Equal(saved, expected) {
		pending = "the change is being saved"
	}
	return respond(&reprisev1.ChangeTopologyResponse{TopologyVersion: saved.Version, Pending: pending}, nil)
}

func (g *Gateway) planChange(current *journalpb.Topology, status *reprisev1.GetClusterResponse, request *reprisev1.ChangeTopologyRequest) (*journalpb.Topology, string, error) {
	if finalize := request.GetFinalize(); finalize != nil {
		return upgrade.Finalize(current, status, g.unheardWorkers(current, status), finalize)
	}
	if _, now := g.uplink.Jobs.Seal(); reshape.IsGrant(request) {
		return reshape.Grant(current, status, request, now)
	}
	return reshape.Step(current, status, request)
}

// Tend surveys the cluster, and saves the next step that it takes by itself, if one is due.
func (g *Gateway) Tend(ctx context.Context, tender *reshape.Tender) {
	status, current := g.survey(ctx, true)
	if _, now := g.uplink.Jobs.Seal(); current != nil && !status.CutOff && now > 0 {
		wanted, reason := tender.Step(current, status, now)
		g.changeUnasked(ctx, wanted, reason)
	}
}

// changeUnasked offers a topology, unless that is nil. A step that fails is planned again.
func (g *Gateway) changeUnasked(ctx context.Context, wanted *journalpb.Topology, reason string) {
	if wanted == nil {
		return
	}
	if saved, err := g.setTopology(ctx, &meshpb.SetTopology{Topology: wanted, Author: g.ownAuthor(), Request: reason}); err == nil && saved.Version == wanted.Version {
		g.log.Info("changed the topology", "version", saved.Version, "reason", reason)
	}
}

// RefuseAgain has the topology take over the removals and revocations that a recovery gave up. It is to be called until none is left.
func (g *Gateway) RefuseAgain(ctx context.Context, lineage string, notices []*journalpb.Topology) {
	if _, current := g.survey(ctx, false); current != nil {
		g.changeUnasked(ctx, reshape.Heed(current, lineage, notices), "removals and revocations that a recovery gave up")
	}
}

// setTopology offers the next version of the topology, and returns the one in force afterwards.
func (g *Gateway) setTopology(ctx context.Context, change *meshpb.SetTopology) (*journalpb.Topology, error) {
	return uplink.AskLeader[*journalpb.Topology](ctx, g.uplink, model.ControlLane, change)
}

// advertise tells clients where the journal nodes are, since those in their configuration may be replaced.
func (g *Gateway) advertise(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		topology := g.uplink.Topology()
		if topology.Version > 1 {
			w.Header().Set(EndpointsHeader, fmt.Sprint(topology.Version, " ", strings.Join(reshape.Endpoints(topology), " ")))
		}
		g.stampNow(w.Header())
		if err := g.sameLineage(w.Header(), r); err != nil {
			refuseHTTP(w, r, err)
			return
		}
		next.ServeHTTP(w, r)
	})
}

// sameLineage tells a caller the node's lineage, and refuses one that has named another. A node without a majority may have been left behind
// by a recovery, and must end no client's sessions. So the calls that it answers tell nothing.
func (g *Gateway) sameLineage(response http.Header, r *http.Request) error {
	if !needsMajority(r) {
		return nil
	}
	own := fmt.Sprint(g.lineageNumber())
	response.Set(RecoveryHeader, own)
	switch named := r.Header.Get(RecoveryHeader); {
	case named == "" || named == own:
		return nil
	case g.lineage != nil && named == identity.FormerNumber(g.lineage()): // The client has stayed open through an upgrade.
		response.Set(RecoveryHeader, named)
		return nil
	case strings.Trim(named, "0123456789") != "":
		return invalid("%s must be the number that a response gave", RecoveryHeader)
	}
	return refuse(connect.CodeDataLoss, "the cluster was recovered, and may have lost its latest inputs; open a new session")
}

// lineageNumber stands for the node's lineage wherever a client keeps it.
func (g *Gateway) lineageNumber() uint64 {
	if g.lineage == nil || g.lineage() == "" {
		return 0
	}
	return model.Checksum([]byte(g.lineage()))
}

// needsMajority is false for the calls that change no lane, and that are most wanted when a majority is lost.
func needsMajority(r *http.Request) bool {
	return r.URL.Path != reprisev1connect.RepriseServiceGetClusterProcedure && r.URL.Path != reprisev1connect.RepriseServiceDeclareLostProcedure
}
