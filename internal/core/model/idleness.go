package model

import "encoding/binary"

// Idleness says that a device had nothing to run from some time to the end of a window.
type Idleness struct {
	// Command is the number of the first that never started.
	Command uint64
	Since   Time
}

// Pack returns the payload of the item that closes the window.
func (i Idleness) Pack() []byte {
	return binary.AppendUvarint(binary.AppendUvarint(nil, i.Command), uint64(i.Since))
}

// IdlenessOf reads such a payload, and reports whether it is one.
func IdlenessOf(payload []byte) (Idleness, bool) {
	r := reader{buf: payload}
	i := Idleness{Command: r.uvarint(), Since: Time(r.uvarint())}
	return i, !r.failed && i.Command != 0
}
