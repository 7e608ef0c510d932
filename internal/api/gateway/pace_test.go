package gateway

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/api/reprisev1/reprisev1connect"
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

func TestABurstOfStartsIsPacedByTheClustersSize(t *testing.T) {
	const jobs = 4096
	for lanes, want := range map[int]time.Duration{1: (jobs - startsAtOnce) * time.Second / startsPerSecond, 8: 0} {
		synctest.Test(t, func(t *testing.T) {
			d, began := newDoor(), time.Now()
			for range jobs {
				if err := d.awaitStart(t.Context(), access.Caller{User: "ada"}, lanes); err != nil {
					t.Fatal(err)
				}
			}
			took := time.Since(began)
			if err := d.awaitStart(t.Context(), access.Caller{User: "bob"}, lanes); err != nil || time.Since(began) != took || (took-want).Abs() > time.Millisecond {
				t.Errorf("with %d lanes the burst took %v, want %v, and another researcher waited %v: %v", lanes, took, want, time.Since(began)-took, err)
			}
		})
	}
}

func TestMessagesAfterARefusalAreTurnedAwayUnread(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d, ada, bob := newDoor(), access.Caller{User: "ada"}, access.Caller{User: "bob"}
		send := httptest.NewRequestWithContext(t.Context(), http.MethodPost, reprisev1connect.RepriseServiceSendProcedure, nil)
		cancel := httptest.NewRequestWithContext(t.Context(), http.MethodPost, reprisev1connect.RepriseServiceCancelProcedure, nil)
		if d.spend(ada, messages, rates[messages].burst, 0) != nil || d.refuseUnread(ada, send) != nil || d.spend(ada, messages, rates[messages].perSecond/4, 0) == nil {
			t.Fatal("the burst was refused, or what came after it was not")
		}
		if err := d.refuseUnread(ada, send); connect.CodeOf(err) != connect.CodeResourceExhausted || d.refuseUnread(bob, send) != nil || d.refuseUnread(ada, cancel) != nil {
			t.Errorf("the next messages gave %v, or other calls were refused", err)
		}
		time.Sleep(time.Second / 4)
		if err := d.refuseUnread(ada, send); err != nil {
			t.Errorf("after the wait: %v", err)
		}
	})
}
