package commands

import (
	"context"
	"time"

	"github.com/spf13/cobra"

	"github.com/reprise-grid/reprise/internal/api/operator"
)

func newAcceptClocksCommand() *cobra.Command {
	return patient(&cobra.Command{
		Use:   "accept-clocks",
		Short: "Let logical time jump to the clocks now, as after a long stop",
		Long: "Say that this machine's clock is right. If the journal nodes' clocks are ahead of logical time, and no more than\n" +
			"a minute ahead of this one, logical time jumps to them. Windows that it jumps over are missed, and it cannot go back.",
		Args: cobra.NoArgs,
	}, func(ctx context.Context, cluster operator.Cluster, _ []string) (string, error) {
		return "Logical time is not behind the clocks.", cluster.AcceptClocks(ctx, time.Now())
	})
}
