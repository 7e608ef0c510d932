package commands

import (
	"github.com/spf13/cobra"

	"github.com/reprise-grid/reprise/internal/lab/hog"
)

func newBenchHogCommand() *cobra.Command {
	return &cobra.Command{
		Use:    hog.Command,
		Short:  "Overload a cluster for the benchmark or audit at the other end of standard input and output",
		Hidden: true,
		Args:   cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return hog.Serve(command.Context(), command.InOrStdin(), command.OutOrStdout())
		},
	}
}
