package agent

import "github.com/reprise-grid/reprise/internal/core/model"

// MaxSettingsBytes is the size of the largest settings that a device may report.
const MaxSettingsBytes = 1 << 20

func (r reporter) Settings(of *Window, json []byte) {
	w := r.windows[of.id()]
	if w == nil || len(w.outlets) == 0 {
		return
	}
	if len(json) > MaxSettingsBytes {
		json = []byte(`{"error": "the device's settings are over the limit of 1 MiB"}`)
	}
	holder := &w.outlets[w.Cell.Part()%len(w.outlets)]
	holder.batch = model.SettingsItem(w.Reservation, json).Append(holder.batch)
	r.batched(w, holder)
}
