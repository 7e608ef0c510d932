package commands

import (
	"errors"
	"os"

	"github.com/spf13/cobra"

	"github.com/reprise-grid/reprise/internal/cli/demo"
)

func newDemoCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "demo",
		Short: "Run two hybrid jobs through an outage and a crash, and replay the run",
		Long: "Start a temporary cluster, and run an H2 VQE job and an analog max-cut job on noisy devices.\n" +
			"Fail a provider and kill a worker in mid-run. Then replay the grid from a checkpoint on another\n" +
			"number of workers, and test that the fault changed no job outside its scope.\n\n" +
			"The exit code is 0 only if every check passes.",
		Args: cobra.NoArgs,
	}
	out := newPrinter(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		binary, err := os.Executable()
		if err != nil {
			return err
		}
		options := demo.Options{ReplayWorker: []string{binary, replayWorkerCommand}, Story: command.OutOrStdout()}
		if out.json() {
			options.Story = command.ErrOrStderr()
		}
		report, err := demo.Run(command.Context(), options)
		if out.json() {
			err = errors.Join(err, writeJSON(command.OutOrStdout(), report))
		}
		return err
	}
	return command
}
