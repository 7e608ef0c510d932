package sim

import (
	"flag"
	"log/slog"
	"os"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/platform/actor"
	"github.com/reprise-grid/reprise/test/tier"
)

var seeds = flag.Int("seeds", 204, "how many seeds TestSeeds runs")

func TestSeeds(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	summary := RunSeeds(t.Context(), 1, *seeds, nil)
	for _, v := range summary.Violations {
		t.Errorf("seed %d breaks %s: %s\nrerun with: reprise sim --first-seed %d --seeds 1 --verbose", v.Seed, v.Promise, v.Detail, v.Seed)
	}
	c := summary.Coverage
	if slices.Contains([]int{c.Faults, c.Jobs, c.Inputs, c.Outputs, c.Epochs, c.DeviceFaults, c.Outsiders, c.Blocks, c.Divergences, c.Flips, c.Packed, c.Spilled, c.Held, c.Waited, c.Moves, c.Kept, c.Offers, c.Turns, c.Gains, c.Spread, c.Steered}, 0) {
		t.Errorf("some check had nothing to check: %+v", c)
	}
}

func TestSeedsThatOnceFailed(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	list, err := os.ReadFile("testdata/failed_seeds.txt")
	if err != nil {
		t.Fatal(err)
	}
	for line := range strings.Lines(string(list)) {
		numbers, _, _ := strings.Cut(line, "#")
		for number := range strings.FieldsSeq(numbers) {
			seed, err := strconv.ParseUint(number, 10, 64)
			if err != nil {
				t.Fatal(err)
			}
			t.Run(number, func(t *testing.T) {
				t.Parallel()
				if result := Run(seed, nil); len(result.Violations) > 0 {
					t.Error(result.Violations)
				}
				// Most of these failed before seeds drew rivals, distance or floods, each of which changes the play.
				for name, takeAway := range map[string]func(*world) (had bool){
					"rivals":   func(w *world) (had bool) { had, w.unrivalled = w.hasRivals(), true; return had },
					"distance": func(w *world) (had bool) { had, w.distant = w.distant, false; return had },
					"floods":   func(w *world) (had bool) { had, w.unflooded = w.floods(), true; return had },
				} {
					if w := newWorld(seed, nil); takeAway(w) && len(w.run().Violations) > 0 {
						t.Errorf("without %s: %v", name, w.result.Violations)
					}
				}
			})
		}
	}
}

func TestOneSeedGivesOneRun(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	sums := map[uint64]bool{}
	for _, seed := range []uint64{0, 1, 2, 3, 4, 5, 10} { // the last is short of memory
		first, again := Run(seed, nil), Run(seed, slog.New(slog.DiscardHandler))
		if first.Checksum != again.Checksum || first.Checksum == 0 {
			t.Errorf("seed %d gave runs %x and %x", seed, first.Checksum, again.Checksum)
		}
		sums[first.Checksum] = true
	}
	if len(sums) != 7 {
		t.Errorf("seven seeds gave only %d different runs", len(sums))
	}
}

// clientInputs returns the client messages of an offer.
func clientInputs(msg any) (found []model.Input) {
	offer, _ := msg.(*meshpb.Offer)
	for in := range model.Inputs(offer.GetInputs()) {
		if in.Kind == model.KindClient {
			found = append(found, *in)
		}
	}
	return found
}

var plantedBugs = map[Promise]func(*world){
	// The journal confirms messages, and saves something else in their place.
	Saved: func(w *world) {
		w.tamper = append(w.tamper, func(_, _ actor.Addr, msg any) bool {
			for _, in := range clientInputs(msg) {
				var item model.Item
				if _, err := item.Read(in.Body); err == nil && item.Tag == firstClientTag+5 {
					item.Tag += 1 << 20
					item.Append(in.Body[:0])
				}
			}
			return true
		})
	},
	// Every copy makes the same mistake, so that comparing them cannot help.
	Replay: func(w *world) {
		w.tamper = append(w.tamper, func(_, to actor.Addr, msg any) bool {
			if feed, ok := msg.(*meshpb.Feed); ok {
				w.corrupt(to.Node, feed)
			}
			return true
		})
	},
	// The journal does not recognise a retry.
	Delivery: func(w *world) {
		w.net.After(faultsFor/2, func() {
			retry := w.client.messages[0].Input
			retry.Source = model.SessionAddress(1 << 40)
			w.client.send(retry, 0)
		})
	},
	// A scope leaves out a job that its fault acted on.
	Containment: func(w *world) {
		w.misread = func(p *past) {
			for i, f := range p.faults {
				p.faults[i] = &reprisev1.Fault{Id: f.Id, Reason: f.Reason, Affected: f.Affected[min(1, len(f.Affected)):]}
			}
		}
	},
	// Queries skip some blocks.
	Telemetry: func(w *world) {
		w.misread = func(p *past) {
			for lane := range p.digests {
				p.digests[lane] = slices.DeleteFunc(p.digests[lane], func(d model.CellDigest) bool { return d.Epoch%2 == 0 })
			}
		}
	},
	// Workers never hear that the journal has saved their crossings.
	Progress: func(w *world) {
		w.tamper = append(w.tamper, func(_, to actor.Addr, msg any) bool {
			_, answer := msg.(*meshpb.Passed)
			return !answer || to.Node.Role() != model.Worker
		})
	},
}

