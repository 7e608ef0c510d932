package commands

import (
	"context"
	"errors"
	"fmt"
	"math"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/client"
	"github.com/reprise-grid/reprise/internal/core/hosting"
	"github.com/reprise-grid/reprise/internal/script"
	"github.com/reprise-grid/reprise/internal/script/record"
)

// programFlags mean nothing for a script.
var programFlags = []string{"arg", "args", "parts", "serves", "allow", "link", "millicores", "memory-mib"}

// hostingOptions are those of a script that is submitted.
type hostingOptions struct {
	bundleOptions
	flags *pflag.FlagSet
	needs reprisev1.Hosting
	limit time.Duration
	await bool
}

func (o *hostingOptions) addTo(command *cobra.Command) {
	o.flags, o.needs.MemoryMib = pflag.NewFlagSet("script", pflag.ContinueOnError), record.DefaultMemoryMiB
	o.addFlags(o.flags)
	o.flags.StringVar(&o.needs.Environment, "env", record.DefaultEnvironment, "the `name` of the runners' Python environment for the script")
	o.flags.Uint32Var(&o.needs.Cores, "cores", 0, "the cores that the script may use (default: as --threads)")
	o.flags.Var((*mebibytes)(&o.needs.MemoryMib), "memory", "what the script's processes may use together, such as 500M or 8G")
	o.flags.DurationVar(&o.limit, "time", record.DefaultSeconds*time.Second, "how long the script may hold a runner, waits for devices included")
	// Queues a script for a runner that is yet to start. Off, as a misspelt --env would wait for ever: set it where Slurm starts runners.
	// It has no gain to measure (journal/runners.md).
	o.flags.BoolVar(&o.await, "await-runner", false, "queue the script even if none of today's runners could take it")
	command.Flags().AddFlagSet(o.flags)
}

// isScript is true of a notebook too.
func isScript(path string) bool {
	return slices.Contains([]string{".py", ".ipynb"}, strings.ToLower(filepath.Ext(path)))
}

func (o *hostingOptions) checkArguments(command *cobra.Command, args []string) (err error) {
	python := len(args) > 0 && isScript(args[0])
	command.Flags().Visit(func(flag *pflag.Flag) {
		if python && slices.Contains(programFlags, flag.Name) {
			err = fmt.Errorf("--%s is for a Starlark program, and not for a Python script", flag.Name)
		} else if !python && o.flags.Lookup(flag.Name) != nil {
			err = fmt.Errorf("--%s is for a Python script, whose name ends in .py or .ipynb", flag.Name)
		}
	})
	switch {
	case err != nil:
		return err
	case !python:
		return cobra.ExactArgs(1)(command, args)
	case o.limit < time.Second || o.limit.Seconds() > math.MaxUint32:
		return errors.New("--time must be from 1s to 100 years")
	}
	return o.checkScript(command, args)
}

func (o *hostingOptions) request(ctx context.Context, r remote, args []string, spec *reprisev1.JobSpec) (*reprisev1.SubmitRequest, *script.Bundle, error) {
	bundle, err := o.pack(ctx, r, args, true)
	if err == nil && len(bundle.Manifest.Requirements) > 0 {
		err = o.chooseRunners(ctx, r)
	}
	if err != nil {
		return nil, nil, err
	}
	if !r.command.Flags().Changed("cores") {
		o.needs.Cores = uint32(o.threads)
	}
	o.needs.Seconds, spec.Hosting = uint32(math.Ceil(o.limit.Seconds())), &o.needs
	bundle.Manifest.Planned = record.Planned(spec)
	request, err := record.Submission(bundle.Manifest, spec)
	return request, bundle, err
}

// submit also gives the job a script's files, unless the bundle is nil.
func (o *hostingOptions) submit(ctx context.Context, r remote, request *reprisev1.SubmitRequest, bundle *script.Bundle) (*reprisev1.Job, error) {
	if bundle != nil {
		if err := script.CheckFormat(ctx, r.patient(), &bundle.Manifest); err != nil {
			return nil, err
		}
	}
	job, err := r.patient().Submit(ctx, request)
	if err != nil || bundle == nil || client.Final(job.State) {
		return job, err
	}
	if job.Spec.GetHosting() == nil {
		_, err := r.api.Cancel(ctx, job.Id)
		return nil, errors.Join(errors.New("this cluster has no runners until its upgrade is complete; use `reprise run` meanwhile"), err)
	}
	if job, err = r.api.Job(ctx, job.Id); err != nil {
		return nil, err
	}
	// A repeated request may find a job that has begun.
	if !o.await && job.ShownState != record.Interrupted && strings.HasPrefix(job.WaitingFor, hosting.Unsuited) {
		_, err := r.api.Cancel(ctx, job.Id)
		return nil, errors.Join(fmt.Errorf("job %d is cancelled, as the cluster lacks %s; `reprise cluster` lists what runners offer, "+
			"--await-runner waits for another, and `reprise run` needs none", job.Id, job.WaitingFor), err)
	}
	err = script.Upload(ctx, r.api, job.Id, bundle, script.Options{Progress: r.bar})
	// After any other failure, the same request can complete the upload.
	if script.RefusalOf(err) != nil {
		// The job of a repeated request has its files, and may just have ended.
		if latest, failure := r.api.Job(ctx, job.Id); failure == nil && client.Final(latest.State) {
			return latest, nil
		}
		_, failure := r.api.Cancel(ctx, job.Id)
		return nil, errors.Join(fmt.Errorf("job %d is cancelled: %w", job.Id, err), failure)
	} else if err == nil && job.Unstarted {
		return r.api.Release(ctx, job.Id)
	}
	return job, err
}

// mebibytes is a flag for a size. As in Slurm, a bare number is in MiB, and all units are binary.
type mebibytes uint32

func (m *mebibytes) Type() string { return "size" }

func (m *mebibytes) String() string {
	if *m == 0 {
		return "0"
	}
	return fmt.Sprintf("%dM", *m)
}

func (m *mebibytes) Set(text string) error {
	upper := strings.ToUpper(text)
	digits := strings.TrimRight(upper, "MGTIB ")
	units := map[string]float64{"": 1, "M": 1, "MB": 1, "MIB": 1, "G": 1 << 10, "GB": 1 << 10, "GIB": 1 << 10, "T": 1 << 20, "TB": 1 << 20, "TIB": 1 << 20}
	number, err := strconv.ParseFloat(digits, 64)
	if size := number * units[strings.TrimSpace(upper[len(digits):])]; err == nil && size >= 1 && size <= math.MaxUint32 {
		*m = mebibytes(size)
		return nil
	}
	return errors.New("write a size such as 500M or 8G")
}
