package gridhost

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/reprise-grid/reprise/internal/core/grid"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
)

// These are as in deploy/alerts.yml.
const (
	// A provider's reserved time is in trouble once over mostLost of it has been lost within lossSpan.
	mostLost, lossSpan = time.Minute, 5 * time.Minute
	strandedAfter      = time.Minute

	sampleEvery = model.Time(10 * time.Second)
)

// GetOutlook asks the host on the same node for a [grid.Outlook].
type GetOutlook struct{}

// lossSample is what each provider had lost by some time.
type lossSample struct {
	at   model.Time
	lost map[string][grid.Causes]time.Duration
}

// sampleLosses keeps the first sample within lossSpan, and those after it.
func (h *Host) sampleLosses() {
	now := h.seal.Time
	if n := len(h.losses); n > 0 && now < h.losses[n-1].at+sampleEvery {
		return
	}
	sample := lossSample{now, map[string][grid.Causes]time.Duration{}}
	for _, p := range h.grid.Outlook().Providers {
		sample.lost[p.Name] = p.Lost
	}
	h.losses = append(slices.DeleteFunc(h.losses, func(s lossSample) bool { return s.at+model.Time(lossSpan) < now }), sample)
}

// describeDevices adds what the alerts on devices would say.
func (h *Host) describeDevices(to *meshpb.Holdings) {
	for _, p := range h.grid.Outlook().Providers {
		if loss := h.describeLoss(p); loss != "" && p.Losing {
			to.Problems = append(to.Problems, loss)
		} else if loss != "" {
			to.Warnings = append(to.Warnings, loss)
		}
		down := slices.DeleteFunc(slices.Clone(p.Devices), func(d grid.DeviceState) bool { return d.State != "down" })
		outage := !slices.ContainsFunc(p.Devices, func(d grid.DeviceState) bool { return d.State != "maintenance" && d.DownFor < strandedAfter })
		switch {
		case len(down) == 0:
		case outage:
			to.Problems = append(to.Problems, fmt.Sprintf("no device of %s is up, and %d requests in the queue wait for that; `reprise faults` says why", p.Name, p.Stranded))
		default:
			to.Warnings = append(to.Warnings, fmt.Sprintf("%d of the %d devices of %s are down, first %s; `reprise faults` says why", len(down), len(p.Devices), p.Name, down[0].Name))
		}
	}
}

func (h *Host) describeLoss(p grid.Provider) string {
	if len(h.losses) == 0 {
		return ""
	}
	var sum time.Duration
	var causes []string
	for cause, before := range h.losses[0].lost[p.Name] {
		if lost := p.Lost[cause] - before; lost >= time.Second {
			sum, causes = sum+lost, append(causes, fmt.Sprint(grid.Cause(cause), " ", lost.Round(time.Second)))
		}
	}
	if sum <= mostLost {
		return ""
	}
	return fmt.Sprintf("the devices of %s have lost %v of reserved time in the last five minutes (%s); `reprise faults` says whose",
		p.Name, sum.Round(time.Second), strings.Join(causes, ", "))
}
