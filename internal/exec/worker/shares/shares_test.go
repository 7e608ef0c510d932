package shares

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/reprise-grid/reprise/internal/core/cell"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/core/shard"
)

// job is a model of a busy cell. Its ceiling holds from the logical time at which it was asked for.
type job struct {
	owner string
	// wants is in millicores, and cost in nanoseconds for each fuel.
	wants, cost float64
	// inputs come with each period's work.
	inputs int
	// spins says that it would be as busy without them.
	spins bool
	// paces holds its ceiling in each period of the past; 0 is none.
	paces []int
	// at is in periods.
	at, used float64
}

func (j *job) pace(period int) float64 {
	if j.paces[period] == 0 {
		return j.wants
	}
	return min(j.wants, float64(j.paces[period]))
}

// run spends up to that many periods of one core, and returns how many it did.
func (j *job) run(periods float64) (spent float64) {
	for spent < periods-1e-9 && j.at < float64(len(j.paces))-1e-9 {
		period := int(j.at + 1e-9)
		cores := j.pace(period) / 1000 * j.cost
		step := min(float64(period+1)-j.at, (periods-spent)/cores)
		j.at, spent = j.at+step, spent+step*cores
	}
	return spent
}

type worker struct {
	*Planner
	jobs    []*job
	periods int
	asked   int
}

func newWorker(cores int, jobs ...[]*job) *worker {
	w := &worker{Planner: New(cores), jobs: slices.Concat(jobs...)}
	for _, j := range w.jobs {
		j.paces = []int{0}
	}
	return w
}

func jobs(n int, owner string, wants, cost float64) (all []*job) {
	for range n {
		all = append(all, &job{owner: owner, wants: wants, cost: cost})
	}
	return all
}

// run returns the cores that each owner had, and the longest lag in the end.
func (w *worker) run(span time.Duration, paused bool) (cores map[string]float64, lag time.Duration) {
	cores = map[string]float64{}
	for range span / Every {
		w.periods++
		now, free := time.Duration(w.periods)*Every, w.cores
		lag = 0
		for range 20 {
			each := min(1.0/20, free/float64(len(w.jobs)))
			for _, j := range w.jobs {
				if !paused {
					spent := j.run(each)
					j.used, free = j.used+spent, free-spent
				}
			}
		}
		for i, j := range w.jobs {
			s := shard.Standing{
				Cell: model.CellOf(model.JobID(i+1), 0, 1), At: model.Time(math.Round(j.at * float64(Every))),
				AwayTime: time.Duration(j.used * float64(Every)), AwayFuel: int64(j.used * float64(Every) / j.cost),
			}
			if s.Inputs = j.inputs; j.spins {
				s.Spinning = time.Duration(s.At)
			}
			s.Lag, s.Hindered = now-time.Duration(s.At), j.pace(min(int(j.at), len(j.paces)-1)) < j.wants
			if lag = max(lag, s.Lag); !paused {
				w.Note(now, s)
			}
			cores[j.owner] += j.used * float64(Every) / float64(span)
			j.used, j.paces = 0, append(j.paces, j.paces[len(j.paces)-1])
		}
		for _, id := range w.Unowned() {
			w.Own(id, w.jobs[id-1].owner)
		}
		for _, c := range w.Plan(now) {
			w.asked++
			w.jobs[c.Cell.Job()-1].paces[w.periods] = c.Millicores
		}
	}
	return cores, lag
}

func near(got, want float64) bool { return math.Abs(got-want) < 0.1*want }

func TestOwnersShareTheCoresEquallyAndNobodyStaysBehind(t *testing.T) {
	w := newWorker(8, jobs(60, "many", 500, 1), jobs(10, "slow fuel", 500, 2.5), jobs(8, "quick fuel", 1000, 0.4), jobs(1, "modest", 200, 1))
	w.run(5*time.Second, false)
	w.asked = 0
	cores, lag := w.run(5*time.Second, false)
	share := (8*busyShare - 0.2) / 3
	if lag > toleratedLag || !near(cores["many"], share) || !near(cores["slow fuel"], share) || !near(cores["quick fuel"], share) || !near(cores["modest"], 0.2) {
		t.Errorf("the lag is %v, and the owners have %v cores, where a share is %.2f", lag, cores, share)
	}
	if renewals := len(w.jobs) * int(5*time.Second/renewAfter+1); w.asked > renewals || w.asked < 78*2 || len(w.Crowding()) > 0 {
		t.Errorf("%d ceilings were asked for in steady weather, and %v must wait", w.asked, w.Crowding())
	}
	for _, j := range w.jobs[:70] {
		j.wants = 1
	}
	w.run(3*time.Second, false)
	if slices.ContainsFunc(w.jobs, func(j *job) bool { return j.paces[w.periods] != 0 }) {
		t.Error("ceilings outlast the shortage")
	}
}

func TestACellWhoseFuelIsSlowIsHeldToOneCore(t *testing.T) {
	w := newWorker(8, jobs(1, "slow fuel", cell.MaxMillicores, 3), jobs(4, "others", 500, 1))
	w.run(3*time.Second, false)
	if cores, lag := w.run(3*time.Second, false); lag > toleratedLag || !near(cores["slow fuel"], busyShare) || !near(cores["others"], 2) {
		t.Errorf("the lag is %v, and the owners have %v cores", lag, cores)
	}
}

