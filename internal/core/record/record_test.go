package record

import (
	"bytes"
	"errors"
	"math"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/api/reprisev1"
)

func TestHandPackingEqualsProtobuf(t *testing.T) {
	same := func(packed []byte, r *reprisev1.Record) {
		t.Helper()
		if want := Append(nil, r); !bytes.Equal(packed, want) {
			t.Errorf("%v:\n got %x\nwant %x", r, packed, want)
		}
	}
	for _, n := range []uint64{0, 1, 127, 128, 1 << 40, math.MaxUint64} {
		d := Delivery{n, reprisev1.MessageKind(n), n, int64(n), n, n%2 == 1, reprisev1.Reason(n), n}
		same(AppendDelivery(nil, &d), &reprisev1.Record{Kind: &reprisev1.Record_Delivery{Delivery: &reprisev1.Delivery{
			Process: n, Kind: d.Kind, Sender: n, Tag: d.Tag, Fingerprint: n, Noisy: d.Noisy, Error: d.Error, Command: n,
		}}})
		for length := range 40 {
			name, bits := strings.Repeat("n", length*6), make([]uint64, length)
			e := &reprisev1.Escalation{Process: n, Fault: n, Action: reprisev1.Action(n), Reason: d.Error, Supervisor: n, Error: name}
			same(AppendEscalation(nil, e), &reprisev1.Record{Kind: &reprisev1.Record_Escalation{Escalation: e}})
			process := &reprisev1.ProcessEvent{Kind: reprisev1.ProcessEvent_Kind(n), Process: n, Parent: n, Domain: reprisev1.Domain(n), Name: name}
			same(AppendProcess(nil, process), &reprisev1.Record{Kind: &reprisev1.Record_Process{Process: process}})
			window := &reprisev1.ReservationEvent{
				Kind: reprisev1.ReservationEvent_Kind(n), Job: n, Part: uint32(n), Id: n, Device: name,
				Start: int64(n), End: int64(n), Borrowed: d.Noisy, Reason: d.Error, Fault: n,
			}
			same(AppendReservation(nil, window), &reprisev1.Record{Kind: &reprisev1.Record_Reservation{Reservation: window}})
			ints, floats := &reprisev1.Telemetry{Process: n, Name: name}, &reprisev1.Telemetry{Process: n, Name: name}
			for i := range bits {
				bits[i] = n
				ints.Ints, floats.Floats = append(ints.Ints, int64(n)), append(floats.Floats, math.Float64frombits(n))
			}
			same(AppendInts(nil, n, name, bits), &reprisev1.Record{Kind: &reprisev1.Record_Telemetry{Telemetry: ints}})
			same(AppendFloats(nil, n, name, bits), &reprisev1.Record{Kind: &reprisev1.Record_Telemetry{Telemetry: floats}})
		}
	}
}

func TestSentSurvivesARoundTrip(t *testing.T) {
	var block []byte
	all := []*reprisev1.Sent{
		{To: &reprisev1.Sent_Cell{}, Number: 1, Fingerprint: 2},
		{To: &reprisev1.Sent_Reservation{Reservation: 300}, Tag: -4},
		{To: &reprisev1.Sent_Address{Address: 5}, Payload: &reprisev1.Payload{Value: &reprisev1.Payload_Raw{}}},
		{To: &reprisev1.Sent_Address{Address: 5}, Payload: &reprisev1.Payload{Value: &reprisev1.Payload_Json{Json: strings.Repeat("1", 20000)}}},
	}
	for _, sent := range all {
		block = Append(block, &reprisev1.Record{Kind: &reprisev1.Record_Sent{Sent: sent}})
	}
	records, err := Decode(block)
	if err != nil || len(records) != len(all) {
		t.Fatalf("%d records, %v", len(records), err)
	}
	for i, r := range records {
		if !proto.Equal(r.GetSent(), all[i]) {
			t.Errorf("got %v, want %v", r, all[i])
		}
	}
	for packed := range All(block) {
		if packed.Kind() != KindSent {
			t.Errorf("kind %d", packed.Kind())
		}
	}
	if _, err := Decode(block[:len(block)-1]); !errors.Is(err, ErrMalformed) {
		t.Errorf("a cut block gave %v", err)
	}
}
