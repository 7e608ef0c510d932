package commands

import (
	"context"
	"fmt"
	"maps"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/client"
	"github.com/reprise-grid/reprise/internal/history/search"
	"github.com/reprise-grid/reprise/internal/platform/format"
)

// metricJobs are the most whose numbers one call reads.
const metricJobs = 10_000

type searchOptions struct {
	owner, name, device string
	since, until        string
	tags, states        []string
	live                bool
	before              uint64
	limit               uint32
	show                []string
	metric              string
}

func newJobsCommand() *cobra.Command {
	o := new(searchOptions)
	command := connected(&cobra.Command{
		Use:   "jobs [CONDITION...]",
		Short: "List or search jobs, newest first",
		Long: "List the jobs that meet all conditions and flags, newest first.\n\n" +
			"A condition compares a field with a value, by =, !=, <, <=, >, >= or ~ (contains), and may use and, or and brackets.\n" +
			"The fields are " + search.FieldNames() + ".",
		Example: "  reprise jobs --live\n  reprise jobs --tag molecule=LiH --since 30d 'args.r > 1.5' --show args.r,result.energy\n" +
			"  reprise jobs 'device = beta/q1 and settings.readout_error > 0.02 or fault = 412'\n  reprise jobs --tag study=h2 --metric energy > energy.csv",
	}, o.run)
	flags := command.Flags()
	flags.StringVar(&o.owner, "owner", "", "only this researcher's jobs")
	flags.StringVar(&o.name, "name", "", "only jobs of this name")
	flags.StringArrayVar(&o.tags, "tag", nil, "only jobs with this tag, as `NAME[=VALUE]`")
	flags.StringSliceVar(&o.states, "state", nil, "only jobs in one of these `states`")
	flags.StringVar(&o.device, "device", "", "only jobs that have had results from this device")
	flags.StringVar(&o.since, "since", "", "only jobs submitted from this `time` on, such as 2027-01-31, or 30d or 12h ago")
	flags.StringVar(&o.until, "until", "", "only jobs submitted before this `time`")
	// Leaves out the jobs that have ended. Off, so that no result is hidden: set it to see what still runs. Gain not measured, and no
	// journal entry covers it.
	flags.BoolVar(&o.live, "live", false, "only jobs that have not ended")
	flags.Uint64Var(&o.before, "before", 0, "start below this `job`")
	flags.Uint32Var(&o.limit, "limit", 100, "the most jobs to list; --metric has no limit by default")
	flags.StringSliceVar(&o.show, "show", nil, "add columns for these `fields`: tags, arguments, results, device or settings")
	flags.StringVar(&o.metric, "metric", "", "print, as CSV, the numbers that the jobs have emitted under this `name`")
	command.MarkFlagsMutuallyExclusive("show", "metric")
	command.PreRun = func(*cobra.Command, []string) {
		if o.metric != "" && !flags.Changed("limit") {
			o.limit = math.MaxInt32
		}
	}
	return command
}

// conditions returns those that the flags stand for.
func (o *searchOptions) conditions() (where []string, _ error) {
	for field, text := range map[string]string{"name": o.name, "device": o.device} {
		if text != "" {
			where = append(where, search.Equals(field, text))
		}
	}
	for _, tag := range o.tags {
		if name, text, valued := strings.Cut(tag, "="); valued {
			where = append(where, search.Equals("tags."+name, text))
		} else {
			where = append(where, strconv.Quote("tags."+name))
		}
	}
	var states []string
	for _, state := range o.states {
		states = append(states, search.Equals("state", state))
	}
	if states != nil {
		where = append(where, strings.Join(states, " or "))
	}
	for operator, text := range map[string]string{">=": o.since, "<": o.until} {
		if text == "" {
			continue
		}
		at, err := search.ParseTime(text, time.Now(), time.Local)
		if err != nil {
			return nil, fmt.Errorf("%q is no time; %w", text, err)
		}
		where = append(where, "submitted "+operator+at.Format(time.RFC3339Nano))
	}
	return where, nil
}

func (o *searchOptions) run(ctx context.Context, r remote, args []string) error {
	where, err := o.conditions()
	if err != nil {
		return err
	}
	settings := map[uint64]string{}
	jobs, next, err := gather(o.before, o.limit, func(before uint64, limit uint32) ([]*reprisev1.Job, uint64, error) {
		response, err := client.Call(ctx, r.api, client.API.ListJobs, &reprisev1.ListJobsRequest{
			Owner: o.owner, LiveOnly: o.live, Before: before, Limit: limit, Where: slices.Concat(where, args), Details: o.show != nil,
		})
		maps.Copy(settings, response.GetSettings())
		return response.GetJobs(), response.GetNextBefore(), err
	})
	if err != nil {
		return err
	} else if next != 0 {
		defer r.note("For older jobs, add --before %d", next)
	}
	if o.metric != "" {
		return r.showMetric(ctx, o.metric, jobs)
	}
	headings := []any{"JOB", "NAME", "OWNER", "STATE", "SUBMITTED", "TOOK"}
	for _, field := range o.show {
		headings = append(headings, field)
	}
	rows, objects := newTable(append(headings, "NOTE")...), []format.Object{}
	for _, job := range jobs {
		cells, fields := []any{job.Id, job.Spec.GetName(), job.Owner, format.State(job), job.SubmittedAt, took(job)}, format.Message(job)
		whole := job
		for _, field := range o.show {
			if search.Lacks(whole, field) {
				if whole, err = r.api.Job(ctx, job.Id); err != nil {
					return err
				}
			}
			texts, err := search.Show(whole, field, settings)
			if err != nil {
				return err
			}
			cells, fields = append(cells, texts), fields.With(field, texts)
		}
		rows.add(append(cells, noteOn(job))...)
		objects = append(objects, fields)
	}
	return r.result(object("jobs", objects), rows.String())
}

func (r remote) showMetric(ctx context.Context, name string, jobs []*reprisev1.Job) error {
	var ids []uint64
	for _, job := range jobs {
		ids = append(ids, job.Id)
	}
	objects, table := []format.Object{}, []byte("job,step,seconds,value\n")
	var expired []uint64
	for some := range slices.Chunk(ids, metricJobs) {
		all, err := r.api.Metric(ctx, name, some...)
		if err != nil {
			return err
		}
		for _, id := range some {
			if all[id].Expired {
				expired = append(expired, id)
			}
			var values []any
			for step, value := range all[id].Values {
				table, values = fmt.Appendf(table, "%d,%d,%g,%g\n", id, step, all[id].Seconds[step], value), append(values, format.EmittedFloat(value))
			}
			if values != nil {
				objects = append(objects, object("job", id, "seconds", all[id].Seconds, "values", values))
			}
		}
	}
	if expired != nil {
		r.note("%d of the jobs have expired, such as job %d, so their numbers are left out.", len(expired), expired[0])
	}
	return r.result(object("series", objects), string(table))
}
