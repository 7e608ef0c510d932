package gateway

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
)

func TestARequestWaitsOnlyForOneThatItHasOvertaken(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		o := newStreamOrder()
		offer := func(acknowledged uint64, seqs ...uint64) time.Duration {
			var request spans
			for _, seq := range seqs {
				request.add(&model.Input{Source: 9, Cell: 1, Seq: seq, Prev: acknowledged})
			}
			began := time.Now()
			o.await(t.Context(), request)
			o.note(request)
			return time.Since(began)
		}
		time.AfterFunc(time.Millisecond, func() { offer(0, 1, 2) })
		for i, c := range [][2]time.Duration{{offer(0, 3), time.Millisecond}, {offer(0, 4), 0}, {offer(6, 7), 0}, {offer(0, 9), orderWait}} {
			if c[0] != c[1] {
				t.Errorf("request %d waited %v", i, c[0])
			}
		}
	})
}
