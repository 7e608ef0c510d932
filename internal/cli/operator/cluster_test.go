package operator_test

import (
	"context"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/reprise-grid/reprise/internal/cli/operator"
	"github.com/reprise-grid/reprise/internal/node/local"
	"github.com/reprise-grid/reprise/internal/node/nodetest"
)

func TestWaitingOutlastsAClusterThatDoesNotListenYet(t *testing.T) {
	c := nodetest.New(t, local.Shape{Journals: 1, Lanes: 1, Workers: 2})
	brief, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	err := operator.Cluster{API: c.Client}.AwaitHealthy(brief)
	if err == nil || brief.Err() == nil || !strings.Contains(err.Error(), "no journal node answers") {
		t.Errorf("got %v, with the timeout at %v", err, brief.Err())
	}

	start := sync.OnceFunc(func() { c.Start(c.Nodes()...) })
	if err := (operator.Cluster{API: c.Client, Waiting: func(string) { start() }}).AwaitHealthy(t.Context()); err != nil {
		t.Error(err)
	}
}
