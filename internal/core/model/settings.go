package model

const settingsFlags = FlagClosed | FlagJSON

// SettingsItem says, as JSON, under which settings a reservation's next results are produced.
// It has the form of the close of reservation 0, which a cell under semantics 1 passes over.
func SettingsItem(reservation uint64, json []byte) *Item {
	return &Item{Flags: settingsFlags, Key: reservation, Payload: json}
}

// Settings returns the reservation that a SettingsItem is about, and false for any other item.
func (it *Item) Settings() (reservation uint64, ok bool) {
	return it.Key, it.Flags == settingsFlags && it.Reservation == 0
}

// LaterSettingsItem says which settings a device has come to while it ran a command, whose outcome follows.
// It is also a SettingsItem about reservation 0, which does not exist, so rules that do not know it pass over it.
func LaterSettingsItem(reservation, command uint64, json []byte) *Item {
	return &Item{Flags: settingsFlags, Command: command, Tag: int64(reservation), Payload: json}
}

// LaterSettings returns the reservation that a LaterSettingsItem is about, and false for any other item.
func (it *Item) LaterSettings() (reservation uint64, ok bool) {
	about, isSettings := it.Settings()
	return uint64(it.Tag), isSettings && about == 0 && it.Command != 0
}

// Items yields each item of a body, as far as it can be read. The item is reused from one to the next.
func Items(body []byte) func(yield func(*Item) bool) {
	return func(yield func(*Item) bool) {
		var item Item
		for rest := body; len(rest) > 0; {
			size, err := item.Read(rest)
			if err != nil || !yield(&item) {
				return
			}
			rest = rest[size:]
		}
	}
}
