package debugger_test

import (
	"context"
	"errors"
	"testing"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/history/debugger"
	"github.com/reprise-grid/reprise/internal/history/records"
	"github.com/reprise-grid/reprise/internal/journal/history"
)

// expired has its horizon just before its last epoch, and keeps every job.
type expired struct{ readable }

func (e expired) Head(ctx context.Context) (history.Head, error) {
	head, err := e.readable.Head(ctx)
	head.Horizon = head.Chained - 1
	return head, err
}

func (e expired) Await(ctx context.Context, _ model.Epoch) (history.Head, error) { return e.Head(ctx) }

func TestWhyWaitAnswersForAJobBehindTheHorizon(t *testing.T) {
	p := newPast(t)
	id := p.begin("ada", `def main(args): return book("quantum", 1, queue = True).ok`, nil)
	src := expired{readable{p.Journal}}
	e, err := debugger.NewSession(src, records.New(src), nil).Why(t.Context(), p.Jobs[id], &reprisev1.WhyRequest{What: "wait"})
	p.must(err)
	p.wantChain(e, "expired", "queue: the queue's log has expired", "reservation: was granted", "expired: ")
}

func TestWhyWaitGivesNoEarlierGrantForAnExpiredRequest(t *testing.T) {
	p := newPast(t)
	id := p.begin("ada", "def main(args):\n    for _ in range(20):\n        book('quantum', 3000, queue = True)\n    recv()\n", nil)
	src := expired{readable{p.Journal}}
	e, err := debugger.NewSession(src, records.New(src), nil).Why(t.Context(), p.Jobs[id], &reprisev1.WhyRequest{What: "wait"})
	if !errors.Is(err, history.ErrExpired) {
		t.Errorf("got %v and %v, want the error that the queue's log has expired", e, err)
	}
}
