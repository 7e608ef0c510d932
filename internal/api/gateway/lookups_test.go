package gateway

import (
	"context"
	"errors"
	"sync"
	"testing"

	"connectrpc.com/connect"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/client"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/history/ahead"
	"github.com/reprise-grid/reprise/internal/history/historytest"
	"github.com/reprise-grid/reprise/internal/journal/history"
)

// slowCatalog answers once released is closed.
type slowCatalog struct {
	ahead.Saved
	released chan struct{}
}

func (s slowCatalog) Catalog(ctx context.Context, query *journalpb.Query, atLeast model.Epoch) (*journalpb.Answer, error) {
	<-s.released
	return s.Saved.Catalog(ctx, query, atLeast)
}

func TestAMessageDoesNotWaitForAnotherJobsLookUp(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	_, token := c.researcher("ada")
	ada, catalog := c.client(token.Token, c.endpoints[0]), slowCatalog{c.gateways[0].history, make(chan struct{})}
	ownJob := submit(t, ada, "def main(args):\n    return recv().value\n")
	own, others := ownJob.Id, submit(t, c.client(c.token, c.endpoints[1]), echoProgram).Id
	c.gateways[0].history = catalog

	request, outcome := message(others, 1), make(chan error, 1)
	request.Messages = append(request.Messages, &reprisev1.ClientMessage{Job: own, Seq: 1, Payload: jsonPayload("7")})
	go func() {
		for { // A node that a busy machine has held up refuses calls, and may forget the jobs that it knew.
			c.gateways[0].known.note(ownJob)
			if _, err := ada.API().Send(t.Context(), connect.NewRequest(request)); connect.CodeOf(err) != connect.CodeUnavailable {
				outcome <- err
				return
			}
		}
	}()
	if result := must(ada.Wait(t.Context(), own)).Result.GetJson(); result != "7" {
		t.Errorf("the job got %s", result)
	}
	close(catalog.released)
	if err := <-outcome; connect.CodeOf(err) != connect.CodeNotFound || finished(t, c.operator, others) != "0" {
		t.Errorf("the message to another's job ends in %v", err)
	}
}

// gappedCatalog cannot vouch for any request id but one.
type gappedCatalog struct{ ahead.Saved }

func (s gappedCatalog) Catalog(ctx context.Context, query *journalpb.Query, atLeast model.Epoch) (*journalpb.Answer, error) {
	for _, name := range query.GetRequestIds().GetNames() {
		if name.RequestId != "known" {
			return nil, history.ErrDamaged
		}
	}
	return s.Saved.Catalog(ctx, query, atLeast)
}

func TestOnlyARequestIDThatMayBeLostIsRefused(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	g, direct := c.gateways[0], c.client(c.token, c.endpoints[0])
	g.history = gappedCatalog{g.history}
	historytest.Eventually(t, "an epoch", func() bool { return g.Epoch() > 0 })
	refused(t, connect.CodeDataLoss, direct, client.API.Submit, &reprisev1.SubmitRequest{Source: echoProgram, RequestId: "unknown"})
	submit(t, direct, echoProgram)

	var asking sync.WaitGroup
	for i := range 64 {
		asking.Go(func() {
			id := []string{"known", "unknown"}[i%2]
			past, err := g.lookUps.catalog.Ask(t.Context(), &journalpb.RequestName{Owner: "ada", RequestId: id})
			if err != nil || errors.Is(past.err, history.ErrDamaged) != (id == "unknown") {
				t.Errorf("the look-up of %q ends in %v, %v", id, past.err, err)
			}
		})
	}
	asking.Wait()
}
