package commands

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"strings"

	"github.com/spf13/cobra"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/client"
	"github.com/reprise-grid/reprise/internal/platform/format"
	"github.com/reprise-grid/reprise/internal/replay/evidence"
	"github.com/reprise-grid/reprise/internal/replay/rerun"
	"github.com/reprise-grid/reprise/internal/script/record"
)

// shownValues bounds the telemetry in a rerun's text. JSON has it all.
const shownValues = 200

type rerunOptions struct {
	submitOptions
	program   string
	continues bool
	scriptOptions
}

func newRerunCommand() *cobra.Command {
	o := new(rerunOptions)
	command := forRecording(&cobra.Command{
		Use:   "rerun JOB|EVIDENCE [--program FILE] [-- ARGS]",
		Short: "Run a script again, or a changed program, against a job's recorded results",
		Long: "Run a program against the results that a job recorded, and print its result and telemetry.\n\n" +
			"No device is touched and no job is made. It goes on while the program asks for the commands that the job\n" +
			"sent. At the first that differs, or has no recorded outcome, it stops and shows both. It has the job's seed\n" +
			"and, unless you change them, its arguments. Given an evidence file, it contacts no cluster.\n\n" +
			"A Python script runs here, and needs no --program. Unless it is your own, it runs in a sandbox.\n" +
			"With --pdb, it runs under Python's debugger, which reads its commands from standard input.\n\n" +
			"With --continue, it starts a new job, which borrows the outcomes that match and then books real time.\n\n" +
			"The exit code is 1 unless the program succeeds.",
		Example: "  reprise rerun 6\n  reprise rerun 6 --pdb --at-command 12\n  reprise rerun 7 --program vqe_h2.star\n  reprise rerun vqe.evidence --program vqe_h2.star --json\n" +
			"  reprise rerun 7 --program vqe_h2.star --arg iterations=30 --continue --wait",
	}, o.onCluster, o.offline)
	command.Args = func(command *cobra.Command, args []string) error {
		if dash := command.ArgsLenAtDash(); dash > 0 {
			args = args[:dash]
		}
		return cobra.ExactArgs(1)(command, args)
	}
	flags := command.Flags()
	flags.StringVar(&o.program, "program", "", "the `FILE` to run, or - for Starlark on standard input")
	flags.StringArrayVar(&o.args, "arg", nil, "change one argument of main, as `NAME=VALUE`; a value that is not JSON is a string")
	flags.StringVar(&o.argsJSON, "args", "", "replace the arguments of main, as a `JSON` object or @FILE")
	// Goes on past the record, and spends no device time on the outcomes that it borrows. Off, as it starts a job and uses quota: set it
	// when a rerun stops for lack of outcomes. The time saved is not measured; borrowing 280 MiB took 11 s (journal/rerun.md).
	flags.BoolVar(&o.continues, "continue", false, "start a new job that books real time where the record ends")
	// Gives the result in the same command. Off, as a window may be days away: set it when the next step needs the result. Gain not
	// measured (journal/cli.md).
	flags.BoolVar(&o.wait, "wait", false, "with --continue, wait for that job to end, and print its result")
	flags.StringVar(&o.requestID, "request-id", "", "with --continue, asking again with the same `ID` returns the same job")
	o.addScriptFlags(command)
	return command
}

// rerunRequest reads the program, and lays --arg over the job's own arguments.
func (o *rerunOptions) rerunRequest(command *cobra.Command, job *reprisev1.Job) (*reprisev1.RerunRequest, error) {
	if o.debugs() {
		return nil, fmt.Errorf("job %d is no Python script's; `reprise inspect %d` shows a Starlark program's variables", job.Id, job.Id)
	}
	if command.Flags().Changed("memory") || command.Flags().Changed("time") {
		return nil, fmt.Errorf("--memory and --time are for Python scripts; a Starlark program has the limits of job %d", job.Id)
	}
	if o.program == "" || command.Flags().NArg() > 1 {
		return nil, fmt.Errorf("job %d is no Python script's, so name the Starlark file with --program, and any arguments with --arg", job.Id)
	}
	if !command.Flags().Changed("args") && len(o.args) > 0 {
		o.argsJSON = job.GetSpec().GetArgsJson()
	}
	o.onFault = "retry" // request checks it
	r, err := o.request(command, o.program)
	if err != nil {
		return nil, err
	}
	return &reprisev1.RerunRequest{Job: job.Id, Filename: r.Filename, Source: r.Source, ArgsJson: r.Spec.ArgsJson}, nil
}

