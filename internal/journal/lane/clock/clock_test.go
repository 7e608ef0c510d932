package clock

import (
	"testing"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/journal/lane/logbook"
	"github.com/reprise-grid/reprise/test/knownbug"
)

const (
	trueStart = model.Time(50 * year)
	year      = 365 * 24 * time.Hour
	// unheard stands for the skew of a replica that is down.
	unheard = time.Duration(1)
)

// timeRig is a leader, the first of three replicas, that seals twice a second.
type timeRig struct {
	*testing.T
	clocks        wallClocks
	helm          helm
	uptime        time.Duration
	last, vouched model.Time
	booked        bool
	// workers are the machines that workers run on. Replica N is on machine N.
	workers []machine
}

type machine struct {
	id   uint64
	skew time.Duration
}

func newTimeRig(t *testing.T) *timeRig {
	return &timeRig{T: t, clocks: wallClocks{}, helm: helm{logicalClock: &logicalClock{}}}
}

// run goes on with these skews, and returns how far logical time is then ahead of true time.
func (r *timeRig) run(d time.Duration, skews ...time.Duration) time.Duration {
	r.Helper()
	for end := r.uptime + d; r.uptime < end; {
		r.uptime += logbook.IdleEpoch
		now := trueStart + model.Time(r.uptime)
		for i, skew := range skews {
			if skew != unheard {
				r.clocks.add(model.NodeID(i+1), now+model.Time(skew), r.helm.now(r.uptime), r.uptime)
				r.clocks[model.NodeID(i+1)].id = uint64(i + 1)
			}
		}
		for i, m := range r.workers {
			worker := model.NodeOf(model.Worker, i+1)
			r.clocks.add(worker, now+model.Time(m.skew), r.helm.now(r.uptime), r.uptime)
			r.clocks[worker].id = m.id
		}
		r.clocks.expire(r.uptime)
		first := !r.helm.steered
		wall := r.helm.consult(r.clocks, []uint32{1, 2, 3}, ownClock{1, 1, now + model.Time(skews[0])}, r.last, r.uptime)
		wall.vouched, wall.booked = r.vouched, r.booked
		sealed, ok := r.helm.steer(wall, r.last, r.uptime)
		if !ok || !first && time.Duration(sealed-r.last) < logbook.IdleEpoch*99/100 {
			r.Fatalf("at %v, logical time went from %d to %d", r.uptime, r.last, sealed)
		}
		r.last = sealed
	}
	return time.Duration(r.last-trueStart) - r.uptime
}

func TestLogicalTimeGoesOnThroughWrongClocks(t *testing.T) {
	const hour, minute = time.Hour, time.Minute
	for name, c := range map[string]struct {
		lasts time.Duration
		skews []time.Duration
		want  time.Duration
	}{
		"the leader is a little ahead":     {minute, []time.Duration{time.Millisecond, 0, 0}, time.Millisecond},
		"the leader is far ahead":          {hour, []time.Duration{hour, 0, 0}, 0},
		"the leader is far behind":         {hour, []time.Duration{-hour, 0, 0}, 0},
		"one is behind, and one down":      {hour, []time.Duration{0, -hour, unheard}, 0},
		"one is ahead, and one down":       {hour, []time.Duration{0, hour, unheard}, 0},
		"the leader is ahead, one down":    {hour, []time.Duration{hour, 0, unheard}, 0},
		"the leader is behind, one down":   {hour, []time.Duration{-hour, 0, unheard}, 0},
		"no other is heard":                {hour, []time.Duration{hour, unheard, unheard}, 0},
		"all are a year ahead for 3 days":  {72 * hour, []time.Duration{year, year, year}, 0},
		"all are an hour ahead, briefly":   {35 * time.Second, []time.Duration{hour, hour, hour}, 0},
		"all are an hour ahead, and stay":  {37 * time.Second, []time.Duration{hour, hour, hour}, hour},
		"all are seconds ahead, briefly":   {29 * time.Second, []time.Duration{2e9, 2e9, 2e9}, 0},
		"all are an hour behind":           {101 * time.Second, []time.Duration{-hour, -hour, -hour}, -time.Second},
		"all are seconds behind, and stay": {hour, []time.Duration{-2e9, -2e9, -2e9}, -2e9},
	} {
		t.Run(name, func(t *testing.T) {
			r := newTimeRig(t)
			r.run(time.Second, 0, 0, 0)
			if got := r.run(c.lasts, c.skews...); got != c.want {
				t.Errorf("logical time is %v ahead, not %v", got, c.want)
			}
			if got := r.run(5*minute, 0, 0, 0); c.want < hour && got != 0 {
				t.Errorf("once the clocks are right, it stays %v ahead", got)
			}
		})
	}
}