func TestAWorkerThatWasPausedSlowsNobody(t *testing.T) {
	w := newWorker(4, jobs(4, "owner", 500, 1))
	w.run(time.Second, false)
	w.run(3*time.Second, true)
	if _, lag := w.run(5*time.Second, false); w.asked > 0 || lag > toleratedLag {
		t.Errorf("%d ceilings were asked for, and the lag is %v", w.asked, lag)
	}
}

func TestOnlyTheOwnerWhoCrowdsTheWorkerMustWait(t *testing.T) {
	w := newWorker(1, jobs(60, "many", 500, 1), jobs(2, "few", 500, 1))
	if w.run(time.Second, false); !slices.Equal(w.Crowding(), []string{"many"}) {
		t.Errorf("%v must wait", w.Crowding())
	}
}

// After an election, a second's messages lie in one epoch, so the cell seems to stand still while it works through them.
func TestABurstOfMessagesBringsNoCeiling(t *testing.T) {
	p := New(1)
	for now := Every; now < 2*time.Second; now += Every {
		p.Note(now, shard.Standing{Cell: 1 << 20, At: 1, Lag: time.Second + now, AwayTime: Every, AwayFuel: int64(Every), Inputs: 10})
		if changes := p.Plan(now); len(changes) > 0 || len(p.Unowned()) > 0 {
			t.Fatalf("after %v, the worker asks for %v", now, changes)
		}
	}
}

func TestCellsThatAreFloodedWithMessagesAreSlowedInTheEnd(t *testing.T) {
	w := newWorker(2, jobs(8, "owner", 500, 1))
	for _, j := range w.jobs {
		j.inputs = 10
	}
	if w.run(drivenFor, false); w.asked > 0 {
		t.Errorf("%d ceilings were asked for at once", w.asked)
	}
	lifted := false
	for range 120 {
		if _, lag := w.run(time.Second, false); lag > 2*drivenFor {
			t.Fatalf("the lag is %v", lag)
		}
		lifted = lifted || w.asked > 0 && w.Slowed() == 0
	}
	if !lifted {
		t.Error("the ceilings stayed after the worker had caught up")
	}
}

func TestBusyCellsThatGetMessagesDoNotHoldUpTheHashes(t *testing.T) {
	w := newWorker(2, jobs(8, "owner", 1000, 1))
	for _, j := range w.jobs {
		j.inputs, j.spins = 1, true
	}
	for range 20 {
		if _, lag := w.run(time.Second, false); lag > 2*time.Second {
			t.Fatalf("the hashes wait for %v", lag)
		}
	}
}

// Other processes may take the cores that a worker counts on. A cell that is starved has used none, and still owes its fuel.
func TestACellThatIsStarvedHasTheOthersMakeRoom(t *testing.T) {
	ceilingBeside := func(lag time.Duration) (millicores int) {
		p := New(1)
		for now := Every; now < time.Second; now += Every {
			slowed := shard.Standing{Cell: 1 << 20, At: model.Time(now), AwayTime: Every, AwayFuel: int64(Every)}
			slowed.Hindered, slowed.Ceiling = true, 400
			p.Note(now, slowed)
			p.Note(now, shard.Standing{Cell: 2 << 20, At: 1, Lag: lag})
			for _, c := range p.Plan(now) {
				if c.Cell == slowed.Cell {
					millicores = c.Millicores
				}
			}
		}
		return millicores
	}
	if little, much := ceilingBeside(50*time.Millisecond), ceilingBeside(2*time.Second); little < 300 || much == 0 || much > 100 {
		t.Errorf("its neighbour gets %d millicores while it is a little behind, and %d while it is far behind", little, much)
	}
}

func TestOnlyOwnersWhoWantMoreThanTheirShareArePressed(t *testing.T) {
	w := newWorker(4, jobs(20, "many", 500, 1), jobs(2, "modest", 100, 1))
	if w.run(3*time.Second, false); !slices.Equal(w.Pressed(), []string{"many"}) {
		t.Errorf("the new jobs of %v are to begin slowly", w.Pressed())
	}
	w = newWorker(8, jobs(1, "slow fuel", cell.MaxMillicores, 3))
	if w.run(3*time.Second, false); w.Slowed() != 1 || len(w.Pressed()) > 0 {
		t.Errorf("with cores to spare, the new jobs of %v are to begin slowly", w.Pressed())
	}
}

func TestACostlyStartLeavesNoCeilingOnTheFirstMessages(t *testing.T) {
	w := newWorker(8, jobs(1, "wide", 1000, 4))
	if w.run(8*Every, false); w.Slowed() != 1 {
		t.Fatal("the start had no ceiling")
	}
	w.jobs[0].wants, w.jobs[0].cost, w.jobs[0].inputs = 500, 0.5, 20
	if w.run(4*Every, false); w.Slowed() != 0 {
		t.Error("the ceiling outlasts the start")
	}
}
