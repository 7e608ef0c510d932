package gateway

import (
	"context"
	"net/http"
	"slices"

	"connectrpc.com/connect"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/api/access"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/core/rules"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/journal/upgrade"
	"github.com/reprise-grid/reprise/internal/platform/pki"
	"github.com/reprise-grid/reprise/internal/platform/serving"
	"github.com/reprise-grid/reprise/internal/script/record"
)

const (
	// RunnerPath takes a RunnerPoll from a node with a runner's certificate, and answers with its Placements.
	RunnerPath   = "/reprise.journal.v1.Runners/Poll"
	maxPollBytes = 256 << 10
)

func checkHosting(spec *reprisev1.JobSpec) error {
	switch needs := spec.Hosting; {
	case needs == nil:
		return nil
	case record.ManifestOf(spec) == nil:
		return invalid("hosting is for a Python script, as this release's `reprise submit FILE.py` sends it")
	case min(needs.Cores, needs.MemoryMib, needs.Seconds) == 0:
		return invalid("a script needs at least 1 core, 1 MiB and 1 s")
	default:
		return firstInvalid(access.CheckName("the environment", needs.Environment))
	}
}

// placements returns those of a runner, or with 0, of all.
func (g *Gateway) placements(ctx context.Context, runner model.NodeID) (*journalpb.Placements, error) {
	answer, err := g.uplink.Query(ctx, &journalpb.Query{Kind: &journalpb.Query_PlacementsOf{PlacementsOf: uint32(runner)}})
	return answer.GetPlacements(), err
}

func (g *Gateway) addEnvironments(ctx context.Context, status *reprisev1.GetClusterResponse) error {
	all, err := g.placements(ctx, 0)
	for _, runner := range all.GetRunners() {
		for _, each := range runner.Offer.GetEnvironments() {
			status.Environments = append(status.Environments, each.Name)
		}
	}
	status.Environments = slices.Compact(slices.Sorted(slices.Values(status.Environments)))
	return err
}

type runnerKey struct{}

func (g *Gateway) serveRunners() {
	g.tokens.AcceptJobs(func(ctx context.Context) (*journalpb.Placements, error) { return g.placements(ctx, 0) })
	polls := connect.NewUnaryHandler(RunnerPath, g.answerRunner, serving.Options(maxPollBytes))
	g.mux.HandleFunc(RunnerPath, func(w http.ResponseWriter, r *http.Request) {
		peer, err := pki.Peer(r.TLS)
		if err != nil || peer.Node.Role() != model.Runner || !g.node.Credentials().Trusts(r.TLS) || g.removed != nil && g.removed(peer.Node) {
			w.Header().Set("Connection", "close") // The next one shows the certificate that the caller has by then.
			refuseHTTP(w, r, refuse(connect.CodeUnauthenticated, "this needs the certificate of one of the cluster's runners"))
			return
		}
		claim(w, r, nil)
		polls.ServeHTTP(w, r.WithContext(context.WithValue(r.Context(), runnerKey{}, peer.Node)))
	})
}

func (g *Gateway) answerRunner(ctx context.Context, r *connect.Request[journalpb.RunnerPoll]) (*connect.Response[journalpb.Placements], error) {
	runner, report, save := ctx.Value(runnerKey{}).(model.NodeID), r.Msg.Report, r.Msg.Save
	if report.GetOffer().GetNode() != uint32(runner) {
		return nil, invalid("%s may report only under its own name", runner)
	}
	if rules.Named(r.Msg.Semantics).Version() < g.Rules().Version() {
		return nil, connect.NewError(connect.CodeFailedPrecondition, upgrade.TooOld(runner.String()))
	}
	if slices.Contains(g.uplink.Topology().Drained, uint32(runner)) {
		held, err := g.placements(ctx, runner)
		if len(held.GetRunners()) == 0 {
			return respond(held, err)
		}
		report.Leaving, save = true, true
	}
	if save {
		// It has no author, or each heartbeat would leave a record.
		control := &journalpb.Control{Kind: &journalpb.Control_Runner{Runner: report}}
		if _, err := g.uplink.SaveControls(ctx, g.packControls(nil, []*journalpb.Control{control})); err != nil {
			return nil, err
		}
	}
	return respond(g.placements(ctx, runner))
}
