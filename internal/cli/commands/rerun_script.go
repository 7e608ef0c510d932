package commands

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/client"
	"github.com/reprise-grid/reprise/internal/cli/console"
	"github.com/reprise-grid/reprise/internal/platform/format"
	"github.com/reprise-grid/reprise/internal/platform/pki"
	"github.com/reprise-grid/reprise/internal/script"
	"github.com/reprise-grid/reprise/internal/script/packages"
	"github.com/reprise-grid/reprise/internal/script/process"
	"github.com/reprise-grid/reprise/internal/script/record"
)

var debugFlags = []string{"pdb", "at-command", "at-line"}

// scriptOptions are those of rerun that only a Python script has.
type scriptOptions struct {
	python, unpack, outputs string
	index                   packageIndex
	trusted, pdb            bool
	commands                []string
	debug                   script.Debug
	memory                  mebibytes
	limit                   time.Duration
}

func (o *scriptOptions) addScriptFlags(command *cobra.Command) {
	flags := command.Flags()
	flags.StringVar(&o.python, "python", "python3", "for a script, the `interpreter`")
	o.index.addFlag(flags)
	flags.StringVar(&o.unpack, "unpack", "", "write a script, its modules, its inputs and its packages' versions to this new `folder`, and run nothing")
	flags.StringVar(&o.outputs, "outputs", "", "write the files that a script saves to this new `folder`")
	// Lets another's script run where there is no bubblewrap, or write outside its folder. Off, as the script can then do all that
	// you can: set it if you trust the job's owner. Gain not measured (journal/reading-scripts.md).
	flags.BoolVar(&o.trusted, "no-sandbox", false, "run another's script with all your rights")
	flags.Var(&o.memory, "memory", "what a script may use, such as 8G (default in a sandbox: most of what is free here, or twice its limit on a runner)")
	flags.DurationVar(&o.limit, "time", 0, "how long a script may run (default in a sandbox: 24h, or twice as long as its job ran)")
	// Stops a script for a person, and so is off: set it to look at its variables. It has no gain to measure (journal/debugging-scripts.md).
	flags.BoolVar(&o.pdb, "pdb", false, "debug a script: stop at breakpoint(), at an exception, where the record ends, or else at its end")
	flags.StringArrayVar(&o.commands, "at-command", nil, "as --pdb, and stop where the script sends the command of this `number` in \"reprise commands\"")
	flags.StringArrayVar(&o.debug.Lines, "at-line", nil, "as --pdb, and stop at this `LINE`, FILE:LINE, or a notebook's CELL:LINE")
	for _, name := range debugFlags {
		command.MarkFlagsMutuallyExclusive("unpack", "continue", name)
	}
	command.MarkFlagsMutuallyExclusive("unpack", "program")
	command.MarkFlagsMutuallyExclusive("unpack", "continue", "memory")
	command.MarkFlagsMutuallyExclusive("unpack", "continue", "time")
	command.MarkFlagsMutuallyExclusive("unpack", "continue", "outputs")
}

func (o *scriptOptions) debugs() bool {
	return o.pdb || o.commands != nil || o.debug.Lines != nil
}

func (o *rerunOptions) scriptOfJob(ctx context.Context, r remote, job *reprisev1.Job) error {
	// The rights at stake are those of the token's holder, whoever it acts for.
	me, err := client.Call(ctx, r.api.As(""), client.API.WhoAmI, new(reprisev1.WhoAmIRequest))
	if err != nil {
		return err
	}
	var further []string
	if o.commands != nil {
		further = record.OriginKinds
	}
	recorded, err := record.Read(ctx, r.api, job, job.EndEpoch, further...)
	if err != nil {
		return err
	}
	foreign := me.User != job.Owner
	if !o.continues {
		return o.rerunScript(r.printer, recorded, foreign)
	}
	if foreign && !o.trusted {
		return fmt.Errorf("job %d is %s's, and its continuation would run here with all your rights; if you trust them, add --no-sandbox", job.Id, job.Owner)
	}
	change, err := o.change(r.command)
	if err != nil {
		return err
	}
	change.Note = func(text string) { r.note("%s", format.Text(text)) }
	next, bundle, err := script.Continue(ctx, r.patient(), recorded, change)
	if err != nil {
		return err
	}
	r.note("Job %d continues job %d. It borrows that job's outcomes while it asks the same, and then uses a device.", next.Id, job.Id)
	r.note("It takes your files as they are now, so it may repeat lines or rows that job %d added to them.", job.Id)
	return r.runScript(ctx, next, bundle, script.Options{Python: o.python, Installer: change.Installer})
}

