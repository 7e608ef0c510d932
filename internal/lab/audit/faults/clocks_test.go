package faults

import (
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/reprise-grid/reprise/api/reprisev1"
)

func TestWrongTimesAreNoticed(t *testing.T) {
	began := time.Now()
	for _, c := range []struct {
		ahead  time.Duration
		result string
		right  bool
	}{{0, "0.21", true}, {time.Hour, "0.21", false}, {-time.Hour, "0.21", false}, {0, "3600.2", false}, {0, "0.0", false}, {0, "", false}} {
		job := &reprisev1.Job{
			SubmittedAt: timestamppb.New(began.Add(c.ahead)), Result: &reprisev1.Payload{Value: &reprisev1.Payload_Json{Json: c.result}},
		}
		if err := judgeSleep(job, began, began.Add(time.Second)); (err == nil) != c.right {
			t.Errorf("%+v: %v", c, err)
		}
	}
}
