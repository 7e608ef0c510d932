package hosting

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/core/rules"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

type world struct {
	Pool
	now     model.Time
	last    uint64
	setBack uint64
	log     []*reprisev1.Placement
}

func (w *world) Standing(job uint64) (running, setBack bool) { return true, job == w.setBack }
func (w *world) Log(p *reprisev1.Placement)                  { w.log = append(w.log, p) }
func (w *world) Rules() rules.Set                            { return rules.Latest() }

func (w *world) submit(owner string, cores ...uint32) {
	for _, n := range cores {
		w.last++
		w.Add(w.last, owner, &reprisev1.Hosting{Environment: "default", Cores: n, MemoryMib: 100, Seconds: 60})
	}
	w.pass(0)
}

func (w *world) pass(d model.Time) {
	w.now += d
	w.EndEpoch(w.now-d, w.now, w)
}

func offer(number int, cores uint32, kind string) *journalpb.RunnerOffer {
	return &journalpb.RunnerOffer{
		Node: uint32(model.NodeOf(model.Runner, number)), Cores: cores, MemoryMib: 1000,
		Environments: []*journalpb.RunnerEnvironment{{Name: "default", Kind: kind}},
	}
}

func (w *world) report(o *journalpb.RunnerOffer, turns ...*journalpb.TurnReport) {
	w.Hear(&journalpb.RunnerReport{Offer: o, Turns: turns}, w)
	w.pass(0)
}

func done(job uint64) *journalpb.TurnReport {
	return &journalpb.TurnReport{Job: job, Turn: 1, Over: true}
}

func (w *world) expect(t *testing.T, want ...uint64) {
	t.Helper()
	var placed []uint64
	for _, s := range w.Placements(0).Scripts {
		placed = append(placed, s.Job)
	}
	if !slices.Equal(placed, want) {
		t.Fatalf("jobs %v are placed; want %v", placed, want)
	}
}

func (w *world) expectWait(t *testing.T, job uint64, want string) {
	t.Helper()
	if got := w.WaitingFor(job, w); !strings.Contains(got, want) {
		t.Fatalf("job %d waits for %q; want %q", job, got, want)
	}
}

func TestANewcomerPassesAHogAndSmallScriptsDoNotKeepALargeOneOut(t *testing.T) {
	w, at := new(world), offer(1, 2, "a")
	w.report(at)
	w.submit("hog", 1, 1, 1, 1)
	w.pass(tick)
	w.submit("ada", 2)
	w.report(at, done(1))
	w.expect(t, 2)
	w.expectWait(t, 5, "room")
	w.report(at, done(2))
	w.expect(t, 5)
	w.report(at, done(5))
	w.expect(t, 3, 4)
}

func TestASilentRunnersScriptMovesOnlyToALikeOneAndAnOutageIsNoSilence(t *testing.T) {
	w, first := new(world), offer(1, 1, "a")
	w.report(first)
	w.submit("ada", 1)
	w.report(first, &journalpb.TurnReport{Job: 1, Turn: 1, Progressed: true})
	w.report(offer(2, 8, "b"))
	w.pass(3600 * tick)
	w.expect(t, 1)
	for range silentTicks {
		w.pass(tick)
	}
	w.expectWait(t, 1, "like the one")
	w.report(offer(3, 1, "a"))
	w.report(first, done(1))
	if s := w.Placements(0).Scripts; len(s) != 1 || s[0].Turn != 2 || model.NodeID(s[0].Runner).Number() != 3 {
		t.Fatalf("placed: %v", s)
	}
}

func TestAnyNumberOfRunnersThatDiedIdleCostAScriptOneSilenceAndNoCrash(t *testing.T) {
	w, live := new(world), offer(100, 1, "a")
	for number := 1; number < 100; number++ {
		w.report(offer(number, 1, "a"))
	}
	w.report(live)
	w.submit("ada", 1)
	for range silentTicks + 1 {
		w.pass(tick)
	}
	w.report(live)
	w.pass(tick)
	if s := w.Placements(live.Node).Scripts; len(s) != 1 || s[0].Crashes != 0 || s[0].Seconds != 0 || !s[0].Offered {
		t.Fatalf("the live runner has %v", s)
	}
	for range silentTicks {
		w.report(live, &journalpb.TurnReport{Job: 1, Turn: 2})
		w.pass(tick)
	}
	if all := w.Placements(0); len(all.Runners) != 1 || all.Scripts[0].Offered || all.Scripts[0].Seconds != silentTicks {
		t.Fatalf("the pool has %d runners, and %v", len(all.Runners), all.Scripts)
	}
}

