package trials

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/client"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/device/agent"
	"github.com/reprise-grid/reprise/internal/lab/audit/load"
	"github.com/reprise-grid/reprise/internal/lab/audit/trace"
)

// claimant is a driver that offers one device, and does nothing with it.
type claimant struct{ provider, device string }

func (c claimant) Describe() (string, []*reprisev1.Device) {
	return c.provider, []*reprisev1.Device{{Name: c.device, Domain: reprisev1.Domain_DOMAIN_QUANTUM, Size: 1}}
}
func (claimant) Acquire(model.Time, *agent.Window)                         {}
func (claimant) Release(model.Time, *agent.Window)                         {}
func (claimant) Start(model.Time, *agent.Command)                          {}
func (claimant) Poll(model.Time, agent.Reporter) agent.Progress            { return agent.Progress{} }
func (claimant) Control(model.Time, *reprisev1.ControlDeviceRequest) error { return nil }

// Impostors has agents with a valid certificate for one provider offer devices of the victim, which is another.
func Impostors(ctx context.Context, recorder *trace.Recorder, operator *client.Client, victim string, start load.StartAgent) {
	ctx, cancel := context.WithTimeout(ctx, load.Patience)
	defer cancel()
	own := newName("impostor")
	impostors := []claimant{{victim, victim + "/claimed"}, {own, victim + "/smuggled"}}
	// The last agent is honest. Once it has been heard, so would the others have been.
	honest := claimant{own, own + "/honest"}
	for n, driver := range append(impostors, honest) {
		stop, err := start(n, own, driver)
		if !recorder.Must(trace.Access, "starting an agent", err) {
			return
		}
		defer stop()
	}
	listed := func(c claimant) (bool, error) {
		all, err := client.Call(ctx, operator, client.API.ListDevices, &reprisev1.ListDevicesRequest{})
		return slices.ContainsFunc(all.GetDevices(), func(d *reprisev1.Device) bool { return d.Name == c.device }), err
	}
	recorder.Must(trace.Access, "an agent offers its own device", load.Await(ctx, func() error {
		found, err := listed(honest)
		if err == nil && !found {
			err = errors.New("it is not listed")
		}
		return err
	}))
	load.Sleep(ctx, time.Second)
	for _, impostor := range impostors {
		if found, err := listed(impostor); recorder.Must(trace.Access, "listing devices", err) {
			recorder.Try(trace.Access, "another provider's agent has put up "+impostor.device, false, found)
		}
	}
}
