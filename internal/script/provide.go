package script

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/reprise-grid/reprise/internal/platform/backoff"
	"github.com/reprise-grid/reprise/internal/script/packages"
	"github.com/reprise-grid/reprise/internal/script/process"
	"github.com/reprise-grid/reprise/internal/script/record"
)

// A turn waits so long for the index, and then frees its runner as a crash would. A script that has begun has more to lose.
const firstPatience, laterPatience = time.Minute, time.Hour

var indexWaits = backoff.Waits[time.Duration]{First: 250 * time.Millisecond, Most: 10 * time.Second}

const installAdvice = "install that, or name an index for it with --package-index"

// Require adds the packages in requirements files to those that the script's own block names.
// Where nothing would be installed anyway, a block that cannot be used only gets a warning.
func (b *Bundle) Require(files []string, mayInstall bool, warn func(format string, args ...any)) error {
	if b.badBlock != nil && mayInstall {
		return b.badBlock
	} else if b.badBlock != nil {
		warn("Warning: the script's dependencies are not checked, because of %v.", b.badBlock)
	}
	all := packages.Requirements(b.Manifest.Requirements)
	for _, file := range files {
		if err := all.AddFile(file); err != nil {
			return err
		}
	}
	b.setRequirements(all)
	return nil
}

// setRequirements keeps the job from earlier releases, which would run it without them.
func (b *Bundle) setRequirements(all []string) {
	if b.Manifest.Requirements = all; len(all) > 0 && b.Manifest.Format >= record.Version {
		b.Manifest.Format = record.Latest
	}
}

// provide returns a script's packages on this machine.
func (o Options) provide(ctx context.Context, python *process.Python, asked packages.Request) (_ packages.Environment, err error) {
	if len(asked.Requirements) == 0 {
		return packages.Environment{Release: func() {}}, nil
	}
	if asked.Base = o.Hosted.Base; o.Hosted.Turn == 0 {
		asked.Owner = "" // The cache is one user's.
		if asked.Base, err = python.Describe(ctx); err != nil {
			return packages.Environment{}, err
		}
	}
	asked.Python, asked.Cores, asked.MemoryMiB = python.Executable(), o.Hosted.Cores, o.Hosted.MemoryMiB
	return o.Installer.Provide(ctx, asked)
}

// checkHere fails unless the interpreter that the options name can have those packages.
func (o Options) checkHere(ctx context.Context, requirements []string, lock packages.Lock) (packages.Lock, error) {
	python, err := process.FindPython(o.Python)
	if err != nil {
		return nil, err
	}
	got, err := o.provide(ctx, python, packages.Request{Requirements: requirements, Lock: lock})
	if errors.As(err, new(*packages.Lacking)) {
		return nil, fmt.Errorf("the script needs %w; %s", err, installAdvice)
	} else if err != nil {
		return nil, fmt.Errorf("the script's packages cannot be installed: %w", err)
	}
	got.Release()
	return got.Lock, nil
}

// CheckPackages fails, before there is a job, unless the script can have its packages here.
func (b *Bundle) CheckPackages(ctx context.Context, o Options) (err error) {
	b.lock, err = o.checkHere(ctx, b.Manifest.Requirements, nil)
	return err
}

// checkLock fails unless a job can go on here with the versions that were installed for it.
func (o Options) checkLock(ctx context.Context, r *record.Record) (err error) {
	if r.Lock() != nil {
		_, err = o.checkHere(ctx, r.Manifest.Requirements, r.Lock())
	}
	return err
}

// checkResume comes before a resume takes the job from its runner.
func (in *incarnation) checkResume(ctx context.Context) error {
	if in.options.Hosted.Turn != 0 || len(record.ManifestOf(in.job.Spec).Requirements) == 0 {
		return nil
	}
	r, err := record.ReadSifted(ctx, in.api, in.job, 0, record.NoLine)
	if err != nil {
		return err
	}
	return in.options.checkLock(ctx, r)
}

