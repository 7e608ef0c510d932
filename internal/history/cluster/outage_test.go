package cluster

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"

	"github.com/reprise-grid/reprise/internal/gen/historypb"
	"github.com/reprise-grid/reprise/internal/journal/history"
)

// loadedNodes returns three that have all of bigScript, and a source that knows them.
func loadedNodes(t *testing.T) ([]*testNode, *Source) {
	nodes, src := startNodes(t)
	if _, err := src.Head(t.Context()); err != nil {
		t.Fatal(err)
	}
	for _, n := range nodes {
		n.load(t, bigScript(), 1)
	}
	return nodes, src
}

// The second replica's archive is silent until the third has been asked.
func TestReplicasWaitForASilentArchiveTogether(t *testing.T) {
	for _, thirdHasIt := range []bool{false, true} {
		nodes, src := loadedNodes(t)
		var asked atomic.Int64
		all := make(chan struct{})
		for _, n := range nodes {
			var turn atomic.Int64
			n.fault = func(ctx context.Context, _ int) error {
				if turn.Load() == 0 {
					if turn.Store(asked.Add(1)); turn.Load() == 3 {
						close(all)
					}
				}
				if turn.Load() == 2 {
					select {
					case <-all:
					case <-ctx.Done():
					}
				}
				if turn.Load() == 3 && thirdHasIt {
					return nil
				}
				return history.ErrNoArchive
			}
		}
		if thirdHasIt {
			checkLane(t, src)
			continue
		}
		request := &historypb.ReadRequest{Topic: historypb.Topic_TOPIC_LANE, Lane: 1, Carried: true, FromEpoch: 1, ThroughEpoch: lastEpoch}
		_, err := src.round(t.Context(), request, func(r replica) error {
			_, err := src.whole(t.Context(), r, request, new(historypb.Status))
			return err
		})
		if !errors.As(err, new(outageError)) {
			t.Errorf("got %v", err)
		}
	}
}

func TestAReadLeavesAReplicaWhoseDiskHangs(t *testing.T) {
	nodes, src := loadedNodes(t)
	var struck atomic.Bool
	for _, n := range nodes {
		n.fault = func(ctx context.Context, piece int) error {
			if piece == 3 && !struck.Swap(true) {
				n.hung.Store(true)
				<-ctx.Done()
			}
			return nil
		}
	}
	if checkLane(t, src); !struck.Load() {
		t.Error("no disk hung")
	}
}
