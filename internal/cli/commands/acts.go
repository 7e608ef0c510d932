package commands

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/client"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/history/search"
	"github.com/reprise-grid/reprise/internal/platform/format"
)

// admittedWithin is far longer than a submission waits to become a job.
const admittedWithin = 10 * time.Minute

// act is one with its block, and the reason why the grid rejected it, if it did.
type act struct {
	*reprisev1.Act
	block    *reprisev1.Block
	rejected string
}

type actFilter struct {
	users, kinds []string
	token        string
	job          *reprisev1.Job
	since, until time.Time
}

func (f *actFilter) passes(a act) bool {
	by := a.Author
	return (f.users == nil || slices.Contains(f.users, by.User) || slices.Contains(f.users, by.ActingFor)) &&
		(f.kinds == nil || slices.Contains(f.kinds, a.Kind)) && (f.token == "" || f.token == by.TokenId || concerns(a, "token "+f.token)) &&
		(f.job == nil || concerns(a, fmt.Sprint("job ", f.job.Id)) || a.Subject == "request "+f.job.RequestId && cmp.Or(by.ActingFor, by.User) == f.job.Owner) &&
		!a.block.Time.AsTime().Before(f.since) && (f.until.IsZero() || a.block.Time.AsTime().Before(f.until))
}

func concerns(a act, subject string) bool {
	rest, begins := strings.CutPrefix(a.Subject, subject)
	return begins && (rest == "" || rest[0] == ' ' || rest[0] == ',')
}

func newActsCommand() *cobra.Command {
	var (
		filter       actFilter
		job          uint64
		since, until string
	)
	command := connected(&cobra.Command{
		Use:   "acts",
		Short: "List who did what, from the journal",
		Long: "List who logged in, who submitted, ended, tagged or shared each job, and who changed tokens, shares, quotas,\n" +
			"maintenance, nodes or simulated devices. Retries are listed too. With --json, each act is one object on a line of its own.",
		Example: "  reprise acts --user olga --since 7d\n  reprise acts --job 7\n  reprise acts --kind grant_token,revoke_token --json",
		Args:    cobra.NoArgs,
	}, func(ctx context.Context, r remote, _ []string) (err error) {
		for _, kind := range filter.kinds {
			if new(journalpb.Control).ProtoReflect().Descriptor().Oneofs().ByName("kind").Fields().ByTextName(kind) == nil {
				return fmt.Errorf("no act is of the kind %q; some are submit, cancel, amendment, login, grant_token and quota", kind)
			}
		}
		if job != 0 {
			if filter.job, err = r.api.Job(ctx, job); err != nil {
				return err
			}
			filter.since = filter.job.SubmittedAt.AsTime().Add(-admittedWithin)
		}
		for bound, text := range map[*time.Time]string{&filter.since: since, &filter.until: until} {
			if text == "" {
				continue
			} else if *bound, err = search.ParseTime(text, time.Now(), time.Local); err != nil {
				return fmt.Errorf("%q: %w", text, err)
			}
		}
		return r.listActs(ctx, &filter)
	})
	flags := command.Flags()
	flags.StringSliceVar(&filter.users, "user", nil, "only acts by or for these `names`")
	flags.StringSliceVar(&filter.kinds, "kind", nil, "only these `kinds`, such as submit, cancel, login or quota")
	flags.StringVar(&filter.token, "token", "", "only acts with or on the token of this `id`")
	flags.Uint64Var(&job, "job", 0, "only acts on this `job`")
	flags.StringVar(&since, "since", "", "only from this `time`, such as 2027-01-31 or 12h")
	flags.StringVar(&until, "until", "", "only before this `time`")
	return command
}

var errPastUntil = errors.New("the rest is later")

func (r remote) listActs(ctx context.Context, filter *actFilter) error {
	from, err := r.epochBefore(ctx, filter.since)
	if err != nil {
		return err
	}
	out := bufio.NewWriter(r.command.OutOrStdout())
	var held act // Its rejection may be in the next response.
	release := func(next act) {
		if held.Act != nil && filter.passes(held) {
			r.writeAct(out, held)
		}
		held = next
	}
	err = r.api.Logs(ctx, &reprisev1.LogsRequest{GridOnly: true, Kinds: []string{"act", "rejection"}, FromEpoch: from}, func(response *reprisev1.LogsResponse) error {
		for _, block := range response.Blocks {
			for _, record := range block.Records {
				if rejection := record.GetRejection(); record.GetAct().GetAuthor() != nil {
					release(act{Act: record.GetAct(), block: block})
				} else if rejection != nil && uint64(rejection.Tag) == held.GetInput() {
					held.rejected = format.Name(rejection.Reason)
				}
			}
		}
		if !filter.until.IsZero() && response.ThroughTime.AsTime().After(filter.until) {
			return errPastUntil
		}
		return out.Flush()
	})
	if err != nil && !errors.Is(err, errPastUntil) {
		return err
	}
	release(act{})
	return out.Flush()
}

// writeAct leaves any failure for Flush to report.
func (r remote) writeAct(out *bufio.Writer, a act) {
	if r.json() {
		_ = writeJSON(out, object("time", format.Time(a.block.Time.AsTime()), "epoch", a.block.Epoch, "kind", a.Kind, "subject", a.Subject,
			"author", format.Message(a.Author), "rejected", a.rejected))
		return
	}
	if a.rejected != "" {
		a.rejected = "  rejected: " + a.rejected
	}
	fmt.Fprintf(out, "%s  %-24s  %-16s  %-15s  %s%s\n", cell(a.block.Time), cell(format.Author(a.Author)), cell(a.Author.TokenId), a.Kind, cell(a.Subject), a.rejected)
}

// epochBefore returns an epoch shortly before a time, or 0, so that years of journal need not be read.
func (r remote) epochBefore(ctx context.Context, at time.Time) (low uint64, _ error) {
	const nearEnough = 1024
	if at.IsZero() {
		return 0, nil
	}
	horizon, err := r.api.Horizon(ctx)
	if err != nil {
		return 0, err
	}
	status, err := client.Call(ctx, r.api, client.API.GetCluster, &reprisev1.GetClusterRequest{})
	for high := status.GetVerifiedEpoch(); err == nil && high > max(low, horizon.Epoch)+nearEnough; {
		middle, earlier := (max(low, horizon.Epoch)+high)/2, false
		err = r.api.Logs(ctx, &reprisev1.LogsRequest{GridOnly: true, Kinds: []string{"act"}, FromEpoch: middle, ThroughEpoch: middle}, func(response *reprisev1.LogsResponse) error {
			earlier = response.ThroughTime != nil && response.ThroughTime.AsTime().Before(at)
			return nil
		})
		if earlier {
			low = middle
		} else {
			high = middle
		}
	}
	return low, err
}
