package replies

import (
	"cmp"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/platform/actor"
)

// commandBytes closes one message. All of a shard's repeated commands may be more than the mesh carries in one.
const commandBytes = 1 << 20

// SendCommands gives commands to their agents. It keeps none, since the copies repeat each until its outcome is in the log.
func SendCommands(env actor.Env, commands []*meshpb.Command) {
	slices.SortStableFunc(commands, func(a, b *meshpb.Command) int { return cmp.Compare(a.Address, b.Address) })
	for len(commands) > 0 {
		n := 0
		for size := 0; n < len(commands) && commands[n].Address == commands[0].Address && size < commandBytes; n++ {
			size += proto.Size(commands[n])
		}
		if agent := AgentAt(commands[0].Address); agent != 0 {
			env.Send(actor.Addr{Node: agent, Port: actor.PortMain}, &meshpb.Commands{Commands: commands[:n:n]})
		}
		commands = commands[n:]
	}
}