// isOwnEvidence reports whether a verified job is that of the configuration's user, on the configuration's cluster.
func isOwnEvidence(command *cobra.Command, job *reprisev1.Job) bool {
	config, err := loadClientConfig(command.Flag("config").Value.String())
	if err != nil || config.User == "" || config.User != job.Owner {
		return false
	}
	flag := command.Flag("key")
	signer, _ := pki.ParseClusterKey(flag.Value.String()) // One that was given has verified the evidence.
	return !flag.Changed || slices.ContainsFunc(config.ClusterKeys(), func(own ed25519.PublicKey) bool { return own.Equal(signer) })
}

// change says what is to run in place of the recorded script and arguments.
func (o *rerunOptions) change(command *cobra.Command) (script.RerunOptions, error) {
	change := script.RerunOptions{Options: script.Options{Python: o.python, MemoryMiB: int64(o.memory)}, Program: o.program, Outputs: o.outputs, Time: o.limit}
	if o.limit < 0 {
		return change, errors.New("--time cannot be negative")
	}
	if dash := command.ArgsLenAtDash(); dash > 0 {
		change.Args = append([]string{}, command.Flags().Args()[dash:]...)
	}
	for _, name := range []string{"arg", "args", "request-id"} {
		if command.Flags().Changed(name) {
			return change, fmt.Errorf("--%s is for Starlark programs; a script's new arguments go after --", name)
		}
	}
	var err error
	change.Installer, err = o.index.installer()
	return change, err
}

// rerunScript runs a script here against its record. A foreign one may have been written by anybody.
func (o *rerunOptions) rerunScript(out *printer, recorded *record.Record, foreign bool) error {
	if o.unpack != "" {
		if err := script.Unpack(out.command.Context(), recorded, o.unpack, script.Options{Progress: out.bar}); err != nil {
			return err
		}
		versions, err := script.WriteVersions(recorded, o.unpack)
		if err != nil {
			return err
		}
		main := recorded.Manifest.Main
		text := fmt.Sprintf("Wrote %s and its files to %s.", format.Text(main), o.unpack)
		if versions != nil {
			text += fmt.Sprintf(" Its packages' versions are in %s.", strings.Join(versions, " and "))
		}
		return out.result(object("folder", o.unpack, "main", main, "versions", append([]string{}, versions...)), text)
	}
	change, err := o.change(out.command)
	if err != nil {
		return err
	}
	stdout, stderr := &lineEnder{Writer: out.command.OutOrStdout()}, out.command.ErrOrStderr()
	change.Stdout, change.Stderr, change.Note = stdout, stderr, func(text string) { out.note("%s", format.Text(text)) }
	for _, text := range o.commands {
		id, err := parseID("command", text)
		if err != nil {
			return fmt.Errorf("--at-command %w", err)
		}
		o.debug.Commands = append(o.debug.Commands, id)
	}
	if o.debugs() {
		keyboard := console.Open(os.Stdin, os.Stdout, stdout)
		defer keyboard.Close()
		change.Stdout, change.Stderr, o.debug.Console, change.Debug = keyboard.Above(stdout, os.Stdout), keyboard.Above(stderr, os.Stderr), keyboard, &o.debug
	}
	change.Progress = out.bar
	if change.Sandbox = foreign && !o.trusted; change.Sandbox {
		change.Secrets = []string{defaultClusterDir, client.UserConfigPath(), packages.LoginsFile()}
		if path := clientConfigPath(out.command.Flag("config").Value.String()); path != "" {
			change.Secrets = append(change.Secrets, path)
		}
		change.Stdout, change.Stderr = tame(change.Stdout, os.Stdout), tame(change.Stderr, stderr)
	}
	outcome, err := script.Rerun(out.command.Context(), recorded, change)
	if errors.Is(err, process.ErrNoSandbox) {
		return fmt.Errorf("%w; install it, or if you trust the job's owner, add --no-sandbox", err)
	} else if err != nil {
		return err
	}
	if out.json() {
		stdout.endLine()
	} else {
		out.command.SetOut(stderr) // Standard output is the script's.
	}
	return out.showRerun(outcome.Report(recorded))
}
