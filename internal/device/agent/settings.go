package agent

import "github.com/reprise-grid/reprise/internal/core/model"

// MaxSettingsBytes is the size of the largest settings that a device may report.
const MaxSettingsBytes = 1 << 20

func (r reporter) Settings(of *Window, json []byte) {
	if w := r.windows[of.id()]; w != nil {
		r.addSettings(w, model.SettingsItem(w.Reservation, json))
	}
}

func (r reporter) addSettings(w *window, item *model.Item) {
	if len(w.outlets) == 0 {
		return
	}
	if len(item.Payload) > MaxSettingsBytes {
		item.Payload = []byte(`{"error": "the device's settings are over the limit of 1 MiB"}`)
	}
	holder := &w.outlets[w.Cell.Part()%len(w.outlets)]
	holder.batch = item.Append(holder.batch)
	r.batched(w, holder)
}
