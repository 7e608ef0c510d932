package grid

import (
	"slices"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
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

// suits is the test that a device must pass to be given to a booking. It leaves out the list to avoid, to which a cell adds the devices that are down.
func (d *device) suits(book *journalpb.Book) bool {
	return d.isAskedBy(book) && (book.Needs == nil || Meets(&reprisev1.Device{Name: d.name, Domain: d.domain, Size: d.size, Gates: d.gates}, book.Needs))
}

func (d *device) isAskedBy(book *journalpb.Book) bool {
	return !d.retired && (book.Device == d.name || book.Device == "" && book.Domain == d.domain)
}
