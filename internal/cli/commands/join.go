package commands

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/client"
	"github.com/reprise-grid/reprise/internal/node"
	"github.com/reprise-grid/reprise/internal/node/config"
)

func newJoinCommand() *cobra.Command {
	var (
		options node.Options
		dir     string
	)
	command := &cobra.Command{
		Use:   "join FILE",
		Short: "Join a cluster as a worker or a runner, and run that node",
		Long: "Join a cluster with the FILE from `reprise token create NAME --join ROLE`, and run the new node.\n\n" +
			"Its key is made here, and the cluster gives it a name and its settings. All are kept in --dir, so the same command\n" +
			"starts the same node again, also once the token has expired or its file is gone.",
		Example: "  reprise join rack-7.json --dir /var/lib/reprise/node --zone rack-7",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, args []string) (err error) {
			token, unreadable := client.LoadConfig(args[0])
			options.Cluster, options.ID, err = config.Join(dir, func(key []byte) (*reprisev1.JoinResponse, error) {
				if unreadable != nil {
					return nil, fmt.Errorf("joining takes the file from `reprise token create NAME --join ROLE`: %w", unreadable)
				}
				return node.AskToJoin(command.Context(), token, key)
			})
			if err != nil {
				return err
			}
			// By a newer file, a node that was down while the authority was replaced finds its way back.
			if related, err := options.Cluster.FollowAuthorities([]byte(token.CA)); err != nil {
				return err
			} else if unreadable == nil && !related {
				command.PrintErrf("%s has already joined as %s, under another authority than that of %s. To join anew, name another --dir.\n", dir, options.ID, args[0])
			}
			return runNode(command.Context(), command, options)
		},
	}
	command.Flags().StringVar(&dir, "dir", "reprise-node", "the `folder` for the node's key, settings and data")
	machineFlags(command, &options)
	return command
}
