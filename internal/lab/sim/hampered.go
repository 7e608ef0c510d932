package sim

import (
	"fmt"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/platform/actor"
	"github.com/reprise-grid/reprise/internal/platform/actor/simnet"
)

// hindrance keeps a worker from its work for good, while it goes on enlisting.
type hindrance struct {
	name  string
	begin func(w *world, worker model.NodeID)
}

var hindrances = []hindrance{
	{"slow link", func(w *world, worker model.NodeID) {
		for _, m := range w.journals {
			w.net.SetRoute(m.ID(), worker, simnet.Conditions{Latency: time.Millisecond, BytesPerSecond: 5000})
		}
	}},
	{"deaf", func(w *world, worker model.NodeID) {
		for _, m := range w.journals {
			w.net.Cut(m.ID(), worker)
		}
	}},
	cutOffFrom(1),
	{"copies stand still", func(w *world, worker model.NodeID) {
		w.drop(func(_, to actor.Addr, msg any) bool {
			_, feed := msg.(*meshpb.Feed)
			return feed && to.Node == worker
		})
	}},
}

func cutOffFrom(lane model.LaneID) hindrance {
	return hindrance{fmt.Sprint("cut off from lane ", lane), func(w *world, worker model.NodeID) {
		w.drop(func(from, to actor.Addr, _ any) bool { return from.Node == worker && to.Port == actor.LanePort(lane) })
	}}
}

func (w *world) drop(lost func(from, to actor.Addr, msg any) bool) {
	w.tamper = append(w.tamper, func(from, to actor.Addr, msg any) bool { return !lost(from, to, msg) })
}

func (w *world) hampersAWorker() bool {
	return w.seed%41 == 22 && !w.reshapes() && !w.grows()
}

// hamperAWorkerForGood is the run's only fault and is never mended, so the cluster must get round it to finish.
func (w *world) hamperAWorkerForGood() {
	h, worker := pick(w.rand, hindrances...), pick(w.rand, w.workers...).ID()
	w.net.After(w.between(0, faultsFor-time.Second), func() {
		w.result.Coverage.Faults++
		w.log.Info("fault", "at", w.net.Now(), "kind", h.name, "node", worker)
		h.begin(w, worker)
	})
}
