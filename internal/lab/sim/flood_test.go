package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/platform/actor"
	"github.com/reprise-grid/reprise/test/tier"
)

// floodSeeds returns the first so many with floods of one kind.
func floodSeeds(count int, ofMessages bool) (seeds []uint64) {
	for seed := uint64(firstFloodSeed); len(seeds) < count; seed++ {
		w := newWorld(seed, nil)
		if w.start(); w.flood != nil && w.flood.ofMessages == ofMessages {
			seeds = append(seeds, seed)
		}
	}
	return seeds
}

func TestPromisesHoldThroughFloodsAndBlindRepeats(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	for _, seed := range append(floodSeeds(3, false), floodSeeds(3, true)...) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			w := newWorld(seed, nil)
			if mustKeepPromises(t, w); w.result.Coverage.Refused == 0 || w.result.Coverage.Repeats == 0 {
				t.Errorf("some check had nothing to check: %+v", w.result.Coverage)
			}
		})
	}
}

// refusing has the leader call the answers that which picks refusals for load, whatever it did.
func refusing(w *world, which func(*request) bool) func(from, to actor.Addr, msg any) bool {
	return func(from, to actor.Addr, msg any) bool {
		if m, ok := msg.(*meshpb.OfferReply); ok && to.Node == clientNode {
			if r := w.flood.open[w.flood.offerAt(from.Node, to, m.Id)]; r != nil && which(r) {
				m.Status, m.Gap = meshpb.OfferReply_STATUS_BUSY, 1
			}
		}
		return true
	}
}

func TestEachCheckOfAdmissionFires(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	type tamper = func(from, to actor.Addr, msg any) bool
	for name, c := range map[string]struct {
		ofMessages bool
		want       string
		plant      func(*world) tamper
	}{
		"a refused start is saved": {false, "was refused, and it is in the journal", func(w *world) tamper {
			return refusing(w, func(r *request) bool { return r.owner == hog && strings.HasSuffix(r.name, "0") })
		}},
		"a repeated message is refused": {true, "had been accepted, was refused", func(w *world) tamper {
			return refusing(w, func(r *request) bool { return r.acceptedAt != 0 })
		}},
		"the grid knows no request ids": {false, "the grid has no such job", func(*world) tamper {
			return func(_, to actor.Addr, msg any) bool {
				if m, ok := msg.(*meshpb.GridAnswer); ok && to.Port >= actor.PortTemporary && to.Node == clientNode {
					m.Answer.Jobs = nil
				}
				return true
			}
		}},
		"all owners share one line": {true, "was not served beside the hog", func(*world) tamper {
			return func(_, _ actor.Addr, msg any) bool {
				if m, ok := msg.(*meshpb.Offer); ok {
					m.Sender = ""
				}
				return true
			}
		}},
		"the workers' lag is ignored": {true, "too much was admitted", func(*world) tamper {
			return func(_, _ actor.Addr, msg any) bool {
				if m, ok := msg.(*meshpb.Report); ok {
					m.Rested = 0
				}
				return true
			}
		}},
		"refusals are never sent": {false, "was held for", func(*world) tamper {
			return func(_, _ actor.Addr, msg any) bool {
				m, _ := msg.(*meshpb.OfferReply)
				return m.GetStatus() != meshpb.OfferReply_STATUS_BUSY
			}
		}},
		"ends wait behind starts": {false, "were finished during its flood", func(w *world) tamper {
			return func(from, to actor.Addr, msg any) bool {
				_, offer := msg.(*meshpb.Offer)
				calm := w.flood.calm
				return !offer || from.Node == clientNode || to.Port != actor.LanePort(model.ControlLane) || calm == nil || calm.last != 0
			}
		}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newWorld(floodSeeds(1, c.ofMessages)[0], nil)
			w.calm, w.tamper = true, append(w.tamper, c.plant(w))
			if found := w.run().Violations; !slices.ContainsFunc(found, func(v Violation) bool { return strings.Contains(v.Detail, c.want) }) {
				t.Errorf("the planted bug went unnoticed; violations: %v", found)
			}
		})
	}
}