func TestAClusterThatWasDownStartsFromWhatMostClocksBearOut(t *testing.T) {
	r := newTimeRig(t)
	if _, ok := r.helm.steer(r.clocks.read([]uint32{1, 2, 3}, 1, trueStart, 0), 0, 0); ok {
		t.Error("one clock of three set the time")
	}
	if got := r.run(time.Second, year, 0, unheard); got != 0 {
		t.Errorf("with one of two clocks ahead, it began %v ahead", got)
	}
	r = newTimeRig(t)
	r.run(time.Second, 0, -year, unheard)
	if got := r.run(time.Second, 0, -year, 0); got != 0 {
		t.Errorf("once the third clock is heard, it is %v ahead", got)
	}
	r = newTimeRig(t)
	r.last = trueStart + model.Time(year)
	if got := r.run(time.Minute, 0, 0, 0); got < year-2*time.Second {
		t.Errorf("after a seal a year ahead, it is %v ahead", got)
	}
}

func TestANewLeaderKeepsItsPredecessorsTime(t *testing.T) {
	for skew, want := range map[time.Duration]time.Duration{year: -400 * time.Millisecond, 0: 0} {
		r := newTimeRig(t)
		r.helm.hear(trueStart-model.Time(400*time.Millisecond), 0)
		r.helm.hear(trueStart-model.Time(time.Hour), 0)
		if got := r.run(time.Second, skew, skew, skew); got != want {
			t.Errorf("with all clocks %v ahead, logical time is %v ahead, not %v", skew, got, want)
		}
	}
}

func TestAClusterThatStartsBelievesOnlyALikelyStop(t *testing.T) {
	const stopped = 10 * time.Minute
	start := func(stopped time.Duration, skews ...time.Duration) (*timeRig, time.Duration) {
		r := newTimeRig(t)
		r.last = trueStart - model.Time(stopped)
		return r, r.run(time.Second, skews...).Round(time.Minute)
	}
	if _, got := start(likelyStop-time.Hour, 0, 0, 0); got != 0 {
		t.Errorf("after a likely stop, logical time is %v ahead", got)
	}

	r, got := start(stopped, year, year, year)
	r.vouched = trueStart
	if later := r.run(72*time.Hour, year, year, year).Round(time.Minute); got != -stopped || later != -stopped {
		t.Errorf("started with clocks a year ahead, it is %v and then %v ahead", got, later)
	}
	r.vouched = 0
	if got := r.run(2*time.Second, 0, 0, 0); got != 0 {
		t.Errorf("once they are right, it is %v ahead", got)
	}
	r, _ = start(stopped, year, 0, unheard)
	if got := r.run(time.Hour, year, 0, year); got > 0 {
		t.Errorf("once a second wrong clock has started, it is %v ahead", got)
	}

	r, got = start(year, 0, 0, 0)
	r.vouched = trueStart
	if accepted := r.run(time.Second, 0, 0, 0); got != -year || accepted != 0 {
		t.Errorf("after a year's stop it is %v ahead, and %v at an operator's word", got, accepted)
	}
}

// Agents ran their devices past the last seal. Their successors must not be given that time again.
func TestAStartWithWrongClocksSkipsWhatAgentsMayHaveUsed(t *testing.T) {
	for _, skew := range []time.Duration{-year, -time.Hour, -2 * time.Minute, year} {
		r := newTimeRig(t)
		stopped := trueStart - model.Time(time.Minute)
		r.last = stopped
		r.run(logbook.IdleEpoch, skew, skew, skew)
		if got := time.Duration(r.last - stopped); got <= logbook.IdleEpoch || got > handoverLeeway {
			t.Errorf("with clocks %v ahead, it goes on %v after its last seal", skew, got)
		}
	}
}