func TestAScriptThatKillsItsRunnerAtOnceHasCrashed(t *testing.T) {
	w, at := new(world), offer(1, 1, "a")
	w.report(at)
	w.submit("ada", 1)
	w.report(at, &journalpb.TurnReport{Job: 1, Turn: 1})
	again := offer(1, 1, "a")
	again.SecretHash = []byte{1}
	w.report(again)
	if s := w.Placements(0).Scripts; len(s) != 1 || s[0].Crashes != 1 {
		t.Fatalf("placed: %v", s)
	}
}

func TestABarredRunnerLosesItsScriptsAtOnceAndGetsNoMore(t *testing.T) {
	w, at := new(world), offer(1, 2, "a")
	at.Started = 7
	w.report(at)
	w.submit("ada", 1)
	w.Hear(&journalpb.RunnerReport{Offer: &journalpb.RunnerOffer{Node: at.Node}, Leaving: true, Barred: true}, w)
	w.submit("ada", 1)
	w.expect(t)
}

func TestAJobThatWasSetBackGetsNoFurtherTurn(t *testing.T) {
	w, at := new(world), offer(1, 1, "a")
	w.report(at)
	w.submit("ada", 1, 1)
	w.setBack = 1
	w.report(at, &journalpb.TurnReport{Job: 1, Turn: 1, Over: true, Crash: "recovered"})
	w.expect(t, 2)
	w.expectWait(t, 1, "set it back")
}

func TestAScriptThatNoRunnerSuitsSaysWhyAndHoldsUpNoOther(t *testing.T) {
	w, at := new(world), offer(1, 2, "a")
	w.submit("bob", 1)
	w.submit("ada", 3, 1)
	w.expectWait(t, 1, "none is up")
	at.OnlyFor = "ada"
	w.report(at)
	w.expectWait(t, 1, "sandbox")
	w.expectWait(t, 2, "large enough")
	w.expect(t, 3)
}

func TestAPoolThatIsSavedAndLoadedDecidesTheSame(t *testing.T) {
	run := func(reloads bool) (*world, *journalpb.GridState) {
		w, random, state := new(world), rand.New(rand.NewPCG(1, 2)), new(journalpb.GridState)
		for range 2000 {
			at := offer(1+random.IntN(3), 4, "a")
			var turns []*journalpb.TurnReport
			cores := uint32(0)
			for _, s := range w.Placements(at.Node).Scripts {
				cores += s.Needs.Cores
				turns = append(turns, &journalpb.TurnReport{Job: s.Job, Turn: s.Turn, Over: random.IntN(3) == 0, Crash: "x"[:random.IntN(2)]})
			}
			if cores > at.Cores {
				t.Fatalf("%d cores of %d are taken", cores, at.Cores)
			}
			if w.report(at, turns...); random.IntN(4) == 0 {
				w.submit(string(rune('a'+random.IntN(4))), 1+random.Uint32N(4))
			}
			w.pass(model.Time(random.Int64N(int64(tick) << (random.IntN(20) / 19 * 18))))
			state = &journalpb.GridState{Time: int64(w.now)}
			if w.Save(state); reloads {
				if w.Pool = (Pool{}); !w.Load(state) {
					t.Fatal("it does not load")
				}
			}
		}
		return w, state
	}
	plain, want := run(false)
	loaded, got := run(true)
	same := slices.EqualFunc(plain.log, loaded.log, func(a, b *reprisev1.Placement) bool { return proto.Equal(a, b) })
	if len(plain.log) < 500 || !same || !proto.Equal(got, want) {
		t.Fatalf("%d records against %d; the same: %v", len(loaded.log), len(plain.log), same)
	}
}
