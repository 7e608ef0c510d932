package cell

import (
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/api/reprisev1"
)

// SurelyMeets reports whether a device that has met some needs meets others too. Either may be nil.
func SurelyMeets(device string, domain reprisev1.Domain, met, wanted *reprisev1.Needs) bool {
	provider, _, _ := strings.Cut(device, "/")
	if len(wanted.GetProviders()) > 0 && !slices.Contains(wanted.Providers, provider) {
		return false
	}
	unproven := func(gate string) bool { return !slices.Contains(met.GetGates(), gate) }
	return domain != reprisev1.Domain_DOMAIN_QUANTUM || met.GetQubits() >= wanted.GetQubits() && !slices.ContainsFunc(wanted.GetGates(), unproven)
}

// meets is for a booking's entry, whose request holds the needs that it had in the rerun.
func (o *lentOutcome) meets(wanted *reprisev1.Needs) bool {
	met := new(reprisev1.Needs)
	return wanted == nil || proto.Unmarshal(o.request, met) == nil && SurelyMeets(o.device, o.domain, met, wanted)
}
