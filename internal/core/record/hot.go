package record

import (
	"encoding/binary"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
)

// The records that every message writes are packed by hand, which needs no allocation.

// Delivery has the fields of a reprisev1.Delivery.
type Delivery struct {
	Process     uint64
	Kind        reprisev1.MessageKind
	Sender      uint64
	Tag         int64
	Fingerprint uint64
	Noisy       bool
	Error       reprisev1.Reason
	Command     uint64
}

// AppendDelivery adds a Delivery record to a block.
func AppendDelivery(block []byte, d *Delivery) []byte {
	// The fields come to less than 126 bytes, so each length takes one byte.
	start := len(block)
	block = append(block, 0, tag(protowire.Number(KindDelivery), protowire.BytesType), 0)
	block = appendVarint(block, 1, d.Process)
	block = appendVarint(block, 2, uint64(d.Kind))
	block = appendVarint(block, 3, d.Sender)
	block = appendVarint(block, 4, protowire.EncodeZigZag(d.Tag))
	block = appendFixed(block, 5, d.Fingerprint)
	block = appendVarint(block, 6, protowire.EncodeBool(d.Noisy))
	block = appendVarint(block, 7, uint64(d.Error))
	block = appendVarint(block, 8, d.Command)
	size := byte(len(block) - start)
	block[start], block[start+2] = size-1, size-3
	return block
}

// AppendEscalation adds an Escalation record to a block. A fault writes one for
// each process in its scope, all at once.
func AppendEscalation(block []byte, e *reprisev1.Escalation) []byte {
	return appendWithText(block, KindEscalation, e.Error, e.Process, e.Fault, uint64(e.Action), uint64(e.Reason), e.Supervisor)
}

// AppendProcess adds a ProcessEvent record to a block.
func AppendProcess(block []byte, e *reprisev1.ProcessEvent) []byte {
	return appendWithText(block, KindProcess, e.Name, uint64(e.Kind), e.Process, e.Parent, uint64(e.Domain))
}

// appendWithText adds a record whose fields are some numbers and then a string.
func appendWithText(block []byte, kind Kind, text string, numbers ...uint64) []byte {
	head := make([]byte, 0, 80)
	for i, v := range numbers {
		head = appendVarint(head, protowire.Number(i+1), v)
	}
	if text != "" {
		head = appendLength(head, protowire.Number(len(numbers)+1), len(text))
	}
	return append(append(open(block, kind, len(head)+len(text)), head...), text...)
}

// AppendReservation adds a ReservationEvent record to a block. An outage writes one for each window that it revokes.
func AppendReservation(block []byte, e *reprisev1.ReservationEvent) []byte {
	fields := make([]byte, 0, 128)
	for i, v := range [...]uint64{uint64(e.Kind), e.Job, uint64(e.Part), e.Id} {
		fields = appendVarint(fields, protowire.Number(i+1), v)
	}
	if e.Device != "" {
		fields = append(appendLength(fields, 5, len(e.Device)), e.Device...)
	}
	for i, v := range [...]uint64{uint64(e.Start), uint64(e.End), protowire.EncodeBool(e.Borrowed), uint64(e.Reason), e.Fault} {
		fields = appendVarint(fields, protowire.Number(i+6), v)
	}
	return append(open(block, KindReservation, len(fields)), fields...)
}

// AppendInts adds a Telemetry record of ints, given as their bits.
func AppendInts(block []byte, process uint64, name string, bits []uint64) []byte {
	return appendNumbers(block, process, name, 3, bits)
}

// AppendFloats adds a Telemetry record of floats, given as their bits.
func AppendFloats(block []byte, process uint64, name string, bits []uint64) []byte {
	return appendNumbers(block, process, name, 4, bits)
}

func appendNumbers(block []byte, process uint64, name string, field protowire.Number, bits []uint64) []byte {
	block = open(block, KindTelemetry, varintSize(process)+bytesSize(len(name))+bytesSize(8*len(bits)))
	block = appendVarint(block, 1, process)
	if name != "" {
		block = append(appendLength(block, 2, len(name)), name...)
	}
	if len(bits) > 0 {
		block = model.AppendWords(appendLength(block, field, 8*len(bits)), bits)
	}
	return block
}

// AppendSent adds a Sent record to a block.
func AppendSent(block []byte, s *reprisev1.Sent) []byte {
	head := make([]byte, 0, 64)
	switch to := s.To.(type) {
	case *reprisev1.Sent_Cell:
		head = binary.AppendUvarint(append(head, tag(1, protowire.VarintType)), to.Cell)
	case *reprisev1.Sent_Reservation:
		head = binary.AppendUvarint(append(head, tag(2, protowire.VarintType)), to.Reservation)
	case *reprisev1.Sent_Address:
		head = binary.LittleEndian.AppendUint64(append(head, tag(3, protowire.Fixed64Type)), to.Address)
	}
	head = appendVarint(head, 4, s.Number)
	head = appendVarint(head, 5, protowire.EncodeZigZag(s.Tag))
	head = appendFixed(head, 6, s.Fingerprint)

	switch value := s.Payload.GetValue().(type) {
	case *reprisev1.Payload_Raw:
		return appendSentPayload(block, head, 1, value.Raw)
	case *reprisev1.Payload_Json:
		return appendSentPayload(block, head, 2, value.Json)
	}
	return append(open(block, KindSent, len(head)), head...)
}

func appendSentPayload[T string | []byte](block, head []byte, field protowire.Number, value T) []byte {
	head = appendLength(head, 7, 1+protowire.SizeBytes(len(value)))
	head = appendLength(head, field, len(value))
	return append(append(open(block, KindSent, len(head)+len(value)), head...), value...)
}

// open starts a record whose fields take size bytes.
func open(block []byte, kind Kind, size int) []byte {
	if size < 0x7e { // each length takes one byte
		return append(block, byte(size+2), tag(protowire.Number(kind), protowire.BytesType), byte(size))
	}
	outer := 1 + protowire.SizeBytes(size)
	block = binary.AppendUvarint(slices.Grow(block, outer+binary.MaxVarintLen32), uint64(outer))
	return appendLength(block, protowire.Number(kind), size)
}

// tag suits field numbers below 16.
func tag(field protowire.Number, wireType protowire.Type) byte {
	return byte(protowire.EncodeTag(field, wireType))
}

func appendVarint(b []byte, field protowire.Number, v uint64) []byte {
	if v == 0 {
		return b
	}
	return binary.AppendUvarint(append(b, tag(field, protowire.VarintType)), v)
}

func appendFixed(b []byte, field protowire.Number, v uint64) []byte {
	if v == 0 {
		return b
	}
	return binary.LittleEndian.AppendUint64(append(b, tag(field, protowire.Fixed64Type)), v)
}

func appendLength(b []byte, field protowire.Number, length int) []byte {
	return binary.AppendUvarint(append(b, tag(field, protowire.BytesType)), uint64(length))
}

func varintSize(v uint64) int {
	if v == 0 {
		return 0
	}
	return 1 + protowire.SizeVarint(v)
}

func bytesSize(length int) int {
	if length == 0 {
		return 0
	}
	return 1 + protowire.SizeBytes(length)
}
