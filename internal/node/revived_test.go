package node_test

import (
	"os"
	"slices"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/client"
	"github.com/reprise-grid/reprise/internal/api/operator"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/node/local"
	"github.com/reprise-grid/reprise/internal/node/nodetest"
)

func TestARevokedTokenWorksAtNoMomentAfterARecovery(t *testing.T) {
	t.Parallel()
	c := nodetest.New(t, local.Shape{Lanes: 1, Workers: 2, Archive: "archive", CheckpointEvery: time.Hour})
	ctx, journals := t.Context(), nodes(model.Journal, 1, 2, 3)
	all := slices.Concat(journals, nodes(model.Worker, 1, 2))
	c.Start(all...)
	created, err := client.Call(ctx, c.Client, client.API.CreateToken, &reprisev1.CreateTokenRequest{User: "olga", Operator: true})
	must(t, err)
	olga := atFirst(t, c, created.Token)
	must(t, operator.Cluster{API: c.Client}.AwaitHealthy(ctx))
	c.Stop(journals[2])
	must(t, second(client.Call(ctx, c.Client, client.API.RevokeToken, &reprisev1.RevokeTokenRequest{Id: created.Info.Id})))
	c.Stop(all...)
	for _, id := range journals[:2] {
		must(t, os.RemoveAll(c.DataDir(id)))
	}

	c.AcceptLoss = true
	c.Start(all...)
	for end := time.Now().Add(time.Minute); time.Now().Before(end); time.Sleep(time.Millisecond) {
		_, err = olga.API().WhoAmI(ctx, connect.NewRequest(&reprisev1.WhoAmIRequest{}))
		if err == nil {
			t.Fatal("the token works again")
		} else if connect.CodeOf(err) == connect.CodeUnauthenticated {
			return
		}
	}
	t.Errorf("it is not refused as revoked: %v", err)
}
