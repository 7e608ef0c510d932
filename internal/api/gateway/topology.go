package gateway

import (
	"cmp"
	"context"
	"fmt"
	"math/big"
	"net/http"
	"strings"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/api/gateway/uplink"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/history/archive"
	"github.com/reprise-grid/reprise/internal/journal/identity"
	"github.com/reprise-grid/reprise/internal/journal/lane"
	"github.com/reprise-grid/reprise/internal/journal/producer"
	"github.com/reprise-grid/reprise/internal/journal/reshape"
)

// EndpointsHeader, once the topology has changed, holds its version and each journal node's URL.
const EndpointsHeader = "Reprise-Endpoints"

// RecoveryHeader, once the cluster has recovered from a lost majority or been restored, holds a number that rises with each of those.
// Epochs and the numbers of replies that a client saw before then may be given out again, and so may jobs' ids.
// A request that has it, with the number that its sender knows or 0, is refused by a node that has another.
const RecoveryHeader = "Reprise-Recovery"

const (
	// restoreShift is where that number has the restore's.
	restoreShift = 64
	// recoveryDigits is more than it ever has.
	recoveryDigits = 64
)

// ChangeTopology takes the next step of a change, and says what is still awaited.
func (g *Gateway) ChangeTopology(ctx context.Context, req *connect.Request[reprisev1.ChangeTopologyRequest]) (*connect.Response[reprisev1.ChangeTopologyResponse], error) {
	if err := operatorOnly(ctx, "change the topology"); err != nil {
		return nil, err
	}
	status, current := g.survey(ctx, true)
	if current == nil {
		return nil, fmt.Errorf("%w of the control lane; see `reprise cluster`", producer.ErrNoMajority)
	}
	wanted, pending, err := reshape.Step(current, status, req.Msg)
	if err == nil && wanted != nil {
		_, err = lane.NextTopology(current, wanted, 0)
	}
	if err != nil {
		return nil, connect.NewError(connect.CodeFailedPrecondition, err)
	}
	if wanted == nil {
		return respond(&reprisev1.ChangeTopologyResponse{TopologyVersion: current.Version, Pending: pending}, nil)
	}
	saved, err := uplink.AskLeader[*journalpb.Topology](ctx, g.uplink, model.ControlLane, &meshpb.SetTopology{Topology: wanted})
	if err != nil {
		return nil, err
	}
	// Another change may have been saved in this one's place. The next request finds out.
	if !proto.Equal(saved, current) {
		g.log.Info("changed the topology", "version", saved.Version, "request", req.Msg.String())
	}
	return respond(&reprisev1.ChangeTopologyResponse{TopologyVersion: saved.Version, Pending: "the change is being saved"}, nil)
}

// RefuseAgain takes the next step, if one is due, towards the removals and revocations that a recovery gave up. It is to be called until none is left.
func (g *Gateway) RefuseAgain(ctx context.Context, notices []*journalpb.Topology) {
	status, current := g.survey(ctx, true)
	if current == nil {
		return
	}
	wanted := cmp.Or(reshape.CloseGaps(current, notices), reshape.Dismiss(current, status))
	if wanted == nil {
		return
	}
	saved, err := uplink.AskLeader[*journalpb.Topology](ctx, g.uplink, model.ControlLane, &meshpb.SetTopology{Topology: wanted})
	if err == nil && !proto.Equal(saved, current) {
		g.log.Warn("repeating removals and revocations that a recovery gave up", "version", saved.Version)
	}
}

// advertise tells clients where the journal nodes are, since those in their configuration may be replaced.
func (g *Gateway) advertise(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		topology := g.uplink.Topology()
		recovery := g.recoveryNumber(topology)
		if recovery.Sign() > 0 {
			w.Header().Set(RecoveryHeader, recovery.String())
		}
		if topology.Version > 1 {
			w.Header().Set(EndpointsHeader, fmt.Sprint(topology.Version, " ", strings.Join(reshape.Endpoints(topology), " ")))
		}
		g.stampNow(w.Header())
		if err := sameHistory(r.Header.Get(RecoveryHeader), recovery); err != nil {
			refuseHTTP(w, r, err)
			return
		}
		next.ServeHTTP(w, r)
	})
}

// recoveryNumber puts the number of a restore above that of the last recovery, since a restore forgets the recoveries before it.
func (g *Gateway) recoveryNumber(topology *journalpb.Topology) *big.Int {
	last := identity.LastRecovery(topology)
	if g.recovery != nil {
		last = max(last, g.recovery())
	}
	number := new(big.Int).SetUint64(last)
	if g.name != nil {
		number.Or(number, new(big.Int).Lsh(archive.RestoreNumber(g.name()), restoreShift))
	}
	return number
}

func sameHistory(header string, recovery *big.Int) error {
	if header == "" {
		return nil
	}
	known, ok := new(big.Int).SetString(header[:min(len(header), recoveryDigits)], 10)
	if !ok || known.Sign() < 0 || len(header) > recoveryDigits {
		return invalid("%s must be 0, or the number that a response gave", RecoveryHeader)
	} else if known.Cmp(recovery) < 0 {
		return refuse(connect.CodeDataLoss, "the cluster was recovered, and may have lost its latest inputs; a job's id may now be another's")
	}
	switch restore := new(big.Int).Rsh(recovery, restoreShift); {
	case known.Cmp(recovery) == 0:
		return nil
	case known.Rsh(known, restoreShift).Cmp(restore) == 0:
		// This node may have missed that recovery, so another may serve. Or the cluster has given it up, and its ids with it.
		return refuse(connect.CodeUnavailable, "this client has known a recovery of the cluster that this node does not; if the cluster has gone back to disks from before that, open a new client")
	case restore.Sign() == 0:
		// This node may be a stray, or have an empty folder, so another may serve.
		return refuse(connect.CodeUnavailable, "this client has known a restore of the cluster, and this node knows of none; if the original disks are back, open a new client")
	default:
		// Only clocks order two restores, and the client's number cannot fall.
		return refuse(connect.CodeDataLoss, "this is another restore of the cluster than this client has known, and a job's id may now be another's; open a new client")
	}
}
