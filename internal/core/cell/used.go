package cell

import (
	"slices"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

// maxToldSettings is the longest text of settings that the grid is told. It is part of the semantics.
const maxToldSettings = 64 << 10

// noteResultFrom comes before a window's result is taken.
func (c *Cell) noteResultFrom(r *reservation) {
	if r.noted != r.window.device {
		settings, _ := r.settings.AsString()
		c.tellUse(r.window.device, settings)
		r.noted = r.window.device
	}
}

// noteSpread stands for the results that a window may have sent to other parts, which know neither its device nor its settings.
func (c *Cell) noteSpread(r *reservation, opened bool) {
	if r.want.spread && c.parts > 1 && r.state == granted && r.window.agent != lender && opened && c.rules.ListsSpreadDevices() {
		c.noteResultFrom(r)
	}
}

// tellUse tells the grid of a device and its settings, unless it has already. In that case it spends no fuel.
func (c *Cell) tellUse(device, settings string) {
	if !c.m.Rules().ListsDevices() || c.usesLeft == 0 {
		return
	}
	used := &journalpb.Used{Device: device, Settings: settings}
	if len(settings) > maxToldSettings {
		used.Settings, used.Omitted, settings = "", true, "omitted"
	}
	fingerprint := model.Checksum([]byte(device + "\n" + settings))
	if slices.Contains(c.uses, fingerprint) {
		return
	}
	if c.uses, c.usesLeft = append(c.uses, fingerprint), c.usesLeft-1; c.usesLeft == 0 {
		used.Settings, used.Omitted = "", true
	}
	c.tell(&journalpb.Request{Kind: &journalpb.Request_Used{Used: used}})
}
