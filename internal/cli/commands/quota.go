package commands

import (
	"context"
	"fmt"
	"math"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/client"
	"github.com/reprise-grid/reprise/internal/platform/format"
)

// unlimited is the allowance of a project that has members and a share, but no limit.
const unlimited = time.Duration(math.MaxInt64)

func allowanceText(allowance time.Duration) string {
	if allowance == unlimited {
		return "unlimited"
	}
	return allowance.String()
}

func newQuotaCommand() *cobra.Command {
	var (
		members []string
		period  time.Duration
	)
	set := connected(&cobra.Command{
		Use:   "set PROJECT ALLOWANCE",
		Short: "Set the device time that a project may book in each period",
		Long: "Set the device time that a project's members may book in each period. This replaces its members and its period too.\n\n" +
			"A job without --project is charged to the project that has its owner's name, if that has a quota.",
		Example: "  reprise quota set chemistry 90m --period 24h --members ada,grace\n  reprise quota set optics unlimited --members emmy",
		Args:    cobra.ExactArgs(2),
	}, func(ctx context.Context, r remote, args []string) error {
		allowance, err := time.ParseDuration(args[1])
		if args[1] == allowanceText(unlimited) {
			allowance = unlimited
		} else if err != nil {
			return fmt.Errorf("the allowance %q is not a length of time, such as 90m or 2h, nor unlimited", args[1])
		}
		quota := &reprisev1.Quota{Project: args[0], Members: members, Allowance: durationpb.New(allowance), Period: durationpb.New(period)}
		if _, err := client.Call(ctx, r.api, client.API.SetQuota, &reprisev1.SetQuotaRequest{Quota: quota}); err != nil {
			return err
		}
		renewed := "in all"
		if period != 0 {
			renewed = "in every " + period.String()
		}
		return r.result(format.Message(quota), fmt.Sprintf("The allowance of project %s is %s %s. Members: %s.",
			args[0], allowanceText(allowance), renewed, cell(members)))
	})
	set.Flags().StringSliceVar(&members, "members", nil, "the `researchers` who may charge jobs to the project")
	set.Flags().DurationVar(&period, "period", 0, "how often usage is reset (default: never)")
	remove := connected(&cobra.Command{Use: "remove PROJECT", Short: "Remove a project's quota", Args: cobra.ExactArgs(1)},
		func(ctx context.Context, r remote, args []string) error {
			request := &reprisev1.SetQuotaRequest{Quota: &reprisev1.Quota{Project: args[0]}, Remove: true}
			if _, err := client.Call(ctx, r.api, client.API.SetQuota, request); err != nil {
				return err
			}
			return r.result(object("project", args[0], "removed", true), "Project "+args[0]+" has no quota.")
		})
	command := &cobra.Command{Use: "quota", Short: "Limit the device time of projects"}
	command.AddCommand(set, remove)
	return command
}

func newUsageCommand() *cobra.Command {
	return connected(&cobra.Command{Use: "usage", Short: "Show your projects' quotas, and how much of each is used", Args: cobra.NoArgs},
		func(ctx context.Context, r remote, _ []string) error {
			response, err := client.Call(ctx, r.api, client.API.ListUsage, &reprisev1.ListUsageRequest{})
			if err != nil {
				return err
			}
			rows := newTable("PROJECT", "USED", "ALLOWANCE", "RESETS", "MEMBERS")
			for _, u := range response.Usage {
				rows.add(u.Quota.GetProject(), u.Used.AsDuration(), allowanceText(u.Quota.GetAllowance().AsDuration()), u.PeriodEnd, u.Quota.GetMembers())
			}
			return r.result(object("usage", format.List(response.Usage)), rows.String())
		})
}
