package timeline

import (
	"testing"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/reprise-grid/reprise/api/reprisev1"
)

func TestAWindowThatWasUsedStaysThoughReleasedBeforeItsStart(t *testing.T) {
	for _, used := range []bool{false, true} {
		s := newSummary(time.Unix(0, 0), time.Unix(10, 0), nil)
		add := func(second int64, r *reprisev1.Record) {
			addRecord(t, s, second, r)
		}
		window := func(kind reprisev1.ReservationEvent_Kind) *reprisev1.Record {
			return &reprisev1.Record{Kind: &reprisev1.Record_Reservation{Reservation: &reprisev1.ReservationEvent{Kind: kind, Id: 1, Start: 5e9, End: 9e9}}}
		}
		if add(1, window(reprisev1.ReservationEvent_KIND_GRANTED)); used {
			add(3, &reprisev1.Record{Kind: &reprisev1.Record_Settings{Settings: &reprisev1.DeviceSettings{Reservation: 1}}})
		}
		add(4, window(reprisev1.ReservationEvent_KIND_RELEASED))
		if got := s.windows[windowID{id: 1}]; (got != nil) != used || used && (got.Start.Seconds != 3 || got.End.Seconds != 4) {
			t.Errorf("used: %v; the window is %v", used, got)
		}
	}
}

func addRecord(t *testing.T, s *summary, second int64, r *reprisev1.Record) {
	encoded, err := proto.Marshal(&reprisev1.Block{Records: []*reprisev1.Record{r}})
	block := &reprisev1.Block{Time: timestamppb.New(time.Unix(second, 0))}
	if block.ProtoReflect().SetUnknown(encoded); err != nil || s.add(block) != nil {
		t.Fatal("cannot add", r)
	}
}

func TestARequestThatWasNeverGrantedIsNoWindow(t *testing.T) {
	s := newSummary(time.Unix(0, 0), time.Unix(10, 0), nil)
	for _, e := range []*reprisev1.ReservationEvent{
		{Kind: reprisev1.ReservationEvent_KIND_GRANTED, Id: 1}, {Kind: reprisev1.ReservationEvent_KIND_REVOKED, Id: 1}, {Kind: reprisev1.ReservationEvent_KIND_RELEASED, Id: 2},
	} {
		e.Start, e.End = 1e9, 9e9
		addRecord(t, s, 4, &reprisev1.Record{Kind: &reprisev1.Record_Reservation{Reservation: e}})
	}
	if windows := s.snapshot().Windows; len(windows) != 1 || windows[0].State != "revoked" {
		t.Errorf("the windows are %v", windows)
	}
}
