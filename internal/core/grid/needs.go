package grid

import (
	"slices"

	"github.com/reprise-grid/reprise/api/reprisev1"
)

// Meets reports whether a device, as the grid lists it, meets a request's needs, which may be nil.
func Meets(d *reprisev1.Device, needs *reprisev1.Needs) bool {
	lacks := func(gate string) bool {
		_, listed := slices.BinarySearch(d.Gates, gate)
		return !listed && len(d.Gates) > 0
	}
	if providers := needs.GetProviders(); len(providers) > 0 && !slices.Contains(providers, providerOf(d.Name)) {
		return false
	}
	return d.Domain != reprisev1.Domain_DOMAIN_QUANTUM || d.Size >= needs.GetQubits() && !slices.ContainsFunc(needs.GetGates(), lacks)
}

func (d *device) has(needs *reprisev1.Needs) bool {
	return needs == nil || Meets(&reprisev1.Device{Name: d.name, Domain: d.domain, Size: d.size, Gates: d.gates}, needs)
}
