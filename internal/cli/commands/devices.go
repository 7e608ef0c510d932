package commands

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/client"
	"github.com/reprise-grid/reprise/internal/api/gateway"
	"github.com/reprise-grid/reprise/internal/journal/history"
	"github.com/reprise-grid/reprise/internal/platform/format"
)

const (
	// settleLimit is how long fail and restore wait for the grid to show the change.
	settleLimit = 5 * time.Second
	settlePoll  = 20 * time.Millisecond
)

func newDevicesCommand() *cobra.Command {
	command := connected(&cobra.Command{
		Use:     "devices",
		Short:   "List devices, or fail, restore and tune simulated ones",
		Example: "  reprise devices\n  reprise devices fail alpha --for 10s",
		Args:    cobra.NoArgs,
	}, func(ctx context.Context, r remote, _ []string) error {
		response, err := client.Call(ctx, r.api, client.API.ListDevices, &reprisev1.ListDevicesRequest{})
		if err != nil {
			return err
		}
		return r.showDevices(response.Devices)
	})
	var outage time.Duration
	var forGood bool
	fail := connected(&cobra.Command{
		Use:   "fail DEVICE|PROVIDER",
		Short: "Take simulated devices down, as one fault",
		Long: "Take simulated devices down, as one fault. It revokes the windows that are open or near, and later ones as it\n" +
			"reaches them. Their holders get back what is left when the devices return.",
		Example: "  reprise devices fail alpha/q0\n  reprise devices fail alpha --for 10s",
		Args:    cobra.ExactArgs(1),
	}, func(ctx context.Context, r remote, args []string) error {
		if outage < 0 || outage > 0 && outage < time.Millisecond || outage.Milliseconds() > math.MaxUint32 {
			return fmt.Errorf("--for %v is not from 1ms to 49 days; leave it out to fail until `reprise devices restore`", outage)
		}
		return r.controlDevices(ctx, &reprisev1.ControlDeviceRequest{Target: args[0], Action: "fail", ForMs: uint32(outage.Milliseconds()), ForGood: forGood})
	})
	fail.Flags().DurationVar(&outage, "for", 0, "come back after this long, and revoke that whole span at once (default: when restored)")
	// Lets every holder book elsewhere at once. Off, as a short outage would destroy bookings that are days away: set it for a device
	// that will not return. Gain not measured (journal/freed-time.md).
	fail.Flags().BoolVar(&forGood, "for-good", false, "revoke every window, however far away, and give none back")
	restore := connected(&cobra.Command{
		Use:     "restore DEVICE|PROVIDER",
		Short:   "Bring failed devices back",
		Example: "  reprise devices restore alpha",
		Args:    cobra.ExactArgs(1),
	}, func(ctx context.Context, r remote, args []string) error {
		return r.controlDevices(ctx, &reprisev1.ControlDeviceRequest{Target: args[0], Action: "restore"})
	})
	set := connected(&cobra.Command{
		Use:     "set DEVICE|PROVIDER SETTING=NUMBER...",
		Short:   "Change the noise, timeouts and crashes of simulated devices",
		Long:    "Change the noise, timeouts and crashes of simulated devices, until their agent restarts.\n\ndocs/devices.md lists the settings.",
		Example: "  reprise devices set alpha readout_error=0.02 timeout_share=0.1",
		Args:    cobra.MinimumNArgs(2),
	}, func(ctx context.Context, r remote, args []string) error {
		request := &reprisev1.ControlDeviceRequest{Target: args[0], Action: "set", Settings: map[string]float64{}}
		for _, setting := range args[1:] {
			name, value, err := assignment(setting)
			if err != nil {
				return err
			}
			if request.Settings[name], err = strconv.ParseFloat(value, 64); err != nil {
				return fmt.Errorf("%s: the value must be a number, such as 0.02", setting)
			}
		}
		return r.controlDevices(ctx, request)
	})
	command.AddCommand(fail, restore, set)
	return command
}

// controlDevices returns once the grid shows the change, so that a script's next command meets it.
func (r remote) controlDevices(ctx context.Context, request *reprisev1.ControlDeviceRequest) error {
	if _, err := client.CallSlow(ctx, r.api, time.Second, client.API.ControlDevice, request); err != nil {
		return err
	}
	limit := settleLimit
	if request.ForMs > 0 { // A short outage may be over before it is seen.
		limit = min(limit, time.Duration(request.ForMs)*time.Millisecond)
	}
	for began := time.Now(); ; history.Sleep(ctx, settlePoll) {
		response, err := client.Call(ctx, r.api, client.API.ListDevices, &reprisev1.ListDevicesRequest{})
		if err != nil {
			return err
		}
		devices := slices.DeleteFunc(response.Devices, func(d *reprisev1.Device) bool { return d.Name != request.Target && d.Provider != request.Target })
		lagging := slices.ContainsFunc(devices, func(d *reprisev1.Device) bool { return d.Down != (request.Action == "fail") })
		if request.Action == "set" || !lagging || time.Since(began) > limit {
			return r.showDevices(devices)
		}
	}
}

func (p *printer) showDevices(devices []*reprisev1.Device) error {
	rows, list := newTable("DEVICE", "DOMAIN", "SIZE", "STATE", "RESERVATIONS", "BOOKED UNTIL"), format.List(devices)
	for i, d := range devices {
		state := "up"
		if d.Down {
			state = "down"
		}
		list[i] = list[i].With("state", state)
		if d.DownUntil != nil {
			state += " until " + cell(d.DownUntil)
		}
		rows.add(d.Name, format.Name(d.Domain), d.Size, state, d.Reservations, d.BookedUntil)
	}
	return p.result(object("devices", list), rows.String())
}

func newReservationsCommand() *cobra.Command {
	var request reprisev1.ListReservationsRequest
	command := connected(&cobra.Command{
		Use:   "reservations",
		Short: "List the windows that are booked on devices",
		Long: "List the windows that are booked on devices. Those of jobs that you may not see show only as taken time.\n" +
			"It also lists maintenance, stated outages (down), and time that a fault has freed, which blocks only jobs with --no-freed-time.",
		Example: "  reprise reservations --device alpha/q0\n  reprise reservations --job 7 --json",
		Args:    cobra.NoArgs,
	}, func(ctx context.Context, r remote, _ []string) error {
		request.Limit = cmp.Or(request.Limit, gateway.MaxPage)
		response, err := client.Call(ctx, r.api, client.API.ListReservations, &request)
		if err != nil {
			return err
		}
		if n := len(response.Reservations); n == gateway.MaxPage {
			defer r.note("There may be more than these %d, which is the most in one list; choose a --device or --job", n)
		} else if n == int(request.Limit) {
			defer r.note("There may be more; raise --limit, or choose a --device or --job")
		}
		return r.result(object("reservations", format.List(response.Reservations)), reservationTable(response.Reservations))
	})
	flags := command.Flags()
	flags.StringVar(&request.Device, "device", "", "only those on this device")
	flags.Uint64Var(&request.Job, "job", 0, "only those of this job")
	flags.Uint32Var(&request.Limit, "limit", 1000, "the most reservations to list")
	return command
}

func reservationTable(reservations []*reprisev1.Reservation) string {
	rows := newTable("DEVICE", "START", "LENGTH", "STATE", "JOB", "PART", "ID")
	for _, v := range reservations {
		state := v.State
		if v.Borrowed {
			state += ", in freed time"
		}
		rows.add(v.Device, v.Start, v.End.AsTime().Sub(v.Start.AsTime()), state, nonZero(v.Job), v.Part, nonZero(v.Id))
	}
	return rows.String()
}
