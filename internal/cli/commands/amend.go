package commands

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/spf13/cobra"

	"github.com/reprise-grid/reprise/api/reprisev1"
)

// tagsFlag gathers tags, each given as NAME=VALUE or as a bare name.
type tagsFlag struct{ tags *map[string]string }

func (tagsFlag) Type() string   { return "tag" }
func (tagsFlag) String() string { return "" }

func (f tagsFlag) Set(tag string) error {
	if !utf8.ValidString(tag) {
		return fmt.Errorf("the tag %q is not UTF-8 text; use a UTF-8 locale", tag)
	} else if *f.tags == nil {
		*f.tags = map[string]string{}
	}
	name, text, _ := strings.Cut(tag, "=")
	(*f.tags)[name] = text
	return nil
}

func listTags(tags map[string]string) (listed []string) {
	for _, name := range slices.Sorted(maps.Keys(tags)) {
		if tags[name] != "" {
			name += "=" + tags[name]
		}
		listed = append(listed, name)
	}
	return listed
}

// addAmendableFlags adds those that tag and share a new job.
func addAmendableFlags(command *cobra.Command, spec *reprisev1.JobSpec) {
	flags := command.Flags()
	flags.Var(tagsFlag{&spec.Tags}, "tag", "a tag to find the job by, as `NAME[=VALUE]`")
	flags.StringSliceVar(&spec.SharedWith, "share", nil, "the `researchers`, or project:NAME, who may read, message, cancel and tag the job")
	flags.StringSliceVar(&spec.ReadableBy, "readable-by", nil, "the `researchers`, or project:NAME, who may only read the job")
	// Keeps the job replayable for good. Off, as its history then takes room for good: set it for results that may be published
	// (journal/horizon.md).
	flags.BoolVar(&spec.Hold, "hold", false, "keep the job's log, replay and files when older history is deleted")
}

// amendingCommand completes one that takes a job, and words that make up a change to it.
func amendingCommand(command *cobra.Command, change func(ctx context.Context, r remote, request *reprisev1.AmendJobRequest, words []string) error) *cobra.Command {
	return connected(command, forJob(func(ctx context.Context, r remote, id uint64, words []string) error {
		request := &reprisev1.AmendJobRequest{Job: id}
		if err := change(ctx, r, request, words); err != nil {
			return err
		}
		job, err := r.api.Amend(ctx, request)
		if err != nil {
			return err
		}
		return r.showJob(job)
	}))
}

func newTagCommand() *cobra.Command {
	var remove []string
	command := amendingCommand(&cobra.Command{
		Use:     "tag JOB [NAME[=VALUE]...]",
		Short:   "Set or remove a job's tags, however long ago it ended",
		Example: "  reprise tag 7 molecule=LiH paper=fig3\n  reprise tag 7 --remove paper",
		Args:    cobra.MinimumNArgs(1),
	}, func(_ context.Context, _ remote, request *reprisev1.AmendJobRequest, tags []string) (err error) {
		for request.RemoveTags = remove; len(tags) > 0 && err == nil; tags = tags[1:] {
			err = tagsFlag{&request.Tags}.Set(tags[0])
		}
		return err
	})
	command.Flags().StringArrayVar(&remove, "remove", nil, "remove the tag of this `name`")
	return command
}

func newShareCommand() *cobra.Command {
	var readOnly bool
	command := amendingCommand(&cobra.Command{
		Use:     "share JOB NAME...",
		Short:   "Let researchers, or a project's members, read and control a job",
		Example: "  reprise share 7 ada grace\n  reprise share 7 project:chem --read-only",
		Args:    cobra.MinimumNArgs(2),
	}, func(_ context.Context, _ remote, request *reprisev1.AmendJobRequest, names []string) error {
		if readOnly {
			request.ReadableBy = names
		} else {
			request.SharedWith = names
		}
		return nil
	})
	// Keeps them from changing the job. Off, as sharing has always given control: set it for anyone who needs only the results.
	// It has no gain to measure (journal/amendments.md).
	command.Flags().BoolVar(&readOnly, "read-only", false, "they may read and replay the job, but not message, cancel or tag it")
	return command
}

func newUnshareCommand() *cobra.Command {
	return amendingCommand(&cobra.Command{
		Use:     "unshare JOB NAME...",
		Short:   "Stop sharing a job with researchers or projects",
		Example: "  reprise unshare 7 grace project:chem",
		Args:    cobra.MinimumNArgs(2),
	}, func(ctx context.Context, r remote, request *reprisev1.AmendJobRequest, names []string) error {
		// The look is only for the note, and the amendment reports any error that matters. Members may have names of their own.
		job, err := r.api.Job(ctx, request.Job)
		for _, name := range names {
			if err == nil && job.Members == nil && !slices.Contains(slices.Concat(job.Spec.GetSharedWith(), job.Spec.GetReadableBy()), name) {
				r.note("Job %d was not shared under the name %q.", job.Id, name)
			}
		}
		request.Unshare = names
		return nil
	})
}
