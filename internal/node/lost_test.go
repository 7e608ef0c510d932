package node_test

import (
	"context"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/client"
	"github.com/reprise-grid/reprise/internal/api/operator"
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
	historytest.Eventually(t, "the act", func() bool { return declarationsBy(c, "olga") > 0 })
}

func declarationsBy(c *nodetest.Cluster, user string) (n int) {
	for _, block := range c.Logs(&reprisev1.LogsRequest{GridOnly: true, Kinds: []string{"act"}}) {
		for _, r := range block.Records {
			if r.GetAct().GetAuthor().GetUser() == user && r.GetAct().GetSubject() == "lost: journal-3" {
				n++
			}
		}
	}
	return n
}

// The workers are down, so no lane serves before the command and the node that took it have gone.
func TestADeclarationOutlivesItsCommandAndItsNode(t *testing.T) {
	t.Parallel()
	for name, forgetful := range map[string]int{"on its own disk": 2, "on another disk": 1} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := nodetest.New(t, local.Shape{Lanes: 1, Workers: 2})
			journals, workers := nodes(model.Journal, 1, 2), nodes(model.Worker, 1, 2)
			c.Start(slices.Concat(nodes(model.Journal, 3), journals, workers)...)
			created, err := client.Call(t.Context(), c.Client, client.API.CreateToken, &reprisev1.CreateTokenRequest{User: "olga", Operator: true})
			must(t, err)
			c.Wait(c.Submit(returnsOne, nil))
			c.Stop(c.Nodes()...)
			c.Start(journals...)

			kept := func(i int) string { return filepath.Join(c.DataDir(journals[i-1]), "declared") }
			holds := func(i int) bool {
				files, _ := filepath.Glob(kept(i) + "/*[^p]")
				return len(files) > 0
			}
			olga := atFirst(t, c, created.Token)
			historytest.Eventually(t, "the word to reach both nodes", func() bool {
				_, err := client.Call(t.Context(), olga, client.API.DeclareLost, &reprisev1.DeclareLostRequest{Nodes: []string{"journal-3"}})
				return err == nil && holds(1) && holds(2)
			})
			c.Stop(journals...)
			must(t, os.RemoveAll(kept(forgetful)))

			c.Start(slices.Concat(journals, workers)...)
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			must(t, operator.Cluster{API: c.Client}.DeclareLost(ctx, []string{"journal-3"}))
			historytest.Eventually(t, "the first operator's act", func() bool { return declarationsBy(c, "olga") > 0 })
			historytest.Eventually(t, "the disks to drop the acts", func() bool { return !holds(1) && !holds(2) })
		})
	}
}
