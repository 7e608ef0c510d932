package cell

import (
	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/core/vm"
)

// A device's settings reach a program as text. A calibration may be large, and most programs never read it.

// showsSettings goes by the program's language, so it holds for a job's whole life.
func (c *Cell) showsSettings() bool { return c.m.Rules().ShowsSettings() }

// takeSettings notes under which settings a window's next results are produced.
func (c *Cell) takeSettings(agent model.NodeID, id uint64, json []byte) {
	if r := c.current(id); r != nil && r.state >= granted && r.window.agent == agent && c.rules.LogsSettings() {
		text := jsonPayload(string(json))
		c.log(&reprisev1.Record{Kind: &reprisev1.Record_Settings{Settings: &reprisev1.DeviceSettings{Reservation: id, Device: r.window.device, Value: text}}})
		r.settings, r.noted = c.settingsValue(text.GetJson()), ""
		c.noteSpread(r, true)
	}
}

// settingsValue returns the latest value again if it can, so that outcomes kept from many windows share one.
func (c *Cell) settingsValue(text string) vm.Value {
	if text == "" || !c.showsSettings() {
		return vm.Value{}
	}
	if latest, _ := c.latestSettings.AsString(); latest != text {
		c.latestSettings = c.m.String(text)
	}
	return c.latestSettings
}

// countSettings spends no fuel where there are none, as earlier languages spent none.
func countSettings(census *vm.Census, settings vm.Value) {
	if _, some := settings.AsString(); some {
		census.Value(settings)
	}
}

// settings covers a field for which earlier languages had no room.
func (k *codec) settings(field *vm.Value) {
	if k.hasSettings {
		k.values(field)
	}
}
