package model

import (
	"bytes"
	"encoding/binary"
)

// Flags qualify an Item.
type Flags uint8

// The flags of an Item.
const (
	// FlagJSON says that the payload is JSON text, not raw bytes.
	FlagJSON Flags = 1 << iota
	// FlagWantReply gives the receiving process the sender's address.
	FlagWantReply
	// FlagNoisy marks a result that the device distrusts.
	FlagNoisy
	// FlagTimeout stands in for a result that never came.
	FlagTimeout
	// FlagError says that the command failed; the payload is the cause, as text.
	FlagError
	// FlagLast marks the outcome of a command. Items before it are streamed results.
	FlagLast
	// FlagClosed is the last item of a window, and no result itself. Commands
	// without an outcome by then did not finish. Its payload is empty, or an Idleness.
	FlagClosed
)

// NoTimeLeft begins the error of a command that was not started, because it would have met its window's end.
// Its program hears that the window has ended, so no later command may run in it.
const NoTimeLeft = "window_ended: "

// Withdrawn is the error of a command that withdraws, and of those before it that had not begun.
const Withdrawn = "withdrawn before it began"

// PassedOver is the error of a command that follows one which failed.
const PassedOver = "passed over, as the command before it failed"

// EndsWindow reports whether an outcome is such an error.
func EndsWindow(flags Flags, payload []byte) bool {
	return flags&FlagError != 0 && bytes.HasPrefix(payload, []byte(NoTimeLeft))
}

// MaxPayload is the largest client message, or result that is not an outcome.
const MaxPayload = 4 << 20

// MaxOutcome is the largest outcome of a command. It leaves room in MaxBody for the items before it.
const MaxOutcome = 15 << 20

// Item is one device result or client message. The body of a results input is
// a run of packed items, and that of a client input is one.
type Item struct {
	Flags Flags
	// Reservation and Command say what a result answers. Command is 0 for a
	// device that runs freely, and both are 0 for a client message.
	Reservation uint64
	Command     uint64
	// Key picks one of the processes that listen for the item.
	Key uint64
	// Tag is the sender's own label. It is logged with the delivery or rejection.
	Tag     int64
	Payload []byte
}

const sharedIDBits = 48

// SharedReservation returns the id by which the other parts of a job know a reservation of one part.
func SharedReservation(part int, id uint64) uint64 { return uint64(part+1)<<sharedIDBits | id }

// IsShared reports whether a reservation id came from SharedReservation.
func IsShared(id uint64) bool { return id>>sharedIDBits != 0 }

// Append packs the item onto buf.
func (it *Item) Append(buf []byte) []byte {
	buf = append(buf, byte(it.Flags))
	for _, v := range [...]uint64{it.Reservation, it.Command, it.Key, uint64(it.Tag)} {
		buf = binary.AppendUvarint(buf, v)
	}
	return appendBytes(buf, it.Payload)
}

// Read unpacks the first item of buf and returns its packed size. The payload aliases buf.
func (it *Item) Read(buf []byte) (int, error) {
	r := reader{buf: buf}
	*it = Item{
		Flags: Flags(r.byte()), Reservation: r.uvarint(), Command: r.uvarint(),
		Key: r.uvarint(), Tag: int64(r.uvarint()), Payload: r.bytes(),
	}
	if r.failed {
		return 0, ErrMalformed
	}
	return r.at, nil
}
