package grid

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

// maxDeviceUses is how many pairs of a device and its settings a job lists. It is part of the semantics.
const maxDeviceUses = 64

// Settings are a device's, under the id by which jobs name them. The grid keeps only the id.
type Settings struct {
	ID   uint64
	JSON string
}

// listDevice adds a device and its settings to those from which a job has had results.
func (g *Grid) listDevice(j *job, used *journalpb.Used) {
	use := &reprisev1.DeviceUse{Device: shorten(used.Device, maxName)}
	if used.Settings != "" {
		sum := sha256.Sum256([]byte(used.Settings))
		use.SettingsId = binary.LittleEndian.Uint64(sum[:]) | 1
	}
	listed := slices.ContainsFunc(j.info.Devices, func(u *reprisev1.DeviceUse) bool { return u.SettingsId == use.SettingsId && u.Device == use.Device })
	adds := !listed && len(j.info.Devices) < maxDeviceUses
	omitted := j.info.DevicesOmitted || used.Omitted || !listed && !adds
	if !adds && omitted == j.info.DevicesOmitted {
		return
	}
	g.preserveJob(j)
	if j.info.DevicesOmitted = omitted; adds {
		j.info.Devices = append(j.info.Devices, use)
		if use.SettingsId != 0 {
			g.out.settings = append(g.out.settings, Settings{use.SettingsId, used.Settings})
		}
	}
	g.touchJob(j)
}
