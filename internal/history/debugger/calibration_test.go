package debugger_test

import (
	"strings"
	"testing"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/client"
)

func TestDiffBlamesTheCalibrationAndNotTheQueue(t *testing.T) {
	u := start(t, "alpha")
	const source = `
def measure(args):
    window = book("alpha/q0", 600.0)
    if args:
        recv(kind = "client")
        return args["then"]
    return run(window, "qubit q; bit c; c = measure q;").value

def main(args):
    listen([spawn(measure, args, domain = "quantum", watch = True)])
    return recv(kind = "exit").value
`
	// measure runs behind a job with those arguments, if there are any.
	measure := func(readoutError float64, ahead string) uint64 {
		tune := &reprisev1.ControlDeviceRequest{Target: "alpha/q0", Action: "set", Settings: map[string]float64{"readout_error": readoutError}}
		_, err := client.Call(t.Context(), u.Client, client.API.ControlDevice, tune)
		u.must(err)
		if ahead == "" {
			return u.run(source, &reprisev1.JobSpec{Seed: 1})
		}
		booked := func(args string) uint64 {
			job := u.submit(source, &reprisev1.JobSpec{Seed: 1, ArgsJson: args})
			for {
				listed, err := client.Call(t.Context(), u.Client, client.API.ListReservations, &reprisev1.ListReservationsRequest{Job: job})
				if u.must(err); len(listed.Reservations) > 0 {
					return job
				}
			}
		}
		holder := booked(ahead)
		job := booked("")
		u.send(holder, 0, "1")
		return u.wait(job).Id
	}
	first := measure(0, "")
	if c := u.diff(first, measure(0, `{"then": "leaves"}`)); c.Differing != 0 || len(c.Settings) != 0 {
		t.Errorf("a window that moved differs: %v", c)
	}
	if c := u.diff(first, measure(0, `{"fails": true}`)); c.Differing != 0 {
		t.Errorf("time that a fault freed differs: %v", c)
	}
	c := u.diff(first, measure(0.5, ""))
	if len(c.Settings) != 1 || c.Settings[0].Name != "alpha/q0 readout_error" || c.Settings[0].OtherValue != "0.5" || !strings.Contains(c.Differences[0].Thread, "settings") {
		t.Errorf("got %v", c)
	}
}
