package cell

import (
	"slices"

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
		r.settings, r.noted = c.settingsValue(c.logSettings(r, id, json)), ""
		c.noteSpread(r, true)
	}
}

func (c *Cell) showsLaterSettings() bool { return c.m.Rules().ShowsLaterSettings() }

// takeLaterSettings keeps for a command's outcome the settings that came while it ran.
func (c *Cell) takeLaterSettings(agent model.NodeID, id uint64, item *model.Item) {
	r := c.current(id)
	if r == nil || r.state < granted || r.window.agent != agent {
		return
	}
	if i := slices.IndexFunc(r.commands, func(cmd *command) bool { return cmd.number == item.Command }); i >= 0 {
		c.noteResultFrom(r)
		c.noteLaterSettings(r.commands[i], r.window.device, c.logSettings(r, id, item.Payload))
	}
}

func (c *Cell) noteLaterSettings(cmd *command, device, text string) {
	cmd.laterSettings = c.settingsValue(text)
	c.tellUse(device, text)
}

func (c *Cell) logSettings(r *reservation, id uint64, json []byte) (text string) {
	value := jsonPayload(string(json))
	c.log(&reprisev1.Record{Kind: &reprisev1.Record_Settings{Settings: &reprisev1.DeviceSettings{Reservation: id, Device: r.window.device, Value: value}}})
	return value.GetJson()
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

func (k *codec) laterSettings(field *vm.Value) {
	if k.hasLaterSettings {
		k.values(field)
	}
}
