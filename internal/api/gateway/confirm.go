package gateway

import (
	"context"

	"connectrpc.com/connect"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/api/access"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

// ConfirmJob lets a job go on that a recovery or restore has set back.
func (g *Gateway) ConfirmJob(ctx context.Context, r *connect.Request[reprisev1.ConfirmJobRequest]) (*connect.Response[reprisev1.ConfirmJobResponse], error) {
	if err := g.door.spend(access.CallerOf(ctx), controls, 1, 0); err != nil {
		return nil, err
	}
	if !g.Rules().KeepsCalendars() {
		return nil, refuse(connect.CodeFailedPrecondition, "this cluster keeps the last release's rules until `reprise cluster finalize`, and those hold no job to be confirmed")
	}
	confirmation := &journalpb.Confirmation{Job: r.Msg.Job, AllowRepeats: r.Msg.AllowRepeats}
	job, err := g.change(ctx, r.Msg.Job, &journalpb.Control{Kind: &journalpb.Control_Confirmation{Confirmation: confirmation}})
	return respond(&reprisev1.ConfirmJobResponse{Job: job}, err)
}
