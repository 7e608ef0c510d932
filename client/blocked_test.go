package client

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/reprise-grid/reprise/api/reprisev1"
)

func TestAGoroutineThatFloodsARationedJobStillReachesOthers(t *testing.T) {
	s := (&partLanes{refuses: func(job uint64) (uint32, bool) { return 0, job == 2 }}).open(t, time.Minute)
	payload, queued := &reprisev1.Payload{Value: &reprisev1.Payload_Raw{Raw: make([]byte, 1<<20)}}, 0
	for tag := range int64(2 * maxQueuedBytes >> 20) {
		if err := s.TryPost(Message{Job: 2, Tag: tag + 1, Payload: payload}, func(error) {}); err == nil {
			queued++
		} else if !errors.Is(err, ErrFull) {
			t.Fatal(err)
		}
	}
	if queued != maxQueuedBytes>>20 {
		t.Errorf("it has queued %d MiB", queued)
	}
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
	defer cancel()
	if err := s.Send(ctx, Message{Job: 1, Tag: 1}); err != nil {
		t.Error(err)
	}
}
