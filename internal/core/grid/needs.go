package grid

import (
	"slices"

	"github.com/reprise-grid/reprise/api/reprisev1"
)

// has reports whether a device meets a request's needs, which may be nil.
func (d *device) has(needs *reprisev1.Needs) bool {
	lacks := func(gate string) bool {
		_, listed := slices.BinarySearch(d.gates, gate)
		return !listed && len(d.gates) > 0
	}
	switch {
	case needs == nil:
		return true
	case len(needs.Providers) > 0 && !slices.Contains(needs.Providers, providerOf(d.name)):
		return false
	}
	return d.domain != reprisev1.Domain_DOMAIN_QUANTUM || d.size >= needs.Qubits && !slices.ContainsFunc(needs.Gates, lacks)
}
