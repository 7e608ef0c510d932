package keeper_test

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/api/operator"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/history/historytest"
	"github.com/reprise-grid/reprise/internal/node/config"
	"github.com/reprise-grid/reprise/internal/node/local"
	"github.com/reprise-grid/reprise/internal/node/nodetest"
)

func TestALaneKeepsItsHistoryWhileTheArchiveIsDown(t *testing.T) {
	for _, replicas := range []int{1, 3} {
		t.Run(fmt.Sprint(replicas), func(t *testing.T) {
			t.Parallel()
			c := nodetest.New(t, local.Shape{Lanes: 1, Journals: 5, Replicas: replicas, Archive: "archive", CheckpointEvery: 300 * time.Millisecond})
			c.KeepLocal = config.Duration{Duration: time.Millisecond}
			c.Start(c.Nodes()...)
			ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
			defer cancel()
			live := operator.Cluster{API: c.Client}
			submit := func(requestID string) uint64 {
				job, err := c.Client.Submit(ctx, &reprisev1.SubmitRequest{Filename: "job.star", Source: "def main(args): return 1", RequestId: requestID})
				must(t, err)
				return c.Wait(job).Id
			}
			old := submit("old")
			var holders, spares []string
			historytest.Eventually(t, "the control lane to let go", func() bool {
				status, err := live.Status(ctx)
				must(t, err)
				holders, spares = status.Lanes[0].WantedReplicas, nil
				for _, node := range status.Nodes {
					if !slices.Contains(holders, node.Node) {
						spares = append(spares, node.Node)
					} else if len(node.Replicas) == 0 || node.Replicas[0].FirstIndex <= 1 {
						return false
					}
				}
				return true
			})
			spares = slices.DeleteFunc(spares, func(name string) bool { return config.ID(name).Role() != model.Journal })
			moveTo := func(nodes ...string) *reprisev1.ChangeTopologyRequest {
				return &reprisev1.ChangeTopologyRequest{Change: &reprisev1.ChangeTopologyRequest_Replicas{Replicas: &reprisev1.SetReplicas{Nodes: nodes}}}
			}
			away := filepath.Join(t.TempDir(), "away")
			c.Stop(c.Nodes()...)
			must(t, os.Rename(c.ArchiveLocation(), away))
			c.Start(c.Nodes()...)
			submit("first")

			last := moveTo(spares[0])
			if replicas > 1 {
				must(t, live.Change(ctx, moveTo(spares[0], holders[1], holders[2])))
				last = moveTo(spares[0], spares[1], holders[2])
			}
			held, stop := context.WithCancel(ctx)
			defer stop()
			watched := operator.Cluster{API: c.Client, Waiting: func(why string) {
				if strings.Contains(why, "lane 0 keeps") {
					time.AfterFunc(2*time.Second, stop)
				}
			}}
			if err := watched.Change(held, last); err == nil || !strings.Contains(err.Error(), "archive") {
				t.Fatalf("a move without the archive: %v", err)
			}
			submit("second")

			must(t, os.Rename(away, c.ArchiveLocation()))
			must(t, live.Change(ctx, last))
			if again := submit("old"); again != old {
				t.Errorf("the request id of job %d has begun job %d", old, again)
			}
		})
	}
}
