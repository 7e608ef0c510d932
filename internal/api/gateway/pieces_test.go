package gateway

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/api/reprisev1/reprisev1connect"
	"github.com/reprise-grid/reprise/client"
	"github.com/reprise-grid/reprise/internal/api/access"
)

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
