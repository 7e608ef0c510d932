package format

import (
	"math"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/reprise-grid/reprise/api/reprisev1"
)

func TestMessagesReadPlainly(t *testing.T) {
	zone := time.Local
	t.Cleanup(func() { time.Local = zone })
	time.Local = time.FixedZone("", 5*3600+1800)
	for want, message := range map[string]proto.Message{
		`{"job":18446744073709551615,"spec":{"args":{"x":1.0},"on_fault":"abort_owner"},"state":"succeeded","result":[1,2],"program_hash":"00ff","submitted_at":"1970-01-01T05:30:01.000000+05:30"}`: &reprisev1.Job{
			Id: math.MaxUint64, State: reprisev1.JobState_JOB_STATE_SUCCEEDED, ProgramHash: []byte{0, 255}, SubmittedAt: timestamppb.New(time.Unix(1, 0)),
			Spec:   &reprisev1.JobSpec{ArgsJson: `{"x": 1.0}`, OnFault: reprisev1.OnFault_ON_FAULT_ABORT_OWNER},
			Result: &reprisev1.Payload{Value: &reprisev1.Payload_Json{Json: "[1,\n2]"}},
		},
		`{"floats":[0.5,"NaN"]}`: &reprisev1.Telemetry{Floats: []float64{0.5, math.NaN()}},
		`{"allowance_s":90}`:     &reprisev1.Quota{Allowance: durationpb.New(90 * time.Second)},
		`{"reason":"999"}`:       &reprisev1.Rejection{Reason: 999},
		`{"kind":"granted","start":"1970-01-01T05:30:02.000000+05:30"}`: &reprisev1.ReservationEvent{Kind: reprisev1.ReservationEvent_KIND_GRANTED, Start: 2e9},
	} {
		if got, err := Marshal(Sparse(message)); err != nil || string(got) != want {
			t.Errorf("got  %s, %v\nwant %s", got, err, want)
		}
	}
	const want = `{"job":0,"state":null,"reason":null,"result":null,"fault":0,"author":null,"setback":null}`
	if got := Text(Message(&reprisev1.JobEvent{})); got != want {
		t.Errorf("got %s, want %s", got, want)
	}
}

func TestTextCannotSteerATerminal(t *testing.T) {
	if got, want := Text("θ \x1b[2J\r\n\t\u202e\u009b"), `θ \x1b[2J\r\n\t\u202e\u009b`; got != want {
		t.Errorf("got %q, want %q", got, want)
	}
}