func TestAStartWaitsForAThirdClockWhileTwoDisagree(t *testing.T) {
	for _, c := range []struct {
		skews []time.Duration
		waits time.Duration
	}{{[]time.Duration{0, -time.Hour}, tieBreakWait}, {[]time.Duration{0, 0}, 0}, {[]time.Duration{0, -time.Hour, time.Hour}, 0}} {
		r, waited := newTimeRig(t), time.Duration(0)
		for ; ; waited += time.Second {
			uptime := time.Second + waited
			for i, skew := range c.skews {
				r.clocks.add(model.NodeID(i+1), trueStart+model.Time(uptime+skew), 0, uptime)
			}
			if r.helm.await(r.clocks.read([]uint32{1, 2, 3}, 1, trueStart+model.Time(uptime), uptime), uptime).known {
				break
			}
		}
		if waited != c.waits {
			t.Errorf("with the skews %v, it waits for %v", c.skews, waited)
		}
	}
}

func TestAStartThatWouldPassOverAWindowWaitsAsARunningClusterDoes(t *testing.T) {
	for stopped, waits := range map[time.Duration]time.Duration{briefStop - time.Second: 0, time.Hour: 36 * time.Second} {
		r := newTimeRig(t)
		r.last, r.booked = trueStart-model.Time(stopped), true
		for r.run(logbook.IdleEpoch, 0, 0, 0) != 0 && r.uptime < time.Hour {
		}
		if (r.uptime - waits).Abs() > time.Second {
			t.Errorf("after a stop of %v, it jumped at %v", stopped, r.uptime)
		}
	}
}

// One replica is down from just after the start, and the two other clocks disagree.
func TestOneWrongClockLeavesNoStartInDoubt(t *testing.T) {
	for name, c := range map[string]struct{ stopped, first, wrong time.Duration }{
		"a true stop":             {stopped: time.Hour, wrong: 10 * time.Minute},
		"one clock was set right": {first: time.Hour, wrong: time.Hour},
		"it is a day behind":      {stopped: time.Hour, wrong: -24 * time.Hour},
	} {
		r := newTimeRig(t)
		r.last, r.booked = trueStart-model.Time(c.stopped), true
		if r.run(time.Second, c.first, c.first, c.first); !r.helm.doubted {
			t.Fatalf("%s: the start had no doubt", name)
		}
		if r.run(tieBreakWait-time.Second, 0, c.wrong, unheard); !r.helm.doubted {
			t.Errorf("%s: the doubt ended without a wait for the third clock", name)
		}
		r.workers = []machine{{2, c.wrong}, {2, c.wrong}, {4, 0}}
		if off := r.run(time.Minute, 0, c.wrong, unheard); r.helm.doubted || off.Abs() > time.Second {
			t.Errorf("%s: logical time is %v off, and doubted: %t", name, off, r.helm.doubted)
		}
	}
}

// The third replica is down throughout, and no other machine is heard.
func TestOneSlowClockAtAStartLetsNoWindowRunLate(t *testing.T) {
	for _, c := range []struct {
		stopped, skew time.Duration
		// runs says that the slow clock is behind the last seal, which shows it to be the wrong one.
		runs bool
	}{{20 * time.Second, -time.Hour, true}, {time.Hour, -year, true}, {time.Minute, -30 * time.Second, false}, {time.Hour, -time.Hour, false}} {
		for _, skews := range [][]time.Duration{{0, c.skew, unheard}, {c.skew, 0, unheard}} {
			r := newTimeRig(t)
			r.last, r.booked = trueStart-model.Time(c.stopped), true
			for r.uptime < time.Minute {
				if off := r.run(logbook.IdleEpoch, skews...); !r.helm.doubted && off.Abs() > handoverLeeway {
					t.Fatalf("%+v: devices run while logical time is %v off", c, off)
				}
			}
			if c.runs && r.helm.doubted {
				t.Errorf("%+v: devices are still idle", c)
			}
		}
	}
}