func TestEachCheckerFires(t *testing.T) {
	t.Parallel()
	const seed = 1
	for promise, plant := range plantedBugs {
		t.Run(string(promise), func(t *testing.T) {
			t.Parallel()
			w := newWorld(seed, nil)
			plant(w)
			violations := w.run().Violations
			if !slices.ContainsFunc(violations, func(v Violation) bool { return v.Promise == promise }) {
				t.Errorf("the planted bug went unnoticed; violations: %v", violations)
			}
		})
	}
}

// A result is nearly always saved before its device's failure is, so here results are held back in spells.
func TestEveryPartRejectsSpreadResultsThatComeAfterARevocation(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	const spell, enough, mostSeeds = 400 * time.Millisecond, 5, 100
	for seed, rejected := uint64(0), 0; rejected < enough; seed++ {
		if seed == mostSeeds {
			t.Fatalf("only %d spread results came after a revocation", rejected)
		}
		w := newWorld(seed, nil)
		w.tamper = append(w.tamper, func(from, to actor.Addr, msg any) bool {
			_, offer := msg.(*meshpb.Offer)
			results := offer && from.Node.Role() == model.Agent && to.Port != actor.LanePort(model.ControlLane)
			return !results || w.healed || w.net.Now()%spell > spell*3/4
		})
		result := w.run()
		if len(result.Violations) > 0 {
			t.Errorf("seed %d: %v", seed, result.Violations)
		}
		rejected += result.Coverage.Revoked
	}
}

func TestMisjudgedResultsAreNoticed(t *testing.T) {
	t.Parallel()
	for want, misread := range map[string]func(r *reprisev1.Record){
		"after its window was revoked": func(r *reprisev1.Record) {
			if e := r.GetReservation(); e != nil {
				e.Kind = reprisev1.ReservationEvent_KIND_REVOKED
			}
		},
		"from an open window": func(r *reprisev1.Record) {
			if d := r.GetDelivery(); d != nil {
				r.Kind = &reprisev1.Record_Rejection{Rejection: &reprisev1.Rejection{
					Kind: d.Kind, Sender: d.Sender, Tag: d.Tag, Command: d.Command, Reason: reprisev1.Reason_REASON_RESERVATION_REVOKED,
				}}
			}
		},
	} {
		w := newWorld(1, nil)
		w.misread = func(p *past) {
			for _, b := range p.blocks {
				for _, r := range b.records {
					misread(r)
				}
			}
		}
		if violations := w.run().Violations; !slices.ContainsFunc(violations, func(v Violation) bool { return strings.Contains(v.Detail, want) }) {
			t.Errorf("no result came %s; violations: %v", want, violations)
		}
	}
}

func TestOneBadCopyIsOutvotedAndReplayStillMatches(t *testing.T) {
	t.Parallel()
	w := newWorld(1, nil)
	w.spared = "bad memory" // which would make a second bad copy
	w.tamper = append(w.tamper, func(_, to actor.Addr, msg any) bool {
		if feed, ok := msg.(*meshpb.Feed); ok && to.Node.Number() == 2 && to.Node.Role() == model.Worker && w.net.Now() < faultsFor/2 {
			w.corrupt(to.Node, feed)
		}
		return true
	})
	if result := w.run(); len(result.Violations) > 0 {
		t.Fatal(result.Violations)
	}
	outvoted := 0
	for _, d := range w.journal.ledgers[0].Divergences {
		if d.Unbalanced {
			continue
		}
		if outvoted++; model.NodeID(d.Worker) != model.NodeOf(model.Worker, 2) {
			t.Errorf("%s was blamed", model.NodeID(d.Worker))
		}
	}
	if outvoted == 0 {
		t.Error("no divergence was journaled")
	}
}

// dyingUncompared has a worker with bad memory, whose reports are lost until it restarts.
func dyingUncompared() *world {
	w := newWorld(1, nil)
	w.spared = "bad memory"
	bad := model.NodeOf(model.Worker, 2)
	w.tamper = append(w.tamper, func(from, to actor.Addr, msg any) bool {
		if w.net.Now() > faultsFor/2 {
			return true
		}
		switch m := msg.(type) {
		case *meshpb.Feed:
			if to.Node == bad {
				w.corrupt(to.Node, m)
			}
		case *meshpb.Report:
			return from.Node != bad
		}
		return true
	})
	w.net.After(faultsFor/2, func() {
		w.net.Node(bad).Crash()
		w.net.Node(bad).Start()
	})
	return w
}

func TestABadCopyThatDiesUncomparedLeavesNoTrace(t *testing.T) {
	t.Parallel()
	w := dyingUncompared()
	if mustKeepPromises(t, w); len(w.corrupted) == 0 || len(w.journal.ledgers[0].Divergences) > 0 {
		t.Errorf("misled: %v; divergences: %v", w.corrupted, w.journal.ledgers[0].Divergences)
	}
}
