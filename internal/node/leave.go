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

// ErrDevicesLost, as the cause of an agent's context, stops it as a crash would, since it cannot tell what became of its commands.
var ErrDevicesLost = errors.New("the device's process has ended")

// leave lets an agent whose context has ended hand over its windows.
func (o *Options) leave(ctx context.Context, mesh *live.Node) {
	if ctx.Err() == nil || errors.Is(context.Cause(ctx), ErrDevicesLost) {
		return
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), commandPatience+time.Second)
	defer cancel()
	_, _ = mesh.Call(ctx, actor.Addr{Node: o.ID, Port: actor.PortMain}, agent.Leave{Patience: commandPatience}) // A crash is just as safe.
}
