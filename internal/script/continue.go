package script

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/client"
	"github.com/reprise-grid/reprise/internal/script/notebook"
	"github.com/reprise-grid/reprise/internal/script/packages"
	"github.com/reprise-grid/reprise/internal/script/process"
	"github.com/reprise-grid/reprise/internal/script/record"
)

// Continue submits a job that borrows a record's answers for as long as its script asks the same. Run then runs the bundle.
func Continue(ctx context.Context, api *client.Client, r *record.Record, o RerunOptions) (*reprisev1.Job, *Bundle, error) {
	if _, err := process.FindPython(o.Python); err != nil {
		return nil, nil, err
	}
	b, err := o.bundle(r)
	if err != nil {
		return nil, nil, err
	}
	if slices.Equal(b.Manifest.Requirements, r.Manifest.Requirements) {
		b.lock, err = r.Lock(), o.checkLock(ctx, r)
	} else if err = b.FitCluster(ctx, api, false, o.note); err == nil && (o.Installer != nil || r.Lock() != nil) {
		err = b.CheckPackages(ctx, o.Options)
	}
	if err != nil {
		return nil, nil, err
	}
	b.Manifest.Continues = r.Job.Id
	if b.Manifest.ComparesNeeds = r.Manifest.ComparesNeeds; b.Manifest.Format < 3 && (o.Program != "" || !slices.Equal(b.Manifest.Args, r.Manifest.Args)) {
		b.Manifest.ComparesNeeds = true
	}
	project, err := projectAfter(ctx, api, r.Job)
	if err != nil {
		return nil, nil, err
	}
	job, err := Submit(ctx, api, b, &reprisev1.JobSpec{Project: project, Seed: record.SeedOf(r.Job), Tags: r.Job.Spec.Tags, Hold: r.Job.Spec.Hold})
	return job, b, err
}

// continuesSetting is nil unless the script runs among files that the job which it continues may have added to.
func (h *host) continuesSetting() any {
	if h.record.Manifest.Continues == 0 || h.act == nil || h.options.Hosted.Folder != "" {
		return nil
	}
	return map[string]any{"job": h.record.Manifest.Continues, "since": time.Now().UnixNano()}
}

// projectAfter returns a job's project if the job is the caller's, or they may use its quota. Otherwise the grid chooses.
func projectAfter(ctx context.Context, api *client.Client, job *reprisev1.Job) (string, error) {
	project := cmp.Or(job.AskedProject, job.Spec.Project)
	if caller, err := client.Call(ctx, api, client.API.WhoAmI, &reprisev1.WhoAmIRequest{}); err != nil || caller.User == job.Owner {
		return project, err
	}
	usable, err := client.Call(ctx, api, client.API.ListUsage, &reprisev1.ListUsageRequest{})
	if slices.ContainsFunc(usable.GetUsage(), func(u *reprisev1.Usage) bool { return u.Quota.GetProject() == project }) {
		return project, nil
	}
	return "", err
}

// bundle returns the recorded files, with the new program and its modules in place of those that have their names.
func (o RerunOptions) bundle(r *record.Record) (*Bundle, error) {
	b, err := bundleOf(r)
	if err != nil {
		return nil, err
	}
	if o.Args != nil {
		b.Manifest.Args = o.Args
	}
	if o.Program == "" {
		return b, nil
	}
	changed, err := Pack(o.Program, nil, b.Manifest.Args)
	if err != nil {
		return nil, err
	}
	if err := changed.Require(nil, o.Installer != nil, o.note); err != nil {
		return nil, err
	}
	// All else is the job's, such as its input folders.
	sources := changed.Manifest
	changed.fetch, changed.Manifest = b.fetch, b.Manifest
	changed.Manifest.Format, changed.Manifest.Main = sources.Format, sources.Main
	changed.Manifest.Files, changed.Manifest.Requirements = sources.Files, sources.Requirements
	switch { // The record's answers fit only its own seeds and strands.
	case b.Manifest.Format >= record.Version:
		changed.Manifest.Format = max(changed.Manifest.Format, b.Manifest.Format)
	case notebook.Is(o.Program):
		return nil, fmt.Errorf("the record of job %d is older than notebooks, and fits only a script", r.Job.GetId())
	default:
		changed.Manifest.Format = b.Manifest.Format
	}
	changed.setRequirements(packages.Requirements(changed.Manifest.Requirements).After(b.Manifest.Requirements, r.Lock()))
	for _, file := range b.Manifest.Files {
		if changed.find(file.Name) < 0 {
			changed.Manifest.Files = append(changed.Manifest.Files, file)
		}
	}
	return changed, nil
}

// Unpack writes a record's script, modules and inputs to a new folder.
func Unpack(ctx context.Context, r *record.Record, folder string, o Options) error {
	b, err := bundleOf(r)
	if err == nil {
		err = os.Mkdir(folder, 0o777)
	}
	if err == nil {
		_, err = b.unpack(ctx, folder, o)
	}
	return err
}