// provide gives a host its script's packages, which the caller releases unless there is an error.
func (in *incarnation) provide(ctx context.Context, h *host, b *Bundle) (err error) {
	m := &b.Manifest
	asked := packages.Request{Owner: in.job.Owner, Requirements: m.Requirements, Lock: h.record.Lock()}
	if asked.Lock == nil {
		asked.Lock = b.lock
	}
	if m.InArray {
		asked.Array = cmp.Or(h.record.Job.FilesOf, h.record.Job.Parent) // A retry has the files of the first array.
	}
	isHosted := in.options.Hosted.Turn != 0
	if isHosted {
		h.packages, err = in.awaitIndex(ctx, h, asked)
	} else {
		h.packages, err = in.options.provide(ctx, in.python, asked)
	}
	isLacking, hasBegun := errors.As(err, new(*packages.Lacking)), asked.Lock != nil
	switch {
	case err == nil:
		if h.packages.Lock == nil && len(m.Requirements) > 0 {
			h.say("its requirements are not checked, as this Python has neither pip nor the package `packaging`")
		}
	case ctx.Err() != nil && !errors.As(err, new(packages.Outage)):
		return context.Cause(ctx)
	case isLacking && !isHosted && !hasBegun: // As under plain Python, the script runs with what there is.
		h.say(fmt.Sprintf("the script asks for %v, and runs without; %s", err, installAdvice))
	case isLacking && !isHosted:
		return fmt.Errorf("the script needs %w; %s", err, installAdvice)
	case isLacking:
		err = fmt.Errorf("its runner installs no packages, as it has no package index or no uv, and the script needs %w", err)
		if !hasBegun { // Otherwise the next runner may have an index.
			return process.Exceeded(err.Error())
		}
		return err
	case isHosted && !hasBegun && errors.As(err, new(packages.Refusal)):
		return process.Exceeded("its packages cannot be installed: " + err.Error())
	default:
		return fmt.Errorf("its packages cannot be installed: %w", err)
	}
	return nil
}

// awaitIndex tries again during an outage of that, and has the job's status say so.
func (in *incarnation) awaitIndex(ctx context.Context, h *host, asked packages.Request) (packages.Environment, error) {
	patience := firstPatience
	if asked.Lock != nil {
		patience = laterPatience
	}
	defer h.notices.awaits("")
	var outage packages.Outage
	for until, pause := time.Now().Add(patience), indexWaits.First; ctx.Err() == nil; pause = indexWaits.After(pause) {
		got, err := in.options.provide(ctx, in.python, asked)
		if ctx.Err() != nil && err != nil {
			break
		} else if !errors.As(err, &outage) || time.Now().After(until) {
			return got, err
		}
		h.notices.awaits(outage.Error())
		select {
		case <-ctx.Done():
		case <-time.After(pause):
		}
	}
	if verdict, isOver := errors.AsType[process.Exceeded](context.Cause(ctx)); isOver && outage != "" {
		return packages.Environment{}, errors.Join(process.Exceeded(fmt.Sprintf("%v; until then, %v", verdict, outage)), outage)
	}
	return packages.Environment{}, context.Cause(ctx)
}

// provideForRerun goes on without what is lacking, as a rerun shows what differs.
func (h *host) provideForRerun(ctx context.Context, python *process.Python, m *record.Manifest) (err error) {
	asked := packages.Request{Requirements: m.Requirements}
	if slices.Equal(m.Requirements, h.record.Manifest.Requirements) {
		asked.Lock = h.record.Lock()
	}
	if h.packages, err = h.options.provide(ctx, python, asked); errors.As(err, new(*packages.Lacking)) {
		h.options.note("The script needs %v, and runs without; %s.", err, installAdvice)
	} else if err != nil {
		return fmt.Errorf("the script's packages cannot be installed: %w; without --package-index, it runs with those that are here", err)
	}
	return nil
}

// WriteVersions gives an unpacked script those of its job's packages, under names that none of its own files has.
func WriteVersions(r *record.Record, folder string) (names []string, err error) {
	write := func(name, about string, lines []string) {
		for _, missing := os.Lstat(filepath.Join(folder, name)); missing == nil; _, missing = os.Lstat(filepath.Join(folder, name)) {
			name = "recorded-" + name
		}
		names, err = append(names, name), cmp.Or(err, process.WriteFile(folder, name, func(to io.Writer) error {
			_, err := fmt.Fprintf(to, "# %s\n%s\n", about, strings.Join(lines, "\n"))
			return err
		}))
	}
	asked := r.Lock() != nil
	if asked {
		write("requirements.txt", fmt.Sprintf("The versions that the requirements of job %d came to.", r.Job.Id), packages.Lock(r.Lock()).Versions())
	} else if valid := packages.Requirements(r.Manifest.Requirements).After(nil, nil); len(valid) > 0 {
		asked = true
		write("requirements.txt", fmt.Sprintf("The requirements of job %d.", r.Job.Id), valid)
	}
	if len(r.Environments) > 0 {
		first, name := r.Environments[0], "requirements.txt"
		if asked {
			name = "environment.txt"
		}
		write(name, fmt.Sprintf("All packages of job %d, which began in Python %q on %q.", r.Job.Id, first.Python, first.Platform), packages.LockOf(first.Packages).Versions())
	}
	return names, err
}
