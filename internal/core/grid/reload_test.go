package grid_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/grid"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/core/record"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/test/drawn"
)

const mixedEpochs = 200

// The mixes of inputs that a run must have met, besides every kind by itself.
const (
	elderCalls   = "a job that links to a service which was submitted after it"
	quickBooking = "a booking within 10 ms of a release"
	scriptPlaced = "a script's turn on a runner"
	quotaMet     = "a booking that its quota refuses"
	memberHeld   = "a member on hold"
	planLost     = "a plan that a loss ends"
)

// twins runs a grid that never stops, beside others that are loaded again now and then.
type twins struct {
	semantics func(model.Epoch) uint32
	// loaded, if set, plants a bug in each grid that has been loaded.
	loaded func(*grid.Grid)
	seen   drawn.Kinds
}

// run returns the first difference. One twin is loaded in most epochs, and so loses all that a checkpoint leaves out. The other lives long with what it loaded.
func (w twins) run(t *testing.T, seed uint64) error {
	m, r := newMixer(seed), rand.New(rand.NewPCG(seed, 5))
	straight, others, oneIn := grid.New(), []*grid.Grid{grid.New(), grid.New()}, []int{1 + r.IntN(2), 40}
	var saved []byte
	var releasedAt model.Time
	for range mixedEpochs {
		inputs, seal := m.next()
		seal.Semantics = w.semantics(seal.Epoch)
		play := func(g *grid.Grid) *grid.Outcome {
			(&driver{Grid: g}).apply(inputs...)
			return g.Seal(seal)
		}
		saving := others[1].BeginSave()
		outcome := play(straight)
		m.watch(outcome)
		w.count(t, inputs, outcome, seal.Time, &releasedAt)
		want, before := allOf(outcome), saved
		saved = straight.Save()
		for i, g := range others {
			if !bytes.Equal(allOf(play(g)), want) {
				return fmt.Errorf("seed %d: a loaded grid decides otherwise in epoch %d", seed, seal.Epoch)
			}
			if i == 1 && !bytes.Equal(finish(saving), before) && before != nil {
				return fmt.Errorf("seed %d: epoch %d has leaked into the save of the one before", seed, seal.Epoch)
			}
			if r.IntN(oneIn[i]) > 0 && seal.Epoch < mixedEpochs {
				continue
			}
			if !bytes.Equal(g.Save(), saved) {
				return fmt.Errorf("seed %d: a loaded grid has another state in epoch %d", seed, seal.Epoch)
			}
			var err error
			if others[i], err = grid.Load(saved); err != nil {
				return fmt.Errorf("seed %d, epoch %d: %w", seed, seal.Epoch, err)
			} else if w.loaded != nil {
				w.loaded(others[i])
			}
		}
	}
	return nil
}

func appendAll[M proto.Message](all []byte, messages []M) []byte {
	for _, m := range messages {
		all = append(all, model.Marshal(m)...)
	}
	return append(all, '\n')
}

// allOf returns all that a grid has told anyone in an epoch.
func allOf(o *grid.Outcome) []byte {
	all := fmt.Append(slices.Clone(o.Records), o.TokensChanged, o.Settings, o.Crowded)
	for _, in := range o.Decisions {
		all = in.Append(all)
	}
	return appendAll(appendAll(appendAll(appendAll(appendAll(all, o.Schedules), o.Jobs), o.Faults), o.Amendments), o.LateHeirs)
}

func (w twins) count(t *testing.T, inputs []model.Input, outcome *grid.Outcome, now model.Time, releasedAt *model.Time) {
	note := func(mix string, met bool) {
		if met {
			w.seen[mix]++
		}
	}
	for _, in := range inputs {
		if c, list := new(journalpb.Control), new(journalpb.Requests); in.Kind == model.KindControl {
			must(t, proto.Unmarshal(in.Body, c))
			w.seen.Add(c)
		} else {
			must(t, proto.Unmarshal(in.Body, list))
			for _, request := range list.Requests {
				w.seen.Add(request)
			}
		}
	}
	for _, job := range outcome.Jobs {
		note(elderCalls, len(job.Services) > 0 && job.Services[0] > job.Id)
		note(memberHeld, job.Parent != 0 && job.Spec.Hold)
		note(planLost, job.Unstarted && job.Reason == reprisev1.Reason_REASON_OUTCOME_UNKNOWN)
	}
	records, err := record.Decode(outcome.Records)
	must(t, err)
	for _, r := range records {
		event := r.GetReservation()
		note(scriptPlaced, r.GetAct().GetPlacement() != nil)
		note(quotaMet, event.GetReason() == reprisev1.Reason_REASON_QUOTA)
		note(quickBooking, event.GetKind() == reprisev1.ReservationEvent_KIND_GRANTED && now > *releasedAt && now < *releasedAt+grid.Handover)
		if event.GetKind() == reprisev1.ReservationEvent_KIND_RELEASED {
			*releasedAt = now
		}
	}
}

func latest(model.Epoch) uint32 { return model.Semantics }

// For a long run, give -seeds and -first-seed.
func TestALoadedGridDecidesLikeOneThatNeverStopped(t *testing.T) {
	seen := drawn.Kinds{}
	for i := range uint64(*seeds) {
		must(t, twins{semantics: latest, seen: seen}.run(t, *firstSeed+i))
	}
	seen.Require(t, drawn.All(new(journalpb.Control), new(journalpb.Request))...)
	seen.Require(t, elderCalls, quickBooking, scriptPlaced, quotaMet, memberHeld, planLost)
}

// Semantics 4 is left out, since its rules read free time that a checkpoint does not hold.
func TestALoadedGridDecidesAlikeAcrossAnUpgrade(t *testing.T) {
	for i := range uint64(*seeds / 5) {
		seed := *firstSeed + i
		must(t, twins{seen: drawn.Kinds{}, semantics: func(e model.Epoch) uint32 {
			if e < mixedEpochs/2 {
				return 1 + uint32(seed%3)
			}
			return model.Semantics
		}}.run(t, seed))
	}
}

// The plants are the two ways in which 6b0dee3a loaded another grid than it had saved.
func TestAGridThatLoadsAmissIsCaught(t *testing.T) {
	for name, planted := range map[string]twins{
		"callers of lower ids are forgotten": {semantics: latest, loaded: func(g *grid.Grid) { g.ForgetElders(g.Epoch()) }},
		"a gap begins in time just released": {semantics: func(model.Epoch) uint32 { return 4 }},
	} {
		planted.seen = drawn.Kinds{}
		var caught error
		for seed := uint64(0); caught == nil && seed < uint64(*seeds); seed++ {
			caught = planted.run(t, seed)
			t.Log(name, caught)
		}
		if caught == nil {
			t.Errorf("%s, and no seed shows it", name)
		}
	}
}