func (o *rerunOptions) onCluster(ctx context.Context, r remote, id uint64, _ []string) error {
	found, err := client.Call(ctx, r.api, client.API.GetJob, &reprisev1.GetJobRequest{Job: id})
	if err != nil {
		return err
	}
	if record.ManifestOf(found.Job.Spec) != nil {
		return o.scriptOfJob(ctx, r, found.Job)
	}
	request, err := o.rerunRequest(r.command, found.Job)
	if err != nil {
		return err
	}
	progress, end := r.progress("epochs read")
	if !o.continues {
		result, err := r.api.Rerun(ctx, request, progress)
		if end(); err != nil {
			return err
		}
		return r.showRerun(result)
	}
	continuation, err := r.api.Continue(ctx, &reprisev1.ContinueRequest{RequestId: o.requestID, Rerun: request}, progress)
	if end(); err != nil {
		return err
	}
	job := continuation.Job
	r.note("Job %d continues job %d, and may borrow %d of its outcomes; `reprise commands %d` shows which it did.", job.Id, id, continuation.Borrowable, job.Id)
	if o.wait && !client.Final(job.State) {
		if job, err = r.await(ctx, job.Id); err != nil {
			return err
		}
	}
	if job.UnusedOutcomes > 0 {
		r.note("It left %d of those outcomes unused, since the processes that had them did not send the same commands again.", job.UnusedOutcomes)
	}
	return r.showOutcome(job)
}

func (o *rerunOptions) offline(out *printer, verdict *evidence.Verdict, recording *rerun.Recording) error {
	job := verdict.Job
	if o.continues {
		return fmt.Errorf("--continue needs the cluster that ran job %d; give that number in place of the file", job.Id)
	}
	if record.ManifestOf(job.Spec) != nil {
		recorded, err := verdict.Script()
		if err != nil {
			return err
		}
		file, err := os.Open(out.command.Flags().Arg(0))
		if err != nil {
			return err
		}
		defer file.Close()
		fetch, err := evidence.Fetcher(file)
		if err != nil {
			return err
		}
		recorded.FetchWith(fetch)
		return o.rerunScript(out, recorded, !isOwnEvidence(out.command, job))
	}
	request, err := o.rerunRequest(out.command, job)
	if err != nil {
		return err
	}
	if args := request.ArgsJson; args != "" && (!json.Valid([]byte(args)) || !strings.HasPrefix(strings.TrimSpace(args), "{")) {
		return errors.New(`--args is not a JSON object, such as '{"rounds": 20}'`)
	}
	result, err := recording.Run(out.command.Context(), rerun.Program{Filename: request.Filename, Source: request.Source, ArgsJSON: request.ArgsJson})
	if err != nil {
		return err
	}
	return out.showRerun(result.Rerun)
}

func (p *printer) showRerun(r *reprisev1.Rerun) error {
	values := newTable("PROCESS", "NAME", "VALUE")
	emitted := make([]format.Object, len(r.Telemetry))
	for i, e := range r.Telemetry {
		value := format.EmittedFloat(e.GetFloat())
		if e.GetValue() != nil {
			value = format.Payload(e.GetValue())
		}
		if emitted[i] = object("process", e.Process, "name", e.Name, "value", value); i < shownValues {
			values.add(e.Process, e.Name, value)
		}
	}
	text := fmt.Sprintf("This is a rerun on the recorded results of job %d, not that job. No device was used.\n\n", r.RerunOf)
	if len(emitted) > 0 {
		text += values.String() + more("", uint64(len(emitted)), shownValues, "values, which --json lists") + "\n"
	}
	if r.TelemetryOmitted > 0 {
		text += fmt.Sprintf("Values left out for their size: %d.\n\n", r.TelemetryOmitted)
	}
	summary := new(table)
	summary.detail("state", r.State)
	summary.detail("commands", fmt.Sprintf("matched %d of the %d recorded", r.CommandsMatched, r.CommandsRecorded))
	summary.detail("error", strings.TrimSpace(r.Error))
	if r.Asked != nil {
		summary.detail("asked", describeCommand(r.Asked))
		summary.detail("recorded", cmp.Or(describeCommand(r.Recorded), "no further command"))
	}
	summary.detail("result", format.Payload(r.Result))
	if r.Basis != nil {
		summary.detail("compared", cmp.Or(r.Differs, "its output, result and ending are the job's"))
		summary.addBasis(r.Basis)
	}
	var failed error
	if r.State != rerun.Succeeded {
		failed = fmt.Errorf("the rerun %s: %s", r.State, r.Error)
	}
	return errors.Join(p.recorded(r, format.Message(r).With("telemetry", emitted), text+summary.String()), failed)
}
