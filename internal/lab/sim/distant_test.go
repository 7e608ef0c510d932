package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/core/rules"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/journal/lane/gate"
	"github.com/reprise-grid/reprise/internal/platform/actor"
)

// race follows the crossings between data lanes, to see whether each is fed to its lane's workers before its offer has come.
type race struct {
	offered, fed map[crossingID]bool
	// early and late count those that were fed after that time.
	after       time.Duration
	early, late int
	messages    int
}

type crossingID struct {
	source, seq uint64
	to          model.LaneID
}

func (w *world) race(after time.Duration) *race {
	r, observe := &race{offered: map[crossingID]bool{}, fed: map[crossingID]bool{}, after: after}, w.net.Observe
	across := func(packed []byte, visit func(crossingID)) {
		for in := range model.Inputs(packed) {
			if to := in.Cell.Lane(); in.Kind == model.KindCrossing && to != model.ControlLane && to != model.CellID(in.Source).Lane() {
				visit(crossingID{in.Source, in.Seq, to})
			}
		}
	}
	w.net.Observe = func(from, to actor.Addr, msg any) {
		observe(from, to, msg)
		offer, _ := msg.(*meshpb.Offer)
		across(offer.GetInputs(), func(id crossingID) { r.offered[id] = true })
	}
	w.tamper = append(w.tamper, func(_, _ actor.Addr, msg any) bool {
		if is[*meshpb.Shortcuts](msg) || is[*meshpb.ShortcutVouches](msg) || is[*meshpb.SavedLog](msg) {
			r.messages++
		}
		feed, _ := msg.(*meshpb.Feed)
		across(slices.Concat(feed.GetEntries()...), func(id crossingID) {
			switch {
			case r.fed[id] || w.net.Now() < r.after:
			case r.offered[id]:
				r.late++
			default:
				r.early++
			}
			r.fed[id] = true
		})
		return true
	})
	return r
}

// rally has a part in each of two lanes, which keep a message going between them.
const rally = `
def main(args):
    other = pid(1 - part(), 0)
    send(other, 0)
    while True:
        m = recv()
        if m.kind == "finish":
            return
        if type(m.value) == "int" and m.value < 1500:
            send(other, m.value + 1)
`

// distantWorld is calm, and has three workers and two data lanes, between which a rally goes on.
func distantWorld() *world {
	w := newWorld(0, nil)
	w.calm, w.distant, w.crew = true, true, 3
	w.net.After(500*time.Millisecond, func() {
		w.client.submitProgram(compileUnder(w.rules, "rally.star", []byte(rally)), &reprisev1.JobSpec{Parts: 2})
	})
	return w
}

func TestCrossingsBetweenDistantLanesComeAheadOfTheirOffers(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		change func(*world)
		taken  bool
	}{
		"far apart":                     {func(*world) {}, true},
		"near":                          {func(w *world) { w.net.After(0, func() { w.net.Network.Latency = time.Millisecond }) }, false},
		"before an upgrade's last step": {func(w *world) { w.rules = rules.Previous() }, false},
		"after a loss of all their messages": {func(w *world) {
			w.drop(func(_, _ actor.Addr, msg any) bool {
				now := w.net.Now()
				return now > time.Second && now < 1500*time.Millisecond && (is[*meshpb.ShortcutVouches](msg) || is[*meshpb.SavedLog](msg))
			})
		}, true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := distantWorld()
			c.change(w)
			r := w.race(2 * time.Second)
			if mustKeepPromises(t, w); r.early+r.late < 20 || c.taken && r.late*10 > r.early || !c.taken && r.messages > 0 {
				t.Errorf("%d came ahead of their offers and %d did not, by %d messages", r.early, r.late, r.messages)
			}
		})
	}
}

// Lane 1's last entries reach only its workers, which vouch for their crossings to the other lanes. The entries are then lost.
func TestNoShortcutTakesACrossingWhoseCauseIsLost(t *testing.T) {
	t.Parallel()
	for name, plant := range map[string]func(msg any){
		"": func(any) {},
		"a vouch does not say that it is ahead": func(msg any) {
			m, _ := msg.(*meshpb.ShortcutVouches)
			for _, vouch := range m.GetVouches() {
				vouch.AheadIndex = 0
			}
		},
		"the leader's own disk is enough": func(msg any) {
			if m, ok := msg.(*meshpb.SavedLog); ok {
				m.Quorum = 1
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			o := orphanIn(distantWorld())
			o.dropFences(everyWorker)
			o.tamper = append(o.tamper, func(_, _ actor.Addr, msg any) bool {
				plant(msg)
				return true
			})
			if violations := o.run().Violations; len(violations) > 0 != (name != "") || len(o.wentBack) < 3 && name == "" {
				t.Errorf("%v went back, and the violations are %v", o.wentBack, violations)
			}
		})
	}
}

// The planted bug is a second worker with the same fault.
func TestNoShortcutTakesOneWorkersWord(t *testing.T) {
	t.Parallel()
	for wrong := 1; wrong <= 2; wrong++ {
		w, changed, stamped := distantWorld(), map[string]bool{}, false
		w.tamper = append(w.tamper, func(from, _ actor.Addr, msg any) bool {
			m, _ := msg.(*meshpb.ShortcutVouches)
			for i := 0; from.Node.Number() <= wrong && i < len(m.GetVouches()); i++ {
				m.Vouches[i] = doubled(m.Vouches[i])
				for _, body := range m.Vouches[i].Bodies {
					changed[string(body)] = true
				}
			}
			feed, _ := msg.(*meshpb.Feed)
			for _, packed := range model.Inputs(slices.Concat(feed.GetEntries()...)) {
				stamped = stamped || changed[string(packed)]
			}
			return true
		})
		w.start()
		if w.net.Run(2 * time.Second); stamped != (wrong == 2) || len(changed) == 0 {
			t.Errorf("%d workers changed %d crossings, and one was stamped: %t", wrong, len(changed), stamped)
		}
	}
}

// doubled returns a vouch whose crossings are well formed, but have each message twice.
func doubled(m *meshpb.Vouch) *meshpb.Vouch {
	changed := &meshpb.Vouch{Shard: m.Shard, AheadTerm: m.AheadTerm, AheadIndex: m.AheadIndex}
	for run := range gate.Runs(m) {
		run.Bodies = slices.Clone(run.Bodies)
		for i, body := range run.Bodies {
			for in := range model.Inputs(body) {
				in.Body = append(slices.Clone(in.Body), in.Body...)
				in.Check = model.Checksum(in.Body)
				run.Bodies[i] = in.Append(nil)
			}
		}
		run.AddTo(changed)
	}
	return changed
}
