package agent_test

import (
	"slices"
	"testing"
	"time"

	"github.com/reprise-grid/reprise/internal/device/agent"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/platform/actor"
)

// burst has the holder's device report that many results of 1 MiB and then a small one, and the neighbour's one small one.
func burst(w *world, large int) {
	w.grant(1, 0, 100*ms, time.Minute)
	w.grant(2, 1, 100*ms, time.Minute)
	w.schedule.Added[1].Cell = uint64(neighbour)
	// Until an acknowledgement tells the agent the lane's epoch, a new window's results wait for that.
	w.runTo(150 * ms)
	w.tell(func(r agent.Reporter) { r.Result(1, &agent.Result{At: at(120 * ms), Tag: -2}) })
	w.runTo(300 * ms)
	w.items, w.driver.saved = nil, 0
	payload := make([]byte, 1<<20)
	w.tell(func(r agent.Reporter) {
		for tag := range large {
			r.Result(0, &agent.Result{At: at(200 * ms), Tag: int64(tag), Payload: payload})
		}
		r.Result(0, &agent.Result{At: at(200 * ms), Tag: int64(large)})
		r.Result(1, &agent.Result{At: at(200 * ms), Tag: -1})
	})
}

func TestSmallResultsPassTheLargeOnesOfOtherJobsOnly(t *testing.T) {
	const large = 20
	w := newWorld(t, 1)
	burst(w, large)
	w.runTo(2 * time.Second)
	if ahead := slices.IndexFunc(w.items, func(item savedItem) bool { return item.Tag == -1 }); ahead < 0 || ahead > 2 {
		t.Errorf("the neighbour's result came after %d large ones", ahead)
	}
	own := slices.DeleteFunc(w.items, func(item savedItem) bool { return item.Tag == -1 })
	if len(own) != large+1 || w.driver.saved != large+2 || !slices.IsSortedFunc(own, func(a, b savedItem) int { return int(a.Tag - b.Tag) }) {
		t.Errorf("the holder got %d results, perhaps out of order, and the driver was told of %d", len(own), w.driver.saved)
	}
}

func TestLargeResultsFillALongLinkButNotTheQueueOfASlowOne(t *testing.T) {
	mostInFlight := func(latency, eachMiB time.Duration) (most int) {
		w := newWorld(t, 1)
		w.sim.Network.Latency = latency
		flying, freeAt := map[uint64]bool{}, time.Duration(0)
		w.sim.Filter = func(from, _ actor.Addr, msg any) bool {
			switch m := msg.(type) {
			case *meshpb.Offer:
				if len(m.Inputs) > 1<<20 {
					flying[m.Id] = true
					most = max(most, len(flying))
				}
			case *meshpb.OfferReply:
				if flying[m.Id] {
					freeAt = max(freeAt, w.sim.Now()) + eachMiB
					w.sim.After(freeAt-w.sim.Now(), func() {
						delete(flying, m.Id)
						w.journal.Post(from, m)
					})
					return false
				}
			}
			return true
		}
		burst(w, 60)
		if w.runTo(5 * time.Second); w.driver.saved != 62 {
			t.Errorf("%d results are saved", w.driver.saved)
		}
		return most
	}
	if long, slow := mostInFlight(20*ms, 0), mostInFlight(ms, 10*ms); long < 8 || slow > 4 {
		t.Errorf("%d MiB were on a long link at once, and %d on a slow one", long, slow)
	}
}

func TestAFullBatchDoesNotPassItsJobsEarlierWindow(t *testing.T) {
	w := newWorld(t, 1)
	w.grant(1, 0, 100*ms, 150*ms)
	w.grant(2, 0, 150*ms, time.Minute)
	w.driver.holding = true
	w.runTo(200 * ms)
	w.driver.holding = false
	w.tell(func(r agent.Reporter) {
		r.Result(0, &agent.Result{At: at(140 * ms), Tag: 1})
		r.Result(0, &agent.Result{At: at(160 * ms), Tag: 2, Payload: make([]byte, 1<<20)})
	})
	w.runTo(300 * ms)
	w.checkJournal("1:1 2:2 1:closed")
}
