// Package commands is the reprise command. Results go to standard output, and
// progress and errors to standard error.
//
// A command that talks to a cluster is built with connected, and prints through
// its printer, so that each has the same flags, tables and JSON.
package commands

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/signal"
	"syscall"

	"connectrpc.com/connect"
	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/reprise-grid/reprise/internal/platform/format"
)

// Main runs the command with these arguments, and returns its exit code.
func Main(args []string) int {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	context.AfterFunc(ctx, stop) // A second Ctrl-C does not wait for the clean-up.
	root, stdout := newRootCommand(), &watchedWriter{Writer: os.Stdout}
	root.SetArgs(args)
	root.SetOut(stdout)
	err := root.ExecuteContext(ctx)
	if err == nil {
		return 0
	}
	fmt.Fprintln(os.Stderr, "reprise:", format.Lines(err.Error()))
	if asksForJSON(args) && !stdout.written {
		report := object("error", err.Error())
		if failure, ok := errors.AsType[*connect.Error](err); ok {
			report = report.With("code", failure.Code().String())
		}
		_ = writeJSON(stdout, report) // The error is already on standard error.
	}
	return 1
}

// asksForJSON reads the arguments anew, as the command stops at its first mistake.
func asksForJSON(args []string) bool {
	flags := pflag.NewFlagSet("", pflag.ContinueOnError)
	flags.ParseErrorsAllowlist.UnknownFlags = true
	flags.SetOutput(io.Discard)
	asked := flags.Bool("json", false, "")
	_ = flags.Parse(args) // The command has reported the mistake.
	return *asked
}

// watchedWriter tells whether a command has printed a result of its own.
type watchedWriter struct {
	io.Writer
	written bool
}

func (w *watchedWriter) Write(p []byte) (int, error) {
	w.written = true
	return w.Writer.Write(p)
}

func newRootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:           "reprise",
		Short:         "Run hybrid jobs on reserved device time, and replay any run exactly",
		Example:       "  reprise demo\n  reprise up --detach && reprise submit examples/vqe_h2.star --wait",
		Version:       version(),
		SilenceUsage:  true,
		SilenceErrors: true,
	}
	addGroup(root, "Jobs:",
		newRunCommand(),
		newSubmitCommand(),
		newMapCommand(),
		newRetryCommand(),
		newScheduleCommand(),
		newStatusCommand(),
		newJobsCommand(),
		newSendCommand(),
		newCancelCommand(),
		newFinishCommand(),
		newConfirmCommand(),
		newTagCommand(),
		newShareCommand(),
		newUnshareCommand(),
		newHoldCommand(),
		newUnholdCommand(),
		newSourceCommand(),
		newLogsCommand(),
		newFilesCommand(),
		newWebCommand(),
	)
	addGroup(root, "Devices and faults:",
		newDevicesCommand(),
		newReservationsCommand(),
		newFaultsCommand(),
		newUsageCommand(),
		newSharesCommand(),
		newCircuitCommand(),
	)
	addGroup(root, "Replay and evidence:",
		newReplayCommand(),
		newRerunCommand(),
		newCommandsCommand(),
		newExportCommand(),
		newVerifyCommand(),
		newInspectCommand(),
		newWhyCommand(),
		newDiffCommand(),
		newWhatIfCommand(),
		newCheckpointCommand(),
		newReplayWorkerCommand(),
		newBenchHogCommand(),
	)
	addGroup(root, "Running a cluster:",
		newClusterCommand(),
		newUpCommand(),
		newDownCommand(),
		newInitCommand(),
		newRestoreCommand(),
		newHorizonCommand(),
		newLineagesCommand(),
		newNodeCommand(),
		newJoinCommand(),
		newAgentCommand(),
		newTokenCommand(),
		newLoginCommand(),
		newLogoutCommand(),
		newWhoAmICommand(),
		newActsCommand(),
		newQuotaCommand(),
		newMaintenanceCommand(),
	)
	addGroup(root, "Trying it out:",
		newDemoCommand(),
		newBenchCommand(),
		newBenchSiteCommand(),
		newBenchStationCommand(),
		newBenchMachineCommand(),
		newBenchRehearsalCommand(),
		newBenchLoopsCommand(),
		newAuditCommand(),
		newSimCommand(),
	)
	root.AddCommand(newVersionCommand())
	root.SetFlagErrorFunc(withUsage)
	explainArguments(root)
	readDecimals(root)
	return root
}

func addGroup(root *cobra.Command, title string, commands ...*cobra.Command) {
	root.AddGroup(&cobra.Group{ID: title, Title: title})
	for _, command := range commands {
		command.GroupID = title
	}
	root.AddCommand(commands...)
}

// explainArguments makes each command below parent answer wrong arguments with its usage.
func explainArguments(parent *cobra.Command) {
	for _, command := range parent.Commands() {
		if !command.Runnable() { // Otherwise a mistyped subcommand would print help and succeed.
			command.Args, command.RunE = cobra.NoArgs, func(command *cobra.Command, _ []string) error { return command.Help() }
		}
		if check := command.Args; check != nil {
			command.Args = func(command *cobra.Command, args []string) error { return withUsage(command, check(command, args)) }
		}
		explainArguments(command)
	}
}

func withUsage(command *cobra.Command, err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%w\nusage: %s (`%s --help` says more)", err, command.UseLine(), command.CommandPath())
}
