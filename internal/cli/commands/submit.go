package commands

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"path/filepath"
	"strings"
	"sync"
	"unicode/utf8"

	"connectrpc.com/connect"
	"github.com/spf13/cobra"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/client"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/platform/format"
	"github.com/reprise-grid/reprise/internal/script"
)

type submitOptions struct {
	spec      reprisev1.JobSpec
	args      []string
	argsJSON  string
	onFault   string
	requestID string
	wait      bool
	script    hostingOptions
	after     []string
}

func newSubmitCommand() *cobra.Command {
	return new(submitOptions).command(&cobra.Command{
		Use:   "submit FILE [-- ARGS]",
		Short: "Start a job from a Starlark program, or from a Python script on a runner",
		Long: "Start a job from a Starlark program, or with -, from standard input. A FILE.py runs on a runner, and starts again after any crash.\n\n" +
			"The exit code is 1 if the job is refused or, with --wait, ends in any state but succeeded.",
		Example: "  reprise submit examples/vqe_h2.star --wait\n" +
			"  reprise submit fit.py --input data.csv --memory 8G -- --rounds 20\n" +
			"  reprise submit examples/maxcut.star --arg rounds=20 --arg 'edges=[[0,1],[1,2]]' --json",
	}, func(*cobra.Command, *reprisev1.SubmitRequest) error { return nil })
}

// command completes one that submits a file. complete adds to the request what only that command has.
func (o *submitOptions) command(command *cobra.Command, complete func(*cobra.Command, *reprisev1.SubmitRequest) error) *cobra.Command {
	command.Args = o.script.checkArguments
	connected(command, func(ctx context.Context, r remote, args []string) error {
		request, bundle, err := o.submission(ctx, r, args)
		if err != nil {
			return err
		} else if err := complete(command, request); err != nil {
			return err
		}
		return o.run(ctx, r, request, bundle)
	})
	o.script.addTo(command)
	flags := command.Flags()
	// Gives the result in the same command. Off, as a window may be days away: set it when the next step needs the result. Gain not
	// measured (journal/cli.md).
	flags.BoolVar(&o.wait, "wait", false, "wait for the job to end, and print its result")
	flags.StringArrayVar(&o.args, "arg", nil, "one argument of main, as `NAME=VALUE`; a value that is not JSON is a string")
	flags.StringVar(&o.argsJSON, "args", "", "the arguments of main, as a `JSON` object or @FILE")
	flags.StringVar(&o.requestID, "request-id", "", "submitting again with the same `ID` returns the same job")
	flags.StringVar(&o.spec.Name, "name", "", "a name to show in lists (default: the file's)")
	flags.StringSliceVar(&o.after, "after", nil, "start once these `jobs` or arrays have succeeded, and take their results")
	// Runs an analysis on what there is. Off, so that none silently lacks points: set it if the program checks. It has no gain to
	// measure (journal/studies.md).
	flags.BoolVar(&o.spec.AfterAny, "after-any", false, "start however they end, with None for each missing result")
	flags.Uint32Var(&o.spec.Parts, "parts", 1, "how many parts the job has, each of which can use a core")
	flags.StringVar(&o.onFault, "on-fault", "retry", "what a fault does to the job: retry, abort or abort_owner")
	flags.StringVar(&o.spec.Group, "group", "", "the group of your jobs that abort_owner terminates together")
	flags.StringVar(&o.spec.Project, "project", "", "the project whose quota pays for device time")
	flags.StringVar(&o.spec.Serves, "serves", "", "the `name` under which other jobs may link to this one")
	flags.StringSliceVar(&o.spec.Allow, "allow", nil, "the `researchers` who may link to it, or *")
	flags.StringSliceVar(&o.spec.Links, "link", nil, "the `services` that the job may call")
	flags.Uint64Var(&o.spec.Replaces, "replaces", 0, "a terminated `job` of yours, whose place this one takes")
	// Keeps the job from inheriting others' faults. Off, as a working device stood idle for half of the time that a waiting job could
	// have used, while freed time was closed to most: set it when isolation matters more than an early window. Gain not measured
	// (journal/freed-time.md).
	flags.BoolVar(&o.spec.NoFreedTime, "no-freed-time", false, "take no time or quota that faults free, and so stay out of their scopes")
	flags.Uint64Var(&o.spec.Seed, "seed", 0, "seed the random streams (default: the job's number)")
	addAmendableFlags(command, &o.spec)
	flags.Uint32Var(&o.spec.Millicores, "millicores", 0, "the fuel of each part, in thousandths of a core (default: the cluster's)")
	flags.Uint32Var(&o.spec.MemoryMib, "memory-mib", 0, "the memory of each part (default: the cluster's)")
	return command
}

func (o *submitOptions) run(ctx context.Context, r remote, request *reprisev1.SubmitRequest, bundle *script.Bundle) error {
	job, err := o.script.submit(ctx, r, request, bundle)
	if err != nil {
		if code := connect.CodeOf(err); code == connect.CodeUnavailable || code == connect.CodeDeadlineExceeded || ctx.Err() != nil {
			r.note("The job may have been saved. To be sure of one job, submit again with --request-id %s", request.RequestId)
		}
		return err
	}
	if o.wait && !client.Final(job.State) {
		doing := "is " + cmp.Or(job.ShownState, "running")
		if job.WaitingFor != "" && bundle != nil {
			doing = "waits for " + format.Text(job.WaitingFor)
		}
		further := fmt.Sprintf("`reprise logs %d --follow` shows its records", job.Id)
		if job.Spec.GetArray() != nil || job.Spec.GetSchedule() != nil {
			further = fmt.Sprintf("`reprise jobs 'parent = %d'` lists its members", job.Id)
		}
		r.note("Job %d %s. Ctrl-C stops only the wait; %s.", job.Id, doing, further)
		if job, err = r.await(ctx, job.Id); err != nil {
			return err
		}
	}
	return r.showOutcome(job)
}

