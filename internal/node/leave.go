package node

import (
	"context"
	"errors"
	"time"

	"github.com/reprise-grid/reprise/internal/device/agent"
	"github.com/reprise-grid/reprise/internal/platform/actor"
	"github.com/reprise-grid/reprise/internal/platform/actor/live"
)

// An agent that is stopped gives its commands so long to finish, and the journal a second more. `reprise down` kills it after five.
const commandPatience = 3 * time.Second

// An agent that is ending stays while results are being saved, but no longer than longestSalvage. By then its windows may be another's.
const longestSalvage = 14 * time.Second

// ErrDevicesLost, as the cause of an agent's context, stops it as a crash would, since it cannot tell what became of its commands.
var ErrDevicesLost = errors.New("the device's process has ended")

// leave lets an agent whose context has ended hand over its windows, or at least save its results.
func (o *Options) leave(ctx context.Context, mesh *live.Node) {
	if ctx.Err() == nil {
		return
	}
	var request any = agent.Leave{Patience: commandPatience}
	if errors.Is(context.Cause(ctx), ErrDevicesLost) {
		request = agent.Salvage{Patience: commandPatience}
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), longestSalvage)
	defer cancel()
	_, _ = mesh.Call(ctx, actor.Addr{Node: o.ID, Port: actor.PortMain}, request) // A crash is just as safe.
}
