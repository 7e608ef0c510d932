package commands

import (
	"context"
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/client"
	"github.com/reprise-grid/reprise/internal/platform/format"
)

func newSharesCommand() *cobra.Command {
	command := connected(&cobra.Command{
		Use:   "shares",
		Short: "Show recent use of devices against each share of the queue",
		Long: "Show recent use of devices against each share of the queue.\n\n" +
			"DUE and USED compare a project with the other active projects, and a researcher with their colleagues.\n" +
			"Whoever has used least for their share is served first.",
		Args: cobra.NoArgs,
	}, func(ctx context.Context, r remote, _ []string) error {
		response, err := client.Call(ctx, r.api, client.API.ListShares, &reprisev1.ListSharesRequest{})
		if err != nil {
			return err
		}
		rows := newTable("PROJECT", "RESEARCHER", "SHARE", "DUE", "USED", "RECENT USE", "WAITING", "STATED")
		percent := func(part float64) string { return fmt.Sprintf("%.1f%%", 100*part) }
		for _, s := range response.Shares {
			var stated any
			if s.Stated != nil {
				stated = s.Stated.AsDuration()
			}
			rows.add(s.Use.Project, s.Use.Researcher, s.Use.Share, percent(s.Due), percent(s.Used), toMilliseconds(s.Use.RecentUse), s.Use.Waiting, stated)
		}
		return r.result(object("shares", format.List(response.Shares)), rows.String())
	})
	command.AddCommand(newSetShareCommand(), newTrySharesCommand())
	return command
}

func toMilliseconds(d *durationpb.Duration) time.Duration {
	return d.AsDuration().Round(time.Millisecond)
}

func parseShare(text string) (float64, error) {
	share, err := strconv.ParseFloat(text, 64)
	if err != nil {
		return 0, fmt.Errorf("the share %q is not a number, such as 2 or 0.5", text)
	}
	return share, nil
}

func newSetShareCommand() *cobra.Command {
	var stated time.Duration
	command := connected(&cobra.Command{
		Use:   "set NAME [SHARE]",
		Short: "Set the share of a project or researcher, or the stated time that a researcher may hold",
		Long: "Set a project's weight among projects, or a researcher's among their colleagues. The default is 1.\n\n" +
			"What you leave out stays as it is. `reprise quota set` says who belongs to a project.",
		Example: "  reprise shares set chemistry 3\n  reprise shares set ada --stated 72h",
		Args:    cobra.RangeArgs(1, 2),
	}, func(ctx context.Context, r remote, args []string) error {
		request, changes := &reprisev1.SetShareRequest{Name: args[0]}, []string{}
		if len(args) > 1 {
			share, err := parseShare(args[1])
			if err != nil {
				return err
			}
			request.Share, changes = &share, append(changes, fmt.Sprint("has a share of ", share))
		}
		if r.command.Flags().Changed("stated") {
			request.Stated, changes = durationpb.New(stated), append(changes, fmt.Sprintf("may hold %v at stated times", stated))
		}
		if _, err := client.Call(ctx, r.api, client.API.SetShare, request); err != nil {
			return err
		}
		return r.result(format.Message(request), fmt.Sprintf("%s %s.", format.Text(args[0]), strings.Join(changes, ", and ")))
	})
	command.Flags().DurationVar(&stated, "stated", 0, "how much a researcher may hold in windows at stated times (at first: 24h)")
	return command
}

func newTrySharesCommand() *cobra.Command {
	var last time.Duration
	command := connected(&cobra.Command{
		Use:   "try NAME=SHARE...",
		Short: "Try other shares on recorded requests, and show whose waits would change",
		Long: "Run the queue again under other shares. It changes nothing.\n\n" +
			"Each request comes at its recorded time, and holds its device for as long as it did.",
		Example: "  reprise shares try chemistry=3 optics=0.5 --last 24h",
		Args:    cobra.MinimumNArgs(1),
	}, func(ctx context.Context, r remote, args []string) (err error) {
		request := &reprisev1.TrySharesRequest{Shares: map[string]float64{}, Last: durationpb.New(last)}
		for _, arg := range args {
			at := strings.LastIndex(arg, "=")
			if at < 0 {
				return fmt.Errorf("%q is not NAME=SHARE, such as chemistry=3", arg)
			} else if request.Shares[arg[:at]], err = parseShare(arg[at+1:]); err != nil {
				return err
			}
		}
		progress, end := r.progress("epochs replayed")
		trial, err := r.api.TryShares(ctx, request, progress)
		if end(); err != nil {
			return err
		}
		return r.result(format.Message(trial), describeTrial(trial))
	})
	command.Flags().DurationVar(&last, "last", time.Hour, "how far back to begin")
	return command
}

func describeTrial(trial *reprisev1.ShareTrial) string {
	rows, changed := newTable("PROJECT", "RESEARCHER", "REQUESTS", "MEAN WAIT", "WOULD BE", "LONGEST", "WOULD BE", "UNSERVED", "WOULD BE"), uint64(0)
	for _, w := range trial.Waits {
		if proto.Equal(w.Recorded, w.Tried) {
			continue
		}
		if changed++; changed <= shownChanges {
			rows.add(w.Project, w.Researcher, w.Requests, toMilliseconds(w.Recorded.Mean), toMilliseconds(w.Tried.Mean),
				toMilliseconds(w.Recorded.Longest), toMilliseconds(w.Tried.Longest), w.Recorded.Unserved, w.Tried.Unserved)
		}
	}
	text := fmt.Sprintf("From %s to %s, the waits of %d of %d researchers would change.\n", cell(trial.Start), cell(trial.End), changed, len(trial.Waits))
	if changed > 0 {
		text += "\n" + rows.String() + more("", changed, shownChanges, "researchers; --json lists them all")
	}
	return text
}

// describePlace adds where a job stands in the queue, if it does.
func describePlace(t *table, place *reprisev1.QueuePlace) {
	if place == nil {
		return
	}
	ahead := place.Ahead
	t.detail("place in queue", place.Place)
	t.detail("likely start", place.LikelyStart)
	if place.Place > 1 {
		t.detail("ahead", fmt.Sprintf("%d of other projects, %d of colleagues, %d of its owner", ahead.GetOtherProjects(), ahead.GetSameProject(), ahead.GetOwn()))
	}
}
