package client

import (
	"testing"
	"time"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/test/knownbug"
)

func TestAGoroutineThatFloodsARationedJobStillReachesOthers(t *testing.T) {
	knownbug.Fails(t, "still held back")
	s := (&partLanes{refuses: func(job uint64) (uint32, bool) { return 0, job == 2 }}).open(t, time.Minute)
	payload, sent := &reprisev1.Payload{Value: &reprisev1.Payload_Raw{Raw: make([]byte, 1<<20)}}, make(chan error, 1)
	go func() {
		for tag := range int64(maxQueuedBytes>>20) + 2 {
			_ = s.Post(Message{Job: 2, Tag: tag + 1, Payload: payload}, func(error) {}) // A refusal would be right.
		}
		sent <- s.Send(t.Context(), Message{Job: 1, Tag: 1})
	}()
	select {
	case err := <-sent:
		if err != nil {
			t.Error(err)
		}
	case <-time.After(2 * time.Second):
		t.Error("it is still held back")
	}
}