// patient returns a client that says so if a submission has to wait for room.
func (r remote) patient() *client.Client {
	var told sync.Once
	return r.api.Waiting(func(reason string) {
		told.Do(func() { r.note("Waiting, since %s. Ctrl-C gives up.", format.Text(reason)) })
	})
}

// submission returns a bundle if the file is a script.
func (o *submitOptions) submission(ctx context.Context, r remote, args []string) (request *reprisev1.SubmitRequest, bundle *script.Bundle, err error) {
	command := r.command
	policy, known := reprisev1.OnFault_value["ON_FAULT_"+strings.ToUpper(strings.ReplaceAll(o.onFault, "-", "_"))]
	if !known {
		return nil, nil, fmt.Errorf("--on-fault %q is not retry, abort or abort_owner", o.onFault)
	}
	o.spec.OnFault = reprisev1.OnFault(policy)
	if command.Flags().Changed("after") && len(o.after) == 0 { // A shell's variable may have been unset.
		return nil, nil, errors.New("--after is empty; name a job, or leave it out")
	}
	for _, text := range o.after {
		id, err := parseID("job", text)
		if err != nil {
			return nil, nil, fmt.Errorf("--after %w", err)
		}
		o.spec.After = append(o.spec.After, id)
	}
	if command.Flags().Changed("seed") && o.spec.Seed == 0 {
		o.spec.Seed = model.ZeroSeed
	}
	if isScript(args[0]) {
		request, bundle, err = o.script.request(ctx, r, args, &o.spec)
	} else {
		request, err = o.request(command, args[0])
	}
	if err == nil {
		request.RequestId = o.requestID
	}
	return request, bundle, err
}

func (o *submitOptions) request(command *cobra.Command, path string) (*reprisev1.SubmitRequest, error) {
	source, err := readText(command, path)
	if err != nil {
		return nil, err
	} else if err := script.CheckSource(path, []byte(source)); err != nil {
		return nil, err
	}
	if o.spec.ArgsJson, err = o.arguments(command); err != nil {
		return nil, err
	}
	filename := strings.ToValidUTF8(filepath.Base(path), "?")
	if path == "-" {
		filename = "main.star"
	}
	if !command.Flags().Changed("name") {
		o.spec.Name = strings.TrimSuffix(filename, filepath.Ext(filename))
	}
	return &reprisev1.SubmitRequest{Filename: filename, Source: source, Spec: &o.spec}, nil
}

// arguments joins --args and --arg. Values stay as they were written, so 1.0 remains a float.
func (o *submitOptions) arguments(command *cobra.Command) (text string, err error) {
	text = o.argsJSON
	if path, isFile := strings.CutPrefix(text, "@"); isFile {
		if text, err = readText(command, path); err != nil {
			return "", err
		}
	}
	if command.Flags().Changed("args") && strings.TrimSpace(text) == "" {
		return "", fmt.Errorf("--args %q is empty; write {} for no arguments", o.argsJSON)
	}
	if !utf8.ValidString(text + strings.Join(o.args, " ")) {
		return "", errors.New("an argument is not UTF-8 text; use a UTF-8 locale")
	}
	if len(o.args) == 0 {
		return text, nil
	}
	given, isObject := members(cmp.Or(text, "{}"))
	if !isObject {
		return "", errors.New(`--args is not a JSON object, such as '{"rounds": 20}'`)
	}
	for _, arg := range o.args {
		name, value, err := assignment(arg)
		if err != nil {
			return "", fmt.Errorf("--arg %w", err)
		}
		given = append(given, argument(name, value))
	}
	// As in a dict, a name keeps its first place and takes its last value.
	var values format.Object
	places := map[string]int{}
	for _, field := range given {
		if place, seen := places[field.Key]; seen {
			values[place] = field
		} else {
			places[field.Key], values = len(values), append(values, field)
		}
	}
	joined, err := format.Marshal(values)
	return string(joined), err
}

// argument takes a value that is not JSON for a string.
func argument(name, value string) format.Field {
	if json.Valid([]byte(value)) {
		return format.Field{Key: name, Value: json.RawMessage(value)}
	}
	return format.Field{Key: name, Value: value}
}

// members lists those of a JSON object in their order, which a program can see.
func members(text string) (fields []format.Field, isObject bool) {
	tokens := json.NewDecoder(strings.NewReader(text))
	if first, _ := tokens.Token(); first != json.Delim('{') || !json.Valid([]byte(text)) {
		return nil, false
	}
	for tokens.More() {
		var value json.RawMessage
		name, err := tokens.Token()
		if err != nil || tokens.Decode(&value) != nil {
			return nil, false
		}
		fields = append(fields, format.Field{Key: fmt.Sprint(name), Value: value})
	}
	return fields, true
}
