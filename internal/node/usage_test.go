package node_test

import (
	"context"
	"testing"
	"time"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/client"
	"github.com/reprise-grid/reprise/internal/node/local"
	"github.com/reprise-grid/reprise/internal/node/nodetest"
)

// A worker dials only the journal nodes that it needs, and one of these seven holds no lane.
func TestEveryGatewayReportsEveryNodesUsage(t *testing.T) {
	c := nodetest.New(t, local.Shape{Journals: 7, Lanes: 1})
	c.Start(c.Nodes()...)
	settings, err := client.LoadConfig(c.ClientPath())
	if err != nil {
		t.Fatal(err)
	}
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	for _, endpoint := range settings.Endpoints {
		one := settings
		one.Endpoints = []string{endpoint}
		api, err := client.New(one)
		if err != nil {
			t.Fatal(err)
		}
		for listed := 0; listed != len(c.Nodes()); time.Sleep(50 * time.Millisecond) {
			list, err := client.CallSlow(ctx, api, time.Second, client.API.ListNodeUsage, &reprisev1.ListNodeUsageRequest{})
			if ctx.Err() != nil { // until then, nodes may still be starting
				t.Fatalf("%s listed %d of %d nodes: %v", endpoint, listed, len(c.Nodes()), err)
			}
			listed = len(list.GetNodes())
		}
		api.Close()
	}
}
