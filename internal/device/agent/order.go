package agent

import (
	"maps"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/api/reprisev1"
)

// controlOrder keeps a slow attempt to control a device from undoing a later request. It holds the
// highest seen_epoch for each thing that has been controlled.
type controlOrder map[controlled]uint64

// controlled is a setting of a device or provider or, with no name, whether it is up.
type controlled struct{ target, setting string }

// controlAmong is control for a provider with these devices. A request for all that
// a later one for some has overtaken becomes one for each, so that it spares those.
func (o *controlOrder) controlAmong(devices []*device, request *reprisev1.ControlDeviceRequest, pass func(*reprisev1.ControlDeviceRequest) error) error {
	seen, overtaken := request.GetSeenEpoch(), false
	for thing, last := range *o {
		overtaken = overtaken || seen != 0 && last > seen && strings.HasPrefix(thing.target, request.Target+"/")
	}
	if !overtaken {
		return o.control(request, pass)
	}
	for _, d := range devices {
		one := proto.CloneOf(request)
		one.Target = d.name
		if err := o.control(one, pass); err != nil {
			return err
		}
	}
	return nil
}

// control passes on what is left of a request once all that a later one has set is taken out.
func (o *controlOrder) control(request *reprisev1.ControlDeviceRequest, pass func(*reprisev1.ControlDeviceRequest) error) error {
	seen, target := request.GetSeenEpoch(), request.GetTarget()
	if seen == 0 {
		return pass(request)
	}
	provider, _, _ := strings.Cut(target, "/")
	overtaken := func(setting string, _ float64) bool {
		return max((*o)[controlled{target, setting}], (*o)[controlled{provider, setting}]) > seen
	}
	changed := maps.Clone(request.Settings)
	if request.Action == "fail" || request.Action == "restore" {
		changed = map[string]float64{"": 0}
	}
	asked := len(changed)
	if maps.DeleteFunc(changed, overtaken); len(changed) == 0 && asked > 0 {
		return nil
	}
	maps.DeleteFunc(request.Settings, overtaken)
	if err := pass(request); err != nil {
		return err
	}
	if *o == nil {
		*o = controlOrder{}
	}
	for setting := range changed {
		(*o)[controlled{target, setting}] = seen
	}
	return nil
}