// It cannot differ from a longer stop with the earlier clock behind.
func TestOneClockThatIsAheadIdlesNoDeviceOnTwoMachines(t *testing.T) {
	for name, c := range map[string]struct{ stopped, first, wrong time.Duration }{
		"a true stop":             {stopped: time.Hour, wrong: 10 * time.Minute},
		"a brief stop":            {stopped: 20 * time.Second, wrong: 10 * time.Minute},
		"one clock was set right": {first: time.Hour, wrong: time.Hour},
	} {
		t.Run(name, func(t *testing.T) {
			knownbug.Fails(t, `devices are still idle`)
			r := newTimeRig(t)
			r.last, r.booked = trueStart-model.Time(c.stopped), true
			if c.first != 0 {
				r.run(time.Second, c.first, c.wrong, c.first)
			}
			if off := r.run(2*time.Minute, 0, c.wrong, unheard); r.helm.doubted {
				t.Error("devices are still idle")
			} else if off.Abs() > time.Second {
				t.Errorf("devices run while logical time is %v off", off)
			}
		})
	}
}

func TestOnlyMostOfTheOtherMachinesBreakATie(t *testing.T) {
	const wrong = -time.Hour
	for name, workers := range map[string][]machine{
		"on the wrong clock's machine": {{2, wrong}, {2, wrong}},
		"of an earlier release":        {{0, wrong}},
		"on machines that disagree":    {{4, wrong}, {4, wrong}, {5, 0}},
		"with a third time":            {{4, wrong / 2}},
	} {
		r := newTimeRig(t)
		r.last, r.booked, r.workers = trueStart-model.Time(time.Hour), true, workers
		r.run(time.Second, 0, wrong, 0)
		if off := r.run(time.Minute, 0, wrong, unheard); !r.helm.doubted || off.Round(time.Minute) != -time.Hour {
			t.Errorf("with workers %s, logical time is %v off, and doubted: %t", name, off, r.helm.doubted)
		}
	}
	r := newTimeRig(t)
	r.run(time.Second, 0, 0, 0)
	r.workers = []machine{{4, time.Hour}}
	if off := r.run(time.Hour, 0, time.Hour, unheard); off != 0 {
		t.Errorf("a worker has helped to steer a running cluster %v off", off)
	}
}

func TestOneClockThatIsBehindLetsNoWindowRunLate(t *testing.T) {
	r := newTimeRig(t)
	r.last, r.booked = trueStart-model.Time(time.Hour), true
	r.run(time.Second, 0, -24*time.Hour, 0)
	if off := r.run(time.Minute, 0, -24*time.Hour, unheard); !r.helm.doubted && off.Abs() > handoverLeeway {
		t.Errorf("devices run while logical time is %v off", off)
	}
}

// A leap must be marked once, since each mark prolongs the waits for agents.
func TestOnlyTheSealAfterALeapIsMarked(t *testing.T) {
	marks := func(r *timeRig, lasts, skew time.Duration) (count int) {
		for range lasts / logbook.IdleEpoch {
			before := model.Seal{Time: r.last}
			if r.run(logbook.IdleEpoch, skew, skew, skew); (&Pilot{helm: r.helm}).LeaptSince(before) {
				count++
			}
		}
		return count
	}
	for _, skew := range []time.Duration{0, time.Minute, year, -time.Hour} {
		r := newTimeRig(t)
		r.last = trueStart - model.Time(time.Second)
		if got := marks(r, time.Minute, skew); got != 1 {
			t.Errorf("a start with clocks %v ahead marks %d seals", skew, got)
		}
	}
	for skew, want := range map[time.Duration]int{0: 0, 40 * time.Millisecond: 0, 200 * time.Millisecond: 1, time.Hour: 1, -time.Hour: 0} {
		r := newTimeRig(t)
		if got := marks(r, time.Second, 0) + marks(r, time.Minute, skew); got != want {
			t.Errorf("a founding and a step of %v mark %d seals, not %d", skew, got, want)
		}
	}
	// The last leader told its time, but may not have sealed it.
	for step, want := range map[model.Time]int{0: 0, model.Time(time.Second): 1} {
		r := newTimeRig(t)
		r.helm.hear(trueStart, 0)
		r.last = trueStart
		r.helm.hear(trueStart+step, 0)
		if got := marks(r, time.Minute, 0); got != want {
			t.Errorf("after a predecessor's step of %v, a new leader marks %d seals", time.Duration(step), got)
		}
	}
}
