package commands

import (
	"context"
	"crypto/rand"
	"fmt"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/client"
	"github.com/reprise-grid/reprise/internal/platform/format"
)

func newMaintenanceCommand() *cobra.Command {
	var (
		name, at string
		length   time.Duration
	)
	add := connected(&cobra.Command{
		Use:   "add DEVICE|PROVIDER",
		Short: "Keep new bookings off devices for a time",
		Long:  "Keep new bookings off devices for a time. Windows that are already granted stay, and are listed.",
		Example: "  reprise maintenance add alpha/q0 --for 30m\n" +
			"  reprise maintenance add alpha --at 2027-03-01T06:00:00+01:00 --for 2h --name calibration",
		Args: cobra.ExactArgs(1),
	}, func(ctx context.Context, r remote, args []string) (err error) {
		start := time.Now()
		if at != "" {
			if start, err = time.Parse(time.RFC3339, at); err != nil {
				return fmt.Errorf("--at %q is not a time with an offset, such as %s", at, time.Now().Format(time.RFC3339))
			}
		}
		end := start.Add(length)
		if length <= 0 || end.Before(time.Now()) {
			return fmt.Errorf("the maintenance must end in the future, after it starts; check --for and --at")
		}
		if name == "" {
			name = rand.Text()[:8]
		}
		request := &reprisev1.SetMaintenanceRequest{RequestId: name, Device: args[0], Start: timestamppb.New(start), End: timestamppb.New(end)}
		response, err := client.Call(ctx, r.api, client.API.SetMaintenance, request)
		if err != nil {
			return err
		}
		text := fmt.Sprintf("%s takes no bookings from %s to %s.\nTo end that early: %s\n",
			args[0], cell(request.Start), cell(request.End), format.Command("reprise maintenance remove", args[0], name))
		if len(response.Overlapped) == 0 {
			text += "It overlaps no booking."
		} else {
			text += "These bookings overlap it, and stay unless their jobs are cancelled:\n" + reservationTable(response.Overlapped)
		}
		if response.More {
			defer r.note("There may be more; list them with `%s`", format.Command("reprise reservations --device", args[0]))
		}
		return r.result(object("name", name, "device", args[0], "start", format.Time(start), "end", format.Time(end),
			"overlapped", format.List(response.Overlapped), "more", response.More), text)
	})
	add.Flags().StringVar(&name, "name", "", "a name to remove it by (default: a random one)")
	add.Flags().StringVar(&at, "at", "", "when it starts, as an RFC 3339 `time` (default: now)")
	add.Flags().DurationVar(&length, "for", 0, "how long it lasts")
	_ = add.MarkFlagRequired("for") // The flag exists.
	remove := connected(&cobra.Command{Use: "remove DEVICE|PROVIDER NAME", Short: "Open that time to bookings again", Args: cobra.ExactArgs(2)},
		func(ctx context.Context, r remote, args []string) error {
			if _, err := client.Call(ctx, r.api, client.API.SetMaintenance, &reprisev1.SetMaintenanceRequest{Device: args[0], RequestId: args[1]}); err != nil {
				return err
			}
			return r.result(object("name", args[1], "device", args[0], "removed", true), args[0]+" has no maintenance named "+args[1]+" now.")
		})
	command := &cobra.Command{Use: "maintenance", Short: "Keep bookings off devices for a time"}
	command.AddCommand(add, remove)
	return command
}
