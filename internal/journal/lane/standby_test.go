package lane

import (
	"testing"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/journal/lane/ledger"
	"github.com/reprise-grid/reprise/internal/journal/wal"
	"github.com/reprise-grid/reprise/internal/platform/actor"
	"github.com/reprise-grid/reprise/internal/platform/actor/actortest"
	"github.com/reprise-grid/reprise/internal/platform/disk"
)

func TestAStandbyGetsTheSameInputsInFewerFeeds(t *testing.T) {
	env := actortest.NewEnv(actor.Addr{Node: model.NodeOf(model.Journal, 1)})
	log, err := wal.Open(disk.NewMem(1), wal.Options{})
	if err != nil {
		t.Fatal(err)
	}
	l := &Lane{Config: Config{ID: 1, Log: log}, env: env, ledger: ledger.New(1)}
	cell := model.CellOf(1, 0, 1)
	const first, standby = 1, 2
	subscribe := func(session uint64, standby bool) {
		l.subscribe(actor.Addr{Node: model.NodeOf(model.Worker, int(session))},
			&meshpb.Subscribe{Shard: uint32(cell.Shard()), Session: session, Next: 1, Limit: 1 << 30, Standby: standby})
		l.sendFeeds()
	}
	subscribe(first, false)
	subscribe(standby, true)
	actortest.Take[*meshpb.Feed](env)

	var feeds, bytes [3]int
	count := func() {
		for _, feed := range actortest.Take[*meshpb.Feed](env) {
			feeds[feed.Session]++
			bytes[feed.Session] += len(feed.Inputs)
		}
	}
	commit := func(entries int) {
		for range entries {
			env.Clock += time.Millisecond
			l.ledger.Index++
			l.feedEntry(&l.feeds.committed, l.ledger.Index, (&model.Input{Kind: model.KindClient, Cell: cell, Seq: l.ledger.Index}).Append(nil))
			l.sendFeeds()
		}
		count()
	}
	commit(103)
	if feeds[first] != 103 || feeds[standby] > 11 || l.wakeAt == 0 {
		t.Fatalf("%d feeds for the first copy and %d for the standby, with a timer at %v", feeds[first], feeds[standby], l.wakeAt)
	}
	env.Clock += standbyGap
	l.sendFeeds()
	if count(); bytes[standby] != bytes[first] {
		t.Fatalf("the standby has %d of %d bytes after the lane fell quiet", bytes[standby], bytes[first])
	}
	subscribe(standby, false)
	count()
	feeds = [3]int{}
	if commit(5); feeds[standby] != 5 {
		t.Errorf("%d feeds for 5 entries once it no longer stands by", feeds[standby])
	}
}
