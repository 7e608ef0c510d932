package agent

import (
	"maps"
	"strings"

	"github.com/reprise-grid/reprise/api/reprisev1"
)

// controlOrder keeps a slow attempt to control a device from undoing a later request. It holds the
// highest seen_epoch for each thing that has been controlled.
type controlOrder map[controlled]uint64

// controlled is a setting of a device or provider or, with no name, whether it is up.
type controlled struct{ target, setting string }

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
