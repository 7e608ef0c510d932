package check

import (
	"math/rand/v2"
	"testing"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/lab/bench/load"
	"github.com/reprise-grid/reprise/internal/lab/bench/traffic"
	"github.com/reprise-grid/reprise/internal/lab/bench/workload"
)

// outageOf returns the log of corvane's jobs just as fault 1 has taken one provider's devices. Most jobs are
// live, have few owners, and hold a window on their own device. Some hold one on another.
func outageOf(tb testing.TB, scale float64) *gridLog {
	w, err := workload.Load("../../../../workloads/corvane.json", scale)
	if err != nil {
		tb.Fatal(err)
	}
	plan, random := traffic.NewPlan(w, "test"), rand.New(rand.NewPCG(1, 2))
	g := &gridLog{
		checker: &checker{Evidence: &Evidence{Plan: plan}, byID: map[uint64]*job{}},
		live:    map[uint64]*job{}, windows: make([][]window, len(plan.Devices)), faults: map[uint64]map[int]bool{1: {}},
	}
	for device, d := range plan.Devices {
		if d.Provider == 2 {
			g.faults[1][device] = true
		}
	}
	for class, c := range plan.Classes {
		for slot := range c.Jobs {
			j := &job{Job: &load.Job{ID: uint64(len(g.jobs) + 1), Class: class, Slot: slot, Owner: random.IntN(3)}}
			if g.jobs, g.byID[j.ID] = append(g.jobs, j), j; random.IntN(10) > 0 {
				g.live[j.ID] = j
			}
			devices := plan.SlotDevices(class, slot)
			if random.IntN(10) == 0 {
				devices = append(devices, random.IntN(len(plan.Devices)))
			}
			for _, device := range devices {
				g.windows[device] = append(g.windows[device], window{job: j.ID, start: 1, end: 2})
			}
		}
	}
	return g
}

func TestAJobThatAFaultReachesLateIsJudgedByTheSameRules(t *testing.T) {
	g, random := outageOf(t, 0.2), rand.New(rand.NewPCG(3, 4))
	verdicts := map[[2]bool]int{}
	for range 5000 {
		id := 1 + random.Uint64N(uint64(len(g.jobs)))
		through := id + random.Uint64N(20)
		if random.IntN(4) == 0 {
			through = random.Uint64N(uint64(len(g.jobs)))
		}
		_, want := g.named(g.faults[1], map[uint64]reprisev1.Action{id: 0, through: 0}, 0)[id]
		if got := g.namedLate(g.faults[1], id, through); got != want {
			t.Fatalf("job %d through %d is named: %v", id, through, got)
		}
		verdicts[[2]bool{want, g.namedLate(g.faults[1], id, 0)}]++
	}
	if len(verdicts) != 3 {
		t.Errorf("the cases are not each of unnamed, named alone and named by its group: %v", verdicts)
	}
}

// reachLate has the fault reach up to so many of the jobs that use its devices, each in a record of its own.
func reachLate(g *gridLog, most int) {
	for _, j := range g.jobs {
		if most > 0 && g.live[j.ID] != nil && g.uses(j, g.faults[1]) {
			most--
			g.scopeChange(&reprisev1.Block{Epoch: 1}, &reprisev1.ScopeChange{Fault: 1, Job: j.ID, Affected: &reprisev1.Affected{Action: reprisev1.Action_ACTION_NOTIFY}})
		}
	}
}

func TestAJobThatAFaultReachesLateCostsNoMoreAtTenTimesTheLoad(t *testing.T) {
	allocations := func(scale float64) float64 {
		g := outageOf(t, scale)
		g.jobs = g.jobs[:200]
		count := testing.AllocsPerRun(1, func() { reachLate(g, 20) })
		if g.verdict.Affected != 20 || len(g.verdict.Failed()) > 0 {
			t.Fatalf("the verdict is %+v", g.verdict)
		}
		return count
	}
	if usual, tenfold := allocations(1), allocations(10); tenfold > 2*usual {
		t.Errorf("20 such jobs took %v allocations, and %v at ten times the load", usual, tenfold)
	}
}
