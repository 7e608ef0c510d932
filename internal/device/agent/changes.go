package agent

import (
	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/versions"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
)

// change applies a request to control devices if it names the version that stands, and says what stands afterwards.
// A target's settings have one version, and whether it is up has another.
func change(table *versions.Table, request *reprisev1.ControlDeviceRequest, apply func() error) *meshpb.DeviceControlled {
	target, name := request.GetTarget(), "up"
	if request.GetAction() == "set" {
		name = "settings"
	}
	if request.GetReplaces() == table.Standing(target, name).Version {
		mark := versions.Mark(request.Replaces, request)
		if err := apply(); err != nil {
			return &meshpb.DeviceControlled{Error: err.Error()}
		}
		table.Note(target, name, mark)
	}
	return &meshpb.DeviceControlled{Standing: table.Standing(target, name)}
}
