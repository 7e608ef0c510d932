package gateway

import (
	"fmt"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/client"
	"github.com/reprise-grid/reprise/internal/api/access"
	"github.com/reprise-grid/reprise/internal/core/model"
)

func TestBurstEntersTheLanesAtAPace(t *testing.T) {
	for _, burst := range []struct{ requests, messages, size int }{{4, 50_000, 0}, {200, 1000, 0}, {8, 2, 3 << 20}} {
		synctest.Test(t, func(t *testing.T) {
			d, began := newDoor(), time.Now()
			ada, bob := access.Caller{User: "ada"}, access.Caller{User: "bob"}
			var request pieces
			for range burst.messages {
				request.add(&model.Input{Kind: model.KindClient, Body: make([]byte, burst.size)})
			}
			each := 1 + burst.size/bytesPerWeight
			var senders sync.WaitGroup
			for range burst.requests {
				senders.Go(func() {
					for _, p := range request {
						if err := d.awaitTurn(t.Context(), ada, p.weight); err != nil || p.weight >= pieceWeight+each {
							t.Errorf("%+v: a piece weighs %d: %v", burst, p.weight, err)
						}
					}
				})
			}
			synctest.Wait()
			if err := d.awaitTurn(t.Context(), bob, pieceWeight); err != nil || time.Since(began) > 0 {
				t.Errorf("%+v: another researcher waited %v: %v", burst, time.Since(began), err)
			}
			senders.Wait()
			want := time.Duration(burst.requests*burst.messages*each-2*pieceWeight) * time.Second / paceWeight
			if took := time.Since(began); (took - want).Abs() > time.Millisecond {
				t.Errorf("%+v took %v, want %v", burst, took, want)
			}
		})
	}
}

func TestPaceHoldsBackOnlyBursts(t *testing.T) {
	if steady := rates[messages].perSecond + rates[inputBytes].perSecond/bytesPerWeight; steady >= paceWeight {
		t.Errorf("a researcher may send a weight of %d a second, which would queue without end", steady)
	}
}

func TestRequestInPiecesArrivesWholeAndOnce(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	ada, _ := c.researcher("ada")
	job := submit(t, ada, "def main(args):\n    n = 0\n    while recv().tag == n + 1:\n        n += 1\n    return n\n")
	req := &reprisev1.SendRequest{Session: "large"}
	for seq := range uint64(3*pieceWeight + 1) {
		req.Messages = append(req.Messages, &reprisev1.ClientMessage{Job: job.Id, Seq: seq + 1, Tag: int64(seq + 1)})
	}
	call(t, ada, client.API.Send, &reprisev1.SendRequest{Session: req.Session, Messages: req.Messages[:pieceWeight+7]})
	call(t, ada, client.API.Send, req)
	if result := finished(t, ada, job.Id); result != fmt.Sprint(len(req.Messages)) {
		t.Errorf("%s of %d messages arrived in order", result, len(req.Messages))
	}
}
