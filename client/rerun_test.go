package client

import (
	"context"
	"slices"
	"testing"

	"connectrpc.com/connect"

	"github.com/reprise-grid/reprise/api/reprisev1"
)

// longStreamMiB is how much the first command of every job has streamed.
const longStreamMiB = 257

func (*node) ListCommands(_ context.Context, _ *connect.Request[reprisev1.ListCommandsRequest], s *connect.ServerStream[reprisev1.ListCommandsResponse]) error {
	shot := &reprisev1.Payload{Value: &reprisev1.Payload_Raw{Raw: make([]byte, 1<<20)}}
	return s.Send(&reprisev1.ListCommandsResponse{Commands: []*reprisev1.Command{{Streamed: slices.Repeat([]*reprisev1.Payload{shot}, longStreamMiB)}, {}}})
}

func TestACommandWithALongStreamIsListedWhole(t *testing.T) {
	c, _ := serve(t, new(node))
	var shots []int
	err := c.Commands(t.Context(), 7, func(command *reprisev1.Command) error {
		shots = append(shots, len(command.Streamed))
		return nil
	})
	if err != nil || !slices.Equal(shots, []int{longStreamMiB, 0}) {
		t.Errorf("the commands have %v shots: %v", shots, err)
	}
}
