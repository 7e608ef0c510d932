package commands

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/client"
	"github.com/reprise-grid/reprise/internal/cli/format"
	"github.com/reprise-grid/reprise/internal/platform/pki"
	"github.com/reprise-grid/reprise/internal/script"
	"github.com/reprise-grid/reprise/internal/script/process"
	"github.com/reprise-grid/reprise/internal/script/record"
)

// scriptOptions are those of rerun that only a Python script has.
type scriptOptions struct {
	python, unpack, outputs string
	trusted                 bool
}

func (o *scriptOptions) addScriptFlags(command *cobra.Command) {
	flags := command.Flags()
	flags.StringVar(&o.python, "python", "python3", "for a script, the `interpreter`")
	flags.StringVar(&o.unpack, "unpack", "", "write a script, its modules and its inputs to this new `folder`, and run nothing")
	flags.StringVar(&o.outputs, "outputs", "", "write the files that a script saves to this new `folder`")
	// Lets another's script run where there is no bubblewrap, or write outside its folder. Off, as the script can then do all that
	// you can: set it if you trust the job's owner. Gain not measured (journal/reading-scripts.md).
	flags.BoolVar(&o.trusted, "no-sandbox", false, "run another's script with all your rights")
	command.MarkFlagsMutuallyExclusive("unpack", "program")
	command.MarkFlagsMutuallyExclusive("unpack", "continue", "outputs")
}

func (o *rerunOptions) scriptOfJob(ctx context.Context, r remote, job *reprisev1.Job) error {
	// The rights at stake are those of the token's holder, whoever it acts for.
	me, err := client.Call(ctx, r.api.As(""), client.API.WhoAmI, new(reprisev1.WhoAmIRequest))
	if err != nil {
		return err
	}
	recorded, err := record.Read(ctx, r.api, job, job.EndEpoch)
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
	next, bundle, err := script.Continue(ctx, r.patient(), recorded, change)
	if err != nil {
		return err
	}
	r.note("Job %d continues job %d. It borrows that job's outcomes while it asks the same, and then uses a device.", next.Id, job.Id)
	return r.runScript(ctx, next, bundle, script.Options{Python: o.python})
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
	change := script.RerunOptions{Options: script.Options{Python: o.python}, Program: o.program, Outputs: o.outputs}
	if dash := command.ArgsLenAtDash(); dash > 0 {
		change.Args = append([]string{}, command.Flags().Args()[dash:]...)
	}
	for _, name := range []string{"arg", "args", "request-id"} {
		if command.Flags().Changed(name) {
			return change, fmt.Errorf("--%s is for Starlark programs; a script's new arguments go after --", name)
		}
	}
	return change, nil
}

// rerunScript runs a script here against its record. A foreign one may have been written by anybody.
func (o *rerunOptions) rerunScript(out *printer, recorded *record.Record, foreign bool) error {
	if o.unpack != "" {
		if err := script.Unpack(out.command.Context(), recorded, o.unpack, script.Options{Progress: out.bar}); err != nil {
			return err
		}
		main := recorded.Manifest.Main
		return out.result(object("folder", o.unpack, "main", main), fmt.Sprintf("Wrote %s and its files to %s.", format.Text(main), o.unpack))
	}
	change, err := o.change(out.command)
	if err != nil {
		return err
	}
	stdout, stderr := &lineEnder{Writer: out.command.OutOrStdout()}, out.command.ErrOrStderr()
	change.Stdout, change.Stderr, change.Note = stdout, stderr, func(text string) { out.note("%s", format.Text(text)) }
	change.Progress = out.bar
	if change.Sandbox = foreign && !o.trusted; change.Sandbox {
		change.Secrets = []string{defaultClusterDir, client.UserConfigPath()}
		if path := clientConfigPath(out.command.Flag("config").Value.String()); path != "" {
			change.Secrets = append(change.Secrets, path)
		}
		change.Stdout, change.Stderr = tame(stdout, stdout.Writer), tame(stderr, stderr)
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
