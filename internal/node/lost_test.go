package node_test

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/client"
	"github.com/reprise-grid/reprise/internal/cli/operator"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/history/historytest"
	"github.com/reprise-grid/reprise/internal/node/local"
	"github.com/reprise-grid/reprise/internal/node/nodetest"
)

func TestWhoDeclaredANodeLostIsAmongTheActs(t *testing.T) {
	t.Parallel()
	c := nodetest.New(t, local.Shape{Lanes: 1, Workers: 2})
	left := slices.Concat(nodes(model.Journal, 1, 2), nodes(model.Worker, 1, 2))
	c.Start(append(nodes(model.Journal, 3), left...)...)
	created, err := client.Call(t.Context(), c.Client, client.API.CreateToken, &reprisev1.CreateTokenRequest{User: "olga", Operator: true})
	must(t, err)
	c.Wait(c.Submit(returnsOne, nil))
	c.Stop(c.Nodes()...)
	c.Start(left...)

	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	must(t, operator.Cluster{API: atFirst(t, c, created.Token)}.DeclareLost(ctx, []string{"journal-3"}))
	historytest.Eventually(t, "the act", func() bool {
		return slices.ContainsFunc(c.Logs(&reprisev1.LogsRequest{GridOnly: true, Kinds: []string{"act"}}), func(block *reprisev1.Block) bool {
			return slices.ContainsFunc(block.Records, func(r *reprisev1.Record) bool {
				return r.GetAct().GetAuthor().GetUser() == "olga" && r.GetAct().GetSubject() == "lost: journal-3"
			})
		})
	})
}
