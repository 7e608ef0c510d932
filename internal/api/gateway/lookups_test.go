package gateway

import (
	"context"
	"testing"

	"connectrpc.com/connect"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/history/ahead"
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
	own, others := submit(t, ada, "def main(args):\n    return recv().value\n").Id, submit(t, c.client(c.token, c.endpoints[1]), echoProgram).Id
	c.gateways[0].history = catalog

	request, outcome := message(others, 1), make(chan error, 1)
	request.Messages = append(request.Messages, &reprisev1.ClientMessage{Job: own, Seq: 1, Payload: jsonPayload("7")})
	go func() {
		_, err := ada.API().Send(t.Context(), connect.NewRequest(request))
		outcome <- err
	}()
	if result := must(ada.Wait(t.Context(), own)).Result.GetJson(); result != "7" {
		t.Errorf("the job got %s", result)
	}
	close(catalog.released)
	if err := <-outcome; connect.CodeOf(err) != connect.CodeNotFound || finished(t, c.operator, others) != "0" {
		t.Errorf("the message to another's job ends in %v", err)
	}
}
